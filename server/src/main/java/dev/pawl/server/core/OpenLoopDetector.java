package dev.pawl.server.core;

import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a light load arrives regardless of its answers. It measures the rate without a
 * tick, allows the tick, and withdraws that when the rate falls, as it does if clients await their
 * answers. Each failed trial doubles the time to the next. Not thread-safe. See
 * journal/light-load.md.
 */
final class OpenLoopDetector {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After a window this long, the load may come from other clients. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MIN_BACKOFF_WINDOWS = 4;
  private static final int MAX_BACKOFF_WINDOWS = 256;

  /** A trial that lasts this long has succeeded. */
  private static final int TRIAL_WINDOWS = 20;

  /** The fraction of the expected rate below which clients count as slowed. */
  private static final double MIN_RATE_FRACTION = 0.7;

  // The weights of a window in the expected rate, which follows only slow changes during a tick.
  private static final double WEIGHT_WITHOUT_TICK = 0.5;
  private static final double WEIGHT_WITH_TICK = 0.01;

  private long windowStartNanos;
  private long windowBytes;
  private double expectedBytesPerNano;
  private int backoffWindows = MIN_BACKOFF_WINDOWS;
  private int windowCount;
  private boolean isOpenLoop;

  OpenLoopDetector(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /**
   * Records arrivals, and returns whether they may wait for a tick.
   *
   * @param isTickUseful whether the load is high enough for one
   */
  boolean recordArrivals(long sizeBytes, long nowNanos, boolean isTickUseful) {
    windowBytes += sizeBytes;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      endWindow((double) windowBytes / elapsedNanos, isTickUseful);
      if (elapsedNanos >= IDLE_NANOS) {
        backoffWindows = MIN_BACKOFF_WINDOWS;
      }
      windowStartNanos = nowNanos;
      windowBytes = 0;
    }
    return isOpenLoop;
  }

  private void endWindow(double bytesPerNano, boolean isTickUseful) {
    windowCount = Math.min(windowCount + 1, MAX_BACKOFF_WINDOWS);
    if (isOpenLoop && (!isTickUseful || bytesPerNano < MIN_RATE_FRACTION * expectedBytesPerNano)) {
      backoffWindows =
          windowCount > TRIAL_WINDOWS
              ? MIN_BACKOFF_WINDOWS
              : Math.min(2 * backoffWindows, MAX_BACKOFF_WINDOWS);
      isOpenLoop = false;
      windowCount = 0;
    } else if (!isTickUseful) {
      windowCount = 0;
    }
    double weight = isOpenLoop ? WEIGHT_WITH_TICK : WEIGHT_WITHOUT_TICK;
    expectedBytesPerNano += weight * (bytesPerNano - expectedBytesPerNano);
    if (!isOpenLoop && windowCount >= backoffWindows) {
      isOpenLoop = true;
      windowCount = 0;
    }
  }
}
