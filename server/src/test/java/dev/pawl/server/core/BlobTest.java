package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.blob.NodeBlobs;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.CatalogRequest.GetModuleConfig;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where binaries and configurations are kept, through faults, moves and an upgrade. */
class BlobTest {
  private static final Path DIRECTORY = SimulatedDisk.DIRECTORY.resolve("data/blobs");
  private static final String MARKER = "tenant's secret";
  private static final String GUEST = createGuest(0);
  private static final byte[] WASM = TestCluster.compile(GUEST);
  private static final String SHA256 = Sha256.computeHex(WASM);
  private static final byte[] CONFIG = {1, 2, 3};

  private TestCluster cluster;
  private TestStream stream;
  private int nodeCount;
  private long sequence;

  @Test
  void blobIsOnTheHostsAndVotersUntilItsTenantIsRemoved() {
    createCluster(10);
    assertThat(listHolderIds()).hasSizeLessThan(10).isEqualTo(listNeedingIds());

    List<Integer> hostIds = getReplicaIds(1);
    cluster.callCatalog(new DrainNodes(hostIds, true));
    cluster.waitUntil(_ -> listHolderIds().stream().noneMatch(hostIds::contains));
    assertThat(listHolderIds()).isEqualTo(listNeedingIds());
    assertServes();

    cluster.callCatalog(new RemoveTenant("acme"));
    cluster.events.runFor(5_000);
    assertThat(IntStream.rangeClosed(1, 10))
        .allMatch(nodeId -> cluster.getDisk(nodeId).searchFiles(MARKER).isEmpty());
  }

  @Test
  void deployNeedsRoomOnAQuorumOfTheVoters() {
    createCluster(3);
    int leaderId = cluster.getCatalogLeaderId();
    List<Integer> otherIds = IntStream.of(1, 2, 3).filter(id -> id != leaderId).boxed().toList();
    otherIds.forEach(nodeId -> cluster.getDisk(nodeId).setFull(true));
    DeployModule deploy = cluster.createDeploy("other", false);

    assertFails(ErrorCode.UNAVAILABLE, "its volume is full", () -> cluster.callCatalog(deploy));
    cluster.getDisk(otherIds.getFirst()).setFull(false);
    cluster.events.runFor(5_000);
    assertThat(cluster.getDisk(leaderId).listFiles(DIRECTORY)).hasSize(1);
    cluster.callCatalog(deploy);

    cluster.waitUntil(status -> status.problems().toString().contains("lacks 1 binaries"));
    cluster.getDisk(otherIds.getLast()).setFull(false);
    cluster.waitUntilHealthy();
    assertThat(cluster.getDisk(otherIds.getLast()).listFiles(DIRECTORY)).hasSize(2);
  }

