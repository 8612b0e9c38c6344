package dev.pawl.engine.intake;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.KeyDigest;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.sources.KeySequences;
import dev.pawl.engine.state.sources.SequenceRanges;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.OrderTag;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Checks a sequenced message against the applied sequences of its key. */
final class KeyDeduplicator implements Deduplicator {
  private static final Failure OUT_OF_ORDER =
      Failure.of(ErrorCode.OUT_OF_ORDER, "an earlier message of this key has not been applied");

  /** For one generation of all partitions together. Both generations take at most 8 MiB. */
  private static final int MAX_VERIFIED_COUNT = 1 << 18;

  private final LeaderLog log;
  private final StreamDirectory directory;
  private final StorageQuotas quotas;
  private final InstanceCache instances;
  private final KeyDigest keyDigest;
  private final KeySequences sequences = new KeySequences();
  private final WireWriter effects = new WireWriter();
  private final Slice effectsView = new Slice();
  private final Slice digest;

  /** The newest verified message of each source and key. Forgetting one only causes a resend. */
  private LongHashSet verifiedIds = new LongHashSet();

  private LongHashSet olderVerifiedIds = new LongHashSet();

  /** The row of the checked message's key. */
  private byte[] checkedRow = Instances.ABSENT;

  private boolean isOutOfOrder;
  private boolean isOvertaking;

  KeyDeduplicator(
      PartitionState state, LeaderLog log, StreamDirectory directory, StorageQuotas quotas) {
    this.log = log;
    this.directory = directory;
    this.quotas = quotas;
    instances = state.getInstances();
    keyDigest = new KeyDigest(directory);
    digest = keyDigest.getLast();
  }

  @Override
  public void prefetch(Prefetcher prefetcher, MessageCursor message) {
    prefetcher.addInstance(
        instances.computeKeyHash(keyDigest.computeDigest(message)),
        SequenceRows.getOwnerId(message.getStreamId()));
  }

  @Override
  public void requestRows(MessageCursor message) {
    if (!instances.isComplete()) {
      findRow(message);
    }
  }

  @Override
  public Verdict checkMessage(ActiveStream stream, MessageCursor message) {
    byte[] row = findRow(message);
    if (row == null) {
      return Verdict.BLOCKED;
    } else if (isDuplicate(message, row)) {
      return Verdict.DUPLICATE;
    }
    checkedRow = row;
    Failure rejection = checkUnapplied(stream, message);
    return Verdict.of(
        rejection != null || Instances.exists(row)
            ? rejection
            : quotas.checkNewSequenceRow(stream.tenant()));
  }

  /** The row may leave memory meanwhile, but only the tenant's own work changes it. */
  @Override
  public Resumption suspendMessage() {
    byte[] row = checkedRow;
    return (_, message) -> {
      checkedRow = row;
      instances.restore(row);
      keyDigest.computeDigest(message);
      return null;
    };
  }

  @Override
  public void logMessage(
      ActiveStream stream, MessageCursor message, long keyHash, Execution execution) {
    effects.truncate(0);
    effects.writeRaw(digest.getArray(), 0, SequenceRows.DIGEST_BYTES);
    if (hasEpochs()) {
      effects.writeInt(computePayloadHash(message));
      if (message.getSequenceEpoch() != 0) {
        effects.writeVarint(message.getSequenceEpoch());
      }
    }
    effectsView.wrap(effects.getArray(), 0, effects.getSize());
    log.appendSequencedMessage(
        stream, effectsView, message.getSequence(), !Instances.exists(checkedRow), execution);
  }

  private boolean hasEpochs() {
    return directory.getDefinitions().isEnabled(ClusterFeature.SEQUENCE_EPOCHS);
  }

  /** The digest is the hash key, since it stays the same in a restored stream. */
  private int computePayloadHash(MessageCursor message) {
    return (int)
        Partitioner.computeHash(
            Bytes.getLong(digest.getArray(), 0),
            Bytes.getLong(digest.getArray(), Long.BYTES) ^ message.getSequence(),
            message.getArray(),
            message.getPayloadOffset(),
            message.getPayloadLength());
  }

