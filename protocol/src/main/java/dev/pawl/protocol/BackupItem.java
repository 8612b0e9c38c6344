package dev.pawl.protocol;

import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of a partition's content, as a backup stores it. Items name no position, generation or row
 * of their partition, so one that has not changed is the same in the next backup.
 */
public sealed interface BackupItem {
  int streamId();

  /**
   * The last applied message of a named source.
   *
   * @param isFilter whether {@code sourceId} is from {@link Sources#getFilterId}
   */
  record SavedMark(
      int streamId,
      long sourceId,
      long sequence,
      int checksum,
      boolean isFilter,
      List<SequenceGap> gaps)
      implements BackupItem {
    public SavedMark(int streamId, long sourceId, long sequence, int checksum, boolean isFilter) {
      this(streamId, sourceId, sequence, checksum, isFilter, List.of());
    }

    /** Returns a mark that covers every sequence that this or {@code other} covers. */
    public SavedMark merge(SavedMark other) {
      if (other.sequence > sequence) {
        return other.merge(this);
      }
      List<SequenceGap> otherGaps = new ArrayList<>(other.gaps);
      otherGaps.add(new SequenceGap(other.sequence, Long.MAX_VALUE));
      return new SavedMark(
          streamId, sourceId, sequence, checksum, isFilter, SequenceGap.intersect(gaps, otherGaps));
    }
  }

  /**
   * The last message that was applied from an outbox. It is restored as a {@link SavedPipeline}.
   */
  record SavedForwardMark(int streamId, int sendingStreamId, int sendingPartition, long sequence)
      implements BackupItem {}

  /**
   * Tells a slice of a restored stream that the stream has exchanged forwarded messages with
   * another, so that holds of timers and checks of losses know the pipeline. No backup has one.
   *
   * @param isSender whether {@code streamId} has sent them
   */
  record SavedPipeline(int streamId, int otherStreamId, boolean isSender) implements BackupItem {}

  record SavedTotals(int streamId, int tenantId, long messageCount, long fuel)
      implements BackupItem {}

  /** {@code timers} are little-endian pairs of an id of 4 bytes and a deadline of 8. */
  record SavedInstance(
      int streamId,
      int moduleId,
      byte[] key,
      int version,
      int attemptedVersion,
      byte[] state,
      byte[] timers)
      implements BackupItem {}

  /**
   * The key whose two hashes are {@code digest}. {@code ranges} are its {@code KeySequences}.
   *
   * @param isErased whether a restore must drop their hashes of payloads; false in a backup
   */
  record SavedSequences(int streamId, byte[] digest, byte[] ranges, boolean isErased)
      implements BackupItem {
    public long getKeyHash() {
      return Bytes.getLong(digest, 0);
    }
  }

  /**
   * An output or a dead letter, with its stored body. Only the latter has a {@code moduleId}.
   *
   * @param outputId the {@link Output#getId} to keep, or empty
   */
  record SavedBody(
      int streamId, boolean isDeadLetter, int moduleId, byte[] key, byte[] body, String outputId)
      implements BackupItem {
    /** Stands for a removed module whose name another has taken. A restore keeps this id. */
    public static final int REMOVED_MODULE_ID = Integer.MAX_VALUE;
  }

  /** A message in an outbox. A restore gives it a new sequence and destination partition. */
  record SavedForward(
      int streamId,
      byte[] senderKey,
      int destinationStreamId,
      int destinationPartition,
      long sequence,
      int hopCount,
      byte[] key,
      byte[] payload)
      implements BackupItem {}
}
