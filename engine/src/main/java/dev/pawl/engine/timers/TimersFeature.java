package dev.pawl.engine.timers;

import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.OutageNotes;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.Replica;

/**
 * Fires timers, and holds them while messages are delayed. It provides the {@link StreamOutages}.
 */
public final class TimersFeature implements Feature {
  private final Replica replica;
  private final Clock clock;
  private final Scheduler scheduler;
  private final OutageNotes notes;
  private final TimerHold hold;
  private final PipelineHolds pipelineHolds;

  /** The stalls that the hold has counted, which include those that this replica had as leader. */
  private long knownStallCount;

  public TimersFeature(ReplicaScope scope) {
    LoopServices loop = scope.loop();
    replica = scope.replica();
    clock = loop.clock();
    scheduler = loop.scheduler();
    notes = scope.state().getOutageNotes();
    hold = new TimerHold(scope.state(), clock.getMonotonicNanos());
    pipelineHolds = new PipelineHolds(replica, scope.state(), loop.directory(), loop.notices());
    scope
        .applier()
        .setHandler(
            (record, _) -> notes.apply(record), RecordType.NOTE_REVISION, RecordType.NOTE_OUTAGE);
    scope.applier().setHandler((_, _) -> {}, RecordType.NOTE_HOLD);
    scope.hooks().turnStart.add(this::onTurn);
    scope.hooks().entryApplied.add(this::onEntryApplied);
  }

  private void onTurn(long epochMillis, boolean isLeader) {
    pipelineHolds.reportDelays(isLeader, scheduler.getNowNanos());
    if (!isLeader) {
      hold.onFollowerTurn(
          scheduler.getNowNanos(), epochMillis, replica.getLeaderId() != Replica.NO_NODE);
    }
  }

  private void onEntryApplied(long previousMillis) {
    hold.onEntryApplied(previousMillis, clock);
    if (notes.getStallCount() != knownStallCount) {
      knownStallCount = notes.getStallCount();
      hold.onStallNoteApplied(clock);
    }
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    hold.onLeadershipGained(clock.getMonotonicNanos(), clock.getEpochMillis());
    StorageQuotas quotas = term.services().get(StorageQuotas.class);
    StreamOutages outages =
        term.services()
            .provide(
                new StreamOutages(
                    term.replica(),
                    term.state(),
                    term.log(),
                    term.waiting(),
                    loop.directory(),
                    loop.scheduler(),
                    loop.clock(),
                    loop.notices(),
                    quotas,
                    pipelineHolds));
    TimerDispatch timers =
        new TimerDispatch(
            term.replica(),
            term.state(),
            term.log(),
            term.waiting(),
            term.readiness(),
            loop.directory(),
            loop.scheduler(),
            loop.clock(),
            hold,
            loop.timerTick(),
            term.services().get(Callbacks.class),
            quotas,
            outages);
    term.log().setHoldFinder(timers::findHold);
    LeaderHooks hooks = term.hooks();
    hooks.turnStart.add(timers::dispatchDueWakeups);
    hooks.turnEnd.add(outages::pollOutages);
    hooks.deadlines.add(timers::getNextDeadlineNanos);
    hooks.refusalNotice.add(outages::onNotice);
    hooks.closing.add(() -> knownStallCount = notes.getStallCount());
  }
}
