package dev.pawl.client.internal.producer;

import dev.pawl.protocol.routing.StreamRouting;
import org.jspecify.annotations.Nullable;

/** A source of one stream, with a state for each of its slices. */
public abstract sealed class StreamSource extends Source
    permits EphemeralSourceState, NamedSourceState, IdempotentSource {
  public final StreamRouting routing;

  /** By the index of their slices, and filled on demand. */
  private final @Nullable SourcePartitionState[] sourcePartitions;

  StreamSource(Sender sender, StreamRouting routing) {
    super(sender, routing.streamId());
    this.routing = routing;
    sourcePartitions = new SourcePartitionState[routing.slices().countSlices()];
  }

  @Override
  public SourcePartitionState getSourcePartition(int partition) {
    int index = getSliceIndex(partition);
    SourcePartitionState sourcePartition = sourcePartitions[index];
    if (sourcePartition == null) {
      sourcePartition = createSourcePartition(partition);
      sourcePartitions[index] = sourcePartition;
    }
    return sourcePartition;
  }

  int getSliceIndex(int partition) {
    return routing.slices().findIndex(partition);
  }

  abstract SourcePartitionState createSourcePartition(int partition);
}
