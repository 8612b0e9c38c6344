package dev.pawl.engine.history;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryEvent.TimerTrap;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Undoes the changes of some instances' timers, each back to a timer's trap. */
final class TimerRewind extends BackwardScan {
  /** The search for what has happened to one timer's id since it trapped. */
  static final class Target {
    final String key;
    final TimerTrap trap;

    /** The entries up to this one were searched earlier. */
    final long checkedIndex;

    /** The last entry that {@link #timers} reflected at first. */
    final long loadedIndex;

    private byte[] timers;
    private boolean isSuperseded;

    Target(String key, TimerTrap trap, long checkedIndex, long loadedIndex, byte[] timers) {
      this.key = key;
      this.trap = trap;
      this.checkedIndex = checkedIndex;
      this.loadedIndex = loadedIndex;
      this.timers = timers;
    }

    /** Returns whether the id was set again, or the instance was reset or deleted. */
    boolean isSuperseded() {
      return isSuperseded;
    }

    /** Takes the next older event, and returns whether the search has ended. */
    private boolean undoEvent(HistoryEvent event) {
      if (event.location().entryIndex() > loadedIndex) {
        return false;
      }
      isSuperseded =
          Timers.hasTimer(Slice.of(timers), trap.timerId())
              || (event instanceof Start start && start.origin() == Origin.RESET);
      if (event instanceof Start start) {
        timers = start.replaced() == null ? start.timers() : start.replaced().timers();
        return isSuperseded || start.origin() == Origin.RESTORE;
      }
      MissingInput checkpoint = (MissingInput) event;
      if (isSuperseded || trap.equals(checkpoint.timerTrap())) {
        return true;
      }
      WireReader effects = new WireReader(checkpoint.effects());
      Delta.skip(effects);
      try {
        timers = Delta.undo(effects, timers);
        return false;
      } catch (IllegalStateException _) {
        return true; // An accepted loss may delete an instance with no record.
      }
    }
  }

  private final Map<String, List<Target>> targetsByKey = new HashMap<>();
  private final HistoryParser parser;
  private final long checkedIndex;
  private final long firstTrapMillis;

  TimerRewind(HistoryScope scope, long lastIndex, List<Target> targets) {
    super(scope, lastIndex);
    targets.forEach(it -> targetsByKey.computeIfAbsent(it.key, _ -> new ArrayList<>()).add(it));
    parser = scope.createParser(targetsByKey::containsKey);
    checkedIndex = targets.stream().mapToLong(it -> it.checkedIndex).min().orElseThrow();
    firstTrapMillis = targets.stream().mapToLong(it -> it.trap.timeMillis()).min().orElseThrow();
  }

  @Override
  boolean visitCommand(LogEntry entry, boolean isBeforeStartTime) {
    if (entry.index() <= checkedIndex
        || HistoryParser.readTimeMillis(entry.payload()) < firstTrapMillis) {
      return false;
    }
    for (HistoryEvent event :
        parser.parseEntry(entry.index(), entry.payload(), /* hasInputs= */ false).reversed()) {
      targetsByKey.computeIfPresent(
          event.key(),
          (_, targets) -> {
            targets.removeIf(target -> target.undoEvent(event));
            return targets.isEmpty() ? null : targets;
          });
    }
    return !targetsByKey.isEmpty();
  }
}
