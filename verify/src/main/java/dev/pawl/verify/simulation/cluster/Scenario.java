package dev.pawl.verify.simulation.cluster;

import dev.pawl.control.ControlConfig;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.storage.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The configuration that a seed selects. Budgets are tiny, so that eviction, flushes, trimming and
 * snapshots happen all the time, and each seed enables its own subset of the faults.
 *
 * @param nodeCount including those that join after the first {@code initialNodeCount}
 * @param rewritesStates whether most messages overwrite a large state, so that flushes refer to the
 *     log
 * @param usesOverride whether the operator proceeds without every node that blocks a recovery,
 *     which is safe only if no node loses data
 * @param filtersClockJumps whether nodes ignore forward jumps, as in production. Otherwise they
 *     follow each at once, as if an operator had accepted it
 * @param upgradesCluster whether the cluster starts at an earlier version, and is upgraded under
 *     faults
 * @param faults a fault appears in proportion to its weight
 */
public record Scenario(
    int nodeCount,
    int initialNodeCount,
    int loopCount,
    int partitionCount,
    long memoryBudgetBytes,
    ReplicationConfig replication,
    ControlConfig control,
    StorageConfig storage,
    long networkDelayNanos,
    long turnDelayNanos,
    int keyCount,
    int maxStateBytes,
    boolean rewritesStates,
    long durationMillis,
    long sendIntervalMillis,
    long adminIntervalMillis,
    boolean hasTenantChurn,
    boolean hasTightQuotas,
    boolean hasFaultsDuringSetup,
    boolean usesOverride,
    boolean filtersClockJumps,
    boolean upgradesCluster,
    long faultIntervalMillis,
    List<Fault> faults) {
  private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;
  static final long MAX_CLOCK_ERROR_MILLIS =
      MAX_CLOCK_SKEW_MILLIS + 2 * Machine.MAX_CLOCK_OFFSET_MILLIS;
  public static final int REPLICA_COUNT = 3;

  public static Scenario draw(Environment environment, boolean losesMajorities) {
    RandomGenerator random = environment.getRandom();
    // The first disks must list a node that stays, or they equal those after a power loss.
    boolean replacesNodes = !losesMajorities && environment.drawBoolean(0.05);
    // The controller plans for seconds, so only a long run with a light load has many moves.
    boolean isLong = replacesNodes || environment.drawBoolean(0.12);
    int nodeCount =
        replacesNodes
            ? 2 * REPLICA_COUNT
            : environment.drawElement(isLong ? List.of(4, 5, 6) : List.of(3, 3, 4, 4, 5, 6));
    long heartbeatIntervalMillis = random.nextInt(30, 80);
    boolean usesOverride = !replacesNodes && !losesMajorities && environment.drawBoolean(0.2);
    List<Fault> faults = drawFaults(environment);
    if (usesOverride || replacesNodes || losesMajorities) {
      faults.replaceAll(fault -> fault.losesData() ? Fault.CRASH_MAJORITY : fault);
    }
    if (replacesNodes) {
      faults.removeIf(fault -> fault == Fault.MEMBERSHIP_CHANGE);
      faults.addAll(Collections.nCopies(2 * faults.size() + 1, Fault.REMOVED_NODES_ON_OLD_DISKS));
    } else if (isLong) {
      faults.addAll(Collections.nCopies(faults.size() / 3, Fault.MEMBERSHIP_CHANGE));
    }
    if (losesMajorities) {
      faults.replaceAll(fault -> fault.fitsDataLossRun() ? fault : Fault.CRASH_ONE);
    }
    boolean rewritesStates = environment.drawBoolean(0.25);
    return new Scenario(
        nodeCount,
        replacesNodes ? REPLICA_COUNT + 1 : random.nextInt(REPLICA_COUNT, nodeCount + 1),
        random.nextInt(2, 5),
        // Only with more partitions than nodes does a node usually lead on several loops.
        environment.drawBoolean(0.1) ? 8 : random.nextInt(replacesNodes ? 2 : 1, 5),
        environment.drawLogUniform(rewritesStates ? 1 << 16 : 1 << 10, 1 << 20),
        new ReplicationConfig(
            heartbeatIntervalMillis,
            heartbeatIntervalMillis * random.nextInt(3, 7),
            environment.drawLogUniform(20, 10_000),
            environment.drawLogUniform(1 << 10, 1 << 18),
            (int) environment.drawLogUniform(1 << 12, 1 << 20),
            environment.drawLogUniform(1 << 8, 1 << 20),
            environment.drawLogUniform(1 << 20, 1 << 26),
            MAX_CLOCK_SKEW_MILLIS,
            // Overrides wait for the markers' lifetime, and must take effect between the faults.
            heartbeatIntervalMillis * (usesOverride ? 10 : 60)),
        new ControlConfig(
            environment.drawLogUniform(700, isLong ? 2_000 : 10_000),
            environment.drawLogUniform(300, 5_000),
            random.nextInt(1, 4),
            ClusterFeature.LATEST_VERSION),
        new StorageConfig(
            Duration.ofMillis(environment.drawLogUniform(1_000, 1L << 40)),
            environment.drawLogUniform(1 << 16, 1 << 24),
            environment.drawLogUniform(1 << 16, 1 << 22),
            Duration.ofMillis(environment.drawLogUniform(3_000, 20_000))),
        environment.drawLogUniform(50_000, 5_000_000),
        environment.drawLogUniform(20_000, 2_000_000),
        (int) environment.drawLogUniform(2, 40),
        environment.drawBoolean(0.03)
            ? Limits.MAX_STATE_BYTES
            : (int) environment.drawLogUniform(rewritesStates ? 2_000 : 64, 8_000),
        rewritesStates,
        isLong ? 40_000 : 10_000,
        environment.drawLogUniform(isLong ? 600 : 80, 800),
        environment.drawLogUniform(50, 1_000),
        environment.drawBoolean(0.3),
        environment.drawBoolean(0.2),
        !replacesNodes && environment.drawBoolean(0.2),
        usesOverride,
        environment.drawBoolean(0.3),
        environment.drawBoolean(0.25),
        environment.drawLogUniform(isLong ? 600 : 200, 3_000),
        List.copyOf(faults));
  }

  private static List<Fault> drawFaults(Environment environment) {
    List<Fault> faults = new ArrayList<>(List.of(environment.drawElement(Fault.GENERAL)));
    // A scripted sequence of faults reaches its window only if few others overlap it.
    if (environment.drawBoolean(0.2)) {
      faults.add(Fault.STALE_LEADER);
      faults.addAll(Collections.nCopies(2, Fault.STALE_LEADER_AND_OLD_DISK));
      return faults;
    }
    for (Fault fault : Fault.GENERAL) {
      faults.addAll(Collections.nCopies(environment.drawElement(List.of(0, 0, 1, 3)), fault));
    }
    return faults;
  }
}
