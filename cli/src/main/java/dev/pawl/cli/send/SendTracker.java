package dev.pawl.cli.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.SendCallback;
import dev.pawl.client.SendStatus;
import dev.pawl.input.FileSequence;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.rendering.Row;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Paces the sends of one command, and counts how they end. Tags are line numbers. The command's
 * thread acquires permits, and the producer's thread reports outcomes.
 */
final class SendTracker implements SendCallback {
  private record LineFailure(long lineNumber, Failure failure) {}

  private static final int MIN_WINDOW = 1000;
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long WINDOW_POLL_NANOS = MILLISECONDS.toNanos(1);

  /** How far the rate limit lets a sender catch up after a delay. */
  private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(20);

  private final double intervalNanos;
  private final boolean hasNamedSource;
  private final FileSequence files;
  private final long startNanos = System.nanoTime();
  private final AtomicLongArray countsByStatus = new AtomicLongArray(SendStatus.values().length);
  private volatile @Nullable LineFailure firstFailure;

  /**
   * An expired or reused sequence does not stop the sending, since every repeat would stop there
   * too.
   */
  private volatile @Nullable LineFailure firstExpiry;

  // Used by the command's thread only.
  private long permitCount;
  private long permitLimit;
  private long skippedCount;
  private double nextPermitNanos;
  private long sampleStartNanos;
  private long sampleStartCount;
  private long previousSampleCount;

  SendTracker(double messagesPerSecond, boolean hasNamedSource, FileSequence files) {
    this.files = files;
    this.hasNamedSource = hasNamedSource;
    intervalNanos = SECONDS.toNanos(1) / messagesPerSecond;
  }

  /** Waits until the next message may be sent. Returns false once an earlier one has failed. */
  boolean acquirePermit(Runnable beforeWait) {
    if (intervalNanos > 0) {
      nextPermitNanos = Math.max(nextPermitNanos, (double) (getElapsedNanos() - MAX_BURST_NANOS));
      while (nextPermitNanos > (double) getElapsedNanos()) {
        beforeWait.run();
        LockSupport.parkNanos((long) nextPermitNanos - getElapsedNanos());
      }
      nextPermitNanos += intervalNanos;
    }
    while (firstFailure == null && permitCount >= permitLimit && !extendWindow()) {
      beforeWait.run();
      LockSupport.parkNanos(WINDOW_POLL_NANOS);
    }
    permitCount++;
    return firstFailure == null;
  }

  /** Waits until every permitted message has ended. */
  void waitForOutcomes() {
    while (firstFailure == null && getEndedCount() < permitCount) {
      LockSupport.parkNanos(WINDOW_POLL_NANOS);
    }
  }

  private long getEndedCount() {
    return getAcknowledgedCount() + getCount(SendStatus.REJECTED) - skippedCount;
  }

  /** Counts messages that an earlier run has applied. */
  void addSkipped(long messageCount) {
    skippedCount += messageCount;
    countsByStatus.addAndGet(SendStatus.DUPLICATE.ordinal(), messageCount);
  }

  @Override
  public void onComplete(long lineNumber, SendStatus status, @Nullable Failure failure) {
    if (failure != null
        && (failure.code() == ErrorCode.SEQUENCE_EXPIRED
            || (failure.code() == ErrorCode.SOURCE_MISMATCH && !hasNamedSource))) {
      firstExpiry = keepEarlier(firstExpiry, new LineFailure(lineNumber, failure));
    } else if (failure != null) {
      firstFailure = keepEarlier(firstFailure, new LineFailure(lineNumber, failure));
    }
    // This is last, so that a thread that sees the count also sees the failure.
    countsByStatus.incrementAndGet(status.ordinal());
  }

  private static LineFailure keepEarlier(@Nullable LineFailure known, LineFailure other) {
    return known == null || other.lineNumber() < known.lineNumber() ? other : known;
  }

  boolean hasStarted() {
    return permitCount + skippedCount > 0;
  }

  long getAcknowledgedCount() {
    return getCount(SendStatus.APPLIED) + getCount(SendStatus.DUPLICATE);
  }

  void printSummary(Printer printer) {
    String sentence =
        "Acknowledged %,d messages: %,d applied, %,d duplicate."
            .formatted(
                getAcknowledgedCount(),
                getCount(SendStatus.APPLIED),
                getCount(SendStatus.DUPLICATE));
    Row row = new Row().add("acknowledged_count", getAcknowledgedCount());
    for (SendStatus status : SendStatus.values()) {
      row.add(status.name().toLowerCase(Locale.ROOT) + "_count", getCount(status));
    }
    printer.printOutcome(sentence, row);
  }

  /** Throws the failure of the earliest line, as an unknown outcome if any message has one. */
  void requireSuccess(boolean isResumable) {
    LineFailure first = firstFailure;
    if (first != null) {
      throw new PawlException(
          getCount(SendStatus.UNKNOWN) > 0 ? ErrorCode.OUTCOME_UNKNOWN : first.failure().code(),
          "%s: %s\nSending stopped, with %,d messages rejected and %,d of unknown outcome. %s"
              .formatted(
                  files.describeLine(first.lineNumber()),
                  first.failure().message(),
                  getCount(SendStatus.REJECTED),
                  getCount(SendStatus.UNKNOWN),
                  describeResumption(isResumable)));
    }
    LineFailure expiry = firstExpiry;
    if (expiry != null) {
      throw new PawlException(
          expiry.failure().code(),
          "%s: %s\n%,d messages were rejected for their sequences, and all others are acknowledged."
              .formatted(
                  files.describeLine(expiry.lineNumber()),
                  expiry.failure().message(),
                  getCount(SendStatus.REJECTED)));
    }
  }

  /** Any thread may call this. */
  String describeInterruption(boolean isResumable) {
    return "%nInterrupted after %,d acknowledged messages; those in flight may also apply. %s"
        .formatted(getAcknowledgedCount(), describeResumption(isResumable));
  }

  private static String describeResumption(boolean isResumable) {
    return isResumable
        ? "Run the same command again to resume."
        : "Sending this input again would repeat the applied ones; a send that starts with --source can be"
            + " resumed without duplicates.";
  }

  /**
   * Allows about a second of messages in flight, at the rate that the cluster has recently shown,
   * so that a slow module or a low quota does not let queued messages time out.
   */
  private boolean extendWindow() {
    long endedCount = getEndedCount();
    if (getElapsedNanos() - sampleStartNanos >= SAMPLE_INTERVAL_NANOS) {
      long elapsedNanos = getElapsedNanos() - sampleStartNanos;
      previousSampleCount =
          (endedCount - sampleStartCount) / (elapsedNanos / SAMPLE_INTERVAL_NANOS);
      sampleStartCount = endedCount;
      sampleStartNanos += elapsedNanos;
    }
    long window = MIN_WINDOW + Math.max(previousSampleCount, endedCount - sampleStartCount);
    permitLimit = endedCount + window;
    return permitCount < permitLimit;
  }

  private long getCount(SendStatus status) {
    return countsByStatus.get(status.ordinal());
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }
}
