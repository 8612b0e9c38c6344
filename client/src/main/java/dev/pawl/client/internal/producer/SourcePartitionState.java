package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import org.jspecify.annotations.Nullable;

/**
 * One source's messages to one partition. Each names its predecessor, and the partition applies it
 * only after that one, so a resend can neither reorder nor repeat anything. The producer's lock
 * guards it.
 */
public final class SourcePartitionState {
  /** The earliest message that failed for good. No later one can be applied until it is. */
  record Fault(long sequence, long previousSequence, Failure failure) {
    Failure describeForLaterMessage() {
      return Failure.of(
          failure.code(), "an earlier message of this source failed: " + failure.message());
    }

    /** Returns whether the partition has lost or disputes this source partition's mark. */
    boolean isAboutIdentity() {
      return switch (failure.code()) {
        case OUT_OF_ORDER, SOURCE_EXPIRED, SOURCE_MISMATCH, SOURCE_FENCED -> true;
        default -> false;
      };
    }
  }

  final Source source;
  final int partition;
  long sourceId;

  /** The predecessor of the next new message. */
  long lastSequence;

  /** When the partition last confirmed a message, or else when the identity was created. */
  public long markedAtMillis = Threads.getMonotonicMillis();

  /** The number of this source partition's messages in batches, whether queued or in flight. */
  int batchedCount;

  @Nullable Backlog backlog;
  @Nullable Fault fault;

  /** The producer's count of failures, including the last of a message that was appended here. */
  long lastFailureOrdinal;

  /**
   * Of a named source, from a failure until its caller has caught up with {@link #lastSequence}.
   */
  @Nullable UnappliedSequences unapplied;

  /** See {@link SourcePartitionPool}. */
  @Nullable SourcePartitionState nextIdle;

  private long lastUnknownSequence = Sources.NO_SEQUENCE;

  /** Whether a message of this identity has ever ended as unknown, and so may yet arrive. */
  private boolean mayHaveDelayedMessage;

  SourcePartitionState(Source source, int partition, long sourceId, long lastSequence) {
    this.source = source;
    this.partition = partition;
    this.sourceId = sourceId;
    this.lastSequence = lastSequence;
  }

  /** Loads this object, which may span two cache lines. The caller must store the result. */
  public int prefetch() {
    return partition + (unapplied == null ? 0 : 1);
  }

  boolean isDrained() {
    return batchedCount == 0 && (backlog == null || backlog.isEmpty());
  }

  void recordUnknownOutcome(long sequence) {
    lastUnknownSequence = Math.max(lastUnknownSequence, sequence);
    mayHaveDelayedMessage = true;
  }

  boolean mayHaveDelayedMessage() {
    return mayHaveDelayedMessage;
  }

  boolean hasUnknownOutcome() {
    return lastUnknownSequence != Sources.NO_SEQUENCE;
  }

  /** Returns whether an earlier send of {@code sequence} may have ended as unknown. */
  boolean mayBeApplied(long sequence) {
    return sequence <= lastUnknownSequence;
  }

  /** Continues a drained source partition from the predecessor of its fault. */
  void rewind() {
    lastSequence = requireNonNull(fault).previousSequence();
    fault = null;
  }

  /** Restarts a drained source partition, with a message that needs no mark. */
  void renew(long newSourceId, long previousSequence) {
    sourceId = newSourceId;
    lastSequence = previousSequence;
    lastUnknownSequence = Sources.NO_SEQUENCE;
    markedAtMillis = Threads.getMonotonicMillis();
    fault = null;
  }
}
