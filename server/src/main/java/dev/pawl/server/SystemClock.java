package dev.pawl.server;

import dev.pawl.protocol.time.Clock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The machine's clocks. Thread-safe. */
public final class SystemClock implements Clock {
  private static final long MAX_READ_NANOS = 1_000_000_000;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  /** Returns the machine's clocks, without the forward jumps that nobody has confirmed. */
  static JumpFilteringClock createFiltered(JumpFilteringClock.@Nullable Anchor anchor) {
    return new JumpFilteringClock(new SystemClock(), SystemClock::readSuspendedMillis, anchor);
  }

  /** Linux counts a suspension in the uptime, and not on the monotonic clock. */
  private static long readSuspendedMillis() {
    try {
      while (true) {
        long startNanos = System.nanoTime();
        String uptimeSeconds = Files.readString(Path.of("/proc/uptime")).split(" ", -1)[0];
        if (System.nanoTime() - startNanos < MAX_READ_NANOS) {
          return (long) (Double.parseDouble(uptimeSeconds) * 1_000)
              - TimeUnit.NANOSECONDS.toMillis(startNanos);
        }
      }
    } catch (IOException _) {
      return 0; // On other systems, a suspension is a jump like any other.
    }
  }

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
