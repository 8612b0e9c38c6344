package dev.pawl.peer;

import java.util.List;

/**
 * Decides which messages of a phase are due. Shared by all threads.
 *
 * <p>A position counts the phase's messages over all partitions: at position N, each partition has
 * received its traffic share of N. So a slow partition delays all of them, as it would in a real
 * stream, and the key distribution stays the workload's.
 *
 * <p>No message is due more than {@code maxLag} positions past the slowest partition's commits, so
 * retention never deletes unprocessed input, however long the application stalls.
 */
abstract sealed class Schedule {
  private final List<InputPartition> partitions;
  private final long[] initialCounts;
  private final long maxLag;
  private volatile double committedPosition;

  private Schedule(List<InputPartition> partitions, long maxLag) {
    this.partitions = partitions;
    this.maxLag = maxLag;
    initialCounts = partitions.stream().mapToLong(InputPartition::getSentCount).toArray();
  }

  /** Returns the position up to which messages may be sent. */
  double getDuePosition(long nowNanos) {
    return committedPosition + maxLag;
  }

  /** Returns the time from which the latency of the message at {@code position} counts. */
  abstract long getSendTimeNanos(double position, long nowNanos);

  /** Returns the position of the message that follows the first {@code count} of a partition. */
  final double getPosition(InputPartition partition, long count) {
    return (count - initialCounts[partition.getIndex()] + 1) / partition.getTrafficShare();
  }

  final void onCommit(long[] committedCounts) {
    committedPosition =
        partitions.stream()
            .mapToDouble(input -> getPosition(input, committedCounts[input.getIndex()]))
            .min()
            .orElseThrow();
  }

  /** Open loop: each message has an intended send time, which a delay by maxLag does not change. */
  static final class FixedRate extends Schedule {
    private final long startNanos = System.nanoTime();
    private final double intervalNanos;

    FixedRate(List<InputPartition> partitions, long maxLag, double messagesPerSecond) {
      super(partitions, maxLag);
      intervalNanos = 1e9 / messagesPerSecond;
    }

    @Override
    double getDuePosition(long nowNanos) {
      return Math.min(super.getDuePosition(nowNanos), (nowNanos - startNanos) / intervalNanos);
    }

    @Override
    long getSendTimeNanos(double position, long nowNanos) {
      return startNanos + (long) (position * intervalNanos);
    }
  }

  /** Closed loop: maxLag is the only limit. */
  static final class MaxRate extends Schedule {
    MaxRate(List<InputPartition> partitions, long maxLag) {
      super(partitions, maxLag);
    }

    @Override
    long getSendTimeNanos(double position, long nowNanos) {
      return nowNanos;
    }
  }
}
