package dev.pawl.verify.faults;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Subscription;
import java.time.Duration;

/** Records every output, with a consumer that restarts from its cursor. One thread at a time. */
final class OutputReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CONSUMER_LIFETIME = Duration.ofSeconds(3);

  private final Workload workload;
  private ConsumerOptions options;

  OutputReader(Workload workload) {
    this.workload = workload;
    options = ConsumerOptions.of(workload.streamId()).withSubscription(Subscription.DEFAULT_NAME);
  }

  void readUntil(Deadline loadDeadline) {
    while (!loadDeadline.hasPassed()) {
      try (OutputConsumer consumer = workload.client().createConsumer(options)) {
        Deadline restartDeadline = Deadline.after(CONSUMER_LIFETIME);
        while (!restartDeadline.hasPassed()) {
          recordOutputs(consumer);
        }
        consumer.commit();
      } catch (PawlException e) {
        Workload.requireTransient(e);
      }
    }
  }

  void readToEnd() {
    try (OutputConsumer consumer = workload.client().createConsumer(options.withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        recordOutputs(consumer);
      }
    }
  }

  private void recordOutputs(OutputConsumer consumer) {
    consumer.poll(POLL_TIMEOUT).forEach(workload.history()::recordOutput);
    options = options.withCursor(consumer.getCursor());
  }
}
