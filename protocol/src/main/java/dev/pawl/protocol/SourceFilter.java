package dev.pawl.protocol;

import dev.pawl.protocol.values.SequenceGap;
import java.util.List;

/**
 * A named source's mark that was restored from a cluster with another partition count. The source's
 * messages in that partition's range of key hashes are duplicates up to {@code sequence}, except in
 * {@code gaps}.
 */
public record SourceFilter(
    int partitionCount, int partition, long sequence, int checksum, List<SequenceGap> gaps) {
  public SourceFilter(int partitionCount, int partition, long sequence, int checksum) {
    this(partitionCount, partition, sequence, checksum, List.of());
  }

  public boolean coversMessage(long keyHash, long messageSequence) {
    return messageSequence <= sequence
        && Partitioner.getPartitionAmong(partitionCount, keyHash) == partition
        && !SequenceGap.isInAny(gaps, messageSequence);
  }
}
