package dev.pawl.engine.timers;

import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.OutageNotes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.Replica;
import java.util.concurrent.TimeUnit;

/**
 * Logs the outages in which the leader can commit, but not {@link LeaderReadiness#canRunCallbacks
 * run callbacks}, as with full volumes or exhausted memory. To its followers the partition only
 * looks idle, so a successor's {@link TimerHold} depends on these notes.
 *
 * <p>It also logs the hold with which a term begins. A replica that starts from a snapshot or a
 * flush cannot infer that from the gap between two entries.
 */
final class PartitionOutageNotes {
  private static final long NEVER_AVAILABLE = Long.MIN_VALUE;

  /** Exceeds the hold of 1 s that every new leader applies, so that a handover logs no note. */
  private static final long MIN_UNNOTED_HOLD_MILLIS = 1_500;

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final Clock clock;
  private final TimerHold hold;

  /** When the partition last took messages, or else when this term began. */
  private long availableNanos;

  /** The recorded time at which the partition last took messages in this term, or earlier. */
  private long availableMillis = NEVER_AVAILABLE;

  /** One note per term suffices. On a slow disk, each further one would cause the next hold. */
  private boolean isInitialHoldChecked;

  /** Passes the predecessor's open outage and unfinished hold to {@code hold}. */
  PartitionOutageNotes(
      Replica replica, PartitionState state, LeaderLog log, Clock clock, TimerHold hold) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.clock = clock;
    this.hold = hold;
    availableNanos = clock.getMonotonicNanos();
    OutageNotes notes = state.getOutageNotes();
    long timeMillis = log.estimateTimeMillis();
    hold.onHoldInherited(
        availableNanos, notes.getPartitionHoldEndMillis() - state.getElapsedMillis());
    Long startMillis = notes.getPartitionStartMillis();
    if (startMillis != null) {
      hold.onOutageInherited(availableNanos, clock.getEpochMillis(), timeMillis - startMillis);
    }
  }

  /** Logs the start of the current outage, once that is long enough for a hold. */
  void onUnavailable(long nowNanos) {
    if (isOutageNoted()
        || replica.isHandingOver()
        || TimerHold.getHoldNanos(TimeUnit.NANOSECONDS.toMillis(nowNanos - availableNanos)) == 0) {
      return;
    }
    log.proposeIfFull();
    long entryMillis = log.readCallbackTimeMillis();
    // With an untrusted clock, the entry repeats the previous entry's time, which may be long
    // before the outage. The note's value is then negative.
    long outageMillis =
        log.hasTrustedTime() || availableMillis == NEVER_AVAILABLE
            ? hold.getOutageMillis(nowNanos, clock.getEpochMillis())
            : entryMillis - availableMillis + hold.getUndetectedMillis();
    log.appendOutageNote(OutageNotes.Kind.PARTITION_OUTAGE, 0, outageMillis);
  }

  /**
   * Logs the end of a noted outage, or the term's initial hold. Must follow {@link
   * TimerHold#onAvailable}.
   */
  void onAvailable(long nowNanos) {
    availableNanos = nowNanos;
    // Only a partition with timers and no open entry pays for a check of the clock.
    availableMillis =
        state.getWakeups().hasTimers() && !log.isEntryOpen()
            ? log.readTimeMillis()
            : state.getTimeMillis();
    if ((isOutageNoted() || !isInitialHoldChecked) && !replica.isHandingOver()) {
      isInitialHoldChecked = true;
      long holdMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, hold.getEndNanos() - nowNanos));
      if (isOutageNoted() || exceedsNotedHold(holdMillis)) {
        log.appendOutageNote(OutageNotes.Kind.PARTITION_HOLD, 0, holdMillis);
      }
    }
  }

  private boolean exceedsNotedHold(long holdMillis) {
    long notedEndMillis = state.getOutageNotes().getPartitionHoldEndMillis();
    long notedMillis = Math.max(0, notedEndMillis - log.readElapsedMillis());
    return state.getWakeups().hasTimers() && holdMillis - notedMillis >= MIN_UNNOTED_HOLD_MILLIS;
  }

  private boolean isOutageNoted() {
    return state.getOutageNotes().getPartitionStartMillis() != null;
  }
}
