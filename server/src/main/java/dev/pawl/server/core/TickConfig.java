package dev.pawl.server.core;

/**
 * The longest interval of an {@link IntakeTick}, and the two rates that a node needs to reach it.
 * Below a third of either, the interval is 0. Late answers shorten it by up to half.
 */
public record TickConfig(long maxIntervalMillis, double bytesPerSecond, double burstsPerSecond) {
  public static final TickConfig DEFAULT = new TickConfig(20, 1_500_000, 400);
}
