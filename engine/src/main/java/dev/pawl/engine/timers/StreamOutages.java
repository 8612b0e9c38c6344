package dev.pawl.engine.timers;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.HoldInterval;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.RefusalNotices;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.OutageNotes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.StoredQuota;
import dev.pawl.replication.Replica;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the timers of a stream wait for its senders.
 *
 * <p>Every refusal starts a <em>hold</em> that outlasts the sender's next retry, whatever its
 * cause. An <em>outage</em> is a period in which the stream can run no timer at all, as during a
 * deploy or with a full backlog. Like an outage of the partition, it is followed by a hold of its
 * own length. Only a stream that is in an outage or a hold has an entry.
 */
public final class StreamOutages {
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  /** A sender that retries at least this often keeps its stream's timers held. */
  private static final long REFUSAL_HOLD_NANOS =
      TimeUnit.MILLISECONDS.toNanos(HoldTimers.MAX_HOLD_MILLIS);

  /** Refusals extend a hold in steps, because each extension is logged. */
  private static final long HOLD_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Entry {
    /** Null unless an outage is open. */
    @Nullable Long outageStartNanos;

    /** Since when the stream has been in an outage or a hold. */
    long startNanos;

    long holdEndNanos = Long.MIN_VALUE;
    boolean isHoldNoted = true;

    /** The instance quotas that the tenant had reached at a refusal in this hold. */
    final Set<StoredQuota> reachedQuotas = EnumSet.noneOf(StoredQuota.class);
  }

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Clock clock;
  private final RefusalNotices notices;
  private final StorageQuotas quotas;
  private final PipelineHolds pipelineHolds;
  private final OutageNotes notes;
  private final Map<Integer, Entry> entriesByStreamId = new TreeMap<>();
  private long nextPollNanos = Long.MIN_VALUE;
  private long nextWaitCheckNanos = Long.MIN_VALUE;

  public StreamOutages(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      WaitingWork waiting,
      StreamDirectory directory,
      Scheduler scheduler,
      Clock clock,
      RefusalNotices notices,
      StorageQuotas quotas,
      PipelineHolds pipelineHolds) {
    this.pipelineHolds = pipelineHolds;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.waiting = waiting;
    this.directory = directory;
    this.scheduler = scheduler;
    this.clock = clock;
    this.notices = notices;
    this.quotas = quotas;
    notes = state.getOutageNotes();
    long timeMillis = log.estimateTimeMillis();
    long elapsedMillis = state.getElapsedMillis();
    notes
        .getStartMillisByStreamId()
        .forEach((id, millis) -> editEntry(id).outageStartNanos = addToNow(millis - timeMillis));
    notes
        .getHoldEndMillisByStreamId()
        .forEach((id, millis) -> editEntry(id).holdEndNanos = addToNow(millis - elapsedMillis));
    // The previous leader may have ended before its notices reached the later stages.
    entriesByStreamId.forEach(
        (streamId, entry) -> {
          // The predecessor fired no timer after its last entry.
          entry.startNanos =
              Objects.requireNonNullElse(
                  entry.outageStartNanos, addToNow(state.getTimeMillis() - timeMillis));
          if (entry.holdEndNanos > getNowNanos()) {
            pipelineHolds.onStreamDelayed(streamId, 0);
          }
        });
  }

