package dev.pawl.protocol;

/** The source of time, which the simulator replaces. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }

        @Override
        public long getEpochMillis() {
          return System.currentTimeMillis();
        }
      };

  /** Returns a time for timeouts, which never decreases and has no fixed origin. */
  long getMonotonicNanos();

  /** Returns the wall-clock time, which may jump in either direction. */
  long getEpochMillis();
}
