package dev.pawl.protocol;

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
          1_000_000, 500_000_000, 20_000_000, 32L << 30, 5_000_000, 1L << 30, 50_000, 64L << 20);
}
