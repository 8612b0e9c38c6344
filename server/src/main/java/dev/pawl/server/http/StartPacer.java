package dev.pawl.server.http;

import dev.pawl.protocol.time.RateLimit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Limits the rate at which event streams start, because each start reads every partition, on the
 * loops that all tenants share. Tenants take turns. Thread-safe. See journal/isolation-latency.md.
 */
final class StartPacer {
  /** About half of the rate that saturates a node whose code is not yet compiled. */
  static final int READS_PER_CORE_SECOND = 30_000;

  static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Tenants whose ids are equal modulo this number share their turns. */
  private static final int LOCK_COUNT = 1024;

  private final List<Lock> tenantLocks =
      Stream.<Lock>generate(() -> new ReentrantLock(/* fair= */ true)).limit(LOCK_COUNT).toList();
  private final LongSupplier nanoClock;
  private final LongConsumer nanoSleeper;
  private final RateLimit readRate;

  /** {@code nanoSleeper} takes a duration, and may return early. */
  StartPacer(int coreCount, LongSupplier nanoClock, LongConsumer nanoSleeper) {
    this.nanoClock = nanoClock;
    this.nanoSleeper = nanoSleeper;
    readRate = new RateLimit(BURST_NANOS, nanoClock.getAsLong());
    readRate.setRate((long) coreCount * READS_PER_CORE_SECOND);
  }

  /**
   * Returns true once the stream may start, or false if its client has disconnected before its
   * turn. A tenant reserves one start at a time, which follows at most one of each other tenant.
   */
  boolean awaitTurn(int tenantId, int readCount, BooleanSupplier isConnected) {
    Lock lock = tenantLocks.get(Math.floorMod(tenantId, LOCK_COUNT));
    lock.lock();
    try {
      if (!isConnected.getAsBoolean()) {
        return false;
      }
      long startNanos = reserveStart(readCount);
      for (long nowNanos = nanoClock.getAsLong();
          nowNanos < startNanos;
          nowNanos = nanoClock.getAsLong()) {
        nanoSleeper.accept(startNanos - nowNanos);
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  private synchronized long reserveStart(int readCount) {
    long startNanos = readRate.getReadyNanos();
    readRate.charge(readCount, nanoClock.getAsLong());
    return startNanos;
  }
}
