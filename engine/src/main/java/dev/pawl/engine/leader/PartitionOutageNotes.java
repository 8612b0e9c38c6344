package dev.pawl.engine.leader;

import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.state.OutageNotes;
import java.util.concurrent.TimeUnit;

/**
 * Logs the outages in which the leader can commit, but not {@link LeaderContext#canRunCallbacks run
 * callbacks}, as with full volumes or exhausted memory. To its followers the partition only looks
 * idle, so a successor's {@link TimerHold} depends on these notes.
 */
final class PartitionOutageNotes {
  private static final long NEVER_AVAILABLE = Long.MIN_VALUE;

  private final LeaderContext leader;
  private final TimerHold hold;

  /** When the partition last took messages, or else when this term began. */
  private long availableNanos;

  /** The recorded time at which the partition last took messages in this term, or earlier. */
  private long availableMillis = NEVER_AVAILABLE;

  /** Passes the predecessor's open outage and unfinished hold to {@code hold}. */
  PartitionOutageNotes(LeaderContext leader, TimerHold hold) {
    this.leader = leader;
    this.hold = hold;
    availableNanos = leader.loop().clock().getMonotonicNanos();
    OutageNotes notes = leader.state().getOutageNotes();
    long timeMillis = leader.log().estimateTimeMillis();
    hold.extend(availableNanos, notes.getPartitionHoldEndMillis() - timeMillis);
    Long startMillis = notes.getPartitionStartMillis();
    if (startMillis != null) {
      hold.onOutageInherited(
          availableNanos, leader.loop().clock().getEpochMillis(), timeMillis - startMillis);
    }
  }

  /** Logs the start of the current outage, once that is long enough for a hold. */
  void onUnavailable(long nowNanos) {
    if (isOutageNoted()
        || leader.replica().isHandingOver()
        || TimerHold.getHoldNanos(TimeUnit.NANOSECONDS.toMillis(nowNanos - availableNanos)) == 0) {
      return;
    }
    LeaderLog log = leader.log();
    log.proposeIfFull();
    long entryMillis = log.readCallbackTimeMillis();
    // With an untrusted clock, the entry repeats the previous entry's time, which may be long
    // before the outage. The note's value is then negative.
    long outageMillis =
        log.hasTrustedTime() || availableMillis == NEVER_AVAILABLE
            ? hold.getOutageMillis(nowNanos, leader.loop().clock().getEpochMillis())
            : entryMillis - availableMillis + hold.getUndetectedMillis();
    log.appendToOpenEntry(
        RecordType.NOTE_REVISION, 0, 0, OutageNotes.PARTITION_OUTAGE, outageMillis);
  }

  /** Logs the end of a noted outage. Must follow {@link TimerHold#onAvailable}. */
  void onAvailable(long nowNanos) {
    availableNanos = nowNanos;
    // Only a partition with timers and no open entry pays for a check of the clock.
    availableMillis =
        leader.state().getWakeups().hasTimers() && !leader.log().isEntryOpen()
            ? leader.log().readTimeMillis()
            : leader.state().getTimeMillis();
    if (isOutageNoted() && !leader.replica().isHandingOver()) {
      long holdMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, hold.getEndNanos() - nowNanos));
      leader.log().append(RecordType.NOTE_REVISION, 0, 0, OutageNotes.PARTITION_HOLD, holdMillis);
    }
  }

  private boolean isOutageNoted() {
    return leader.state().getOutageNotes().getPartitionStartMillis() != null;
  }
}
