package dev.pawl.engine.leader;

import dev.pawl.engine.state.ModuleWakeups;
import dev.pawl.engine.state.Wakeup;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Steps through the due wake-ups of a module that follow one which has to wait. */
final class WakeupCursor {
  private static final int PAGE_WAKEUP_COUNT = 16;
  private static final long POLL_INTERVAL_NANOS = 250_000_000;

  private final LeaderContext leader;
  private final ModuleWakeups wakeups;
  private final Deque<Wakeup> page = new ArrayDeque<>();
  private Wakeup lastPassed;
  private long nextListNanos = Long.MIN_VALUE;

  WakeupCursor(LeaderContext leader, ModuleWakeups wakeups, Wakeup lastPassed) {
    this.leader = leader;
    this.wakeups = wakeups;
    this.lastPassed = lastPassed;
  }

  /** Returns null while none is due or loaded. The wake-up may have been removed since its load. */
  @Nullable Wakeup findNext(long throughMillis) {
    if (page.isEmpty() && leader.loop().scheduler().getNowNanos() >= nextListNanos) {
      nextListNanos = Long.MAX_VALUE;
      wakeups.listAfter(
          lastPassed,
          PAGE_WAKEUP_COUNT,
          listed -> {
            listed.stream().takeWhile(it -> it.timeMillis() <= throughMillis).forEach(page::add);
            nextListNanos =
                leader.loop().scheduler().getNowNanos()
                    + (page.isEmpty() ? POLL_INTERVAL_NANOS : 0);
          });
    }
    return page.peek();
  }

  /** Moves past the result of {@link #findNext}. */
  void advance() {
    lastPassed = page.remove();
  }
}
