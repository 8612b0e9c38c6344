package dev.pawl.protocol.time;

/**
 * A reading of {@link Clock#getMonotonicNanos}, which all threads of a process share. An object
 * that several loops use takes its time as this type. Only a clock can create one, so a loop's
 * running time, which is a {@code long} and drifts from other loops' at every pause, cannot be
 * passed.
 */
public final class MonotonicTime {
  private final long nanos;

  private MonotonicTime(long nanos) {
    this.nanos = nanos;
  }

  public static MonotonicTime readFrom(Clock clock) {
    return new MonotonicTime(clock.getMonotonicNanos());
  }

  public long getNanos() {
    return nanos;
  }
}
