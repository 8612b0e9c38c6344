package dev.pawl.server.core;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.replication.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's part of a {@link Node}, which only that loop's thread calls. The thread runs a
 * batch of queued tasks, calls {@link #endTurn}, and parks until the next task or deadline.
 */
public interface NodeLoop {
  /** Runs due timeouts, syncs the log and sends this turn's frames. */
  void endTurn();

  /** Returns the monotonic time by which {@link #endTurn} must run again; it may be in the past. */
  long getNextDeadlineNanos();

  List<ReplicaStatus> getReplicaStatuses();

  /** Returns null on loop 0, which has no engine. */
  @Nullable EngineMetrics findEngineMetrics();

  /** Closes every replica, and keeps their data. */
  void close();
}
