package dev.pawl.bench;

import dev.pawl.bench.workload.WorkloadKind;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What to run. All clients of one run have the same options, except for {@code clientIndex}.
 *
 * @param keyCount over all clients
 * @param messagesPerSecond over all clients, or {@link #MAX_RATE}
 * @param duration the timed part
 * @param startTime when the timed part starts; null for right after the preload and the warm-up
 */
public record BenchmarkOptions(
    WorkloadKind workload,
    long seed,
    int keyCount,
    long messagesPerSecond,
    Duration duration,
    @Nullable Fault fault,
    int clientIndex,
    int clientCount,
    @Nullable Instant startTime) {
  /** The rate that stands for a search for the highest rate that meets the latency limits. */
  public static final long MAX_RATE = -1;

  private static final int MAX_KEY_COUNT = 1_000_000_000;
  private static final int MAX_CLIENT_COUNT = 1_000;
  private static final long MAX_MESSAGES_PER_SECOND = 1_000_000_000;
  private static final Duration MAX_DURATION = Duration.ofHours(8);

  public BenchmarkOptions {
    boolean isSearch = messagesPerSecond == MAX_RATE;
    checkRange("client count", clientCount, 1, MAX_CLIENT_COUNT);
    checkRange("client index", clientIndex, 0, clientCount - 1);
    checkRange("key count", keyCount, Math.max(2, clientCount), MAX_KEY_COUNT);
    checkRange("rate", isSearch ? 1 : messagesPerSecond, 1, MAX_MESSAGES_PER_SECOND);
    checkRange("duration in seconds", duration.toSeconds(), 1, MAX_DURATION.toSeconds());
    if (isSearch && (fault != null || startTime != null || workload == WorkloadKind.BURST)) {
      throw new IllegalArgumentException(
          "rate max cannot be combined with a fault, a start time or the burst workload");
    }
    if (clientCount > 1 && startTime == null) {
      throw new IllegalArgumentException("client count " + clientCount + " needs a start time");
    }
    if (fault != null && workload == WorkloadKind.BURST) {
      throw new IllegalArgumentException("the burst workload cannot be combined with a fault");
    }
  }

  /** Creates the options of a run with one client. */
  public BenchmarkOptions(
      WorkloadKind workload,
      long seed,
      int keyCount,
      long messagesPerSecond,
      Duration duration,
      @Nullable Fault fault) {
    this(workload, seed, keyCount, messagesPerSecond, duration, fault, 0, 1, null);
  }

  private static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s is %d, but must be from %d to %d".formatted(name, value, min, max));
    }
  }
}
