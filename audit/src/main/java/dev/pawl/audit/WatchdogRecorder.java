package dev.pawl.audit;

import dev.pawl.audit.history.GuestCompiler;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.protocol.Output;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/**
 * Reports every second for keys whose timer is set further ahead, so any alarm is a timer that
 * overtook a waiting message. That holds only while the nodes are reachable from this process.
 */
final class WatchdogRecorder {
  static final Duration TIMEOUT = Duration.ofSeconds(6);

  private static final String STREAM = "watchdog";
  private static final int KEY_COUNT = 200;

  private final Workload workload;
  private final int streamId;

  WatchdogRecorder(Workload workload, Duration timeout) {
    this.workload = workload;
    byte[] wasm =
        GuestCompiler.compileResource(
            "watchdog.wat", Map.of("TIMEOUT_MILLIS", Long.toString(timeout.toMillis())));
    workload.client.getAdmin().deployModule(workload.tenant, STREAM, STREAM, wasm, false);
    streamId = workload.client.findStream(workload.tenant, STREAM).id();
  }

  void sendReports() {
    Pacer pacer = new Pacer(KEY_COUNT);
    try (Producer producer =
            workload.client.createProducer(
                ProducerOptions.DEFAULT.withDeliveryTimeout(ProducerOptions.MAX_DELIVERY_TIMEOUT));
        OutputConsumer consumer = workload.client.createConsumer(ConsumerOptions.of(streamId))) {
      EphemeralSource source = producer.createSource(streamId);
      while (workload.isWriting) {
        pacer.waitForTurn(KEY_COUNT);
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
          var _ =
              source
                  .send(History.formatKey(keyIndex), new byte[0])
                  .thenAccept(
                      result -> workload.history.incrementCounter("watchdog." + result.status()));
        }
        consumer.poll(Duration.ZERO).forEach(this::reportAlarm);
      }
    }
  }

  private void reportAlarm(Output alarm) {
    workload.history.violations.add(
        Promise.MESSAGES_PRECEDE_TIMERS,
        "the timer of %s fired at %s, as read at %s"
            .formatted(alarm.key(), Instant.ofEpochMilli(alarm.timeMillis()), Instant.now()));
  }
}
