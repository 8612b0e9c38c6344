package dev.pawl.storage;

import java.time.Duration;

/**
 * The disk budgets of one node's storage.
 *
 * @param historyAge how long WAL segments are kept for replay
 * @param historyBytes the size of the WAL, history included, above which history is deleted; {@link
 *     #AUTOMATIC} is a quarter of the volume
 * @param logBytes the newest part of the WAL, which serves recovery and lagging followers and which
 *     groups flush to stay within; {@link #AUTOMATIC} is an eighth of the volume, at most 8 GiB
 * @param purgeDelay how much longer than {@code historyAge} erased data may stay in files; see
 *     journal/erasure.md for how it is divided
 */
public record StorageConfig(
    Duration historyAge, long historyBytes, long logBytes, Duration purgeDelay) {
  /** Derives a size from the size of the volume. */
  public static final long AUTOMATIC = -1;

  public static final StorageConfig DEFAULT =
      new StorageConfig(Duration.ofHours(24), AUTOMATIC, AUTOMATIC);

  private static final long MIN_LOG_BYTES = 64 << 10;
  private static final long MAX_AUTOMATIC_LOG_BYTES = 8L << 30;

  public StorageConfig {
    checkMinimum("historyAge in milliseconds", historyAge.toMillis(), 0);
    if (historyBytes != AUTOMATIC) {
      checkMinimum("historyBytes", historyBytes, 0);
    }
    if (logBytes != AUTOMATIC) {
      checkMinimum("logBytes", logBytes, MIN_LOG_BYTES);
    }
  }

  public StorageConfig(Duration historyAge, long historyBytes, long logBytes) {
    this(historyAge, historyBytes, logBytes, Duration.ofMinutes(10));
  }

  /** Returns how long after its first record a WAL segment is sealed, at the latest. */
  public Duration getMaxSegmentSpan() {
    return getPurgeInterval().multipliedBy(3);
  }

  /** Returns how long a recycled file may keep any of its old content. */
  public Duration getMaxStaleAge() {
    return getPurgeInterval().multipliedBy(2);
  }

  /** Returns the interval of the periodic checks that erasure depends on. */
  public Duration getPurgeInterval() {
    return purgeDelay.dividedBy(10);
  }

  public StorageConfig withPurgeDelay(Duration delay) {
    return new StorageConfig(historyAge, historyBytes, logBytes, delay);
  }

  public StorageConfig withHistory(Duration age, long bytes) {
    return new StorageConfig(age, bytes, logBytes, purgeDelay);
  }

  public StorageConfig withLogBytes(long bytes) {
    return new StorageConfig(historyAge, historyBytes, bytes, purgeDelay);
  }

  /** Replaces each {@link #AUTOMATIC} with its value for a volume of {@code volumeBytes}. */
  public StorageConfig resolveSizes(long volumeBytes) {
    return new StorageConfig(
        historyAge,
        historyBytes == AUTOMATIC ? volumeBytes / 4 : historyBytes,
        logBytes == AUTOMATIC
            ? Math.clamp(volumeBytes / 8, MIN_LOG_BYTES, MAX_AUTOMATIC_LOG_BYTES)
            : logBytes,
        purgeDelay);
  }

  private static void checkMinimum(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " is " + value + ", below the minimum " + minimum);
    }
  }
}
