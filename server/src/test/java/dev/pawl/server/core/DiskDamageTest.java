package dev.pawl.server.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Running nodes whose stored rows are damaged, while nothing reads those rows. */
class DiskDamageTest {
  private static final long FLUSH_MILLIS = 40_000;
  private static final long SCRUB_MILLIS = 70_000;
  private static final int FIRST_ROW_OFFSET = 30;

  /** The key of a partition's header row. */
  private static final String PARTITION_KEY = "h" + "\0".repeat(8);

  @Test
  void replicasAreRebuiltWithoutARestartAndTheirDamagedFilesDeleted() {
    TestCluster cluster = createCluster(3);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      SimulatedDisk disk = cluster.getDisk(nodeId);
      damageAllRuns(disk);
      cluster.events.runFor(SCRUB_MILLIS + FLUSH_MILLIS);

      assertThat(disk.getStorage().getMetrics().damagedFileCount()).isEqualTo(3);
      assertThat(listFiles(disk, "damaged-")).isEmpty();
      cluster.waitUntilHealthy();
    }

    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  @Test
  void soleReplicaServesUntilItNeedsItsDamagedRowsAndThenWaitsForTheOperator() {
    TestCluster cluster = createCluster(1);
    SimulatedDisk disk = cluster.getDisk(1);
    List<Path> partitionRuns =
        listFiles(disk, ".run").stream()
            .filter(run -> new String(disk.readFile(run), ISO_8859_1).contains(PARTITION_KEY))
            .toList();
    partitionRuns.forEach(run -> disk.flipBit(run, FIRST_ROW_OFFSET));

    cluster.events.runFor(SCRUB_MILLIS);
    assertThat(disk.getStorage().getMetrics().damagedFileCount()).isPositive();
    assertThat(listFiles(disk, "damaged-")).isEmpty();
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
    cluster.kill(1);
    cluster.start(1);

    ClusterStatus status = cluster.waitUntil(it -> !it.blockers().isEmpty());
    assertThat(status.blockers().getFirst().command()).contains("--accept-data-loss");
    cluster.callNode(1, new ProceedWithout(List.of(1), true));
    cluster.waitUntilHealthy();
    cluster.events.runFor(10_000);
    assertThat(listFiles(disk, "damaged-")).isNotEmpty();
  }

  @Test
  void damagedReplicaKeepsItsGroupAvailableUntilADeadPeerReturns() {
    TestCluster cluster = createCluster(3);
    SimulatedDisk disk = cluster.getDisk(1);
    cluster.kill(3);
    damageAllRuns(disk);

    cluster.events.runFor(SCRUB_MILLIS);
    assertThat(disk.getStorage().getMetrics().damagedFileCount()).isEqualTo(3);
    assertThat(listFiles(disk, "damaged-")).isEmpty();
    cluster.callCatalog(new CreateTenant("second"));

    cluster.start(3);
    cluster.events.runFor(FLUSH_MILLIS);
    cluster.kill(1);
    cluster.start(1);
    cluster.events.runFor(SCRUB_MILLIS);
    assertThat(disk.getStorage().getMetrics().damagedFileCount()).isZero();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(2);
  }

  /** The pairs put the damage on the leader of each group, and on both of its followers. */
  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 3"})
  void twoDamagedReplicasAreRebuiltFromTheThird(int firstNodeId, int secondNodeId) {
    TestCluster cluster = createCluster(3);
    List<Integer> damagedIds = List.of(firstNodeId, secondNodeId);
    damagedIds.forEach(nodeId -> damageAllRuns(cluster.getDisk(nodeId)));

    cluster.events.runFor(SCRUB_MILLIS + FLUSH_MILLIS);

    for (int nodeId : damagedIds) {
      SimulatedDisk disk = cluster.getDisk(nodeId);
      assertThat(disk.getStorage().getMetrics().damagedFileCount()).isEqualTo(3);
      cluster.kill(nodeId);
      cluster.start(nodeId);
      cluster.events.runFor(SCRUB_MILLIS);
      assertThat(disk.getStorage().getMetrics().damagedFileCount()).isZero();
    }
    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "3, 2"})
  void damagedLastCommitsLeaveOlderDataAndNeedAnIntactMajority(int nodeCount, int damagedCount) {
    TestCluster cluster = createCluster(nodeCount);
    String tenant = createTenantInActiveSegments(cluster, damagedCount);

    for (int nodeId = 1; nodeId <= damagedCount; nodeId++) {
      cluster.kill(nodeId);
      SimulatedDisk disk = cluster.getDisk(nodeId);
      disk.flipBit(getActiveSegment(disk), findInActiveSegment(disk, tenant));
      cluster.start(nodeId);
    }

    boolean isMajorityDamaged = 2 * damagedCount > nodeCount;
    if (isMajorityDamaged) {
      cluster.events.runFor(10_000);
      ClusterStatus status = cluster.waitUntil(it -> !it.blockers().isEmpty());
      assertThat(status.blockers().getFirst().command()).contains("--accept-data-loss");
      cluster.callNode(1, new ProceedWithout(List.of(1, 2).subList(0, damagedCount), true));
    }
    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(new ListTenants()).tenants())
        .hasSizeBetween(nodeCount == 1 ? 1 : 2, 2);
  }

  /** A segment may be sealed at any time, after which its commits are no longer the last. */
  private static String createTenantInActiveSegments(TestCluster cluster, int lastNodeId) {
    for (int attempt = 0; attempt < 20; attempt++) {
      String tenant = "newest-" + attempt;
      cluster.callCatalog(new CreateTenant(tenant));
      cluster.events.runFor(1_000);
      if (IntStream.rangeClosed(1, lastNodeId)
          .allMatch(nodeId -> findInActiveSegment(cluster.getDisk(nodeId), tenant) >= 0)) {
        return tenant;
      }
      cluster.callCatalog(new RemoveTenant(tenant));
    }
    throw new AssertionError("no tenant has stayed in the active segments for a second");
  }

  private static Path getActiveSegment(SimulatedDisk disk) {
    return listFiles(disk, ".wal").reversed().get(1);
  }

  private static int findInActiveSegment(SimulatedDisk disk, String text) {
    return new String(disk.readFile(getActiveSegment(disk)), ISO_8859_1).indexOf(text);
  }

  private static TestCluster createCluster(int nodeCount) {
    TestCluster cluster = TestCluster.createHealthy(nodeCount, 2);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.events.runFor(FLUSH_MILLIS);
    return cluster;
  }

  private static void damageAllRuns(SimulatedDisk disk) {
    listFiles(disk, ".run").forEach(run -> disk.flipBit(run, FIRST_ROW_OFFSET));
  }

  private static List<Path> listFiles(SimulatedDisk disk, String text) {
    return disk.listFiles(SimulatedDisk.DIRECTORY).stream()
        .filter(path -> path.toString().contains(text))
        .toList();
  }
}
