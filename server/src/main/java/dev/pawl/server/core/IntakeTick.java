package dev.pawl.server.core;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The times at which a node's loops take client frames. Each time costs a WAL commit on three
 * nodes, a round trip to two of them and a dozen thread wake-ups, whatever it carries. The loops
 * share the ticks, and so those costs. Thread-safe. See journal/intake-tick.md.
 *
 * <p>The interval is 0 unless waiting pays, which takes both enough bytes and frequent arrivals. So
 * a client that awaits each answer, whose arrivals a tick would slow, keeps it short.
 */
final class IntakeTick {

  /** Frames that arrive this soon after a burst's first belong to that burst. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final double AVERAGING_SECONDS = 0.2;
  private static final double MIN_LOAD = 1.0 / 3;

  private final TickConfig config;
  private final AtomicLong burstStartNanos;
  private final LongAdder burstBytes = new LongAdder();
  private double bytesPerSecond;
  private double burstsPerSecond;
  private volatile long intervalNanos;

  IntakeTick(TickConfig config, long nowNanos) {
    this.config = config;
    burstStartNanos = new AtomicLong(nowNanos);
  }

  void onBatchArrived(int sizeBytes, long nowNanos) {
    long startNanos = burstStartNanos.get();
    if (nowNanos - startNanos >= BURST_NANOS
        && burstStartNanos.compareAndSet(startNanos, nowNanos)) {
      endBurst(nowNanos - startNanos);
    }
    burstBytes.add(sizeBytes);
  }

  /** Returns the first tick after {@code nowNanos}, or that time itself while the interval is 0. */
  long getNextTickNanos(long nowNanos) {
    long interval = intervalNanos;
    return interval == 0 ? nowNanos : nowNanos + interval - Math.floorMod(nowNanos, interval);
  }

  private synchronized void endBurst(long elapsedNanos) {
    double decay = StrictMath.exp(-elapsedNanos / 1e9 / AVERAGING_SECONDS);
    bytesPerSecond = (bytesPerSecond + burstBytes.sumThenReset() / AVERAGING_SECONDS) * decay;
    burstsPerSecond = (burstsPerSecond + 1 / AVERAGING_SECONDS) * decay;
    double load =
        Math.min(
            bytesPerSecond / config.bytesPerSecond(), burstsPerSecond / config.burstsPerSecond());
    double fraction = Math.clamp((load - MIN_LOAD) / (1 - MIN_LOAD), 0, 1);
    intervalNanos = TimeUnit.MILLISECONDS.toNanos((long) (fraction * config.maxIntervalMillis()));
  }
}
