package dev.pawl.protocol;

import dev.pawl.protocol.values.StoredQuota;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * A tenant's limits.
 *
 * @param messagesPerSecond on each event loop
 * @param fuelPerSecond on each event loop
 * @param instanceCount divided equally among the partitions, like the next three
 * @param backlogBytes outputs that a subscription has not committed
 * @param sourceCount named and recent ephemeral sources, in each partition
 * @param moduleBytes all retained versions of all modules
 */
public record Quotas(
    long messagesPerSecond,
    long fuelPerSecond,
    long instanceCount,
    long stateBytes,
    long timerCount,
    long backlogBytes,
    long sourceCount,
    long moduleBytes) {
  public static final Quotas DEFAULT =
      new Quotas(
          10_000_000,
          40_000_000_000L,
          20_000_000,
          32L << 30,
          5_000_000,
          1L << 30,
          50_000,
          64L << 20);

  /** One quota. The constants are in the order of the components. */
  @SuppressWarnings("ImmutableEnumChecker")
  public enum Kind {
    MESSAGES_PER_SECOND(Quotas::messagesPerSecond),
    FUEL_PER_SECOND(Quotas::fuelPerSecond),
    INSTANCE_COUNT(Quotas::instanceCount),
    STATE_BYTES(Quotas::stateBytes),
    TIMER_COUNT(Quotas::timerCount),
    BACKLOG_BYTES(Quotas::backlogBytes),
    SOURCE_COUNT(Quotas::sourceCount),
    MODULE_BYTES(Quotas::moduleBytes);

    private final ToLongFunction<Quotas> getter;

    Kind(ToLongFunction<Quotas> getter) {
      this.getter = getter;
    }

    /** Returns the quota's name in JSON. */
    public String getFieldName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The value of one quota. */
  public record Limit(Kind kind, long value) {}

  public List<Limit> toLimits() {
    return Arrays.stream(Kind.values())
        .map(kind -> new Limit(kind, kind.getter.applyAsLong(this)))
        .toList();
  }

  /**
   * Returns the quotas that follow no default. Release 0.1.0 did not record which were set, so one
   * that differs from {@code defaults} counts too.
   */
  public List<Kind> listPinnedKinds(List<Kind> recordedKinds, Quotas defaults) {
    List<Limit> defaultLimits = defaults.toLimits();
    return toLimits().stream()
        .filter(limit -> recordedKinds.contains(limit.kind()) || !defaultLimits.contains(limit))
        .map(Limit::kind)
        .toList();
  }

  public Quotas withDefaults(Quotas defaults, List<Kind> pinnedKinds) {
    return withLimits(
        defaults.toLimits().stream().filter(limit -> !pinnedKinds.contains(limit.kind())).toList());
  }

  /** Returns these quotas, with those that {@code changed} names replaced. */
  @SuppressWarnings("EnumOrdinal")
  public Quotas withLimits(List<Limit> changed) {
    long[] values = toLimits().stream().mapToLong(Limit::value).toArray();
    changed.forEach(limit -> values[limit.kind().ordinal()] = limit.value());
    return new Quotas(
        values[0], values[1], values[2], values[3], values[4], values[5], values[6], values[7]);
  }

  public long getLimit(StoredQuota quota) {
    return switch (quota) {
      case INSTANCES -> instanceCount;
      case STATE_BYTES -> stateBytes;
      case TIMERS -> timerCount;
      case BACKLOG_BYTES, DEAD_LETTER_BYTES -> backlogBytes;
    };
  }
}
