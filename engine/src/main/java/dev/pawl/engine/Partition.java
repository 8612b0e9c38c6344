package dev.pawl.engine;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.FrameHandler;
import dev.pawl.engine.feature.ReplicaHooks;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.TenantExtracts;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.LostInstances;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.instances.LoggedStates;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.WriteBatch;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One replica's state machine: the state, and the {@link Leader} while this replica leads. */
final class Partition implements StateMachine {
  /** Longer than a load, and than the interval at which blocked work uses its instances again. */
  private static final long BLOCKED_SWEEP_INTERVAL_NANOS = 50_000_000;

  private static final long REMOVAL_CHECK_INTERVAL_NANOS = 1_000_000_000;

  private static final long PERMIT_POLL_INTERVAL_NANOS = 2_000_000;

  private final int id;
  private final Replica replica;
  private final LoopServices loop;
  private final TurnSchedule.Slot slot;
  private final Consumer<Partition> onClosed;
  private final PartitionState state;
  private final LoggedStates loggedStates;
  private final RecordApplier applier;
  private final ReplicaHooks hooks = new ReplicaHooks();
  private final ReplicaScope scope;
  private final List<Feature> features;
  private final ApplyThrottle throttle;
  private long chargedTableBytes;
  private @Nullable Leader leader;
  private boolean isWaitingToApply;
  private long lastSweepNanos;
  private long lastRemovalCheckNanos;

  Partition(
      int id,
      Replica groupReplica,
      LoopServices loop,
      TurnSchedule schedule,
      Consumer<Partition> onClosed) {
    this.id = id;
    slot = schedule.add(this);
    replica = new ActivatingReplica(groupReplica, slot::activate, loop.guards());
    this.loop = loop;
    this.onClosed = onClosed;
    state =
        new PartitionState(
            replica,
            loop.budget(),
            loop.queueBudget(),
            loop.random().nextLong(),
            this::onStoreEvent);
    applier = new RecordApplier(state, replica);
    scope = new ReplicaScope(id, replica, state, applier, loop, hooks);
    features = Features.create(scope);
    applier.requireAllHandlers();
    state.load();
    throttle = new ApplyThrottle(state, loop);
    loop.memory().addReplicas(1);
    loggedStates = state.getInstances().getLoggedStates();
    lastSweepNanos = loop.scheduler().getNowNanos();
    lastRemovalCheckNanos = lastSweepNanos;
  }

  int getId() {
    return id;
  }

  /** Includes this partition in the next turn. */
  void activate() {
    slot.activate();
  }

  /** Returns whether each turn must visit this partition, since others may end its wait. */
  boolean isWaiting() {
    return leader == null ? throttle.isAwaitingPermit() : leader.hasWaitingWork();
  }

  long getNextDeadlineNanos() {
    if (leader != null) {
      return leader.getNextDeadlineNanos();
    }
    return throttle.isAwaitingPermit()
        ? loop.scheduler().getNowNanos() + PERMIT_POLL_INTERVAL_NANOS
        : Long.MAX_VALUE;
  }

  int getLeaderId() {
    return replica.getLeaderId();
  }

  boolean isCongested() {
    return replica.isCongested();
  }

  boolean isHandingOver() {
    return replica.isHandingOver();
  }

  /** See {@link Engine#getChangeOrder}. */
  long getChangeOrder(long nonce) {
    return hooks.changeOrder.applyAsLong(nonce);
  }

