package dev.pawl.engine.reconciler;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.GuestLogs;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.outputs.Subscriptions;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderContext;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.PartitionRequest.AwaitRevision;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Sources;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Follows the catalog: confirms its revisions, and drops what it no longer defines or needs. */
public final class CatalogReconciler {
  private record AwaitedRevision(Call call, long revision) {}

  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  /** Unsubscribed outputs and expired sources are looked for at every this many checks. */
  private static final int CHECKS_PER_SWEEP = 30;

  /** Any tenant's deploy starts a sweep, so a sweep of thousands of streams takes many turns. */
  private static final int STREAMS_PER_TURN = 32;

  private static final int DROPPED_TENANTS_PER_SWEEP = 8;

  private final LeaderContext leader;
  private final Subscriptions subscriptions;
  private final GuestLogs logs;
  private final StreamDirectory directory;
  private final List<AwaitedRevision> awaitedRevisions = new ArrayList<>();
  private final IntArrayList unsweptStreamIds = new IntArrayList();
  private long sweptRevision = -1;
  private long nextCheckNanos;
  private int checksUntilSweep;

  public CatalogReconciler(LeaderContext leader, Subscriptions subscriptions, GuestLogs logs) {
    this.logs = logs;
    this.leader = leader;
    this.subscriptions = subscriptions;
    directory = leader.loop().directory();
    // Spreads the sweeps of a loop's partitions, which often gain leadership together.
    nextCheckNanos =
        leader.loop().scheduler().getNowNanos()
            + leader.loop().random().nextLong(CHECK_INTERVAL_NANOS);
  }

  public void awaitRevision(Call call, long revision) {
    awaitedRevisions.add(new AwaitedRevision(call, revision));
    confirmRevisions();
  }

  /** Answers each {@link AwaitRevision} that this node's catalog has reached. */
  public void confirmRevisions() {
    for (Iterator<AwaitedRevision> iterator = awaitedRevisions.iterator(); iterator.hasNext(); ) {
      AwaitedRevision awaited = iterator.next();
      if (awaited.revision() <= directory.getRevision()) {
        iterator.remove();
        if (leader.state().getRevision() < awaited.revision()) {
          leader.log().append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
        }
        awaited.call().replyAfterCommit(new Done());
      }
    }
  }

  public void endTurn() {
    subscriptions.continueTrims();
    checkIfDue();
  }

  /** Checks are not worth waking an idle loop for: they run in the turns that heartbeats cause. */
  private void checkIfDue() {
    long nowNanos = leader.loop().scheduler().getNowNanos();
    if ((unsweptStreamIds.isEmpty() && nowNanos < nextCheckNanos)
        || !leader.isCatalogCurrent()
        || leader.replica().isHandingOver()) {
      return;
    }
    if (unsweptStreamIds.isEmpty()) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      if (--checksUntilSweep <= 0 || sweptRevision != directory.getRevision()) {
        startSweep();
      }
    }
    for (int count = 0; count < STREAMS_PER_TURN && !unsweptStreamIds.isEmpty(); count++) {
      StreamState held =
          leader.state().getStreams().find(unsweptStreamIds.removeAt(unsweptStreamIds.size() - 1));
      if (held != null) {
        dropUndefined(held);
        subscriptions.trim(held);
      }
    }
  }

  private void startSweep() {
    checksUntilSweep = CHECKS_PER_SWEEP;
    sweptRevision = directory.getRevision();
    leader.state().getStreams().list().forEach(held -> unsweptStreamIds.addInt(held.getId()));
    expireSources();
    logs.dropRemovedStreams();
    leader
        .state()
        .getTotals()
        .list(tenantId -> !directory.getDefinitions().hasTenant(tenantId))
        .stream()
        .mapToInt(StreamTotals::tenantId)
        .distinct()
        .limit(DROPPED_TENANTS_PER_SWEEP)
        .forEach(tenantId -> leader.log().append(RecordType.DROP_TOTALS, tenantId, 0, 0, 0));
    dropForwardMarks();
  }

  /** Intake refuses a removed stream's messages that have no mark, so none can apply again. */
  private void dropForwardMarks() {
    if (leader.state().getStreams().getTotal().get(Resource.FORWARD_MARKS) == 0) {
      return;
    }
    for (int streamId : leader.state().getMarks().listSendingStreamIds(this::isDefined)) {
      if (!isDefined(streamId)) {
        leader.log().append(RecordType.DROP_FORWARD_MARKS, 0, 0, streamId, 0);
      }
    }
  }

  private boolean isDefined(int streamId) {
    return directory.getDefinitions().findStream(streamId) != null;
  }

  /** Drops what the catalog no longer defines of one stream. The catalog must be current. */
  public void dropUndefined(StreamState held) {
    if (!isDefined(held.getId())) {
      leader.log().append(RecordType.DROP_STREAM, held, 0, leader.log().readErasureMillis());
      return;
    }
    for (int moduleId : held.getModuleIds()) {
      if (!directory.isModuleDefined(held.getId(), moduleId)) {
        leader.log().append(RecordType.DROP_MODULE, held, moduleId, 0);
      }
    }
  }

  private void expireSources() {
    long beforeMillis = leader.log().readElapsedMillis() - Sources.MARK_RETENTION_MILLIS;
    if (leader.state().getMarks().hasExpiredSource(beforeMillis)) {
      // Epochs expire by the logged time, and an entry that is already open has an earlier one.
      leader.log().propose();
      leader.log().append(RecordType.EXPIRE_SOURCES, 0, 0, 0, beforeMillis);
    }
  }
}
