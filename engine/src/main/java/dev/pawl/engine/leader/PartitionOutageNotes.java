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
  private final LeaderContext leader;
  private final TimerHold hold;

  /** When the partition last took messages, or else when this term began. */
  private long availableNanos;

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
    if (!isOutageNoted()
        && TimerHold.getHoldNanos(TimeUnit.NANOSECONDS.toMillis(nowNanos - availableNanos)) > 0) {
      appendNote(
          OutageNotes.PARTITION_OUTAGE,
          hold.getOutageMillis(nowNanos, leader.loop().clock().getEpochMillis()));
    }
  }

  /** Logs the end of a noted outage. Must follow {@link TimerHold#onAvailable}. */
  void onAvailable(long nowNanos) {
    availableNanos = nowNanos;
    if (isOutageNoted()) {
      appendNote(
          OutageNotes.PARTITION_HOLD,
          TimeUnit.NANOSECONDS.toMillis(Math.max(0, hold.getEndNanos() - nowNanos)));
    }
  }

  private boolean isOutageNoted() {
    return leader.state().getOutageNotes().getPartitionStartMillis() != null;
  }

  private void appendNote(int kind, long durationMillis) {
    if (!leader.replica().isHandingOver()) {
      leader.log().append(RecordType.NOTE_REVISION, 0, 0, kind, durationMillis);
    }
  }
}
