package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The {@link LogPosition} from which on no member of the group has delivered a record of one Kafka
 * partition, to a stream or as a dead letter. A member commits it with the group's offset before it
 * delivers below it. Kafka fences that commit, so the bound also holds for a member that was paused
 * and has lost the partition. The source's thread calls it.
 */
public final class DeliveryBound {
  /**
   * The bound leads by the offsets that were read in about this time, because no commit succeeds
   * during a rebalance, which can last for {@code session.timeout.ms}.
   */
  private static final Duration LEAD_TIME = Duration.ofSeconds(60);

  private static final int MAX_LOG_END_COUNT = 256;

  /** The first known end of the log after all streams up to an id had been created. */
  private final NavigableMap<Integer, Long> logEndsByStreamId = new TreeMap<>();

  private long earlierEnd;
  private long deliveredEnd;
  private long committedBound;
  private long commitCount;
  private boolean needsCommit;
  private double leadOffsetCount;
  private long proposedAtOffset;
  private long proposedAtNanos = System.nanoTime();

  DeliveryBound(Checkpoint checkpoint) {
    earlierEnd = checkpoint.delivery().bound();
    proposedAtOffset = checkpoint.getOffset();
  }

  /** Returns the bound of the earlier owners, or {@link LogPosition#NONE} if they stored none. */
  public long getEarlierEnd() {
    return earlierEnd;
  }

  /** Returns the earlier owners' bound for the name of a stream that was created, not restored. */
  long findEarlierEnd(int streamId) {
    Map.Entry<Integer, Long> logEnd = logEndsByStreamId.ceilingEntry(streamId);
    return logEnd == null ? earlierEnd : Math.min(earlierEnd, logEnd.getValue());
  }

  /** From {@code logEnd} on, no record precedes a stream up to {@code lastStreamId}. */
  void addLogEnd(int lastStreamId, long logEnd) {
    logEndsByStreamId.putIfAbsent(lastStreamId, logEnd);
    if (logEndsByStreamId.size() > MAX_LOG_END_COUNT) {
      logEndsByStreamId.pollFirstEntry();
    }
  }

  /** Replaces an unknown bound with the end of {@code log}. */
  void resolveEarlierEnd(PartitionLog log) {
    if (earlierEnd == LogPosition.NONE) {
      earlierEnd = log.tryFetchHighWatermark().orElse(LogPosition.NONE);
    }
  }

  /**
   * Returns whether the record at {@code position} may be delivered now, and assumes that it is.
   */
  public boolean tryDeliver(long position) {
    if (position >= committedBound) {
      needsCommit = true;
      return false;
    }
    deliveredEnd = Math.max(deliveredEnd, position + 1);
    return true;
  }

  /** Notes that Pawl has refused every record that this member sent from {@code position} on. */
  public void onRefusedFrom(long position) {
    deliveredEnd = Math.min(deliveredEnd, position);
  }

  /** Returns the commit count that proves that this member owned the partition after this call. */
  public long requestCommit() {
    needsCommit = true;
    return commitCount + 1;
  }

  public long getCommitCount() {
    return commitCount;
  }

  public boolean needsCommit() {
    return needsCommit;
  }

  /**
   * Returns the bound to commit, which limits deliveries at once, since a failed commit may apply.
   *
   * @param isExact whether to allow no further delivery
   */
  long proposeBound(long readPosition, boolean isExact) {
    long nowNanos = System.nanoTime();
    long readOffset = LogPosition.getOffset(readPosition);
    leadOffsetCount *= Math.exp((double) (proposedAtNanos - nowNanos) / LEAD_TIME.toNanos());
    leadOffsetCount += (double) Math.max(0, readOffset - proposedAtOffset);
    proposedAtNanos = nowNanos;
    proposedAtOffset = readOffset;
    long bound = Math.max(earlierEnd, deliveredEnd);
    if (!isExact) {
      bound = Math.max(bound, readPosition + (long) leadOffsetCount);
    }
    committedBound = Math.min(committedBound, bound);
    return bound;
  }

  public void onCommitted(long bound) {
    committedBound = bound;
    commitCount++;
    needsCommit = false;
  }
}
