package dev.pawl.engine;

import dev.pawl.engine.directory.ModuleProvider;
import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.engine.runtime.RefusalNotices;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.sandbox.api.GuestRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The partitions of one event loop, which is the only thread that calls it.
 *
 * <p>In each turn the loop passes in client frames, calls {@link #endTurn}, lets replication end
 * its turn, and then asks for {@link #getNextDeadlineNanos}.
 */
public final class Engine implements StateMachine.Factory {
  private static final long BUDGET_UPDATE_INTERVAL_NANOS = 20_000_000;

  private final EngineConfig config;
  private final LoopServices loop;
  private final Int2ObjectHashMap<Partition> partitionsById = new Int2ObjectHashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final TurnSchedule schedule;
  private int evictionIndex;
  private long nextBudgetUpdateNanos = Long.MIN_VALUE;

  public Engine(
      EngineConfig config,
      Clock clock,
      RandomGenerator random,
      GuestRuntime runtime,
      ModuleProvider modules,
      ForwardTransport transport,
      QueryEvaluator queryEvaluator,
      RequestErrors errors) {
    this.config = config;
    loop =
        LoopServices.create(
            clock, random, runtime, modules, transport, queryEvaluator, errors, config);
    schedule = new TurnSchedule(clock.getMonotonicNanos());
  }

  @Override
  public StateMachine create(int groupId, Replica replica) {
    Partition partition = new Partition(groupId, replica, loop, schedule, this::remove);
    partitionsById.put(groupId, partition);
    partitions.add(partition);
    return partition;
  }

  private void remove(Partition partition) {
    partitionsById.remove(partition.getId(), partition);
    partitions.remove(partition);
  }

  public void setDefinitions(Definitions definitions) {
    loop.scheduler().readClock();
    forEachLeader(Leader::runArrivedMessages);
    loop.directory().setDefinitions(definitions);
    forEachLeader(Leader::onDefinitionsChanged);
  }

  /** See {@link RefusalNotices#setReporter}. */
  public void setRefusalReporter(Consumer<RefusalScope> reporter) {
    loop.notices().setReporter(reporter);
  }

  public void holdTimers(HoldTimers notice) {
    loop.scheduler().readClock();
    loop.notices().addNotice(notice.scopes(), loop.scheduler().getNowNanos());
    forEachLeader(leader -> leader.onRefusalNotice(notice));
  }

  /** Returns whether frames for the partition should wait; see {@link Replica#isCongested}. */
  public boolean isCongested(int partitionId) {
    Partition partition = partitionsById.get(partitionId);
    return partition != null && partition.isCongested();
  }

  /**
   * Returns a number that is higher for each change that the partition has decided later, or 0 if
   * this replica does not remember the change with {@code nonce}.
   */
  public long getChangeOrder(int partitionId, long nonce) {
    Partition partition = partitionsById.get(partitionId);
    return partition == null ? 0 : partition.getChangeOrder(nonce);
  }

  /**
   * Handles a SEND frame, or a CALL of a {@link PartitionRequest}, and answers it in any case. From
   * a {@link ForwardSession}, it handles {@link ForwardFrames}.
   */
  public void onClientFrame(ClientSession session, byte[] frame) {
    loop.scheduler().readClock();
    int partitionId = Frames.getGroupId(frame);
    Partition partition = partitionsById.get(partitionId);
    if (partition != null) {
      partition.activate();
    }
    // A client resends a refused frame as it is, but queued messages would fail one by one.
    Leader leader = partition == null || partition.isHandingOver() ? null : partition.getLeader();
    if (session instanceof ForwardSession && Frames.getType(frame) == ForwardFrames.ANSWER) {
      if (leader != null) {
        leader.onFrame(session, frame);
      }
      return;
    }
    try {
      if (partition != null && partition.tryServe(session, frame)) {
        return;
      } else if (leader != null) {
        leader.onFrame(session, frame);
        return;
      }
      int leaderId = partition == null ? Replica.NO_NODE : partition.getLeaderId();
      refuse(
          session,
          frame,
          new Failure(
              ErrorCode.NOT_LEADER, "this node does not lead partition " + partitionId, leaderId));
    } catch (PawlException e) {
      refuse(session, frame, e.toFailure());
    } catch (MalformedDataException e) {
      refuse(
          session,
          frame,
          Failure.of(ErrorCode.INVALID_ARGUMENT, "malformed frame: " + e.getMessage()));
    }
  }

  /** Runs the messages that {@link #onClientFrame} has left for the end of the turn. */
  public void runArrivedMessages(int partitionId) {
    Partition partition = partitionsById.get(partitionId);
    Leader leader = partition == null ? null : partition.getLeader();
    if (leader != null) {
      leader.runArrivedMessages();
    }
  }

  private static void refuse(ClientSession session, byte[] frame, Failure failure) {
    session.send(
        Frames.encodeFailure(Frames.getRequestId(frame), Frames.getGroupId(frame), failure));
  }

  /** Runs queued work, proposes each leader's entry, and keeps memory within its budget. */
  public void endTurn() {
    loop.scheduler().readClock();
    long epochMillis = loop.clock().getEpochMillis();
    schedule.activateDue(loop.scheduler().getNowNanos(), epochMillis);
    for (int index = 0; index < schedule.getActiveCount(); index++) {
      schedule.getActive(index).startTurn(epochMillis);
    }
    loop.scheduler().runQueuedWork();
    int visitedCount = 0;
    while (visitedCount < schedule.getActiveCount()) {
      schedule.getActive(visitedCount++).endTurn();
    }
    loop.executions().endTurn();
    updateBudget();
    for (int index = 0; index < visitedCount; index++) {
      schedule.getActive(index).startLoads();
    }
    for (int count = 0; count < partitions.size() && loop.budget().isExceeded(); count++) {
      evictionIndex = (evictionIndex + 1) % partitions.size();
      partitions.get(evictionIndex).evict();
    }
    schedule.deactivateVisited(visitedCount);
    loop.metrics().getInstanceMemoryBytes().set(loop.budget().getUsedBytes());
    loop.metrics().getExecutionBytes().set(loop.executions().getSizeBytes());
    loop.metrics().getUnflushedBytes().set(loop.queueBudget().getHeldBytes());
    loop.metrics().getQueuedBytes().set(loop.scheduler().getQueuedBytes());
  }

  private void updateBudget() {
    long nowNanos = loop.scheduler().getNowNanos();
    if (nowNanos >= nextBudgetUpdateNanos) {
      nextBudgetUpdateNanos = nowNanos + BUDGET_UPDATE_INTERVAL_NANOS;
      loop.directory().dropEvictedModules();
      loop.budget().setAvailableBytes(loop.memory().getInstanceBytes() / config.loopCount());
    }
  }

  /** Returns the monotonic time of the next turn that no event will cause, or Long.MAX_VALUE. */
  public long getNextDeadlineNanos() {
    return Math.min(loop.scheduler().getNextDeadlineNanos(), schedule.getNextDeadlineNanos());
  }

  public NodeMemory getMemory() {
    return loop.memory();
  }

  public EngineMetrics getMetrics() {
    return loop.metrics();
  }

  private void forEachLeader(Consumer<Leader> action) {
    for (Partition partition : partitions) {
      Leader leader = partition.getLeader();
      if (leader != null) {
        partition.activate();
        action.accept(leader);
      }
    }
  }
}
