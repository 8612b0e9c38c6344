package dev.pawl.engine.history;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The timers that an instance had at a point of its history. The history tells when each of them
 * fired. A rebuild or backtest must itself fire any other timer that its version sets.
 *
 * <p>A firing that trapped belongs to its dead letter, which may be resubmitted before or after the
 * rebuild. So while the instance had such a timer, the copy's timer of that id does not fire.
 */
final class RecordedTimers {
  /** Ends a copy whose version's timers repeat faster than they run. */
  static final int MAX_UNRECORDED_FIRING_COUNT = 1_000_000;

  private static final int TRAPPED_TIMER_BYTES = 80;

  private byte[] timers = Bytes.EMPTY;
  private Set<Timer> trappedTimers = Set.of();

  void setTrappedTimers(Set<Timer> trappedTimers) {
    this.trappedTimers = trappedTimers;
  }

  /** Returns whether the instance has a timer {@code id} whose firing is known to have trapped. */
  boolean willTrap(int id) {
    return !trappedTimers.isEmpty()
        && Timers.toList(Slice.of(timers)).stream()
            .anyMatch(timer -> timer.id() == id && trappedTimers.contains(timer));
  }

  void setTimers(byte[] newTimers) {
    timers = newTimers.clone();
  }

  void applyEvent(HistoryEvent event) {
    if (event instanceof Start start) {
      setTimers(start.timers());
    } else if (event instanceof RecordedCallback callback && !callback.isMergedWithNext()) {
      WireReader effects = new WireReader(callback.effects());
      Delta.skip(effects);
      timers = Delta.redo(effects, timers);
    }
  }

  /**
   * Returns the earliest timer of {@code copy} that the instance did not have, or null.
   *
   * @param isFiringNext whether the next recorded event is a firing. The copy may have run it
   *     earlier, and so may already have a timer that it sets.
   */
  @Nullable Timer findUnrecordedTimer(DetachedInstance copy, boolean isFiringNext) {
    if (Arrays.equals(timers, copy.getEncodedTimers())) {
      return null;
    }
    List<Timer> recorded = Timers.toList(Slice.of(timers));
    return copy.getTimers().stream()
        .filter(timer -> !recorded.contains(timer) && !willTrap(timer.id()))
        .filter(timer -> !(isFiringNext && mayTrapOnceSet(timer.id(), recorded)))
        .findFirst()
        .orElse(null);
  }

  private boolean mayTrapOnceSet(int id, List<Timer> recorded) {
    return recorded.stream().noneMatch(timer -> timer.id() == id)
        && trappedTimers.stream().anyMatch(timer -> timer.id() == id);
  }

  int getSizeBytes() {
    return timers.length + TRAPPED_TIMER_BYTES * trappedTimers.size();
  }
}
