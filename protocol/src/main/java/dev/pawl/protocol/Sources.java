package dev.pawl.protocol;

import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;

/**
 * The identifiers and epochs of sources.
 *
 * <p>Epochs come from a partition's <em>elapsed time</em>, which its leaders measure with their
 * monotonic clocks and log. It never decreases, and no wall clock or client affects it.
 *
 * <p>A <em>named</em> source is opened on a partition before it sends there. The open fences older
 * epochs, and its mark is kept as long as the stream. An <em>ephemeral</em> source needs no open,
 * and fences nothing. Its first message to a partition carries an epoch that the partition issued
 * before the first attempt, so its mark is never older than that epoch. Marks and epochs expire
 * after the same {@link #MARK_RETENTION_MILLIS}, so a late retry finds its mark or is refused.
 */
public final class Sources {
  /** The previous sequence of a source's first message to a partition. Sequences start at 0. */
  public static final long NO_SEQUENCE = -1;

  /**
   * The previous sequence of an ephemeral source's message that follows an unknown outcome. It
   * needs an epoch, and applies after any mark, so that a delayed earlier message never does.
   */
  public static final long ANY_SEQUENCE = -2;

  /** The epoch of an ephemeral source's later messages, which apply only if there is a mark. */
  public static final long NO_EPOCH = -1;

  /** A bit in the epoch of a named source's message: a partition without a mark may open one. */
  public static final long OPEN_ON_DEMAND = Long.MIN_VALUE;

  /**
   * Another such bit: the message is the first of its open here, and follows a {@link SequenceGap}.
   */
  public static final long FIRST_OF_OPEN = 1L << 62;

  /** For how long after its first attempt a message or an idempotent batch may be repeated. */
  public static final long EPHEMERAL_RETENTION_MILLIS = 10 * 60_000;

  /** The time that the last repeat has to claim its key, and again to deliver its messages. */
  public static final long EXPIRY_MARGIN_MILLIS = 60_000;

  /** The elapsed time for which a partition keeps an unused ephemeral mark, or a claim. */
  public static final long MARK_RETENTION_MILLIS =
      EPHEMERAL_RETENTION_MILLIS + 2 * EXPIRY_MARGIN_MILLIS;

  /** The source id of a message that its key and sequence identify. It has no mark. */
  public static final long SEQUENCED_ID = Long.MIN_VALUE;

  public static final Failure SEQUENCE_EPOCH_UNSUPPORTED =
      Failure.of(
          ErrorCode.INVALID_ARGUMENT,
          "sequence_epoch needs cluster version 4; upgrade every node first");

  private static final int EPOCH_RANDOM_BITS = 20;

  private Sources() {}

  public static long getNamedId(String name) {
    return hashName(name, "the source name") | 1;
  }

  /** Returns the id of an ephemeral source that is found again by name: an idempotency key. */
  public static long getEphemeralId(String name) {
    return getEphemeralId(hashName(name, "the idempotency key"));
  }

  public static long getEphemeralId(long randomBits) {
    long id = randomBits & ~1L;
    return id == SEQUENCED_ID ? 0 : id;
  }

  /** Returns the id under which a partition stores a {@link SourceFilter} among its marks. */
  public static long getFilterId(long sourceId, int partitionCount, int partition) {
    return Partitioner.computeHash(
            sourceId, (long) partitionCount << 32 | partition, Bytes.EMPTY, 0, 0)
        | 1;
  }

  /** Returns the id of the mark that holds the floor of a source or filter. */
  public static long getFloorId(long sourceId) {
    return getFilterId(sourceId, 0, 0);
  }

  public static boolean isNamed(long sourceId) {
    return (sourceId & 1) != 0;
  }

  /** Returns an epoch that orders by issue time; the random bits separate simultaneous opens. */
  public static long createNamedEpoch(long issuedAtMillis, int randomBits) {
    return issuedAtMillis << EPOCH_RANDOM_BITS | (randomBits & ((1 << EPOCH_RANDOM_BITS) - 1));
  }

  public static long getIssueTimeMillis(long epoch) {
    return epoch >>> EPOCH_RANDOM_BITS;
  }

  private static long hashName(String name, String description) {
    return Bytes.getLong(Sha256.createDigest().digest(Utf8.encode(name, description)), 0);
  }
}