  /** Answers {@code frame} and returns true if it needs no leader. */
  boolean tryServe(ClientSession session, byte[] frame) {
    return FrameHandler.tryAll(hooks.frameHandlers, session, frame);
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  @Override
  public boolean isLoaded() {
    return state.isLoaded();
  }

  @Override
  public boolean isWarm() {
    return state.getInstances().isWarm() && loop.directory().pollWarm(state.getRevision());
  }

  @Override
  public boolean isStuck() {
    for (BooleanSupplier check : hooks.stuckChecks) {
      if (check.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean needsFlushToLoad() {
    return state.needsFlushToLoad();
  }

  @Override
  public boolean pollReadyToApply() {
    boolean isReady = throttle.tryAdmitEntry();
    // A throttled entry must not keep its instances from being evicted.
    isWaitingToApply &= isReady;
    if (!isReady) {
      activate();
    }
    return isReady;
  }

  @Override
  public boolean apply(long index, byte[] payload) {
    activate();
    if (!throttle.tryAdmitEntry(payload.length)) {
      isWaitingToApply = false;
      return false;
    }
    boolean wasWaiting = isWaitingToApply;
    long previousMillis = state.getTimeMillis();
    isWaitingToApply = !applier.applyEntry(payload);
    if (!isWaitingToApply) {
      throttle.onEntryApplied();
    }
    for (LongConsumer hook : hooks.entryApplied) {
      hook.accept(previousMillis);
    }
    if (wasWaiting) {
      // A replica that catches up may wait at the end of every turn, so this is its only chance.
      evict();
    }
    return !isWaitingToApply;
  }

  @Override
  public boolean prefetch(byte[] payload) {
    if (!state.getInstances().canPrefetch()) {
      return false;
    }
    activate();
    applier.requestInstances(payload);
    return true;
  }

  @Override
  public long getProposalMillis(byte[] payload) {
    return Format1Entry.isFormat1(payload)
        ? Long.MAX_VALUE
        : RecordCursor.readHeader(TenantExtracts.unwrapEntry(payload)).timeMillis();
  }

  /** Evicts while the budget is exceeded, but not the instances that an entry is waiting for. */
  void evict() {
    if (!isWaitingToApply && loop.budget().isExceeded() && !isSweepDeferred()) {
      lastSweepNanos = loop.scheduler().getNowNanos();
      state.evict();
    }
  }

  /** A sweep in every turn would evict one instance of a message while it waits for another. */
  private boolean isSweepDeferred() {
    return leader != null
        && leader.hasBlockedWork()
        && !loop.budget().isExhausted()
        && loop.scheduler().getNowNanos() - lastSweepNanos < BLOCKED_SWEEP_INTERVAL_NANOS;
  }

  void startTurn(long epochMillis) {
    for (ReplicaHooks.TurnListener hook : hooks.turnStart) {
      hook.onTurn(epochMillis, leader != null);
    }
    chargeTables(state.getTableBytes() + (leader == null ? 0 : leader.getHeldBytes()));
    if (leader != null) {
      leader.prepareQueuedWork();
    } else {
      unblockRemoval();
      if (throttle.isAwaitingPermit() && throttle.tryAdmitEntry()) {
        replica.resumeApplying();
      }
    }
  }

  void endTurn() {
    if (leader != null) {
      leader.endTurn();
    }
  }

  private void chargeTables(long tableBytes) {
    if (tableBytes != chargedTableBytes) {
      loop.memory().addTableBytes(tableBytes - chargedTableBytes);
      chargedTableBytes = tableBytes;
    }
  }

  /**
   * A follower that awaits a flush applies nothing, so on a full volume it would never reach the
   * removal that frees space. The catalog tells it of that removal instead.
   */
  private void unblockRemoval() {
    long nowNanos = loop.scheduler().getNowNanos();
    if (nowNanos - lastRemovalCheckNanos >= REMOVAL_CHECK_INTERVAL_NANOS) {
      lastRemovalCheckNanos = nowNanos;
      boolean hasRemoval = throttle.isThrottling() && loop.directory().hasRemovedAnyOf(state);
      throttle.checkProgress(hasRemoval);
      if (hasRemoval) {
        replica.requestDeletionFlush();
      }
      releaseSpeculativeMemory();
    }
  }

  /**
   * A deposed leader cannot flush before its entries commit, and other partitions need the memory.
   */
  private void releaseSpeculativeMemory() {
    if (replica.getLeaderId() == Replica.NO_NODE && throttle.isMemoryShort()) {
      replica.discardSpeculativeState();
    }
  }

  void startLoads() {
    state.getInstances().startLoads();
  }

  @Override
  public void onLeadershipGained() {
    loggedStates.checkResolved();
    activate();
    leader = new Leader(scope, features, slot::activate);
  }

  @Override
  public void proposePending() {
    if (leader != null) {
      leader.proposePending();
    }
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null && leader.hasUnproposedChanges()) {
      throw new IllegalStateException(
          "partition "
              + id
              + " lost leadership with unproposed changes at position "
              + state.getPosition());
    }
    closeLeader();
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    activate();
    state.collectChanges(batch);
    hooks.changesCollected.forEach(Runnable::run);
  }

  @Override
  public void collectChanges(WriteBatch batch, long minReferencedIndex) {
    state.getInstances().setMinReferencedIndex(minReferencedIndex);
    collectChanges(batch);
  }

  @Override
  public long getFirstReferencedIndex() {
    return loggedStates.getFirstReferencedIndex();
  }

  @Override
  public long getReferableBytes() {
    return loggedStates.getSizeBytes();
  }

  @Override
  public void resolveReferences(long index, byte[] payload) {
    loggedStates.resolve(index, payload);
  }

  @Override
  public List<String> discardReferences() {
    return LostInstances.deleteInstances(state, applier).stream()
        .map(id -> id.formatLine(loop.directory().findDefinition(id.streamId())))
        .sorted()
        .toList();
  }

  @Override
  public long getUncollectedBytes() {
    return state.getInstances().getUncollectedBytes();
  }

  @Override
  public boolean continueCollecting() {
    return state.getInstances().continueCollecting();
  }

  @Override
  public void onChangesStored() {
    activate();
    state.onChangesStored();
    hooks.changesStored.forEach(Runnable::run);
    onStoreEvent();
    evict();
    if (!isWaitingToApply && leader == null) {
      state.getInstances().evictWhileExhausted();
    }
  }

  private void onStoreEvent() {
    if (leader != null) {
      leader.onStoreEvent();
    }
  }

  @Override
  public void close() {
    closeLeader();
    hooks.closing.forEach(Runnable::run);
    state.close();
    throttle.releasePermit();
    chargeTables(0);
    loop.memory().addReplicas(-1);
    slot.remove();
    onClosed.accept(this);
  }

  private void closeLeader() {
    if (leader != null) {
      activate();
      leader.close();
      leader = null;
    }
  }
}
