package dev.pawl.connectors;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.LongFunction;

/**
 * A {@link LogPosition} that the owner of a Kafka partition stores before it delivers any record
 * below it. After a crash, the records from there on are known to be undelivered. The source's
 * thread calls it, and it never waits for Kafka.
 */
final class DeliveryLimit {
  /** Bounds the growth of the compacted topic, which every assignment reads. */
  private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(50);

  private final LongFunction<Future<?>> writer;
  private Future<?> latestWrite;
  private long writtenAtNanos = System.nanoTime();
  private long writtenPosition;
  private long durablePosition;

  DeliveryLimit(LongFunction<Future<?>> writer) {
    this.writer = writer;
    latestWrite = writer.apply(0);
  }

  boolean allowsDelivery(long position) {
    return position < durablePosition;
  }

  /** Takes one step toward {@code position}, or throws the failure of an earlier write. */
  void moveTo(long position) {
    if (!latestWrite.isDone()) {
      return;
    }
    KafkaCluster.await(latestWrite);
    durablePosition = writtenPosition;
    if (position != writtenPosition
        && PartitionLog.hasElapsed(writtenAtNanos, MIN_WRITE_INTERVAL)) {
      latestWrite = writer.apply(position);
      writtenPosition = position;
      durablePosition = Math.min(durablePosition, position);
      writtenAtNanos = System.nanoTime();
    }
  }
}
