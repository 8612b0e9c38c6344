package dev.pawl.engine.directory;

import dev.pawl.protocol.node.Definitions;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** Which streams have forwarded to which, as far as the callbacks of one event loop have shown. */
public final class ForwardGraph {
  private static final int MAX_PIPELINE_STREAMS = 16;

  /** A sum for a pipeline of more streams. It exceeds every share, and cannot overflow. */
  private static final long UNKNOWN_AMOUNT = Long.MAX_VALUE >> 8;

  private final Int2ObjectHashMap<IntArrayList> destinationIdsByStreamId =
      new Int2ObjectHashMap<>();

  public void addEdge(int streamId, int destinationId) {
    IntArrayList destinationIds =
        destinationIdsByStreamId.computeIfAbsent(streamId, (int _) -> new IntArrayList());
    if (destinationIds.size() <= MAX_PIPELINE_STREAMS
        && !destinationIds.containsInt(destinationId)) {
      destinationIds.addInt(destinationId);
    }
  }

  public void dropRemovedStreams(Definitions definitions) {
    destinationIdsByStreamId.keySet().removeIf(id -> definitions.findStream(id) == null);
    destinationIdsByStreamId
        .values()
        .forEach(ids -> ids.removeIfInt(id -> definitions.findStream(id) == null));
  }

  /** Sums {@code amountOf} over a stream, and those that its messages have led to. */
  public long sumDownstream(int streamId, IntToLongFunction amountOf) {
    IntArrayList visitedIds = new IntArrayList();
    visitedIds.addInt(streamId);
    long sum = 0;
    for (int index = 0; index < visitedIds.size(); index++) {
      if (visitedIds.size() > MAX_PIPELINE_STREAMS) {
        return UNKNOWN_AMOUNT;
      }
      sum += amountOf.applyAsLong(visitedIds.getInt(index));
      IntArrayList destinationIds = destinationIdsByStreamId.get(visitedIds.getInt(index));
      if (destinationIds != null) {
        destinationIds
            .intStream()
            .filter(id -> !visitedIds.containsInt(id))
            .forEach(visitedIds::addInt);
      }
    }
    return sum;
  }
}
