package dev.pawl.protocol;

import java.util.List;

/**
 * A range of restored streams. They keep the hash function of the streams that they were restored
 * from, because source marks and sequences are known only by ranges and values of that function.
 *
 * @param idOffset a stream's id, less the id with which its keys are hashed
 * @param earlierPartitionCounts the slice counts of earlier streams whose source marks are now
 *     filters; see {@link Sources#getFilterId}
 */
public record StreamOrigin(
    int firstStreamId,
    int lastStreamId,
    int idOffset,
    long hashKey0,
    long hashKey1,
    List<Integer> earlierPartitionCounts) {
  /** Returns this origin for the ids that are higher by {@code distance}. */
  public StreamOrigin moveIds(int distance) {
    return new StreamOrigin(
        Math.addExact(firstStreamId, distance),
        Math.addExact(lastStreamId, distance),
        idOffset + distance,
        hashKey0,
        hashKey1,
        earlierPartitionCounts);
  }
}
