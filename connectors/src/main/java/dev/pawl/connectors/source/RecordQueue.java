package dev.pawl.connectors.source;

import dev.pawl.connectors.kafka.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One Kafka partition's unacknowledged records for one stream, in log order: those that are sent,
 * then the unsent ones, and then, if the queue <em>lags</em>, those that are only in Kafka. The
 * source's thread calls it.
 */
final class RecordQueue {
  private final Deque<PendingRecord> sent = new ArrayDeque<>();
  private final Deque<PendingRecord> unsent = new ArrayDeque<>();
  private long sentBytes;
  private long unsentBytes;

  /** Records from this position on must be read again. */
  private long lagPosition = LogPosition.NONE;

  /** Whether the stream could not take the records of a second read now. */
  private boolean isRereadPaused;

  /** Appends a record of the first read, unless the queue lags. */
  void add(PendingRecord pending) {
    if (lagPosition == LogPosition.NONE) {
      append(pending);
    }
  }

  /** Appends a record of a second read, unless it precedes the missing ones. */
  void addReread(PendingRecord pending) {
    if (pending.position >= lagPosition) {
      append(pending);
    }
  }

  void setLagPosition(long position) {
    lagPosition = position;
  }

  /** Returns the position from which to read again now, or {@link LogPosition#NONE}. */
  long getRereadPosition() {
    return unsent.isEmpty() && !isRereadPaused ? lagPosition : LogPosition.NONE;
  }

  void resumeReread() {
    isRereadPaused = false;
  }

  /**
   * Keeps one unsent record, whose sending shows that the stream is ready for the others. If that
   * exceeds {@code maxKeptBytes}, it keeps none, and reads none until {@link #resumeReread}.
   */
  void dropUnsent(long maxKeptBytes) {
    while (unsent.size() > 1 || (!unsent.isEmpty() && unsentBytes > maxKeptBytes)) {
      PendingRecord dropped = unsent.removeLast();
      unsentBytes -= dropped.sizeBytes;
      lagPosition = dropped.position;
      isRereadPaused = unsent.isEmpty();
    }
  }

  boolean isEmpty() {
    return getSizeBytes() == 0 && lagPosition == LogPosition.NONE;
  }

  long getSizeBytes() {
    return sentBytes + unsentBytes;
  }

  long getSentBytes() {
    return sentBytes;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns for how long the oldest record has been queued, or 0 if there is none. */
  long getWaitNanos(long nowNanos) {
    PendingRecord first = peekFirst();
    return first == null ? 0 : nowNanos - first.readAtNanos;
  }

  private @Nullable PendingRecord peekFirst() {
    return sent.isEmpty() ? unsent.peekFirst() : sent.peekFirst();
  }

  /** Returns the lowest position that is not acknowledged, or {@link LogPosition#NONE}. */
  long getFirstPosition() {
    PendingRecord first = peekFirst();
    return first == null ? lagPosition : first.position;
  }

  @Nullable PendingRecord peekUnsent() {
    return unsent.peekFirst();
  }

  /** Returns the position of the last unsent record, or -1. */
  long getLastUnsentPosition() {
    return unsent.isEmpty() ? -1 : unsent.getLast().position;
  }

  /** Removes the first unsent record, which needs no acknowledgement. */
  void removeUnsent() {
    unsentBytes -= unsent.removeFirst().sizeBytes;
  }

  /** Counts the first unsent record as sent. */
  void markSent() {
    PendingRecord pending = unsent.removeFirst();
    unsentBytes -= pending.sizeBytes;
    sentBytes += pending.sizeBytes;
    sent.addLast(pending);
  }

  /** Removes the acknowledged prefix, and returns whether there was one. */
  boolean removeAcknowledged() {
    long previousBytes = sentBytes;
    while (!sent.isEmpty() && sent.getFirst().isAcknowledged) {
      sentBytes -= sent.removeFirst().sizeBytes;
    }
    return sentBytes < previousBytes;
  }

  /** Counts every sent record as unsent. */
  void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
    unsentBytes += sentBytes;
    sentBytes = 0;
  }

  /** Drops every record, to read them again from {@code position}. None may be sent. */
  void rereadFrom(long position) {
    unsent.clear();
    unsentBytes = 0;
    lagPosition = position;
  }

  private void append(PendingRecord pending) {
    unsent.addLast(pending);
    unsentBytes += pending.sizeBytes;
  }
}
