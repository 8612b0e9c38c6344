package dev.pawl.engine.state;

import dev.pawl.engine.log.LogRecord;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outages and holds that leaders have logged, so that a successor continues them. An outage
 * starts at a recorded time. A hold ends at an elapsed time, which stops without a leader, so that
 * no restart consumes it. A stream has at most one of each.
 *
 * <p>A note is a {@code NOTE_OUTAGE} record or, below cluster version 4, a {@code NOTE_REVISION}
 * with the same fields. Open outages and unfinished holds are flushed at the end of the partition's
 * header. There, a hold's end is the header's recorded time plus the remaining duration.
 *
 * <pre>
 * notes: | kind | stream id, or 0 | the outage's start or the hold's end | ...
 * </pre>
 */
public final class OutageNotes {
  /** What a note's {@code id} says, and what its {@code value} means. Ordinals are stored. */
  public enum Kind {
    /** The entry only records the time. */
    NONE,

    /** The leader does not commit. The note's own commit ends that outage. */
    STALL,

    /** The stream has taken no message for {@code value} milliseconds. */
    STREAM_OUTAGE,

    /** The stream's outage, if any, has ended, and its timers wait for {@code value} ms. */
    STREAM_HOLD,

    /**
     * The leader can commit, but has run no callback since {@code value} milliseconds before the
     * entry's time. That may be negative if its clock is untrusted.
     */
    PARTITION_OUTAGE,

    /** The partition's outage has ended, and its timers wait for {@code value} milliseconds. */
    PARTITION_HOLD
  }

  private static final Kind[] KINDS = Kind.values();

  private final PartitionState state;
  private final Map<Integer, Long> startMillisByStreamId = new TreeMap<>();
  private final Map<Integer, Long> holdEndMillisByStreamId = new TreeMap<>();
  private long stallCount;
  private @Nullable Long partitionStartMillis;
  private long partitionHoldEndMillis;
  private long lastHoldEndMillis;

  OutageNotes(PartitionState state) {
    this.state = state;
  }

  public void apply(LogRecord note) {
    Kind kind = KINDS[(int) note.getId()];
    if (kind == Kind.STREAM_HOLD) {
      startMillisByStreamId.remove(note.getStreamId());
    } else if (kind == Kind.PARTITION_HOLD) {
      partitionStartMillis = null;
    }
    addNote(kind, note.getStreamId(), isHold(kind) ? note.getValue() : -note.getValue());
  }

  private static boolean isHold(Kind kind) {
    return kind == Kind.STREAM_HOLD || kind == Kind.PARTITION_HOLD;
  }

  /** {@code offsetMillis} is an outage's start or a hold's end, relative to the last entry. */
  private void addNote(Kind kind, int streamId, long offsetMillis) {
    long endMillis = state.getElapsedMillis() + offsetMillis;
    switch (kind) {
      case NONE -> {}
      case STALL -> stallCount++;
      case STREAM_OUTAGE ->
          startMillisByStreamId.put(streamId, state.getTimeMillis() + offsetMillis);
      case STREAM_HOLD -> holdEndMillisByStreamId.put(streamId, endMillis);
      case PARTITION_OUTAGE -> partitionStartMillis = state.getTimeMillis() + offsetMillis;
      case PARTITION_HOLD -> partitionHoldEndMillis = endMillis;
    }
    if (isHold(kind)) {
      lastHoldEndMillis = Math.max(lastHoldEndMillis, endMillis);
    }
  }

  /** Drops the holds that have ended, and writes the other notes, if any. */
  void writeTo(WireWriter writer) {
    holdEndMillisByStreamId.values().removeIf(millis -> millis <= state.getElapsedMillis());
    long originMillis = state.getTimeMillis() - state.getElapsedMillis();
    startMillisByStreamId.forEach(
        (id, millis) -> writeNote(writer, Kind.STREAM_OUTAGE, id, millis));
    holdEndMillisByStreamId.forEach(
        (id, millis) -> writeNote(writer, Kind.STREAM_HOLD, id, originMillis + millis));
    if (partitionStartMillis != null) {
      writeNote(writer, Kind.PARTITION_OUTAGE, 0, partitionStartMillis);
    }
    if (partitionHoldEndMillis > state.getElapsedMillis()) {
      writeNote(writer, Kind.PARTITION_HOLD, 0, originMillis + partitionHoldEndMillis);
    }
  }

  private static void writeNote(WireWriter writer, Kind kind, int streamId, long millis) {
    writer.writeVarint(kind.ordinal()).writeVarint(streamId).writeVarint(millis);
  }

  /** Reads all that remains in {@code reader}. The state must have the header's times. */
  void readFrom(WireReader reader) {
    while (reader.hasRemaining()) {
      Kind kind = KINDS[reader.readCount()];
      int streamId = (int) reader.readVarint();
      addNote(kind, streamId, reader.readVarint() - state.getTimeMillis());
    }
  }

  public long getStallCount() {
    return stallCount;
  }

  /** Returns the recorded time at which the partition's open outage began, or null. */
  public @Nullable Long getPartitionStartMillis() {
    return partitionStartMillis;
  }

  /** Returns an elapsed time. */
  public long getPartitionHoldEndMillis() {
    return partitionHoldEndMillis;
  }

  /** Returns the elapsed time by which all holds end. */
  public long getLastHoldEndMillis() {
    return lastHoldEndMillis;
  }

  /** Returns the recorded times at which the open outages began. */
  public Map<Integer, Long> getStartMillisByStreamId() {
    return startMillisByStreamId;
  }

  /** Returns elapsed times, some of which may have passed. */
  public Map<Integer, Long> getHoldEndMillisByStreamId() {
    return holdEndMillisByStreamId;
  }
}
