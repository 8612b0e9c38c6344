package dev.pawl.connectors.kafka;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Packs a Kafka leader epoch and an offset into a {@code long}, which serves as a Pawl sequence.
 * Positions rise along a log. A record that reuses an offset after a truncation was written by a
 * later leader, so its position is higher than that of every truncated record. A single broker of
 * Kafka 3 is an exception: see {@link PartitionLog#hasLostInCurrentEpoch}.
 *
 * <pre>
 * | 0 | leader epoch + 1, or 0 if unknown: 18 bits | offset: 45 bits |
 * </pre>
 */
public final class LogPosition {
  /** Compares higher than every position. */
  public static final long NONE = Long.MAX_VALUE;

  public static final int NO_EPOCH = -1;

  private static final int OFFSET_BITS = 45;
  private static final long MAX_OFFSET = (1L << OFFSET_BITS) - 1;
  private static final int MAX_EPOCH = (int) (NONE >>> OFFSET_BITS) - 2;

  private LogPosition() {}

  public static long of(int epoch, long offset) {
    if (epoch > MAX_EPOCH || offset > MAX_OFFSET) {
      throw new PawlException(
          ErrorCode.TOO_LARGE,
          "Kafka leader epoch %d or offset %d exceeds its limit, %d or %d; use a new topic"
              .formatted(epoch, offset, MAX_EPOCH, MAX_OFFSET));
    }
    return (epoch + 1L) << OFFSET_BITS | offset;
  }

  public static long of(ConsumerRecord<?, ?> record) {
    return of(record.leaderEpoch().orElse(NO_EPOCH), record.offset());
  }

  public static long of(OffsetAndMetadata offset) {
    return of(offset.leaderEpoch().orElse(NO_EPOCH), offset.offset());
  }

  public static int getEpoch(long position) {
    return (int) (position >>> OFFSET_BITS) - 1;
  }

  public static boolean isSameEpoch(long position, long otherPosition) {
    return getEpoch(position) == getEpoch(otherPosition);
  }

  public static long getOffset(long position) {
    return position & MAX_OFFSET;
  }

  /** A consumer validates the result against the log after a seek, a commit or a leader change. */
  public static OffsetAndMetadata toKafkaOffset(long position, String metadata) {
    Optional<Integer> epoch = Optional.of(getEpoch(position)).filter(value -> value != NO_EPOCH);
    return new OffsetAndMetadata(getOffset(position), epoch, metadata);
  }
}