  @Test
  void emptyNodeHasItsBlobsOnceItIsWarm() {
    createCluster(3);
    IntStream.range(0, 100)
        .forEach(index -> cluster.callCatalog(cluster.createDeploy("s" + index, false)));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.wipe(nodeId);
      // Fetching then takes longer than the replicas' recovery and the loads in advance.
      cluster.getDisk(nodeId).setExtraLatencyNanos(300_000_000);
      cluster.start(nodeId);
      cluster.waitUntil(ClusterStatus::isEveryReplicaVoting);
      assertThat(cluster.getDisk(nodeId).listFiles(DIRECTORY))
          .hasSize(101)
          .noneMatch(path -> path.toString().endsWith(".partial"));
      cluster.getDisk(nodeId).setExtraLatencyNanos(0);
    }
    assertServes();
  }

  @Test
  void damagedCopiesAreReplacedFromTheIntactOne() {
    createCluster(3);
    for (int nodeId : List.of(1, 2)) {
      cluster.getDisk(nodeId).flipBit(DIRECTORY.resolve(SHA256), 300_000);
    }
    cluster.events.runFor(70_000);

    assertThat(List.of(1, 2))
        .allMatch(
            id -> Arrays.equals(cluster.getDisk(id).readFile(DIRECTORY.resolve(SHA256)), WASM));
  }

  @Test
  void leavingNodesStayUntilOthersHaveTheirBlobs() {
    createCluster(3);
    nodeCount = 6;
    List<Integer> addedIds = List.of(4, 5, 6);
    cluster.blobChunkBytes = 0; // Peers refuse such reads.
    addedIds.forEach(cluster::start);
    cluster.callCatalog(new AddNodes(addedIds.stream().map(TestCluster::getSpec).toList()));
    cluster.callCatalog(new RemoveNodes(List.of(1, 2, 3)));

    cluster.waitUntil(_ -> listNeedingIds().equals(addedIds));
    cluster.events.runFor(10_000);
    assertThat(listHolderIds()).containsExactly(1, 2, 3);
    assertThat(cluster.callCatalog(new ListNodes()).nodes()).hasSize(6);

    cluster.blobChunkBytes = NodeBlobs.DEFAULT_CHUNK_BYTES;
    addedIds.forEach(cluster::kill);
    addedIds.forEach(cluster::start);
    cluster.events.runFor(20_000);
    assertThat(cluster.callNode(4, new GetClusterStatus()).members()).hasSize(3);
    assertThat(listHolderIds()).isEqualTo(addedIds);
  }

  @Test
  void lostCodeIsReportedAndADeployOfTheSameFileRepairsIt() {
    createCluster(3);
    byte[] next = TestCluster.compile(createGuest(1));
    String nextSha256 = Sha256.computeHex(next);
    cluster.callCatalog(new DeployModule("acme", "s", "m", next, false, CONFIG, null));
    cluster.events.runFor(1_000);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.kill(nodeId);
      SimulatedDisk disk = cluster.getDisk(nodeId);
      disk.listFiles(DIRECTORY).forEach(path -> disk.flipBit(path, 1));
    }
    IntStream.rangeClosed(1, 3).forEach(cluster::start);

    cluster.waitUntil(
        status ->
            status.problems().size() == 1
                && status.problems().getFirst().contains("module acme/s/m was lost"));
    assertFails(ErrorCode.NOT_FOUND, "removed", () -> cluster.callCatalog(new GetBinary(SHA256)));
    assertFails(
        ErrorCode.UNAVAILABLE, "acme/s/m", () -> cluster.callCatalog(new GetBinary(nextSha256)));
    assertFails(
        ErrorCode.NOT_FOUND,
        "deploy it with its configuration",
        () -> cluster.callCatalog(new DeployModule("acme", "s", "m", next, false)));

    var repair = new DeployModule("acme", "s", "m", next, false, CONFIG, null);
    assertThat(cluster.callCatalog(repair).isChanged()).isFalse();
    cluster.waitUntilHealthy();
    assertServes();
  }

  @Test
  void restoredBlobOutlastsTheLeaderUntilItsStreamNamesIt() {
    createCluster(3);
    CatalogBackup backup = cluster.callCatalog(new ExportCatalog());
    cluster.callCatalog(new RemoveTenant("acme"));
    cluster.waitUntil(_ -> listHolderIds().isEmpty());
    RestoreIds ids =
        cluster.callCatalog(
            new BeginRestore(
                backup.tenants(), List.of(new StreamOrigin(1, 1, 0, 1, 2, List.of()))));
    int tenantId = ids.firstTenantId();
    var saved =
        new StreamDefinition(
            ids.firstStreamIds().getFirst(),
            tenantId,
            "acme",
            "s",
            false,
            backup.streams().getFirst().modules(),
            List.of());
    var streams = new RestoreObjects(tenantId, List.of(), List.of(saved), List.of());
    assertFails(ErrorCode.NOT_FOUND, "run it again", () -> cluster.callCatalog(streams));

    cluster.callCatalog(new RestoreObjects(tenantId, List.of(WASM), List.of(), List.of()));
    cluster.kill(cluster.getCatalogLeaderId());
    cluster.events.runFor(20_000);
    cluster.callCatalog(streams);

    assertThat(cluster.callCatalog(new GetBinary(SHA256)).bytes()).isEqualTo(WASM);
  }

  @Test
  void upgradeNeedsEveryNodeAndMovesTheBinariesOutOfTheCatalog() {
    cluster = TestCluster.createHealthy(3, 1, ClusterFeature.LAST_AUTOMATIC_VERSION);
    nodeCount = 3;
    stream = new TestStream(cluster, "acme", "s", GUEST);
    assertServes();
    cluster.callCatalog(new SetModuleConfig("acme", "s", "m", CONFIG));
    UpgradeCluster upgrade = new UpgradeCluster(false);
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "node 1 supports at most", () -> cluster.callCatalog(upgrade));
    cluster.maxClusterVersionsByNode.clear();
    List.of(1, 2).forEach(this::restart);
    cluster.kill(3);
    cluster.events.runFor(3_000);
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "node 3 does not answer", () -> cluster.callCatalog(upgrade));
    cluster.start(3);
    cluster.events.runFor(10_000);
    assertThat(cluster.waitUntilHealthy().clusterVersion()).isEqualTo(4);
    assertThat(listHolderIds()).isEmpty();

    assertThat(cluster.callCatalog(upgrade).version()).isEqualTo(ClusterFeature.LATEST_VERSION);
    cluster.events.runFor(2_000);
    List.of(1, 2, 3).forEach(this::restart);

    assertThat(cluster.findProcess(1).node.getCatalog().getBinaries()).isEmpty();
    assertThat(listHolderIds()).containsExactly(1, 2, 3);
    assertThat(cluster.callCatalog(new GetModuleConfig("acme", "s", "m")).config())
        .isEqualTo(CONFIG);
    assertServes();
    assertThat(stream.replayInstance("key").isMatch()).isTrue();
  }

  /** Its binary takes two chunks. */
  private static String createGuest(int index) {
    return """
        (module (import "pawl" "state_resize" (func $resize (param i32)))
          (memory (export "memory") 1) (data "%s%d%s")
          (func (export "on_message") (call $resize (i32.const 8))))
        """
        .formatted(MARKER, index, "x".repeat(400_000));
  }

  private void createCluster(int initialNodeCount) {
    nodeCount = initialNodeCount;
    cluster = TestCluster.createHealthy(nodeCount, 1);
    stream = new TestStream(cluster, "acme", "s", GUEST);
  }

  private void restart(int nodeId) {
    cluster.kill(nodeId);
    cluster.start(nodeId);
    cluster.waitUntilHealthy();
  }

  private void assertServes() {
    assertThat(stream.sendMessages(sequence++, List.of("key"), "x")).isEqualTo(1);
  }

  private List<Integer> getReplicaIds(int groupId) {
    return cluster.findProcess(1).node.getCatalog().getAssignment(groupId).getHostIds();
  }

  private List<Integer> listNeedingIds() {
    return Stream.of(0, 1).flatMap(id -> getReplicaIds(id).stream()).distinct().sorted().toList();
  }

  private List<Integer> listHolderIds() {
    return IntStream.rangeClosed(1, nodeCount)
        .filter(id -> cluster.getDisk(id).listFiles(DIRECTORY).contains(DIRECTORY.resolve(SHA256)))
        .boxed()
        .toList();
  }
}
