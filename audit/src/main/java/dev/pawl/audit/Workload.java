package dev.pawl.audit;

import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** What the recorders of one run share. Thread-safe. */
final class Workload {
  static final String STREAM = "events";

  private static final int HOT_KEY_COUNT = 32;
  private static final Set<String> TEMPORARY_ERROR_CODES =
      Set.of(
          "NOT_LEADER",
          "UNAVAILABLE",
          "OUTCOME_UNKNOWN",
          "OUT_OF_ORDER",
          "NOT_INITIALIZED",
          "CHANGE_EXPIRED");

  final History history;
  final PawlClient client;
  final String tenant;
  final int streamId;
  volatile boolean isWriting = true;
  volatile boolean isReading = true;

  Workload(History history, PawlClient client, String tenant) {
    this.history = history;
    this.client = client;
    this.tenant = tenant;
    streamId = client.findStream(tenant, STREAM).id();
  }

  /** Returns whether a fault may cause the error {@code code}. */
  static boolean isTemporary(String code) {
    return TEMPORARY_ERROR_CODES.contains(code);
  }

  static int drawBelow(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  /** Returns a time of {@link History#getTimeNanos} that is 1 to 8 seconds from now. */
  static long drawRestartTimeNanos() {
    return History.getTimeNanos() + Duration.ofMillis(1000 + drawBelow(7000)).toNanos();
  }

  static void sleepMillis(long millis) {
    LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
  }

  /** A few keys get a fifth of all requests. */
  int drawKeyIndex() {
    int keyCount = history.keyCount;
    return drawBelow(drawBelow(5) == 0 ? Math.min(HOT_KEY_COUNT, keyCount) : keyCount);
  }

  InstanceHistory drawInstance(GuestModule module) {
    return history.getInstances(module).get(drawKeyIndex());
  }

  SentMessage createMessage(int sourceId) {
    return history.addMessage(sourceId, drawKeyIndex(), History.getTimeNanos());
  }

  /** Restarts its consumer from the cursor every few seconds, until reading ends. */
  void consumeOutputs(int consumedStreamId, String subscription, Consumer<Output> handler) {
    ConsumerOptions options = ConsumerOptions.of(consumedStreamId).withSubscription(subscription);
    boolean isAtEnd = false;
    while (!isAtEnd) {
      boolean isLastPass = !isReading;
      long restartTimeNanos = drawRestartTimeNanos();
      try (OutputConsumer consumer = client.createConsumer(options.withStopAtEnd(isLastPass))) {
        try {
          while (!consumer.isAtEnd() && History.getTimeNanos() < restartTimeNanos) {
            consumer.poll(Duration.ofMillis(100)).forEach(handler);
          }
          isAtEnd = consumer.isAtEnd();
          var _ = consumer.commitAsync(consumer.getCursor());
        } finally {
          options = options.withCursor(Cursor.parse(consumer.getCursor().encode()));
        }
      } catch (PawlException e) {
        recordError("consume", e);
      }
    }
  }

  /** Counts an error, and reports it unless it is one that a fault may cause. */
  void recordError(String operation, String code, String description) {
    history.incrementCounter("error." + operation + "." + code);
    if (!isTemporary(code)) {
      history.violations.add(
          Promise.NO_WRONG_ERROR,
          "%s failed at %s with %s: %s".formatted(operation, Instant.now(), code, description));
    }
  }

  /** Records the error, and returns what it says about the effect of a write. */
  Outcome recordError(String operation, PawlException error) {
    recordError(operation, error.getCode().name(), error.toString());
    return error.getCode() == ErrorCode.OUTCOME_UNKNOWN ? Outcome.UNKNOWN : Outcome.REJECTED;
  }
}