  /**
   * Returns the row of the message's key, which may be absent, or null while it is being loaded.
   */
  private byte @Nullable [] findRow(MessageCursor message) {
    return instances.find(
        SequenceRows.getOwnerId(message.getStreamId()), keyDigest.computeDigest(message));
  }

  /** Reads {@code row}, for this call and the next of {@link #checkUnapplied}. */
  private boolean isDuplicate(MessageCursor message, byte[] row) {
    SequenceRows.decode(row, message.getPreviousSequenceEpoch(), sequences);
    isOvertaking =
        message.getPreviousSequence() != Sources.NO_SEQUENCE
            && (isUnapplied(message.getPreviousSequence()) || isUnapplied(message.getEpoch()));
    if (message.getSequenceEpoch() != message.getPreviousSequenceEpoch()) {
      SequenceRows.decode(row, message.getSequenceEpoch(), sequences);
    }
    isOutOfOrder = message.getChecksum() != OrderTag.NONE && !tryVerifyOrder(message);
    return !isOutOfOrder
        && sequences.getStatus(message.getSequence()) == SequenceRanges.Status.APPLIED
        && sequences.isRetry(message.getSequence(), computePayloadHash(message));
  }

  /** Returns why a message that is no duplicate must be refused, or null. It logs a reuse. */
  private @Nullable Failure checkUnapplied(ActiveStream stream, MessageCursor message) {
    SequenceRanges.Status status = sequences.getStatus(message.getSequence());
    if (message.getSequenceEpoch() != 0 && !hasEpochs()) {
      return Sources.SEQUENCE_EPOCH_UNSUPPORTED;
    } else if (isOutOfOrder) {
      return OUT_OF_ORDER;
    } else if (status == SequenceRanges.Status.APPLIED) {
      return refuseReuse(stream, message);
    } else if (sequences.isEpochExpired()) {
      return Failure.of(
          ErrorCode.SEQUENCE_EXPIRED,
          "sequence_epoch %d may have been used before: a key keeps only its highest epochs, at most %d, so use one that rises, such as a boot count or boot time"
              .formatted(message.getSequenceEpoch(), Limits.MAX_SEQUENCE_EPOCHS_PER_KEY));
    } else if (status == SequenceRanges.Status.UNDECIDABLE) {
      return Failure.of(
          ErrorCode.SEQUENCE_EXPIRED,
          "sequence %d may have been applied before: its key's sequences have more than %d ranges, and those around it were merged"
              .formatted(message.getSequence(), Limits.MAX_SEQUENCE_RANGES_PER_KEY));
    }
    return isOvertaking ? OUT_OF_ORDER : null;
  }

  private Failure refuseReuse(ActiveStream stream, MessageCursor message) {
    String cause =
        sequences.hasHash(message.getSequence())
            ? "with another payload"
            : "and this may be another message, since the key was erased or has reused a sequence";
    if (!sequences.isReuseSuspected()) {
      log.proposeIfFull();
      log.appendSequenceChange(
          RecordType.NOTE_SEQUENCE_REUSE, stream, digest, message.getSequenceEpoch());
    }
    return Failure.of(
        ErrorCode.SOURCE_MISMATCH,
        "sequence %d of this key was applied before, %s; if its counter has restarted, send a higher sequence_epoch"
            .formatted(message.getSequence(), cause));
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
    if (isOvertaking
        || (OrderTag.requiresVerifiedPredecessor(tag)
            && !isVerified(predecessorId)
            && !isVerified(messageId))) {
      return false;
    }
    verifiedIds.remove(predecessorId);
    int partitionCount = directory.getDefinitions().getPartitionCount();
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

  private boolean isUnapplied(long sequence) {
    return sequences.getStatus(sequence) == SequenceRanges.Status.UNAPPLIED;
  }
}
