package dev.pawl.engine.log;

import dev.pawl.protocol.PartitionRequest.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a log entry says about one instance, as a replay or a rebuild needs it. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface HistoryEvent {
  /** The memory of an event, besides its key and its arrays' contents. */
  int OVERHEAD_BYTES = 256;

  /** Where a record is in the log. It is the same on every replica. */
  record Location(long entryIndex, int recordIndex) {
    public boolean isBefore(Location other) {
      return entryIndex == other.entryIndex
          ? recordIndex < other.recordIndex
          : entryIndex < other.entryIndex;
    }
  }

  /** Why an instance has the state that a lifetime starts with. */
  enum Origin {
    /** A creation, reset or put, on which no earlier input has an effect. */
    NEW,
    REBUILD,
    RESTORE
  }

  /** The start of a lifetime, with the state and timers that it left. */
  record Start(
      String key,
      Location location,
      Origin origin,
      int moduleVersion,
      long timeMillis,
      byte[] state,
      byte[] timers)
      implements HistoryEvent {}

  /** Of callbacks whose deltas were merged, the last has the {@code effects} of all. */
  record RecordedCallback(
      String key, Location location, Invocation invocation, boolean isTrapped, byte[] effects)
      implements HistoryEvent {
    public boolean isMergedWithNext() {
      return effects.length == 0;
    }
  }

  /**
   * A checkpoint in an entry that lacks its inputs.
   *
   * @param trappedTimer the timer that it consumed, if its callback trapped
   */
  record MissingInput(String key, Location location, @Nullable Timer trappedTimer)
      implements HistoryEvent {}

  String key();

  Location location();

  default int getSizeBytes() {
    return OVERHEAD_BYTES
        + 2 * key().length()
        + switch (this) {
          case Start start -> start.state().length + start.timers().length;
          case RecordedCallback callback ->
              callback.effects().length + callback.invocation().getInput().getLength();
          case MissingInput _ -> 0;
        };
  }

  static long sumSizeBytes(List<? extends HistoryEvent> events) {
    return events.stream().mapToLong(HistoryEvent::getSizeBytes).sum();
  }
}
