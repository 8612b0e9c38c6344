package dev.pawl.engine.leader;

import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.state.OutageNotes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Measures the periods in which single streams of a partition take no message, as during a deploy
 * or with a full backlog. Like an outage of the partition, each is followed by a hold of timers.
 * Only a stream that is in an outage or a hold has an entry.
 */
final class StreamOutages {
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  private final LeaderContext leader;
  private final StorageQuotas quotas;
  private final Int2ObjectHashMap<Long> startNanosByStreamId = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Long> holdEndNanosByStreamId = new Int2ObjectHashMap<>();
  private long nextPollNanos = Long.MIN_VALUE;

  StreamOutages(LeaderContext leader, StorageQuotas quotas) {
    this.leader = leader;
    this.quotas = quotas;
    OutageNotes notes = leader.state().getOutageNotes();
    notes
        .getStartMillisByStreamId()
        .forEach((id, millis) -> startNanosByStreamId.put(id, convertToNanos(millis)));
    notes
        .getHoldEndMillisByStreamId()
        .forEach((id, millis) -> holdEndNanosByStreamId.put(id, convertToNanos(millis)));
  }

  private Long convertToNanos(long recordedMillis) {
    return getNowNanos()
        + TimeUnit.MILLISECONDS.toNanos(recordedMillis - leader.log().estimateTimeMillis());
  }

  /**
   * Starts or ends the outage of {@code stream}, and returns whether it is in one. An outage starts
   * with the first message or timer that meets it.
   */
  boolean updateOutage(ActiveStream stream) {
    if (stream.isHeld() || stream.tenant().checkRates() != null || quotas.areTimersPaused(stream)) {
      startNanosByStreamId.computeIfAbsent(stream.id(), (int _) -> getNowNanos());
      return true;
    }
    Long startNanos = startNanosByStreamId.remove(stream.id());
    if (startNanos != null) {
      long outageMillis = TimeUnit.NANOSECONDS.toMillis(getNowNanos() - startNanos);
      long endNanos = getNowNanos() + TimerHold.getHoldNanos(outageMillis);
      holdEndNanosByStreamId.put(stream.id(), (Long) Math.max(endNanos, getHoldEndNanos(stream)));
    }
    return false;
  }

  /** Returns the monotonic time until which the stream's timers wait for retried messages. */
  long getHoldEndNanos(ActiveStream stream) {
    return Math.max(
        holdEndNanosByStreamId.getOrDefault(stream.id(), (Long) Long.MIN_VALUE),
        getRestoreHoldEndNanos(stream));
  }

  /** A restore ends an outage that began with its backup. Its epoch is the second of its end. */
  private long getRestoreHoldEndNanos(ActiveStream stream) {
    Long restoreEpoch = leader.loop().directory().findRestoreEpoch(stream);
    if (restoreEpoch == null) {
      return Long.MIN_VALUE;
    }
    long ageMillis =
        leader.loop().clock().getEpochMillis() - TimeUnit.SECONDS.toMillis(restoreEpoch + 1);
    return Math.abs(ageMillis) < TimerHold.MAX_HOLD_MILLIS
        ? getNowNanos() + TimeUnit.MILLISECONDS.toNanos(TimerHold.MAX_HOLD_MILLIS - ageMillis)
        : Long.MIN_VALUE;
  }

  /** Notices the ends of outages that no message or timer meets, and forgets past holds. */
  void pollOutages() {
    if (getNowNanos() < nextPollNanos
        || (startNanosByStreamId.isEmpty()
            && holdEndNanosByStreamId.isEmpty()
            && getNotedStreamIds().isEmpty())) {
      return;
    }
    nextPollNanos = getNowNanos() + POLL_INTERVAL_NANOS;
    for (int streamId : startNanosByStreamId.keySet().toArray(Integer[]::new)) {
      ActiveStream stream = leader.loop().directory().find(streamId);
      if (stream == null) {
        startNanosByStreamId.remove(streamId);
      } else {
        updateOutage(stream);
      }
    }
    holdEndNanosByStreamId.values().removeIf(endNanos -> endNanos <= getNowNanos());
    if (leader.state().getWakeups().hasTimers() && leader.canRunCallbacks()) {
      appendNotes();
    }
  }

  /** Logs the starts and ends of the outages that are long enough for a hold. */
  private void appendNotes() {
    for (int streamId : List.copyOf(getNotedStreamIds())) {
      if (!startNanosByStreamId.containsKey(streamId)) {
        long endNanos = holdEndNanosByStreamId.getOrDefault(streamId, (Long) getNowNanos());
        appendNote(OutageNotes.STREAM_HOLD, streamId, endNanos - getNowNanos());
      }
    }
    startNanosByStreamId.forEach(
        (streamId, startNanos) -> {
          long outageNanos = getNowNanos() - startNanos;
          if (TimerHold.getHoldNanos(TimeUnit.NANOSECONDS.toMillis(outageNanos)) > 0
              && !getNotedStreamIds().contains(streamId)) {
            appendNote(OutageNotes.STREAM_OUTAGE, streamId, outageNanos);
          }
        });
  }

  private void appendNote(int kind, int streamId, long durationNanos) {
    leader
        .log()
        .append(
            RecordType.NOTE_REVISION,
            0,
            streamId,
            kind,
            TimeUnit.NANOSECONDS.toMillis(durationNanos));
  }

  private Set<Integer> getNotedStreamIds() {
    return leader.state().getOutageNotes().getStartMillisByStreamId().keySet();
  }

  private long getNowNanos() {
    return leader.loop().scheduler().getNowNanos();
  }
}
