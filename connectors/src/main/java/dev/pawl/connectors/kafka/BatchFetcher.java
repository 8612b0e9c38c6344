package dev.pawl.connectors.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Fetches the headers of record batches. A consumer hides them, so that a transaction marker looks
 * like a record that compaction has removed. This is the only use of kafka-clients' internal API.
 */
public final class BatchFetcher {
  /** The last version that names a topic. Kafka has it since 2.7. */
  private static final short MAX_FETCH_VERSION = 12;

  private static final int MAX_FETCH_BYTES = 4 << 20;
  private static final int TIMEOUT_MILLIS = Math.toIntExact(Duration.ofSeconds(10).toMillis());

  /**
   * The offsets of one record batch.
   *
   * @param isComplete whether each of them still has its record, which may be aborted
   */
  public record Batch(long firstOffset, long endOffset, boolean isMarker, boolean isComplete) {}

  private BatchFetcher() {}

  /**
   * Returns consecutive batches, from the first that ends after {@code offset}. The result is empty
   * if the partition's leader does not answer with any.
   */
  static List<Batch> tryFetchBatches(KafkaCluster kafka, TopicPartition partition, long offset) {
    Node leader;
    try (Admin admin = kafka.createAdmin()) {
      leader =
          KafkaCluster.describeTopic(admin, partition.topic())
              .partitions()
              .get(partition.partition())
              .leader();
    }
    if (leader == null || leader.isEmpty()) {
      return List.of();
    }
    var range =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID, offset, -1, MAX_FETCH_BYTES, Optional.empty());
    var request =
        FetchRequest.Builder.forConsumer(
            MAX_FETCH_VERSION, /* maxWait= */ 0, /* minBytes= */ 0, Map.of(partition, range));
    try (Metrics metrics = new Metrics();
        NetworkClient client = createClient(kafka, metrics)) {
      if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, TIMEOUT_MILLIS)) {
        return List.of();
      }
      var response =
          NetworkClientUtils.sendAndReceive(
              client,
              client.newClientRequest(leader.idString(), request, Time.SYSTEM.milliseconds(), true),
              Time.SYSTEM);
      return ((FetchResponse) response.responseBody())
          .data().responses().stream()
              .flatMap(topic -> topic.partitions().stream())
              .flatMap(data -> listBatches(data).stream())
              .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static List<Batch> listBatches(FetchResponseData.PartitionData data) {
    List<Batch> batches = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      Integer recordCount = batch.countOrNull();
      batches.add(
          new Batch(
              batch.baseOffset(),
              batch.nextOffset(),
              batch.isControlBatch(),
              recordCount != null && recordCount == batch.nextOffset() - batch.baseOffset()));
    }
    return batches;
  }

  private static NetworkClient createClient(KafkaCluster kafka, Metrics metrics) {
    AdminClientConfig config = new AdminClientConfig(kafka.properties());
    return ClientUtils.createNetworkClient(
        config,
        config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        metrics,
        "pawl-batches",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        /* maxInFlightRequestsPerConnection= */ 1,
        TIMEOUT_MILLIS,
        /* metadata= */ null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        /* throttleTimeSensor= */ null,
        /* clientTelemetrySender= */ null);
  }
}
