package dev.pawl.connectors.source;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.position.DeliveryBound;
import dev.pawl.connectors.position.PeriodicRequest;
import dev.pawl.protocol.CatalogRequest.ResolveRoute;
import dev.pawl.protocol.Routing;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds where the logs ended soon after each stream's creation. No owner can have given a later
 * record to an earlier stream of that name, whatever its {@link DeliveryBound} allows. The source's
 * thread calls it, and it never waits.
 */
final class CreationMonitor {
  private record LogEnds(int lastStreamId, Map<TopicPartition, ListOffsetsResultInfo> ends) {}

  private final Map<TopicPartition, PartitionBuffer> buffers;
  private final PeriodicRequest<LogEnds> request;

  CreationMonitor(
      PawlClient client,
      CheckpointStore checkpoints,
      Map<TopicPartition, PartitionBuffer> buffers) {
    this.buffers = buffers;
    request =
        new PeriodicRequest<>(
            () -> {
              Set<TopicPartition> partitions = Set.copyOf(buffers.keySet());
              return client
                  .call(Routing.CATALOG_GROUP, new ResolveRoute("", "", "", false))
                  .thenCompose(
                      target ->
                          checkpoints
                              .fetchLogEnds(partitions)
                              .thenApply(ends -> new LogEnds(target.lastStreamId(), ends)));
            });
  }

  void poll() {
    if (buffers.values().stream().anyMatch(buffer -> buffer.getProgress().isBeforeEarlierEnd())) {
      request.pollReply().ifPresent(this::addLogEnds);
    }
  }

  private void addLogEnds(LogEnds reply) {
    buffers.forEach(
        (partition, buffer) -> {
          ListOffsetsResultInfo end = reply.ends().get(partition);
          if (end != null) {
            int epoch = end.leaderEpoch().orElse(LogPosition.NO_EPOCH);
            buffer
                .getProgress()
                .onLogEnd(reply.lastStreamId(), LogPosition.of(epoch, end.offset()));
          }
        });
  }
}
