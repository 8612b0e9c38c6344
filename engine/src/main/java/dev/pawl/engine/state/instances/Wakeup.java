package dev.pawl.engine.state.instances;

import java.util.Arrays;

/** A time at which an instance must be looked at, because one of its timers may be due. */
public record Wakeup(long timeMillis, int streamId, int moduleId, byte[] key)
    implements Comparable<Wakeup> {
  /** Orders the wake-ups of one module. */
  @Override
  public int compareTo(Wakeup other) {
    int order = Long.compare(timeMillis, other.timeMillis);
    return order == 0 ? Arrays.compareUnsigned(key, other.key) : order;
  }
}
