package dev.pawl.engine;

import dev.pawl.engine.schedule.GuardContext;
import dev.pawl.engine.schedule.RequestGuard;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import dev.pawl.storage.StoreReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code activation} before each callback of {@code replica} and of its store, so that no
 * feature has to ask for the turn that follows one. A read of history continues under the {@link
 * RequestGuard} of the step that started it.
 */
record ActivatingReplica(Replica replica, Runnable activation, GuardContext guards)
    implements Replica, StoreReader {
  private record ActivatingAction(GatedAction action, Runnable activation) implements GatedAction {
    @Override
    public void onCommitted() {
      activation.run();
      action.onCommitted();
    }

    @Override
    public void onOutcomeUnknown() {
      activation.run();
      action.onOutcomeUnknown();
    }
  }

  @Override
  public void afterCommit(GatedAction action) {
    replica.afterCommit(new ActivatingAction(action, activation));
  }

  @Override
  public void afterConfirmedCommit(GatedAction action) {
    replica.afterConfirmedCommit(new ActivatingAction(action, activation));
  }

  @Override
  public StoreReader getStore() {
    return this;
  }

  @Override
  public <T> void read(Function<View, T> query, Consumer<T> callback) {
    replica.getStore().read(query, wrapCallback(callback));
  }

  @Override
  public void findHistoryStarts(Consumer<IntToLongFunction> callback) {
    RequestGuard guard = guards.findCurrentGuard();
    replica.findHistoryStarts(starts -> runCompletion(guard, () -> callback.accept(starts)));
  }

  @Override
  public void readHistory(long fromIndex, GroupLog.HistoryVisitor visitor, Runnable onDone) {
    RequestGuard guard = guards.findCurrentGuard();
    GuardedVisitor guarded = new GuardedVisitor(visitor);
    Runnable completion =
        () -> {
          guarded.rethrowError();
          onDone.run();
        };
    replica.readHistory(fromIndex, guarded, () -> runCompletion(guard, completion));
  }

  @Override
  public void fetchCommands(
      List<LogPosition> positions, Predicate<byte[]> consumer, Runnable onDone) {
    RequestGuard guard = guards.findCurrentGuard();
    replica.fetchCommands(
        positions,
        guard == null ? consumer : payload -> guard.tryRunStep(() -> consumer.test(payload), false),
        () -> runCompletion(guard, onDone));
  }

  private <T> Consumer<T> wrapCallback(Consumer<T> callback) {
    return result -> {
      activation.run();
      callback.accept(result);
    };
  }

  private void runCompletion(@Nullable RequestGuard guard, Runnable completion) {
    activation.run();
    if (guard == null) {
      completion.run();
    } else {
      guard.tryRunStep(completion);
    }
  }

  @Override
  public int getLeaderId() {
    return replica.getLeaderId();
  }

  @Override
  public boolean hasCapacity() {
    return replica.hasCapacity();
  }

  @Override
  public boolean isOutOfSpace() {
    return replica.isOutOfSpace();
  }

  @Override
  public long getTenantLimitBytes() {
    return replica.getTenantLimitBytes();
  }

  @Override
  public long getMemoryLimitPermille() {
    return replica.getMemoryLimitPermille();
  }

  @Override
  public boolean isCongested() {
    return replica.isCongested();
  }

  @Override
  public boolean isStalled() {
    return replica.isStalled();
  }

  @Override
  public boolean isHandingOver() {
    return replica.isHandingOver();
  }

  @Override
  public boolean isClockTrusted() {
    return replica.isClockTrusted();
  }

  @Override
  public long propose(byte[] payload) {
    return replica.propose(payload);
  }

  @Override
  public long getAppliedIndex() {
    return replica.getAppliedIndex();
  }

  @Override
  public HistoryEpochs getHistoryEpochs() {
    return replica.getHistoryEpochs();
  }

  @Override
  public long getHistoryEpoch() {
    return replica.getHistoryEpoch();
  }

  @Override
  public void requestFlush() {
    replica.requestFlush();
  }

  @Override
  public void requestDeletionFlush() {
    replica.requestDeletionFlush();
  }

  @Override
  public void resumeApplying() {
    replica.resumeApplying();
  }

  @Override
  public void discardSpeculativeState() {
    replica.discardSpeculativeState();
  }

  @Override
  public SnapshotSource openSnapshot() {
    return replica.openSnapshot();
  }
}