  private long addToNow(long millis) {
    return getNowNanos() + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private Entry editEntry(int streamId) {
    Entry entry = entriesByStreamId.computeIfAbsent(streamId, _ -> new Entry());
    if (entry.outageStartNanos == null && entry.holdEndNanos <= getNowNanos()) {
      entry.startNanos = getNowNanos();
    }
    return entry;
  }

  /** Adds the stream's holds that are in effect to {@code sum}, and an outage that leads to one. */
  void addHoldsTo(HoldInterval sum, ActiveStream stream) {
    notices.addHoldsTo(sum, stream, getNowNanos());
    Entry entry = entriesByStreamId.isEmpty() ? null : entriesByStreamId.get(stream.id());
    if (entry == null) {
      return;
    }
    long holdNanos =
        entry.outageStartNanos == null
            ? 0
            : TimerHold.getHoldNanos(getMillisSince(entry.outageStartNanos));
    long endNanos = Math.max(entry.holdEndNanos, getNowNanos() + holdNanos);
    if (getNowNanos() < endNanos) {
      sum.addHold(entry.startNanos, endNanos);
    }
  }

  /** Reports that a client or an outbox will have to retry a message of {@code stream}. */
  public void onRefusal(ActiveStream stream) {
    updateOutage(stream);
    Entry entry = editEntry(stream.id());
    entry.reachedQuotas.addAll(quotas.getReachedInstanceQuotas(stream.tenant()));
    if (entry.holdEndNanos < getNowNanos() + REFUSAL_HOLD_NANOS) {
      extendHold(entry, REFUSAL_HOLD_NANOS + HOLD_STEP_NANOS);
    }
    pipelineHolds.onStreamDelayed(stream.id(), 0);
    if (replica.isHandingOver()) {
      // The log takes no note now, so the successor learns of the refusal from its own node.
      notices.reportScope(new RefusalScope(stream.tenant().getId(), stream.id()));
    }
  }

  /**
   * Logs the hold of a stream that a notice names, if it has timers here. A notice for a whole
   * tenant would cost a record for each of its streams, so it is logged only for a due timer.
   */
  public void onNotice(RefusalScope scope) {
    int streamId = scope.streamId();
    if (streamId == PartitionRequest.ALL_STREAMS) {
      return;
    }
    pipelineHolds.onStreamDelayed(streamId, scope.hopCount());
    StreamState held = state.getStreams().find(streamId);
    ActiveStream stream =
        held == null || held.getUsage().get(Resource.TIMERS) == 0 ? null : directory.find(streamId);
    if (stream != null) {
      applyNotices(stream);
    }
  }

  private void applyNotices(ActiveStream stream) {
    long remainingNanos = notices.getRemainingNanos(stream, getNowNanos());
    if (remainingNanos == 0) {
      return;
    }
    Entry entry = editEntry(stream.id());
    entry.reachedQuotas.addAll(quotas.getReachedInstanceQuotas(stream.tenant()));
    long endNanos = getNowNanos() + remainingNanos;
    // With many notifying nodes, the hold still rises in steps. The last one waits until it counts.
    if (entry.holdEndNanos <= Math.max(getNowNanos(), endNanos - HOLD_STEP_NANOS)) {
      extendHold(entry, remainingNanos);
    }
  }

  private void extendHold(Entry entry, long holdNanos) {
    if (holdNanos > 0 && getNowNanos() + holdNanos > entry.holdEndNanos) {
      entry.holdEndNanos = getNowNanos() + holdNanos;
      entry.isHoldNoted = false;
      nextPollNanos = Long.MIN_VALUE;
    }
  }

  /**
   * Starts or ends the outage of {@code stream}, and returns whether it is in one. An outage starts
   * with the first message or timer that meets it.
   */
  public boolean updateOutage(ActiveStream stream) {
    if (stream.isHeld() || stream.tenant().checkRates() != null || quotas.areTimersPaused(stream)) {
      Entry entry = editEntry(stream.id());
      if (entry.outageStartNanos == null) {
        entry.outageStartNanos = getNowNanos();
      }
      return true;
    }
    Entry entry = entriesByStreamId.get(stream.id());
    if (entry != null && entry.outageStartNanos != null) {
      extendHold(entry, TimerHold.getHoldNanos(getMillisSince(entry.outageStartNanos)));
      entry.outageStartNanos = null;
    }
    return false;
  }

  /** Returns whether the stream's timers wait for retried messages. */
  boolean isHolding(ActiveStream stream) {
    applyNotices(stream);
    Entry entry = entriesByStreamId.get(stream.id());
    return (entry != null && getNowNanos() < entry.holdEndNanos) || isRestoreRecent(stream);
  }

  /** Returns the quotas that a timer may free during the hold, if it has no other effect. */
  Set<StoredQuota> getQuotasToFree(ActiveStream stream) {
    Entry entry = entriesByStreamId.get(stream.id());
    return entry == null ? Set.of() : entry.reachedQuotas;
  }

  /** A restore ends an outage that began with its backup. Its epoch is the second of its end. */
  private boolean isRestoreRecent(ActiveStream stream) {
    Long restoreEpoch = directory.findRestoreEpoch(stream);
    if (restoreEpoch == null) {
      return false;
    }
    long ageMillis = clock.getEpochMillis() - TimeUnit.SECONDS.toMillis(restoreEpoch + 1);
    return Math.abs(ageMillis) < HoldTimers.MAX_HOLD_MILLIS;
  }

  /**
   * Notices the ends of outages that no message or timer meets, logs changes, and forgets past
   * holds. It ends each turn, so that a hold commits before its refusal is answered.
   */
  public void pollOutages() {
    if (getNowNanos() >= nextWaitCheckNanos) {
      nextWaitCheckNanos = getNowNanos() + PipelineHolds.CHECK_INTERVAL_NANOS;
      waiting
          .listStreamIdsWithMessageFrom(getNowNanos() - PipelineHolds.CHECK_INTERVAL_NANOS)
          .forEach(streamId -> pipelineHolds.onStreamDelayed(streamId, 0));
    }
    if (entriesByStreamId.isEmpty() || getNowNanos() < nextPollNanos) {
      return;
    }
    boolean canLog = canAppendNotes();
    entriesByStreamId.forEach(
        (streamId, entry) -> {
          ActiveStream stream = directory.find(streamId);
          if (stream == null) {
            entry.outageStartNanos = null;
          } else if (entry.outageStartNanos != null) {
            updateOutage(stream);
          }
          if (canLog) {
            appendNotes(streamId, entry);
          }
        });
    entriesByStreamId.entrySet().removeIf(it -> isFinished(it.getKey(), it.getValue()));
    nextPollNanos = getNowNanos() + POLL_INTERVAL_NANOS;
  }

  /**
   * A refusal is logged even if the partition lacks space or memory, until that outage is so long
   * that a successor would apply the longest hold anyway.
   */
  private boolean canAppendNotes() {
    Long startMillis = notes.getPartitionStartMillis();
    return !replica.isHandingOver()
        && (startMillis == null
            || log.estimateTimeMillis() - startMillis < HoldTimers.MAX_HOLD_MILLIS);
  }

  private boolean isFinished(int streamId, Entry entry) {
    return entry.outageStartNanos == null
        && entry.holdEndNanos <= getNowNanos()
        && !isOutageNoted(streamId);
  }

  /** An outage is logged once it is long enough for a hold. A hold's note ends a noted outage. */
  private void appendNotes(int streamId, Entry entry) {
    boolean hasTimers = state.getWakeups().hasTimers();
    Long startNanos = entry.outageStartNanos;
    boolean isHoldNeeded = hasTimers || pipelineHolds.hasPipelines();
    if ((isHoldNeeded && !entry.isHoldNoted) || (startNanos == null && isOutageNoted(streamId))) {
      entry.isHoldNoted = true;
      long holdMillis = -getMillisSince(Math.max(entry.holdEndNanos, getNowNanos()));
      log.appendOutageNote(OutageNotes.Kind.STREAM_HOLD, streamId, holdMillis);
    }
    if (hasTimers
        && startNanos != null
        && !isOutageNoted(streamId)
        && TimerHold.getHoldNanos(getMillisSince(startNanos)) > 0) {
      log.appendOutageNote(OutageNotes.Kind.STREAM_OUTAGE, streamId, getMillisSince(startNanos));
    }
  }

  private boolean isOutageNoted(int streamId) {
    return notes.getStartMillisByStreamId().containsKey(streamId);
  }

  private long getMillisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(getNowNanos() - nanos);
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }
}
