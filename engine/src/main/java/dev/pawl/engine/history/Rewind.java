package dev.pawl.engine.history;

import dev.pawl.engine.history.copies.PastInstance;
import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.FullState;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Image;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Takes one instance back to a time, by undoing its events, newest first.
 *
 * <p>A {@link FullState} cannot be undone. The rewind then continues past the time, to the nearest
 * event that has a whole state, and applies the deltas between the two.
 *
 * <p>A rebuild's rewind that undoes an earlier rebuild also continues past the time, to where that
 * one started. Otherwise it would bring back what that one has repaired.
 */
final class Rewind {
  /** What a rewind does at a put, reset or delete. */
  enum WriteRule {
    /** It ends there, since no earlier input affects the state. */
    STOP,
    UNDO
  }

  /** Also covers the key's copy, and its entries in the maps of a batch and its history. */
  private static final int OVERHEAD_BYTES = 640;

  private static final int MAX_REDO_BYTES = 4 * Limits.MAX_STATE_BYTES;

  /** Precedes all events. It stands for the start of a rebuild that release 0.3.0 has logged. */
  private static final Location UNKNOWN_START = new Location(0, 0);

  /** An earlier rebuild, with the location of the first event that it covers. */
  record UndoneRebuild(long timeMillis, Location firstLocation) {
    /** Returns the one of {@code other} and {@code rebuild} that started first. */
    static @Nullable UndoneRebuild selectEarliest(@Nullable UndoneRebuild other, Start rebuild) {
      // Below cluster version 4, which has no replaced states, no rebuild had a start time.
      Location first =
          rebuild.note() != null
              ? rebuild.note().firstLocation()
              : rebuild.replaced() == null ? null : UNKNOWN_START;
      return first == null || (other != null && !first.isBefore(other.firstLocation))
          ? other
          : new UndoneRebuild(rebuild.timeMillis(), first);
    }
  }

  private final String key;
  private final long storedIndex;
  private final long sinceMillis;
  private final ModuleDefinition module;
  private final WriteRule writeRule;

  /** The effects between the time and the event that is visited, oldest first. */
  private final Deque<byte[]> redoEffects = new ArrayDeque<>(0);

  private int redoBytes;
  private Location location;
  private byte @Nullable [] state;
  private byte[] timers;
  private int version;
  private int upgradedLayout = VersionUsage.UNKNOWN_LAYOUT;

  /** One whose first event the rewind has yet to undo. */
  private @Nullable UndoneRebuild undoneRebuild;

  private @Nullable PastInstance result;
  private @Nullable Failure failure;

  /**
   * {@code stored}, which may be absent, reflects exactly the entries up to {@code storedIndex}.
   */
  Rewind(
      String key,
      byte[] stored,
      long storedIndex,
      long sinceMillis,
      ModuleDefinition module,
      WriteRule writeRule) {
    this.key = key;
    this.storedIndex = storedIndex;
    this.sinceMillis = sinceMillis;
    this.module = module;
    this.writeRule = writeRule;
    location = new Location(storedIndex + 1, 0);
    state = Instances.viewState(stored, new Slice()).toByteArray();
    timers = Instances.viewTimers(stored, new Slice()).toByteArray();
    version = Instances.getModuleVersion(stored);
  }

  /** Starts a rewind before {@code creation}, which follows the start of {@code rebuild}. */
  static Rewind continueBefore(Start creation, UndoneRebuild rebuild, ModuleDefinition module) {
    Rewind rewind =
        new Rewind(
            creation.key(),
            Instances.ABSENT,
            creation.location().entryIndex(),
            rebuild.timeMillis(),
            module,
            WriteRule.STOP);
    rewind.location = creation.location();
    rewind.undoneRebuild = rebuild;
    return rewind;
  }

  static int getKeyBytes(String key) {
    return OVERHEAD_BYTES + 2 * key.length();
  }

  /** Takes the instance's next older event, which was parsed without its input. */
  void addEvent(HistoryEvent event, boolean isBeforeStartTime) {
    boolean isErasure = event instanceof Start start && start.origin() == Origin.ERASURE;
    if (event.location().entryIndex() > storedIndex && !isErasure) {
      return;
    }
    try {
      if (isBeforeStartTime && undoneRebuild == null) {
        searchWholeState(event);
      } else {
        undoEvent(event, isBeforeStartTime);
      }
    } catch (IllegalStateException e) {
      // An accepted loss may delete an instance with no record.
      fail(
          Failure.of(
              ErrorCode.HISTORY_DAMAGED,
              "the instance's history does not lead to its state: " + e.getMessage()));
    }
  }

  private void undoEvent(HistoryEvent event, boolean isBeforeStartTime) {
    if (event instanceof Start start) {
      undoStart(start, isBeforeStartTime);
    } else {
      undoCheckpoint((MissingInput) event);
    }
    if (undoneRebuild != null && !undoneRebuild.firstLocation().isBefore(event.location())) {
      undoneRebuild = null;
    }
    if (isBeforeStartTime && !isFinished()) {
      onStartTimePassed();
    }
  }

