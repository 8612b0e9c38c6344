package dev.pawl.audit;

import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Step;
import dev.pawl.audit.history.Violations;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads with no subscription, and pauses so that the stream sometimes drops what follows its
 * cursor. {@link GuestModule#STABLE} numbers each key's outputs, so a gap shows.
 */
final class LaggingReader {
  /** The last number of each key since the reader started without a cursor. */
  static final class GapChecker {
    private final Map<String, Long> countsByKey = new HashMap<>();
    private final Violations violations;

    GapChecker(Violations violations) {
      this.violations = violations;
    }

    void checkOutput(String key, long count) {
      Long previousCount = countsByKey.put(key, count);
      if (previousCount != null && count != previousCount + 1) {
        violations.add(
            Promise.NO_SKIPPED_OUTPUT,
            "%s had output %d after output %d".formatted(key, count, previousCount));
      }
    }
  }

  private static final int MAX_PAUSE_MILLIS = 8000;

  private final Workload workload;
  private GapChecker checker;

  LaggingReader(Workload workload) {
    this.workload = workload;
    checker = new GapChecker(workload.history.violations);
  }

  void readOutputs() {
    ConsumerOptions options = ConsumerOptions.of(workload.streamId);
    while (workload.isWriting) {
      long restartTimeNanos = Workload.drawRestartTimeNanos();
      try (OutputConsumer consumer = workload.client.createConsumer(options)) {
        try {
          while (workload.isWriting && History.getTimeNanos() < restartTimeNanos) {
            consumer.poll(Duration.ofMillis(100)).forEach(this::checkOutput);
          }
        } finally {
          options = options.withCursor(Cursor.parse(consumer.getCursor().encode()));
        }
        Workload.sleepMillis(workload.isWriting ? Workload.drawBelow(MAX_PAUSE_MILLIS) : 0);
      } catch (PawlException e) {
        if (e.getCode() == ErrorCode.CURSOR_EXPIRED) {
          workload.history.incrementCounter("lagging.expired");
          options = options.withCursor(null);
          checker = new GapChecker(workload.history.violations);
        } else {
          workload.recordError("lagging", e);
        }
      }
    }
  }

  private void checkOutput(Output output) {
    if (output.module().equals(GuestModule.STABLE.name())) {
      workload.history.incrementCounter("lagging.output");
      checker.checkOutput(output.key(), Step.decode(output.payload(), 0, 0).count());
    }
  }
}
