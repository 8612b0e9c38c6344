package dev.pawl.protocol;

import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.values.SliceMap;
import java.util.List;

/**
 * A named source's mark that was restored from a stream with other slices. The source's messages in
 * one range of key hashes are duplicates up to {@code sequence}, except in {@code gaps}.
 *
 * @param partitionCount the number of equal ranges
 * @param partition which of them, from 1
 */
public record SourceFilter(
    int partitionCount, int partition, long sequence, int checksum, List<SequenceGap> gaps) {
  public SourceFilter(int partitionCount, int partition, long sequence, int checksum) {
    this(partitionCount, partition, sequence, checksum, List.of());
  }

  public boolean coversMessage(long keyHash, long messageSequence) {
    return messageSequence <= sequence
        && SliceMap.computeRange(partitionCount, keyHash) + 1 == partition
        && !SequenceGap.isInAny(gaps, messageSequence);
  }
}
