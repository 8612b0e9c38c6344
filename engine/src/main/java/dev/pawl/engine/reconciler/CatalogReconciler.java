package dev.pawl.engine.reconciler;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.LossNotes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.PartitionRequest.AwaitRevision;
import dev.pawl.protocol.PartitionRequest.CheckedStream;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.node.Definitions.Changes;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Removal;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Follows the catalog: confirms its revisions, and drops what it no longer defines or needs. */
public final class CatalogReconciler {
  private record AwaitedRevision(Call call, long revision) {}

  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  /** A sweep of all streams starts at every this many checks. The others visit changed ones. */
  private static final int CHECKS_PER_SWEEP = 30;

  /** A sweep of thousands of streams takes many turns. */
  private static final int STREAMS_PER_TURN = 32;

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Runnable sweepListener;
  private final Consumer<StreamState> streamSweepListener;
  private final List<AwaitedRevision> awaitedRevisions = new ArrayList<>();
  private final IntArrayList unsweptStreamIds = new IntArrayList();
  private @Nullable Definitions sweptDefinitions;
  private long sweptRevision = -1;
  private long nextCheckNanos;
  private int checksUntilSweep;

  public CatalogReconciler(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      RandomGenerator random,
      Runnable sweepListener,
      Consumer<StreamState> streamSweepListener) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.directory = directory;
    this.scheduler = scheduler;
    this.sweepListener = sweepListener;
    this.streamSweepListener = streamSweepListener;
    // Spreads the sweeps of a loop's partitions, which often gain leadership together.
    nextCheckNanos = scheduler.getNowNanos() + random.nextLong(CHECK_INTERVAL_NANOS);
  }

  public void awaitRevision(Call call, long revision) {
    awaitedRevisions.add(new AwaitedRevision(call, revision));
    confirmRevisions();
  }

  void checkStream(Call call, ActiveStream stream) {
    var reply = new CheckedStream(directory.getDefinitions().findStream(stream.id()));
    call.reserveReply(RecordCodec.encode(CheckedStream.class, reply).length);
    call.replyAfterConfirmation(reply);
  }

  /** Answers each {@link AwaitRevision} that this node's catalog has reached. */
  public void confirmRevisions() {
    for (Iterator<AwaitedRevision> iterator = awaitedRevisions.iterator(); iterator.hasNext(); ) {
      AwaitedRevision awaited = iterator.next();
      if (awaited.revision() <= directory.getRevision()) {
        iterator.remove();
        if (state.getRevision() < awaited.revision()) {
          log.append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
        }
        noteRemovals(directory.getDefinitions().listPendingRemovals());
        awaited.call().replyAfterCommit(new Done());
      }
    }
  }

  /** Checks are not worth waking an idle loop for: they run in the turns that heartbeats cause. */
  void checkIfDue() {
    long nowNanos = scheduler.getNowNanos();
    if ((unsweptStreamIds.isEmpty() && nowNanos < nextCheckNanos)
        || !readiness.isCatalogCurrent()
        || replica.isHandingOver()) {
      return;
    }
    if (unsweptStreamIds.isEmpty()) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      startSweep();
    }
    for (int count = 0; count < STREAMS_PER_TURN && !unsweptStreamIds.isEmpty(); count++) {
      StreamState held =
          state.getStreams().find(unsweptStreamIds.removeAt(unsweptStreamIds.size() - 1));
      if (held != null) {
        dropUndefined(held);
        streamSweepListener.accept(held);
      }
    }
  }

  private void startSweep() {
    boolean isFullSweepDue = --checksUntilSweep <= 0;
    if (!isFullSweepDue && sweptRevision == directory.getRevision()) {
      return;
    }
    Changes changes =
        isFullSweepDue ? null : directory.getDefinitions().findChangesSince(sweptDefinitions);
    sweptDefinitions = directory.getDefinitions();
    sweptRevision = directory.getRevision();
    if (changes == null) {
      checksUntilSweep = CHECKS_PER_SWEEP;
      state.getStreams().list().forEach(held -> unsweptStreamIds.addInt(held.getId()));
    } else {
      changes.streamIds().stream()
          .filter(id -> state.getStreams().find(id) != null)
          .forEach(unsweptStreamIds::addInt);
    }
    if (changes == null || changes.hasRemoval()) {
      sweepListener.run();
    }
  }

  private boolean isDefined(int streamId) {
    return directory.getDefinitions().findStream(streamId) != null;
  }

  /** Drops what the catalog no longer defines of one stream. The catalog must be current. */
  public void dropUndefined(StreamState held) {
    if (!isDefined(held.getId())) {
      noteRemovals(List.of(describeStreamRemoval(held)));
      log.append(RecordType.DROP_STREAM, held, 0, log.readErasureMillis());
      return;
    }
    for (int moduleId : held.getModuleIds()) {
      if (!directory.isModuleDefined(held.getId(), moduleId)) {
        // Only the catalog can tell a removal from a reset. It lists a removal until it is noted.
        noteRemovals(directory.getDefinitions().listPendingRemovals());
        noteRemovals(List.of(new Removal(Removal.Kind.MODULE_STATE, held.getId(), moduleId)));
        log.append(RecordType.DROP_MODULE, held, moduleId, 0);
      }
    }
  }

  private Removal describeStreamRemoval(StreamState held) {
    return directory.getDefinitions().hasTenant(held.getTenantId())
        ? new Removal(Removal.Kind.STREAM, held.getId(), 0)
        : Removal.ofTenant(held.getTenantId());
  }

  /** A note precedes its effect, so a log that has the effect has the note. */
  private void noteRemovals(List<Removal> removals) {
    if (removals.isEmpty()
        || !directory.getDefinitions().isEnabled(ClusterFeature.LASTING_REMOVALS)) {
      return;
    }
    Set<Removal> noted =
        Set.copyOf(
            state.getLossNotes().listRemovals(LossNotes.getCatalogEpoch(directory.getRevision())));
    for (Removal removal : removals) {
      if (!noted.contains(removal)) {
        log.append(
            RecordType.NOTE_REMOVAL, 0, removal.streamId(), removal.id(), removal.kind().ordinal());
      }
    }
  }
}