  private void undoCheckpoint(MissingInput checkpoint) {
    WireReader effects = new WireReader(checkpoint.effects());
    if (state == null || FullState.isNext(effects)) {
      state = null;
      Delta.skip(effects);
    } else {
      state = Delta.undo(effects, state);
    }
    timers = Delta.undo(effects, timers);
    location = checkpoint.location();
    version = checkpoint.moduleVersion();
    Integer argument = checkpoint.upgradeArgument();
    if (argument != null) {
      // The argument is a layout, but a version for a binary from before declared layouts.
      ModuleDefinition.Version upgrader = module.findVersion(version).orElse(null);
      version = upgrader != null && upgrader.isLayoutInferred() ? argument : 0;
      upgradedLayout = upgrader == null ? VersionUsage.UNKNOWN_LAYOUT : argument;
    }
  }

  private void undoStart(Start start, boolean isBeforeStartTime) {
    Image replaced = start.replaced();
    boolean isWrite =
        start.origin() == Origin.PUT
            || start.origin() == Origin.RESET
            || (start.origin() == Origin.RESTORE && isBeforeStartTime);
    if (start.origin() == Origin.REBUILD && writeRule == WriteRule.STOP) {
      undoneRebuild = UndoneRebuild.selectEarliest(undoneRebuild, start);
    }
    if (start.origin() == Origin.ERASURE || (isWrite && writeRule == WriteRule.STOP)) {
      Location next =
          new Location(start.location().entryIndex(), start.location().recordIndex() + 1);
      result = new PastInstance(start, next);
      state = null;
    } else if (replaced != null) {
      location = start.location();
      state = replaced.state();
      timers = replaced.timers();
      version = replaced.moduleVersion();
    } else {
      fail(
          Failure.of(
              ErrorCode.HISTORY_EXPIRED,
              "the instance was %s at %s, and the history lacks its earlier state; choose a later time"
                  .formatted(
                      start.origin() == Origin.RESTORE ? "restored from a backup" : "replaced",
                      Instant.ofEpochMilli(start.timeMillis()))));
    }
  }

  private void searchWholeState(HistoryEvent event) {
    if (event instanceof Start start) {
      redoFrom(start.state());
      return;
    }
    byte[] effects = ((MissingInput) event).effects();
    if (FullState.isNext(new WireReader(effects))) {
      redoFrom(FullState.read(new WireReader(effects)).toByteArray());
      return;
    }
    redoEffects.addFirst(effects);
    redoBytes += Long.SIZE + effects.length;
    if (redoBytes > MAX_REDO_BYTES) {
      finish();
    }
  }

  private void redoFrom(byte[] wholeState) {
    byte[] current = wholeState;
    for (byte[] effects : redoEffects) {
      current = Delta.redo(new WireReader(effects), current);
    }
    state = current;
    finish();
  }

  /** Reports that all events since the time have been added. */
  void onStartTimePassed() {
    if (state != null && undoneRebuild == null) {
      finish();
    }
  }

  /** Ends a rewind that has had all events since the time, and gets no older one. */
  void finishAtHistoryStart(boolean isWholeHistory) {
    if (undoneRebuild == null || isWholeHistory) {
      finish();
    } else {
      fail(
          Failure.of(
              ErrorCode.HISTORY_EXPIRED,
              "this would undo the instance's rebuild of %s, but the history no longer reaches that one's start; choose a later time with --since"
                  .formatted(Instant.ofEpochMilli(undoneRebuild.timeMillis()))));
    }
  }

  private void finish() {
    if (state == null) {
      fail(
          Failure.of(
              ErrorCode.HISTORY_EXPIRED,
              "a callback has overwritten the instance's whole state, and the history has no whole state shortly before %s; choose a later time"
                  .formatted(Instant.ofEpochMilli(sinceMillis))));
      return;
    }
    result = new PastInstance(location, new Image(version, state, timers), upgradedLayout);
    releaseMemory();
  }

  void fail(Failure reason) {
    failure = reason;
    releaseMemory();
  }

  private void releaseMemory() {
    state = null;
    timers = Bytes.EMPTY;
    redoEffects.clear();
    redoBytes = 0;
  }

  boolean isFinished() {
    return result != null || failure != null;
  }

  @Nullable PastInstance findResult() {
    return result;
  }

  @Nullable Failure findFailure() {
    return failure;
  }

  String getKey() {
    return key;
  }

  int getSizeBytes() {
    return getKeyBytes(key)
        + redoBytes
        + timers.length
        + (state == null ? 0 : state.length)
        + (result == null ? 0 : result.image().state().length + result.image().timers().length)
        + (failure == null ? 0 : failure.message().length());
  }
}
