package dev.pawl.engine.history.copies;

import dev.pawl.engine.log.Hold;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The holds of one stream's timers in a part of the history. Those that overlap are merged. */
public final class RecordedHolds {
  private static final int HOLD_BYTES = 88;

  private final int streamId;
  private final NavigableMap<Long, Long> endMillisByStartMillis = new TreeMap<>();

  public RecordedHolds(int streamId) {
    this.streamId = streamId;
  }

  /** Takes an entry that the leader has just proposed. */
  public void addEntry(byte[] entry) {
    for (RecordCursor record = new RecordCursor().openEntry(entry); record.advance(); ) {
      addRecord(record);
    }
  }

  public void addRecord(RecordCursor record) {
    if (record.getType() == RecordType.NOTE_HOLD && record.getStreamId() == streamId) {
      addHold(new Hold(record.getValue(), record.getValue() + record.getId()));
    }
  }

  public void addAll(RecordedHolds other) {
    other.endMillisByStartMillis.forEach((start, end) -> addHold(new Hold(start, end)));
  }

  private void addHold(Hold hold) {
    long startMillis = hold.startMillis();
    long endMillis = hold.endMillis();
    for (Map.Entry<Long, Long> other = endMillisByStartMillis.lowerEntry(endMillis);
        other != null && other.getValue() > startMillis;
        other = endMillisByStartMillis.lowerEntry(endMillis)) {
      startMillis = Math.min(startMillis, other.getKey());
      endMillis = Math.max(endMillis, other.getValue());
      endMillisByStartMillis.remove(other.getKey());
    }
    endMillisByStartMillis.put(startMillis, endMillis);
  }

  /** Returns the earliest time at which a timer that is due at {@code dueMillis} could fire. */
  public long getReleaseMillis(long dueMillis) {
    Map.Entry<Long, Long> hold = endMillisByStartMillis.lowerEntry(dueMillis);
    return hold == null ? dueMillis : Math.max(dueMillis, hold.getValue());
  }

  /** Returns whether a hold that includes {@code dueMillis} ends at {@code timeMillis}. */
  public boolean endsAt(long timeMillis, long dueMillis) {
    return dueMillis < timeMillis && getReleaseMillis(dueMillis) == timeMillis;
  }

  public long getSizeBytes() {
    return (long) HOLD_BYTES * endMillisByStartMillis.size();
  }
}
