package dev.pawl.verify.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** What all parts of one run share: simulated time, the event queue, randomness and the trace. */
public final class Environment {
  public static final long NEVER = Long.MAX_VALUE;
  private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

  private record ClockError(long millis, long startNanos, long endNanos) {
    /** After the correction, recorded time loses a twelfth of the time that passes. */
    long getLeadMillis(long timeNanos) {
      return timeNanos < startNanos
          ? 0
          : millis - TimeUnit.NANOSECONDS.toMillis(Math.max(0, timeNanos - endNanos)) / 12;
    }
  }

  private record Event(long timeNanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(timeNanos, other.timeNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<String> trace = new ArrayList<>();
  private final NavigableMap<Long, Long> originMillisByTime =
      new TreeMap<>(Map.of(0L, START_EPOCH_MILLIS));
  private final List<ClockError> correctedClockErrors = new ArrayList<>();
  private final RandomGenerator random;
  private long nowNanos;
  private long commonClockErrorMillis;
  private long commonClockErrorStartNanos;
  private long scheduledCount;
  private long fingerprint;

  public Environment(long seed) {
    this.random = new SplittableRandom(seed);
  }

  public static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  public static String formatTime(long timeNanos) {
    return timeNanos == NEVER ? "never" : String.format(Locale.ROOT, "%.6f", timeNanos / 1e9);
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getEpochMillis() {
    return toEpochMillis(nowNanos);
  }

  /** Returns what a correct wall clock shows at {@code timeNanos}. */
  long toEpochMillis(long timeNanos) {
    long originMillis = Objects.requireNonNull(originMillisByTime.floorEntry(timeNanos)).getValue();
    return originMillis + TimeUnit.NANOSECONDS.toMillis(timeNanos);
  }

  /** Lets wall-clock time pass in which nothing runs. */
  public void skipWallTime(long millis) {
    originMillisByTime.put(
        nowNanos, toEpochMillis(nowNanos) - TimeUnit.NANOSECONDS.toMillis(nowNanos) + millis);
  }

  /** Returns how far the wall clocks of all machines are ahead. */
  public long getCommonClockErrorMillis() {
    return commonClockErrorMillis;
  }

  /** Returns how far corrected jumps of all clocks may have put recorded time ahead. */
  long getMaxRecordedLeadMillis(long timeNanos) {
    return correctedClockErrors.stream()
        .mapToLong(error -> error.getLeadMillis(timeNanos))
        .reduce(0, Math::max);
  }

  /** Returns the lowest time that a callback within {@code interval} may record. */
  public long getMinRecordedMillis(Interval interval) {
    return toEpochMillis(interval.startNanos())
        - Scenario.MAX_CLOCK_ERROR_MILLIS
        - getMaxClockLagMillis(interval.startNanos(), interval.endNanos());
  }

  /** Returns the highest time that a callback up to {@code timeNanos} may record. */
  public long getMaxRecordedMillis(long timeNanos) {
    return toEpochMillis(timeNanos)
        + Scenario.MAX_CLOCK_ERROR_MILLIS
        + getMaxRecordedLeadMillis(timeNanos);
  }

  /** Returns how far a corrected jump had put all clocks behind at some time in an interval. */
  private long getMaxClockLagMillis(long startNanos, long endNanos) {
    return correctedClockErrors.stream()
        .filter(error -> error.startNanos() <= endNanos && error.endNanos() >= startNanos)
        .mapToLong(error -> -error.millis())
        .reduce(0, Math::max);
  }

  void setCommonClockErrorMillis(long errorMillis) {
    correctedClockErrors.add(
        new ClockError(commonClockErrorMillis, commonClockErrorStartNanos, nowNanos));
    commonClockErrorMillis = errorMillis;
    commonClockErrorStartNanos = nowNanos;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws from [{@code min}, {@code max}] so that each order of magnitude is equally likely. */
  public long drawLogUniform(long min, long max) {
    return Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, scheduledCount++, task));
  }

  /** Runs {@code task} after a uniformly random delay below {@code maxDelayMillis}. */
  public void scheduleWithin(long maxDelayMillis, Runnable task) {
    schedule(random.nextLong(1, toNanos(maxDelayMillis)), task);
  }

  /** Runs events until {@code isDone} or for {@code timeoutMillis}, and returns {@code isDone}. */
  public boolean runUntil(BooleanSupplier isDone, long timeoutMillis) {
    long deadlineNanos = nowNanos + toNanos(timeoutMillis);
    while (!isDone.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      runFor(10);
    }
    return true;
  }

  public void runFor(long durationMillis) {
    long endNanos = nowNanos + toNanos(durationMillis);
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      fingerprint = 31 * fingerprint + nowNanos;
      event.task().run();
    }
    nowNanos = endNanos;
  }

  public void addTrace(String text) {
    trace.add(formatTime(nowNanos) + " " + text);
  }

  public List<String> getTrace() {
    return List.copyOf(trace);
  }

  /** Returns a hash of the times of all events so far, which differs if two runs diverged. */
  public long getFingerprint() {
    return fingerprint;
  }
}
