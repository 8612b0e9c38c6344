package dev.pawl.engine.leader;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.InstanceCache;
import dev.pawl.engine.state.SequenceRanges;
import dev.pawl.engine.state.SequenceRows;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.MessageCursor;
import dev.pawl.protocol.OrderTag;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Sources;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Checks a sequenced message against the applied sequences of its key. */
final class SequenceCheck {
  private static final Failure OUT_OF_ORDER =
      Failure.of(ErrorCode.OUT_OF_ORDER, "an earlier message of this key has not been applied");

  /** For one generation of all partitions together. Both generations take at most 8 MiB. */
  private static final int MAX_VERIFIED_COUNT = 1 << 18;

  private final InstanceCache instances;
  private final StreamDirectory directory;
  private final SequenceRanges ranges = new SequenceRanges();
  private final Slice digest = Slice.of(new byte[SequenceRows.DIGEST_BYTES]);

  /** The newest verified message of each source and key. Forgetting one only causes a resend. */
  private LongHashSet verifiedIds = new LongHashSet();

  private LongHashSet olderVerifiedIds = new LongHashSet();
  private boolean isOutOfOrder;

  SequenceCheck(InstanceCache instances, StreamDirectory directory) {
    this.instances = instances;
    this.directory = directory;
  }

  /** Returns what stands for the message's key. It is valid until the next call. */
  Slice computeDigest(MessageCursor message) {
    Partitioner partitioner = directory.getDefinitions().getPartitioner();
    byte[] array = message.getArray();
    int streamId = message.getStreamId();
    int offset = message.getKeyOffset();
    int length = message.getKeyLength();
    Bytes.putLong(
        digest.getArray(), 0, partitioner.computeKeyHash(streamId, array, offset, length));
    Bytes.putLong(
        digest.getArray(),
        Long.BYTES,
        partitioner.computeSecondKeyHash(streamId, array, offset, length));
    return digest;
  }

  /** Returns the digest of the last message that was passed to this object. */
  Slice getDigest() {
    return digest;
  }

  /**
   * Returns the row of the message's key, which may be absent, or null while it is being loaded.
   */
  byte @Nullable [] findRow(MessageCursor message) {
    return instances.find(SequenceRows.getOwnerId(message.getStreamId()), computeDigest(message));
  }

  /** Reads {@code row}, for this call and the next of {@link #checkMessage}. */
  boolean isDuplicate(MessageCursor message, byte[] row) {
    SequenceRanges.Status status =
        SequenceRows.decode(row, ranges).getStatus(message.getSequence());
    isOutOfOrder = message.getChecksum() != OrderTag.NONE && !tryVerifyOrder(message);
    return !isOutOfOrder && status == SequenceRanges.Status.APPLIED;
  }

  /** Returns why a message that is no duplicate must be refused, or null. */
  @Nullable Failure checkMessage(MessageCursor message) {
    if (isOutOfOrder) {
      return OUT_OF_ORDER;
    } else if (ranges.getStatus(message.getSequence()) == SequenceRanges.Status.UNDECIDABLE) {
      return Failure.of(
          ErrorCode.SEQUENCE_EXPIRED,
          "sequence %d may have been applied before: its key's sequences have more than %d ranges, and those around it were merged"
              .formatted(message.getSequence(), Limits.MAX_SEQUENCE_RANGES_PER_KEY));
    }
    return isOvertaking(message) ? OUT_OF_ORDER : null;
  }

  /** See {@link OrderTag}. A message that has to wait is checked repeatedly. */
  private boolean tryVerifyOrder(MessageCursor message) {
    if (message.getPreviousSequence() == Sources.NO_SEQUENCE) {
      return true;
    }
    int tag = message.getChecksum();
    long keyHash = Bytes.getLong(digest.getArray(), 0);
    long messageId = keyHash + OrderTag.getPosition(tag);
    long predecessorId = keyHash + OrderTag.getPredecessorPosition(tag);
    if (isOvertaking(message)
        || (OrderTag.requiresVerifiedPredecessor(tag)
            && !isVerified(predecessorId)
            && !isVerified(messageId))) {
      return false;
    }
    verifiedIds.remove(predecessorId);
    int partitionCount = directory.getDefinitions().getPartitioner().partitionCount();
    if (verifiedIds.size() >= Integer.highestOneBit(MAX_VERIFIED_COUNT / partitionCount)) {
      olderVerifiedIds = verifiedIds;
      verifiedIds = new LongHashSet();
    }
    verifiedIds.add(messageId);
    return true;
  }

  private boolean isVerified(long messageId) {
    return verifiedIds.contains(messageId) || olderVerifiedIds.contains(messageId);
  }

  private boolean isOvertaking(MessageCursor message) {
    return message.getPreviousSequence() != Sources.NO_SEQUENCE
        && (isUnapplied(message.getPreviousSequence()) || isUnapplied(message.getEpoch()));
  }

  private boolean isUnapplied(long sequence) {
    return ranges.getStatus(sequence) == SequenceRanges.Status.UNAPPLIED;
  }
}
