package dev.pawl.bench.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends the messages of some keys over one connection, each request after the previous response.
 * One thread at a time uses it.
 */
final class HttpSender {
  private static final int PRELOAD_BATCH_SIZE = 1_000;
  private static final long MAX_OVERTIME_NANOS = 1_000_000_000;
  private static final double MIN_RATE_FRACTION = 0.1;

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

  /** Identifies a message by its key, and its position among those of the key. */
  private record Report(int key, int ordinal, long sendTimeNanos) {}

  private final Workload workload;
  private final SendHistory history;
  private final List<HttpNodeClient> clients;
  private final Targets targets;
  private final HttpBenchmark.Options options;
  private final KillSchedule kills;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private HttpNodeClient client;
  private long unsentCount;

  HttpSender(
      Workload workload,
      SendHistory history,
      List<HttpNodeClient> clients,
      int index,
      Targets targets,
      HttpBenchmark.Options options,
      KillSchedule kills) {
    this.workload = workload;
    this.history = history;
    this.clients = clients;
    this.targets = targets;
    this.options = options;
    this.kills = kills;
    client = clients.get(index % clients.size());
  }

  /** Creates every instance. */
  void preload() throws IOException, InterruptedException {
    for (int start = 0; start < history.getKeyCount(); start += PRELOAD_BATCH_SIZE) {
      int endIndex = Math.min(start + PRELOAD_BATCH_SIZE, history.getKeyCount());
      client.sendMessages(
          targets.batchEndpoint(),
          encodeBatch(takeMessages(IntStream.range(start, endIndex), Timeline.UNTIMED)),
          null);
    }
  }

  /**
   * Sends until the timeline's end. At a fixed rate, a latency counts from the time at which its
   * request was due. All senders share {@code recorder}, under its monitor.
   */
  void send(Timeline timeline, TrafficRecorder recorder) throws IOException, InterruptedException {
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
    kills.start();
    List<Report> previous = List.of();
    while (dueNanos < timeline.endNanos()) {
      if (isPaced && Timeline.getNowNanos() > timeline.endNanos() + MAX_OVERTIME_NANOS) {
        unsentCount =
            Math.ceilDiv(timeline.endNanos() - dueNanos, intervalNanos) * options.batchSize();
        return;
      }
      List<Report> messages =
          takeMessages(
              IntStream.generate(selector::selectIndex).limit(options.batchSize()), dueNanos);
      sendBatch(previous, messages, dueNanos);
      long nowNanos = Timeline.getNowNanos();
      synchronized (recorder) {
        for (Report message : messages) {
          recorder.recordCompletion(
              workload.getTenant(message.key()), dueNanos, /* isAcknowledged= */ true, nowNanos);
        }
      }
      // A request with a tenant's token cannot repeat another tenant's message.
      previous = options.usesTenantTokens() ? List.of() : messages;
      dueNanos =
          isPaced
              ? dueNanos + (long) (intervalNanos / getRateFraction(timeline, dueNanos))
              : nowNanos;
    }
  }

  /** Returns the number of timed messages that were still overdue a second after the end. */
  long getUnsentCount() {
    return unsentCount;
  }

  /** The rate rises during the first half of the warm-up, while the JIT compilers start. */
  private static double getRateFraction(Timeline timeline, long timeNanos) {
    return Math.clamp(
        2.0
            * (timeNanos - timeline.warmUpStartNanos())
            / (timeline.startNanos() - timeline.warmUpStartNanos()),
        MIN_RATE_FRACTION,
        1);
  }

  /** After a kill, a broker delivers the unconfirmed messages again, in other batches. */
  private void sendBatch(List<Report> previous, List<Report> messages, long dueNanos)
      throws IOException, InterruptedException {
    HttpNodeClient.Endpoint endpoint =
        options.usesTenantTokens()
            ? targets.tenantEndpoints().get(workload.getTenant(messages.getFirst().key()))
            : targets.batchEndpoint();
    byte[] batch = encodeBatch(messages);
    Timeline.sleepUntil(dueNanos);
    if (kills.pollKill()) {
      client.abandonSend(endpoint, batch);
      client = HttpNodeClient.chooseAny(clients);
      batch =
          encodeBatch(
              Stream.concat(previous.stream().skip(previous.size() / 2), messages.stream())
                  .toList());
    }
    client.sendMessages(
        endpoint, batch, options.usesIdempotencyKeys() ? UUID.randomUUID().toString() : null);
  }

  private List<Report> takeMessages(IntStream keyIndexes, long sendTimeNanos) {
    return keyIndexes
        .mapToObj(
            index -> new Report(history.getKey(index), history.takeOrdinal(index), sendTimeNanos))
        .toList();
  }

  private byte[] encodeBatch(List<Report> messages) throws IOException {
    byte[] payload = new byte[workload.getMaxPayloadSize()];
    body.reset();
    try (JsonGenerator json = ResultFormat.JSON.createGenerator(body)) {
      json.writeStartArray();
      for (Report message : messages) {
        int key = message.key();
        int ordinal = message.ordinal();
        workload.writePayload(key, ordinal, message.sendTimeNanos(), payload);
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
