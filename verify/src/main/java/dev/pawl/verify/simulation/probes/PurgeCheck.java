package dev.pawl.verify.simulation.probes;

import dev.pawl.storage.StorageConfig;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.driver.Operator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Searches the files of every member of a healthy cluster for erased data. */
record PurgeCheck(Environment environment, Cluster cluster, Operator operator) {
  /** A file may have been written while its machine's clock was ahead by up to this much. */
  private static final Duration MAX_CLOCK_JUMP = Duration.ofDays(3);

  /** Covers the intervals that do not shrink with the purge delay, such as the store's commit. */
  private static final long FIXED_DELAY_MILLIS = 8_000;

  void checkAbsentAtDeadline(String text) {
    StorageConfig storage = cluster.getScenario().storage();
    long delayMillis = storage.purgeDelay().toMillis() + FIXED_DELAY_MILLIS;
    environment.runFor(delayMillis / 2 + cluster.getScenario().replication().flushIntervalMillis());
    environment.skipWallTime(storage.historyAge().plus(MAX_CLOCK_JUMP).toMillis());
    environment.runFor(delayMillis);
    for (Machine machine : cluster.getMachines()) {
      List<Path> files = machine.getDisk().searchFiles(text);
      Invariant.ERASURE_IS_EXACT.require(
          files.isEmpty() || operator.hasRemoved(machine.getId()),
          "%s still has '%s' in %s",
          machine,
          text,
          files);
    }
  }
}
