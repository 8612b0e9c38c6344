package dev.pawl.server;

import dev.pawl.protocol.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The machine's clocks. Thread-safe. */
public final class SystemClock implements Clock {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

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
    return threads.getCurrentThreadCpuTime();
  }
}
