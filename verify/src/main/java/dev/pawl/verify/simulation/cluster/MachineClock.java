package dev.pawl.verify.simulation.cluster;

import dev.pawl.protocol.time.Clock;
import dev.pawl.server.JumpFilteringClock;

/** A machine's raw clocks. Its monotonic clock never stops, so that a filter outlasts crashes. */
final class MachineClock implements Clock {
  private final Environment environment;
  private final int offsetMillis;

  /** A jump of this machine's clock alone. */
  long ownJumpMillis;

  /** A jump of all clocks that is never accepted, and so excuses no error in recorded time. */
  long unacceptedJumpMillis;

  MachineClock(Environment environment, int offsetMillis) {
    this.environment = environment;
    this.offsetMillis = offsetMillis;
  }

  Clock createFilter() {
    long acceptedMillis = getEpochMillis() - environment.getEpochMillis();
    return new JumpFilteringClock(this, () -> 0, new JumpFilteringClock.Anchor(acceptedMillis, 0));
  }

  @Override
  public long getMonotonicNanos() {
    return Environment.toNanos(environment.getEpochMillis());
  }

  @Override
  public long getEpochMillis() {
    return environment.getEpochMillis()
        + offsetMillis
        + environment.getCommonClockErrorMillis()
        + ownJumpMillis
        + unacceptedJumpMillis;
  }
}
