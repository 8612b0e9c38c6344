package dev.pawl.bench;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Sends the messages of some keys over one connection, each request after the previous response.
 * One thread at a time uses it.
 */
final class HttpSender {
  private static final int PRELOAD_BATCH_SIZE = 1_000;

  /**
   * Where a run's messages go.
   *
   * @param batchEndpoint takes the messages of any tenant
   * @param streamPaths for each tenant, unless {@code batchEndpoint} is one stream's
   * @param tenantEndpoints for each tenant, if timed requests have their tenant's token
   */
  record Targets(
      HttpNodeClient.Endpoint batchEndpoint,
      List<String> streamPaths,
      List<HttpNodeClient.Endpoint> tenantEndpoints) {}

  private final Workload workload;
  private final SendHistory history;
  private final HttpNodeClient client;
  private final Targets targets;
  private final HttpBenchmark.Options options;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final Latencies latencies = new Latencies();
  private long acknowledgedCount;

  HttpSender(
      Workload workload,
      SendHistory history,
      HttpNodeClient client,
      Targets targets,
      HttpBenchmark.Options options) {
    this.workload = workload;
    this.history = history;
    this.client = client;
    this.targets = targets;
    this.options = options;
  }

  /** Creates every instance. */
  void preload() throws IOException, InterruptedException {
    for (int start = 0; start < history.getKeyCount(); start += PRELOAD_BATCH_SIZE) {
      int endIndex = Math.min(start + PRELOAD_BATCH_SIZE, history.getKeyCount());
      client.sendMessages(
          targets.batchEndpoint(), encodeBatch(IntStream.range(start, endIndex).toArray()), null);
    }
  }

  /**
   * Sends until the timeline's end, and counts the responses in its timed part. At a fixed rate, a
   * latency counts from the time at which its request was due.
   */
  void send(Timeline timeline) throws IOException, InterruptedException {
    KeySelector selector = workload.createKeySelector(history.getKeys());
    boolean isPaced = options.messagesPerSecond() != HttpBenchmark.UNLIMITED_RATE;
    long intervalNanos =
        isPaced
            ? (long)
                (1e9
                    * options.batchSize()
                    / options.messagesPerSecond()
                    / selector.getTrafficShare())
            : 0;
    long dueNanos =
        timeline.warmUpStartNanos() + ThreadLocalRandom.current().nextLong(intervalNanos + 1);
    int[] indexes = new int[options.batchSize()];
    for (;
        Math.max(dueNanos, Timeline.getNowNanos()) < timeline.endNanos();
        dueNanos += intervalNanos) {
      Arrays.setAll(indexes, _ -> selector.selectIndex());
      byte[] batch = encodeBatch(indexes);
      if (Timeline.getNowNanos() < timeline.startNanos()) {
        // A cold start must not leave overdue requests for the timed part.
        dueNanos = Math.max(dueNanos, Timeline.getNowNanos() - intervalNanos);
      }
      Timeline.sleepUntil(dueNanos);
      long startNanos = isPaced ? dueNanos : Timeline.getNowNanos();
      client.sendMessages(
          options.usesTenantTokens()
              ? targets.tenantEndpoints().get(workload.getTenant(history.getKey(indexes[0])))
              : targets.batchEndpoint(),
          batch,
          options.usesIdempotencyKeys() ? UUID.randomUUID().toString() : null);
      long nowNanos = Timeline.getNowNanos();
      if (timeline.isTimed(nowNanos)) {
        acknowledgedCount += options.batchSize();
        latencies.recordNanos(nowNanos - startNanos);
      }
    }
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  Latencies getLatencies() {
    return latencies;
  }

  private byte[] encodeBatch(int[] indexes) throws IOException {
    byte[] payload = new byte[workload.getPayloadSize()];
    body.reset();
    try (JsonGenerator json = ResultFormat.JSON.createGenerator(body)) {
      json.writeStartArray();
      for (int index : indexes) {
        int key = history.getKey(index);
        int ordinal = history.takeOrdinal(index);
        workload.writePayload(key, ordinal, Timeline.UNTIMED, payload);
        json.writeStartObject();
        if (!targets.streamPaths().isEmpty()) {
          json.writeStringField("stream", targets.streamPaths().get(workload.getTenant(key)));
        }
        json.writeStringField("key", Keys.formatName(key));
        if (options.usesSequences()) {
          json.writeNumberField("sequence", ordinal);
        }
        json.writeBinaryField("payload_base64", payload);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    return body.toByteArray();
  }
}
