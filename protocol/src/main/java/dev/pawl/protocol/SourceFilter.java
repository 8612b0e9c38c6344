package dev.pawl.protocol;

/**
 * A named source's mark that was restored from a cluster with another partition count. The source's
 * messages in that partition's range of key hashes are duplicates up to {@code sequence}.
 */
public record SourceFilter(int partitionCount, int partition, long sequence, int checksum) {
  public boolean coversMessage(long keyHash, long messageSequence) {
    return messageSequence <= sequence
        && Partitioner.getPartitionAmong(partitionCount, keyHash) == partition;
  }
}
