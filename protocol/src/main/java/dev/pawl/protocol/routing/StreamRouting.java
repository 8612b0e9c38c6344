package dev.pawl.protocol.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.SliceMap;

/** Maps the keys of one stream to partitions, by their hashes and the stream's slices. */
public record StreamRouting(Partitioner partitioner, int streamId, SliceMap slices) {
  public static StreamRouting of(Partitioner partitioner, StreamDefinition stream) {
    return new StreamRouting(partitioner, stream.id(), partitioner.getSlices(stream));
  }

  /** Returns the routing of a stream that stores no map, or that does not exist. */
  public static StreamRouting ofOriginalSlices(Partitioner partitioner, int streamId) {
    return new StreamRouting(partitioner, streamId, partitioner.getOriginalSlices());
  }

  public long computeKeyHash(byte[] key, int offset, int length) {
    return partitioner.computeKeyHash(streamId, key, offset, length);
  }

  public int getPartition(byte[] key, int offset, int length) {
    return slices.getPartition(computeKeyHash(key, offset, length));
  }

  public int getPartition(byte[] key) {
    return getPartition(key, 0, key.length);
  }

  public int getPartition(String key) {
    return getPartition(key.getBytes(UTF_8));
  }
}
