package dev.pawl.engine.log;

import dev.pawl.protocol.wire.Bytes;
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
    /** The checkpoint at the same location found no instance. */
    CREATION,
    PUT,
    /** A reset or a delete. */
    RESET,
    ERASURE,
    REBUILD,
    RESTORE
  }

  /** An instance's state and timers, and the version whose layout they have. */
  record Image(int moduleVersion, byte[] state, byte[] timers) {
    public static final Image ABSENT = new Image(0, Bytes.EMPTY, Bytes.EMPTY);
  }

  /**
   * The start of a lifetime, with the state and timers that it left.
   *
   * @param replaced the instance before it, or null if the log does not have that
   * @param note null unless it is a rebuild by release 0.4.0 or later, from cluster version 4 on
   */
  record Start(
      String key,
      Location location,
      Origin origin,
      int moduleVersion,
      long timeMillis,
      byte[] state,
      byte[] timers,
      @Nullable Image replaced,
      @Nullable RebuildNote note)
      implements HistoryEvent {}

  /** Of callbacks whose deltas were merged, the last has the {@code effects} of all. */
  record RecordedCallback(
      String key, Location location, Invocation invocation, boolean isTrapped, byte[] effects)
      implements HistoryEvent {
    public boolean isMergedWithNext() {
      return effects.length == 0;
    }
  }

  /** A timer's callback that trapped, and so became a dead letter of that time. */
  record TimerTrap(int timerId, long timeMillis) {}

  /**
   * A checkpoint in an entry that lacks its inputs.
   *
   * @param upgradeArgument the argument of its {@code on_upgrade}, or null for another callback
   */
  record MissingInput(
      String key,
      Location location,
      @Nullable TimerTrap timerTrap,
      int moduleVersion,
      @Nullable Integer upgradeArgument,
      byte[] effects)
      implements HistoryEvent {}

  String key();

  Location location();

  default int getSizeBytes() {
    return OVERHEAD_BYTES
        + 2 * key().length()
        + switch (this) {
          case Start start ->
              start.state().length
                  + start.timers().length
                  + (start.note() == null
                      ? 0
                      : Long.BYTES * start.note().resolvedTrapHashes().length)
                  + (start.replaced() instanceof Image(_, byte[] state, byte[] timers)
                      ? state.length + timers.length
                      : 0);
          case RecordedCallback callback ->
              callback.effects().length + callback.invocation().getInput().getLength();
          case MissingInput checkpoint -> checkpoint.effects().length;
        };
  }

  static long sumSizeBytes(List<? extends HistoryEvent> events) {
    return events.stream().mapToLong(HistoryEvent::getSizeBytes).sum();
  }
}
