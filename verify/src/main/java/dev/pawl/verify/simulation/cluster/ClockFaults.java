package dev.pawl.verify.simulation.cluster;

import dev.pawl.protocol.Sources;

/** The faults that move the clocks of all machines together. */
public final class ClockFaults {
  private ClockFaults() {}

  /** Moves every wall clock, by up to a day, and returns the correction. */
  public static Runnable jumpAllClocks(Environment environment, Cluster cluster) {
    boolean isFiltered = cluster.getScenario().filtersClockJumps();
    long jumpMillis =
        environment.drawLogUniform(10_000, 86_400_000)
            * (isFiltered || environment.drawBoolean(0.7) ? 1 : -1);
    environment.addTrace("move all clocks by " + jumpMillis + " ms");
    if (isFiltered) {
      cluster.getMachines().forEach(it -> it.getRawClock().unacceptedJumpMillis = jumpMillis);
      if (environment.drawBoolean(0.3)) {
        // Each filter sees the jump, which then lasts for over ten minutes.
        cluster.getMachines().forEach(Machine::getEpochMillis);
        skipMarkRetention(environment, cluster);
      }
      return () -> cluster.getMachines().forEach(it -> it.getRawClock().unacceptedJumpMillis = 0);
    }
    environment.setCommonClockErrorMillis(jumpMillis);
    return () -> environment.setCommonClockErrorMillis(0);
  }

  /** A partition keeps appending entries while its recorded time is ahead of the wall clocks. */
  public static void overtakeRecordedTime(Environment environment) {
    environment.skipWallTime(environment.getMaxRecordedLeadMillis(environment.getNowNanos()));
  }

  /** Lets about the retention of a mark pass at once, for wall clocks and monotonic ones. */
  public static void skipMarkRetention(Environment environment, Cluster cluster) {
    long millis =
        (long) (Sources.MARK_RETENTION_MILLIS * environment.getRandom().nextDouble(0.9, 1.5));
    skipTime(environment, cluster, millis);
  }

  public static void skipTime(Environment environment, Cluster cluster, long millis) {
    environment.addTrace("skip " + millis + " ms");
    environment.skipWallTime(millis);
    for (Machine machine : cluster.getMachines()) {
      NodeProcess process = machine.findProcess();
      if (process != null) {
        process.skipMonotonicTime(millis);
      }
    }
  }
}
