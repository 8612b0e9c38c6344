package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.leader.Leader;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.replication.Replica;

/** What the parts of one {@link Leader} share. */
public record LeaderContext(
    int partitionId,
    Replica replica,
    PartitionState state,
    LeaderLog log,
    WaitingWork waiting,
    LoopServices loop) {
  /** Returns whether the catalog is at least as new as any that a leader has worked with. */
  public boolean isCatalogCurrent() {
    return loop.directory().getRevision() >= state.getRevision();
  }

  /** Returns how far the catalog has checked what this partition lost before its history epoch. */
  public PartitionLoss.Stage getLossStage() {
    long historyEpoch = replica.getHistoryEpoch();
    if (historyEpoch == 0) {
      return PartitionLoss.Stage.CHECKED;
    }
    return loop.directory().getRevision() >= 0 && isCatalogCurrent()
        ? loop.directory().getDefinitions().getLossStage(partitionId, historyEpoch)
        : PartitionLoss.Stage.UNCHECKED;
  }

  /** Returns whether the partition can take on callbacks now. */
  public boolean canRunCallbacks() {
    return canLog() && !loop.budget().isExhausted() && !state.awaitsFlush();
  }

  /** The messages of light writers use a reserve, while other tenants wait for a flush. */
  public boolean canRunCallbacks(ActiveStream stream) {
    return !stream.isHeld()
        && (canRunCallbacks()
            || (canLog()
                && loop.budget().hasReserve()
                && (loop.queueBudget().hasReserve() || !state.awaitsFlush())
                && loop.scheduler().isLightWriter(stream.tenant())));
  }

  private boolean canLog() {
    return isCatalogCurrent()
        && getLossStage() != PartitionLoss.Stage.UNCHECKED
        && replica.hasCapacity()
        && !loop.queueBudget().isFull()
        && log.hasTrustedTime();
  }
}
