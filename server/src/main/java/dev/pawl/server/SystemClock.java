package dev.pawl.server;

import dev.pawl.protocol.Clock;
import java.lang.management.ManagementFactory;

/** The machine's clocks. Thread-safe. */
final class SystemClock implements Clock {
  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
