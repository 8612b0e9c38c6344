package dev.pawl.verify.simulation;

import dev.pawl.protocol.Sources;

/** The faults that move the clocks of all machines together. */
final class ClockFaults {
  private ClockFaults() {}

  /** Moves every wall clock, by up to a day, and returns the correction. */
  static Runnable jumpAllClocks(Environment environment) {
    long jumpMillis =
        environment.drawLogUniform(10_000, 86_400_000) * (environment.drawBoolean(0.7) ? 1 : -1);
    environment.addTrace("move all clocks by " + jumpMillis + " ms");
    environment.setCommonClockErrorMillis(jumpMillis);
    return () -> environment.setCommonClockErrorMillis(0);
  }

  /** A partition keeps appending entries while its recorded time is ahead of the wall clocks. */
  static void overtakeRecordedTime(Environment environment) {
    environment.skipWallTime(environment.getMaxRecordedLeadMillis(environment.getNowNanos()));
  }

  /** Lets about the retention of a mark pass at once, for wall clocks and monotonic ones. */
  static void skipMarkRetention(Environment environment, Cluster cluster) {
    long millis =
        (long) (Sources.MARK_RETENTION_MILLIS * environment.getRandom().nextDouble(0.9, 1.5));
    skipTime(environment, cluster, millis);
  }

  static void skipTime(Environment environment, Cluster cluster, long millis) {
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
