package dev.pawl.engine.state;

import java.util.Arrays;
import java.util.Comparator;

/** A time at which an instance must be looked at, because one of its timers may be due. */
public record Wakeup(long timeMillis, int streamId, int moduleId, byte[] key)
    implements Comparable<Wakeup> {
  private static final Comparator<Wakeup> ORDER =
      Comparator.comparingLong(Wakeup::timeMillis)
          .thenComparingInt(Wakeup::moduleId)
          .thenComparing(Wakeup::key, Arrays::compareUnsigned);

  @Override
  public int compareTo(Wakeup other) {
    return ORDER.compare(this, other);
  }
}
