package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.replication.Replica;

/** Says whether a leader may work now: its catalog is current, and it has room and a clock. */
public final class LeaderReadiness {
  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final MemoryBudget budget;
  private final QueueBudget queueBudget;

  public LeaderReadiness(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      StreamDirectory directory,
      Scheduler scheduler,
      MemoryBudget budget,
      QueueBudget queueBudget) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.directory = directory;
    this.scheduler = scheduler;
    this.budget = budget;
    this.queueBudget = queueBudget;
  }

  /** Returns whether the catalog is at least as new as any that a leader has worked with. */
  public boolean isCatalogCurrent() {
    return directory.getRevision() >= state.getRevision();
  }

  /** Returns how far what this partition lost before its history epoch is checked and repaired. */
  public PartitionLoss.Stage getLossStage() {
    return mayHaveLostErasures() ? PartitionLoss.Stage.UNCHECKED : getCatalogLossStage();
  }

  /** Returns whether the catalog has checked the loss, and so has every erasure to be repeated. */
  public boolean awaitsOnlyLostErasures() {
    return mayHaveLostErasures() && getCatalogLossStage() != PartitionLoss.Stage.UNCHECKED;
  }

  private boolean mayHaveLostErasures() {
    return state.getLossNotes().getRepeatedPosition()
            < PartitionState.getEpochFloor(replica.getHistoryEpoch())
        && directory.getRevision() >= 0
        && directory.getDefinitions().isEnabled(ClusterFeature.LASTING_REMOVALS);
  }

  private PartitionLoss.Stage getCatalogLossStage() {
    long historyEpoch = replica.getHistoryEpoch();
    if (directory.getRevision() >= 0 && isCatalogCurrent()) {
      return directory.getDefinitions().getLossStage(partitionId, historyEpoch);
    }
    return historyEpoch == 0 ? PartitionLoss.Stage.CHECKED : PartitionLoss.Stage.UNCHECKED;
  }

  /** Returns whether the partition can take on callbacks now. */
  public boolean canRunCallbacks() {
    return canLog() && !budget.isExhausted() && !state.awaitsFlush();
  }

  /** The messages of light writers use a reserve, while other tenants wait for a flush. */
  public boolean canRunCallbacks(ActiveStream stream) {
    return !stream.isHeld()
        && (canRunCallbacks()
            || (canLog()
                && budget.hasReserve()
                && (queueBudget.hasReserve() || !state.awaitsFlush())
                && scheduler.isLightWriter(stream.tenant())));
  }

  private boolean canLog() {
    return isCatalogCurrent()
        && getLossStage() != PartitionLoss.Stage.UNCHECKED
        && replica.hasCapacity()
        && !queueBudget.isFull()
        && log.hasTrustedTime();
  }
}
