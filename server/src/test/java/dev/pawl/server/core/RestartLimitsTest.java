package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restarts in which no running node can tell a current disk from an older copy of it. */
class RestartLimitsTest {
  private static final String TENANT = "acknowledged";
  private static final long RECOVERY_MILLIS = 60_000;

  private final TestCluster cluster = TestCluster.createHealthy(3, 1);

  @BeforeEach
  void waitForDiskMarks() {
    cluster.events.runFor(5_000);
  }

  @Test
  void twoOldDisksAndAnEmptyOneContinueFromTheOldDisks() {
    Map<Integer, SimulatedDisk.Copy> oldDisks =
        Map.of(1, cluster.getDisk(1).copy(), 2, cluster.getDisk(2).copy());
    cluster.callCatalog(new CreateTenant(TENANT));
    cluster.events.runFor(10_000);

    cluster.wipe(3);
    cluster.start(3);
    List.of(1, 2).forEach(nodeId -> restartWithDisk(nodeId, oldDisks.get(nodeId)));

    checkCatalogContinuesWithoutTenant();
  }

  @Test
  void plainOverrideContinuesFromACopyOfADiskThatIsTooRecentForItsMarks() {
    int leaderId = cluster.getCatalogLeaderId();
    int restoredId = leaderId % 3 + 1;
    int isolatedId = restoredId % 3 + 1;
    SimulatedDisk.Copy recentDisk = cluster.getDisk(restoredId).copy();
    cluster.isolate(List.of(isolatedId));
    cluster.callNode(leaderId, new CreateTenant(TENANT));

    cluster.kill(leaderId);
    restartWithDisk(restoredId, recentDisk);
    cluster.heal();
    cluster.events.runFor(10_000);
    cluster.callNode(isolatedId, new ProceedWithout(List.of(leaderId), false));

    checkCatalogContinuesWithoutTenant();
  }

  @Test
  void twoProcessesRestartBesideANodeThatIsDown() {
    List.of(1, 2, 3).forEach(cluster::killProcess);

    List.of(1, 2).forEach(cluster::start);

    cluster.events.runFor(3_000);
    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).hasSize(2).doesNotContain(0);
  }

  @Test
  @ExpectedFailure(value = "D4", message = "catalog leader")
  void twoMachinesRebootBesideANodeThatIsDown() {
    List.of(1, 2, 3).forEach(cluster::kill);

    List.of(1, 2).forEach(cluster::start);

    assertThat(getStatusAfterRecovery().getCatalogLeaderId()).as("catalog leader").isIn(1, 2);
  }

  @Test
  void markersExposeOldDisksOfWhichNoRunningNodeKnows() {
    Map<Integer, SimulatedDisk.Copy> oldDisks =
        Map.of(1, cluster.getDisk(1).copy(), 2, cluster.getDisk(2).copy());
    cluster.callCatalog(new CreateTenant(TENANT));
    cluster.events.runFor(50);

    cluster.wipe(3);
    List.of(1, 2).forEach(cluster::killProcess);
    oldDisks.forEach((nodeId, disk) -> cluster.getDisk(nodeId).restore(disk));
    List.of(1, 2, 3).forEach(cluster::start);

    ClusterStatus status = getStatusAfterRecovery();
    assertThat(status.getCatalogLeaderId()).isZero();
    assertThat(status.blockers()).isNotEmpty().allMatch(ClusterStatus.Blocker::needsAcceptedLoss);
  }

  /**
   * The nodes start with the same disks as the two old ones and the empty one above, and nothing is
   * lost.
   */
  @Test
  void twoIntactDisksAndAnEmptyOneContinueAfterAPowerLoss() {
    List.of(1, 2).forEach(cluster::kill);
    cluster.wipe(3);
    cluster.events.runFor(10_000);

    List.of(3, 1, 2).forEach(cluster::start);

    assertThat(getStatusAfterRecovery().isHealthy()).isTrue();
  }

  /** The running nodes have the same disks as with the recent copy above, and nothing is lost. */
  @Test
  void plainOverrideContinuesFromIntactDisks() {
    int leaderId = cluster.getCatalogLeaderId();
    int restartedId = leaderId % 3 + 1;
    int isolatedId = restartedId % 3 + 1;
    cluster.isolate(List.of(isolatedId));

    List.of(leaderId, restartedId).forEach(cluster::kill);
    cluster.start(restartedId);
    cluster.heal();
    cluster.events.runFor(10_000);
    cluster.callNode(isolatedId, new ProceedWithout(List.of(leaderId), false));

    assertThat(getStatusAfterRecovery().getCatalogLeaderId()).isIn(restartedId, isolatedId);
  }

  /** Nodes 1 and 2 start with the same disks as in the test of D4, and only one of them is old. */
  @Test
  void oldDiskAndALaggingOneWaitForTheNodeThatIsDown() {
    SimulatedDisk.Copy oldDisk = cluster.getDisk(1).copy();
    cluster.kill(2);
    cluster.callNode(1, new CreateTenant(TENANT));
    cluster.kill(3);

    restartWithDisk(1, oldDisk);
    cluster.start(2);

    assertThat(getStatusAfterRecovery().getCatalogLeaderId()).isZero();
    cluster.start(3);
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  private void restartWithDisk(int nodeId, SimulatedDisk.Copy disk) {
    cluster.kill(nodeId);
    cluster.getDisk(nodeId).restore(disk);
    cluster.start(nodeId);
  }

  private ClusterStatus getStatusAfterRecovery() {
    cluster.events.runFor(RECOVERY_MILLIS);
    return cluster.waitUntil(_ -> true);
  }

  private void checkCatalogContinuesWithoutTenant() {
    assertThat(getStatusAfterRecovery().getCatalogLeaderId()).isPositive();
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).isEmpty();
  }
}
