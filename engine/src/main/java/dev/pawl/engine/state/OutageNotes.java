package dev.pawl.engine.state;

import dev.pawl.engine.log.LogRecord;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outages that leaders have logged, so that a successor holds timers for them. A note is a
 * {@code NOTE_REVISION} whose id is one of the constants; older nodes ignore it. Notes affect no
 * replicated state. A stream has at most one entry in each map.
 *
 * <p>Open outages and unfinished holds are flushed at the end of the partition's header. An older
 * release ignores those bytes, and its next flush drops them.
 *
 * <pre>
 * notes: | kind | stream id, or 0 | recorded time of the outage's start or the hold's end | ...
 * </pre>
 */
public final class OutageNotes {
  /** The leader does not commit. The note's own commit ends that outage. */
  public static final int STALL = 1;

  /** The stream has taken no message for {@code value} milliseconds. */
  public static final int STREAM_OUTAGE = 2;

  /** The stream's outage has ended, and its timers wait for {@code value} milliseconds. */
  public static final int STREAM_HOLD = 3;

  /**
   * The leader can commit, but has run no callback since {@code value} milliseconds before the
   * entry's time. That may be negative if its clock is untrusted.
   */
  public static final int PARTITION_OUTAGE = 4;

  /** The partition's outage has ended, and its timers wait for {@code value} milliseconds. */
  public static final int PARTITION_HOLD = 5;

  private final Map<Integer, Long> startMillisByStreamId = new TreeMap<>();
  private final Map<Integer, Long> holdEndMillisByStreamId = new TreeMap<>();
  private long stallCount;
  private @Nullable Long partitionStartMillis;
  private long partitionHoldEndMillis;

  void apply(LogRecord note, long timeMillis) {
    switch ((int) note.getId()) {
      case STALL -> stallCount++;
      case STREAM_OUTAGE ->
          startMillisByStreamId.put(note.getStreamId(), timeMillis - note.getValue());
      case STREAM_HOLD -> {
        startMillisByStreamId.remove(note.getStreamId());
        holdEndMillisByStreamId.values().removeIf(endMillis -> endMillis <= timeMillis);
        holdEndMillisByStreamId.put(note.getStreamId(), timeMillis + note.getValue());
      }
      case PARTITION_OUTAGE -> partitionStartMillis = timeMillis - note.getValue();
      case PARTITION_HOLD -> {
        partitionStartMillis = null;
        partitionHoldEndMillis = timeMillis + note.getValue();
      }
      default -> {}
    }
  }

  /** Writes the notes that still matter at the recorded time {@code timeMillis}, if any. */
  void writeTo(WireWriter writer, long timeMillis) {
    startMillisByStreamId.forEach((id, millis) -> writeNote(writer, STREAM_OUTAGE, id, millis));
    holdEndMillisByStreamId.forEach(
        (id, millis) -> {
          if (millis > timeMillis) {
            writeNote(writer, STREAM_HOLD, id, millis);
          }
        });
    if (partitionStartMillis != null) {
      writeNote(writer, PARTITION_OUTAGE, 0, partitionStartMillis);
    }
    if (partitionHoldEndMillis > timeMillis) {
      writeNote(writer, PARTITION_HOLD, 0, partitionHoldEndMillis);
    }
  }

  private static void writeNote(WireWriter writer, int kind, int streamId, long millis) {
    writer.writeVarint(kind).writeVarint(streamId).writeVarint(millis);
  }

  /** Reads all that remains in {@code reader}. */
  void readFrom(WireReader reader) {
    while (reader.hasRemaining()) {
      int kind = reader.readCount();
      int streamId = (int) reader.readVarint();
      long millis = reader.readVarint();
      switch (kind) {
        case STREAM_OUTAGE -> startMillisByStreamId.put(streamId, millis);
        case STREAM_HOLD -> holdEndMillisByStreamId.put(streamId, millis);
        case PARTITION_OUTAGE -> partitionStartMillis = millis;
        case PARTITION_HOLD -> partitionHoldEndMillis = millis;
        default -> {}
      }
    }
  }

  public long getStallCount() {
    return stallCount;
  }

  /** Returns the recorded time at which the partition's open outage began, or null. */
  public @Nullable Long getPartitionStartMillis() {
    return partitionStartMillis;
  }

  public long getPartitionHoldEndMillis() {
    return partitionHoldEndMillis;
  }

  /** Returns the recorded times at which the open outages began. */
  public Map<Integer, Long> getStartMillisByStreamId() {
    return startMillisByStreamId;
  }

  public Map<Integer, Long> getHoldEndMillisByStreamId() {
    return holdEndMillisByStreamId;
  }
}
