package dev.pawl.server.core;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The interval of the {@link IntakeTick} that a steady stream of calls, such as reads, needs by
 * itself. Each read that runs alone wakes a dozen threads on three nodes to confirm its leader.
 * Thread-safe. See journal/read-tick.md.
 */
final class CallTick {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Calls within one slot count once: those of a consumer come together, and share turns anyway.
   */
  private static final long SLOT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A tick then serves at least 3 separate arrivals. */
  private static final double MIN_SLOTS_PER_SECOND = 750;

  private static final double NEW_WINDOW_WEIGHT = 0.25;

  private final OpenLoopDetector detector;
  private final AtomicLong lastSlot = new AtomicLong();
  private final LongAdder callCount = new LongAdder();
  private int slotCount;
  private double slotsPerSecond;
  private volatile long windowStartNanos;
  private volatile boolean isActive;

  CallTick(long nowNanos) {
    detector = new OpenLoopDetector(nowNanos);
    windowStartNanos = nowNanos;
  }

  void onCallArrived(long nowNanos) {
    callCount.increment();
    long slot = Math.floorDiv(nowNanos, SLOT_NANOS);
    if (lastSlot.getAndSet(slot) != slot) {
      onSlotStarted(nowNanos);
    }
  }

  /** Returns 0 unless the calls are frequent, and their senders do not await each answer. */
  long getIntervalNanos(long nowNanos) {
    return isActive && nowNanos - windowStartNanos < 2 * WINDOW_NANOS ? INTERVAL_NANOS : 0;
  }

  private synchronized void onSlotStarted(long nowNanos) {
    slotCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double weight = Math.min(1, NEW_WINDOW_WEIGHT * elapsedNanos / WINDOW_NANOS);
      slotsPerSecond += weight * (slotCount * 1e9 / elapsedNanos - slotsPerSecond);
      boolean isUseful = slotsPerSecond >= MIN_SLOTS_PER_SECOND;
      isActive = detector.recordArrivals(callCount.sumThenReset(), nowNanos, isUseful) && isUseful;
      slotCount = 0;
      windowStartNanos = nowNanos;
    }
  }
}
