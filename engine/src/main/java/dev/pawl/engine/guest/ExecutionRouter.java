package dev.pawl.engine.guest;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Router;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.api.Trap;

/** Routes the sends of one {@link Execution}. Mutable, for reuse. */
public final class ExecutionRouter implements Router {
  /** The hop count of a callback that no forwarded message caused. */
  public static final int NO_HOPS = 0;

  /** Stands for the hop count of a message that may not add to its stream's full outbox. */
  public static final int IN_FULL_CYCLE = -1;

  private final StreamDirectory directory;
  private int streamId;
  private int hopCount;
  private boolean hasMissedStream;
  private boolean hasSent;

  ExecutionRouter(StreamDirectory directory) {
    this.directory = directory;
  }

  void setCause(int streamId, int hopCount) {
    this.streamId = streamId;
    this.hopCount = hopCount;
    hasMissedStream = hasSent = false;
  }

  boolean hasSent() {
    return hasSent;
  }

  /** Returns whether a send has named a stream that this node's catalog lacks. */
  boolean hasMissedStream() {
    return hasMissedStream;
  }

  @Override
  public int getTenantId() {
    ActiveStream stream = directory.find(streamId);
    return stream == null ? 0 : stream.tenant().getId();
  }

  @Override
  public boolean recordsLogLines() {
    return directory.getDefinitions().isEnabled(ClusterFeature.TRAP_LOG_LINES);
  }

  @Override
  public long getRevision() {
    return directory.getRevision();
  }

  @Override
  public Route resolveRoute(String streamName, Slice key) {
    if (hopCount == IN_FULL_CYCLE) {
      throw new Trap(SendTraps.FULL_CYCLE);
    } else if (hopCount >= Limits.MAX_HOP_COUNT) {
      throw new Trap(SendTraps.HOP_LIMIT);
    }
    StreamDefinition destination = directory.findByName(directory.get(streamId), streamName);
    if (destination == null) {
      hasMissedStream = true;
      throw new Trap(SendTraps.describeMissingStream(streamName));
    }
    directory.getForwardGraph().addEdge(streamId, destination.id());
    int partition =
        StreamRouting.of(directory.getDefinitions().getPartitioner(), destination)
            .getPartition(key.getArray(), key.getOffset(), key.getLength());
    hasSent = true;
    return new Route(destination.id(), partition, hopCount + 1);
  }
}
