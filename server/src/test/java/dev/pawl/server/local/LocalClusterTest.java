package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** Faults on three real node processes with TLS. Each test has its own stream. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class LocalClusterTest {
  /** Follows a WAL segment's header block and its first frame's header. */
  private static final int FIRST_RECORD_OFFSET = 4096 + 16;

  private interface DiskChange {
    void apply() throws IOException;
  }

  private static LocalCluster cluster;
  private static PawlClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withPartitionCount(12).withSmallFootprint().withTls());
    client = cluster.connect();
  }

  @AfterAll
  static void deleteCluster() throws IOException {
    cluster.startAll();
    ProcessHandle process = cluster.findProcess(1).orElseThrow();
    client.close();
    cluster.close();
    assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(30));
    assertThat(cluster.getDirectory()).doesNotExist();
  }

  @BeforeEach
  void healCluster() throws IOException {
    cluster.startAll();
    cluster.waitUntilReady();
  }

  @Test
  void losesNothingWhenAllNodesAreKilledUnderLoad() throws Exception {
    CounterLoad load = new CounterLoad(client, "kill-all");
    for (int restart = 0; restart < 2; restart++) {
      load.waitForProgress();
      cluster.killAll();
      healCluster();
    }
    load.waitForProgress();
    load.stopAndVerify();
  }

  @Test
  void forwardsOnceAndInOrderWhileEachNodeAndThenAllAreKilled() throws Exception {
    CounterLoad load = CounterLoad.startForwarded(client);
    for (int nodeId : cluster.getNodeIds()) {
      load.waitForProgress();
      cluster.kill(nodeId);
      load.waitForProgress();
      healCluster();
    }
    cluster.killAll();
    healCluster();
    load.waitForProgress();
    load.stopAndVerify();
  }

  @Test
  void rebuildsEachWipedNodeUnderLoad() throws Exception {
    CounterLoad load = new CounterLoad(client, "wipe");
    for (int nodeId : cluster.getNodeIds()) {
      load.waitForProgress();
      cluster.kill(nodeId);
      cluster.wipe(nodeId);
      load.waitForProgress();
      healCluster();
    }
    load.stopAndVerify();
  }

  /**
   * Runs first: a restart would wait for node 3 to fill a gap that another test left in history.
   */
  @Test
  @Order(1)
  void eachSurvivorRestartsBesideADeadNodeWithAnIntactAnOldAndAnEmptyDisk() throws Exception {
    CounterLoad load = new CounterLoad(client, "demotion");
    load.waitForProgress();
    waitUntilNoProblemRemains();
    cluster.kill(3);
    // Without a planned stop, three nodes would demote node 3 only after 30 s.
    cluster.stop(1);
    cluster.start(1);
    Set<Integer> replacedIds = new HashSet<>();
    waitUntilOnlyNode3IsAbsent(replacedIds);
    for (int nodeId : List.of(1, 2)) {
      Path oldDisk = cluster.getDirectory().resolve("old-disk");
      restartUnderLoad(load, nodeId, replacedIds, () -> cluster.copyData(nodeId, oldDisk));
      replacedIds.add(nodeId);
      restartUnderLoad(load, nodeId, replacedIds, () -> cluster.restoreData(nodeId, oldDisk));
      restartUnderLoad(load, nodeId, replacedIds, () -> cluster.wipe(nodeId));
    }
    load.stopAndVerify();
    assertThat(cluster.getLogFile(1)).content().contains("has recovered in");
    healCluster();
    waitUntilNoProblemRemains();
  }

  @Test
  void rebuildsANodeWithAFlippedBitUnderLoadAndDeletesItsDamagedData() throws Exception {
    CounterLoad load = new CounterLoad(client, "damage");
    load.waitForProgress();
    cluster.stop(2);
    Path directory = cluster.getDataDirectory(2);
    try (DirectoryStream<Path> segments =
        Files.newDirectoryStream(directory.resolve("data/wal"), "*.wal")) {
      for (Path segment : segments) {
        flipBit(segment, FIRST_RECORD_OFFSET);
      }
    }
    // Node 2 must form a quorum after the damage to its WAL, and after that to its manifests.
    healCluster();
    assertThat(cluster.getLogFile(2)).content().containsPattern("\\.wal .*is damaged");
    cluster.kill(1);
    load.waitForProgress();
    healCluster();
    cluster.stop(2);
    flipBit(directory.resolve("data/state/MANIFEST"), 0);
    flipBit(directory.resolve("data/state/MANIFEST.new"), 0);

    healCluster();

    assertThat(cluster.getLogFile(2)).content().contains("Moved damaged data");
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () ->
                    directory.toFile().list((_, name) -> name.startsWith("damaged-")).length == 0))
        .isTrue();
    cluster.kill(1);
    load.waitForProgress();
    load.stopAndVerify();
  }

  @Test
  void stateDoesNotReturnWhenItsLeaderIsKilledRightAfterAReset() throws Exception {
    CounterLoad load = new CounterLoad(client, "reset");
    load.waitForProgress();
    load.stopAndVerify();

    cluster.kill(load.resetInstance("key-0", cluster.waitUntilReady()));

    assertThat(load.getState("key-0")).isEmpty();
    assertThat(load.getState("key-1")).isNotEmpty();
  }

  @Test
  void continuesWhileNodeIsPausedSlowOrStopped() throws Exception {
    CounterLoad load = new CounterLoad(client, "pause");
    load.waitForProgress();
    cluster.pause(1);
    try {
      load.waitForProgress();
    } finally {
      cluster.resume(1);
    }
    try (Slowdown _ = cluster.slowDown(2, Duration.ofMillis(50), Duration.ofMillis(10))) {
      load.waitForProgress();
    }
    healCluster();
    cluster.stop(3);
    assertThat(cluster.getLogFile(3)).content().contains("Node 3 has stopped");
    load.waitForProgress();
    load.stopAndVerify();
  }

  @Test
  void refusesUnknownToken() {
    assertUnauthenticated(() -> connectWithToken("unknown").close());
  }

  @Test
  void closesConnectionsOfRevokedToken() {
    client.getAdmin().createTenant("revoked");
    IssuedToken issued = client.getAdmin().createToken("revoked", Principal.Role.ADMIN);
    try (PawlClient tenantClient = connectWithToken(issued.secret())) {
      assertThat(tenantClient.getAdmin().listTenants()).hasSize(1);

      client.getAdmin().revokeToken(issued.token().id());

      assertUnauthenticated(() -> tenantClient.getAdmin().listTenants());
    }
  }

  @Test
  void refusesClientWithoutTls() {
    ClientOptions options =
        cluster.getClientOptions().withCaCertificate(null).withTimeout(Duration.ofSeconds(1));

    assertThatThrownBy(() -> PawlClient.connect(options).close()).isInstanceOf(PawlException.class);
  }

  private static void restartUnderLoad(
      CounterLoad load, int nodeId, Set<Integer> replacedIds, DiskChange diskChange)
      throws IOException {
    cluster.kill(nodeId);
    diskChange.apply();
    cluster.start(nodeId);
    load.waitForProgress();
    waitUntilOnlyNode3IsAbsent(replacedIds);
  }

  private static void waitUntilNoProblemRemains() throws IOException {
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2), () -> cluster.getStatus().problems().isEmpty()))
        .as(() -> cluster.getStatus().toString())
        .isTrue();
  }

  /**
   * Waits until every group has demoted node 3, and no other replica is recovering. Only the nodes
   * of {@code replacedIds} may be copying history, since they wait for node 3, which has the only
   * copy of some inputs. How much they have copied depends on timing, so {@code
   * ReplacedDiskHistoryTest} checks that in simulated time.
   */
  private static void waitUntilOnlyNode3IsAbsent(Set<Integer> replacedIds) throws IOException {
    Predicate<String> isExpectedCopy =
        problem ->
            replacedIds.stream()
                .anyMatch(id -> problem.matches("Node " + id + " has .* copying history\\."));
    Polling.Condition isSettled =
        () -> {
          ClusterStatus status = cluster.getStatus();
          return status.problems().stream().filter(isExpectedCopy.negate()).count() == 1
              && status.demotedReplicaCount() == status.getPartitionCount() + 1;
        };
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), isSettled))
        .as(() -> cluster.getStatus().toString())
        .isTrue();
  }

  private static void flipBit(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  private static PawlClient connectWithToken(String token) {
    ClientOptions operator = cluster.getClientOptions();
    return PawlClient.connect(
        ClientOptions.of(operator.addresses(), token).withCaCertificate(operator.caCertificate()));
  }

  private static void assertUnauthenticated(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            PawlException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
  }
}
