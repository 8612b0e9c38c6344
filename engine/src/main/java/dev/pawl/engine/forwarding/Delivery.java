package dev.pawl.engine.forwarding;

import dev.pawl.engine.state.OutboxMessage;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * How far a leader has sent one {@link OutboxQueue}. After a refusal or a timeout it starts again
 * from the first message, with a window that grows as messages are acknowledged.
 */
final class Delivery {
  /** A message that was sent at least once. An answer to any attempt acknowledges it. */
  private record Sent(long sequence, int chargedBytes) {}

  /** The first messages of a queue, which their destination has committed. */
  record Acknowledged(int messageCount, long chargedBytes) {}

  static final long TIMEOUT_NANOS = 1_000_000_000;

  private static final long MIN_BACKOFF_NANOS = 10_000_000;
  private static final int MAX_BACKOFF_SHIFT = 10;
  private static final long MAX_BACKOFF_NANOS = 320_000_000;
  private static final long BACKOFF_NANOS_PER_QUEUE = 1_000_000;
  private static final long MAX_SHARED_BACKOFF_NANOS = 10_000_000_000L;
  private static final int MAX_WINDOW = 1 << 16;
  private static final int WINDOW_GROWTH_FACTOR = 8;

  /** How many messages at a time may end as dead letters, to make room in a full cycle. */
  private static final int CYCLE_WINDOW = 64;

  final OutboxQueue queue;

  /** Whether it is among its link's ready deliveries. */
  boolean isReady;

  boolean isLoading;

  private final Deque<Sent> sentMessages = new ArrayDeque<>(2);
  private final Set<Long> skippedSequences = new HashSet<>();
  private int inFlightCount;
  private long inFlightBytes;
  private long lastInFlightSequence;
  private int window = MAX_WINDOW;
  private int failureCount;
  private boolean isInCycle;

  /** When the messages in flight time out or, if there are none, the backoff ends. */
  private long deadlineNanos = Long.MIN_VALUE;

  Delivery(OutboxQueue queue) {
    this.queue = queue;
  }

  static long getBackoffNanos(int failureCount) {
    return computeBackoffNanos(failureCount, MAX_BACKOFF_NANOS);
  }

  private static long computeBackoffNanos(int failureCount, long maxNanos) {
    return Math.min(MIN_BACKOFF_NANOS << Math.min(failureCount, MAX_BACKOFF_SHIFT), maxNanos);
  }

  /** Returns the time before which a poll has nothing to do for this delivery. */
  long getNextPollNanos() {
    return inFlightCount > 0 ? Long.MIN_VALUE : deadlineNanos;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  long getNextIndex() {
    return queue.getFirstIndex() + inFlightCount;
  }

  boolean canSend(long nowNanos) {
    return inFlightCount < Math.min(window, queue.getCount())
        && (inFlightCount > 0 || nowNanos >= deadlineNanos);
  }

  boolean hasTimedOut(long nowNanos) {
    return inFlightCount > 0 && nowNanos >= deadlineNanos;
  }

  /** Writes {@code message}, which is at {@link #getNextIndex}, to a frame. */
  void writeNext(byte[] message, int partition, WireWriter frame, long nowNanos) {
    long sequence = OutboxMessage.getSequence(message);
    int contentOffset = OutboxMessage.getContentOffset(message);
    MessageCursor.writeHeader(
            frame,
            queue.getId().destinationStreamId(),
            OutboxIds.getOutboxId(queue.getId().streamId(), partition),
            OutboxMessage.getHopCount(message),
            inFlightCount == 0 ? Sources.NO_SEQUENCE : lastInFlightSequence,
            sequence,
            isInCycle ? ForwardFrames.IN_CYCLE : 0)
        .writeRaw(message, contentOffset, message.length - contentOffset);
    lastInFlightSequence = sequence;
    addInFlight(message, nowNanos);
  }

  /** Like {@link #writeNext}, for an erased message. It is not sent, and needs no answer. */
  void skipNext(byte[] message, long nowNanos) {
    if (inFlightCount == 0) {
      lastInFlightSequence = Sources.NO_SEQUENCE;
    }
    skippedSequences.add(OutboxMessage.getSequence(message));
    addInFlight(message, nowNanos);
  }

  private void addInFlight(byte[] message, long nowNanos) {
    long sequence = OutboxMessage.getSequence(message);
    if (inFlightCount == sentMessages.size()) {
      sentMessages.add(new Sent(sequence, OutboxMessage.getChargedBytes(message)));
    }
    if (inFlightCount++ == 0) {
      deadlineNanos = nowNanos + TIMEOUT_NANOS;
    }
    inFlightBytes += OutboxMessage.getChargedBytes(message);
  }

  /**
   * Returns the messages up to {@code sequence} and the skipped ones that follow them, which the
   * caller must remove from the queue.
   */
  Acknowledged acknowledge(long sequence, long nowNanos) {
    int messageCount = 0;
    long chargedBytes = 0;
    for (; !sentMessages.isEmpty(); messageCount++) {
      long firstSequence = sentMessages.element().sequence();
      boolean wasSkipped = !skippedSequences.isEmpty() && skippedSequences.remove(firstSequence);
      if (firstSequence > sequence && !wasSkipped) {
        break;
      }
      chargedBytes += sentMessages.remove().chargedBytes();
    }
    if (messageCount > 0) {
      inFlightCount = Math.max(0, inFlightCount - messageCount);
      inFlightBytes = Math.max(0, inFlightBytes - chargedBytes);
      window = Math.min(MAX_WINDOW, window * WINDOW_GROWTH_FACTOR);
      failureCount = 0;
      isInCycle = false;
      deadlineNanos = inFlightCount > 0 ? nowNanos + TIMEOUT_NANOS : nowNanos;
    }
    return new Acknowledged(messageCount, chargedBytes);
  }

  /** Gives up the messages in flight, to send them again at once. */
  void rewind() {
    if (inFlightCount > 0) {
      inFlightCount = 0;
      inFlightBytes = 0;
      deadlineNanos = Long.MIN_VALUE;
    }
  }

  /**
   * Gives up the messages in flight, to probe with the first of them after a backoff.
   *
   * @param queueCount of the tenant on this event loop, all of which may be probing
   */
  void backOff(boolean waitsForItself, int queueCount, long nowNanos) {
    rewind();
    isInCycle = waitsForItself;
    window = isInCycle ? CYCLE_WINDOW : 1;
    long sharedNanos =
        Math.clamp(
            queueCount * BACKOFF_NANOS_PER_QUEUE, MAX_BACKOFF_NANOS, MAX_SHARED_BACKOFF_NANOS);
    deadlineNanos = nowNanos + computeBackoffNanos(failureCount++, sharedNanos);
  }
}
