package dev.pawl.protocol;

import dev.pawl.protocol.values.SliceMap;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a stream's keys, by SipHash-1-3 under the cluster's hash key. The stream's {@link
 * SliceMap} maps the hash to a partition. Partitions are numbered from 1, and each is the
 * replication group with that id.
 *
 * @param partitionCount that with which the cluster was formed; {@link Routing#getPartitionCount}
 *     includes added partitions
 * @param origins of the restored streams, which have other hash keys, by ascending id
 */
public record Partitioner(
    long hashKey0, long hashKey1, int partitionCount, List<StreamOrigin> origins) {
  private static final int FINALIZATION_ROUNDS = 3;

  /** Creates a partitioner that knows no restored stream. */
  public Partitioner(long hashKey0, long hashKey1, int partitionCount) {
    this(hashKey0, hashKey1, partitionCount, List.of());
  }

  public Partitioner withOrigins(List<StreamOrigin> newOrigins) {
    return new Partitioner(hashKey0, hashKey1, partitionCount, newOrigins);
  }

  /** Returns null unless the stream was restored. */
  public @Nullable StreamOrigin findOrigin(int streamId) {
    for (int low = 0, high = origins.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      StreamOrigin origin = origins.get(middle);
      if (streamId < origin.firstStreamId()) {
        high = middle;
      } else if (streamId > origin.lastStreamId()) {
        low = middle + 1;
      } else {
        return origin;
      }
    }
    return null;
  }

  /** Returns the slices of each stream that stores no map. */
  public SliceMap getOriginalSlices() {
    return SliceMap.ofAllPartitions(partitionCount);
  }

  public SliceMap getSlices(StreamDefinition stream) {
    SliceMap stored = stream.storedSlices();
    return stored == null ? getOriginalSlices() : stored;
  }

  /**
   * Returns the partition of {@code key} in a stream that has {@link #getOriginalSlices}. {@code
   * StreamRouting} routes the keys of any stream.
   */
  public int getPartition(int streamId, byte[] key) {
    return getOriginalSlices().getPartition(computeKeyHash(streamId, key, 0, key.length));
  }

  public long computeKeyHash(int streamId, byte[] key, int offset, int length) {
    return computeStreamHash(streamId, 0, key, offset, length);
  }

  /** Returns 64 further bits, with which {@link #computeKeyHash} can stand for the key. */
  public long computeSecondKeyHash(int streamId, byte[] key, int offset, int length) {
    return computeStreamHash(streamId, ~0L, key, offset, length);
  }

  private long computeStreamHash(int streamId, long keyMask, byte[] key, int offset, int length) {
    StreamOrigin origin = findOrigin(streamId);
    long key0 =
        origin == null ? hashKey0 ^ streamId : origin.hashKey0() ^ (streamId - origin.idOffset());
    long key1 = origin == null ? hashKey1 : origin.hashKey1();
    return computeHash(key0, key1 ^ keyMask, key, offset, length);
  }

  /** Computes SipHash-1-3 of a byte range. */
  public static long computeHash(long key0, long key1, byte[] data, int offset, int length) {
    long v0 = key0 ^ 0x736f6d6570736575L;
    long v1 = key1 ^ 0x646f72616e646f6dL;
    long v2 = key0 ^ 0x6c7967656e657261L;
    long v3 = key1 ^ 0x7465646279746573L;
    int fullWordCount = length / Long.BYTES;
    for (int round = 0; round <= fullWordCount + FINALIZATION_ROUNDS; round++) {
      long word = 0;
      if (round < fullWordCount) {
        word = Bytes.getLong(data, offset + round * Long.BYTES);
      } else if (round == fullWordCount) {
        word = (long) length << 56 | Bytes.getTail(data, offset, length);
      } else if (round == fullWordCount + 1) {
        v2 ^= 0xff;
      }
      v3 ^= word;
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }
}
