package dev.pawl.verify.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.Streams;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The slices of the streams that any client has been told of, and the latest hash keys. */
public final class Routings {
  private final Map<Integer, StreamDefinition> streamsById = new HashMap<>();
  private @Nullable Partitioner partitioner;

  public void onReply(Record reply) {
    switch (reply) {
      case StreamDefinition stream -> addStream(stream);
      case Streams(List<StreamDefinition> streams) -> streams.forEach(this::addStream);
      // A node's copy may lack the origins of a restore, which only the leader's export shows.
      case Routing routing when partitioner == null -> partitioner = routing.partitioner();
      case CatalogBackup catalog -> partitioner = catalog.partitioner();
      default -> {}
    }
  }

  private void addStream(StreamDefinition stream) {
    StreamDefinition known = streamsById.put(stream.id(), stream);
    Invariant.KEYS_STAY_IN_SLICES.require(
        known == null || Objects.equals(known.storedSlices(), stream.storedSlices()),
        "stream %d has other slices than before",
        stream.id());
  }

  public StreamRouting getRouting(int streamId) {
    return StreamRouting.of(requireNonNull(partitioner), requireNonNull(streamsById.get(streamId)));
  }

  public int getPartition(int streamId, String key) {
    return getRouting(streamId).getPartition(key);
  }

  /** Returns the partitions that have a slice of one of the streams, in ascending order. */
  public List<Integer> listPartitions(Collection<Integer> streamIds) {
    return streamIds.stream()
        .flatMap(id -> getRouting(id).slices().listPartitions().stream())
        .distinct()
        .sorted()
        .toList();
  }

  public List<Integer> listPartitions(int streamId) {
    return listPartitions(List.of(streamId));
  }
}
