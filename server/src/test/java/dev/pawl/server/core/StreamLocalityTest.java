package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ListTenantPartitions;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.Principal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes to narrow streams while the partition of one of them has no majority. */
class StreamLocalityTest {
  private static final int PARTITION_COUNT = 10;

  private final TestCluster cluster = TestCluster.createHealthy(5, PARTITION_COUNT);
  private String healthyTenant;
  private List<Integer> victimIds;

  /** Tenant {@code tN} has a stream in partition N. */
  @BeforeEach
  void stopFirstPartition() {
    for (int partition = 1; partition <= PARTITION_COUNT; partition++) {
      cluster.callCatalog(new CreateTenant("t" + partition));
      cluster.callCatalog(createDeploy("t" + partition, false));
    }
    List<List<Integer>> replicaIds = cluster.callNode(1, new GetRouting()).replicaIdsByGroup();
    int leaderId = cluster.getCatalogLeaderId();
    victimIds = replicaIds.get(1).stream().filter(id -> id != leaderId).limit(2).toList();
    healthyTenant =
        "t"
            + IntStream.rangeClosed(2, PARTITION_COUNT)
                .filter(it -> !replicaIds.get(it).containsAll(victimIds))
                .findFirst()
                .orElseThrow();
    victimIds.forEach(cluster::kill);
    cluster.events.runFor(3_000);
  }

  @Test
  void changeNeedsExactlyThePartitionOfItsStream() {
    int leaderId = cluster.getCatalogLeaderId();
    List<List<Integer>> replicaIds =
        cluster.callNode(leaderId, new GetRouting()).replicaIdsByGroup();
    for (int partition = 1; partition <= PARTITION_COUNT; partition++) {
      Runnable deploy = createCall(leaderId, createDeploy("t" + partition, true));
      Runnable removal = createCall(leaderId, new RemoveModule("t" + partition, "s", "m"));
      if (replicaIds.get(partition).containsAll(victimIds)) {
        String lag = "1 partitions, among them [" + partition + "]";
        TestCluster.assertFails(ErrorCode.UNAVAILABLE, lag, deploy);
        TestCluster.assertFails(ErrorCode.OUTCOME_UNKNOWN, lag, removal);
      } else {
        deploy.run();
        removal.run();
      }
    }
  }

  @Test
  void deployDoesNotWaitForTheRoundOfAnotherStream() {
    int leaderId = cluster.getCatalogLeaderId();
    var blocked = cluster.submit(leaderId, Principal.OPERATOR, createDeploy("t1", true));
    cluster.events.runUntil(
        () -> cluster.findProcess(leaderId).node.findDefinitions().findStream("t1", "s").isHeld(),
        5_000);

    assertThat(cluster.callNode(leaderId, createDeploy(healthyTenant, true)).isChanged()).isTrue();

    assertThat(blocked).isNotDone();
    TestCluster.assertFails(ErrorCode.UNAVAILABLE, "among them [1]", () -> cluster.await(blocked));
  }

  @Test
  void nameIsReusedOnlyOnceItsPreviousStreamIsGoneFromItsPartitions() {
    int leaderId = cluster.getCatalogLeaderId();
    TestCluster.assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "among them [1]",
        () -> cluster.callNode(leaderId, new RemoveStream("t1", "s")));
    // It takes partition 1, so that the successor has another.
    cluster.callCatalog(new CreateTenant("filler"));
    TestCluster.assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "among them [1]",
        () -> cluster.callNode(leaderId, createDeploy("filler", false)));
    cluster.callNode(leaderId, new RemoveStream(healthyTenant, "s"));

    // The first creates the stream, and the second replaces its module.
    for (int attempt = 0; attempt < 2; attempt++) {
      TestCluster.assertFails(
          ErrorCode.OUTCOME_UNKNOWN,
          "among them [1]",
          () -> cluster.callNode(leaderId, createDeploy("t1", false)));
    }
    assertThat(cluster.callCatalog(new ListTenantPartitions("t1")).withSlices())
        .hasSize(1)
        .doesNotContain(1);
    victimIds.forEach(cluster::start);
    cluster.waitUntilHealthy();
    assertThat(cluster.callCatalog(createDeploy("t1", false)).isChanged()).isTrue();
  }

  private Runnable createCall(int nodeId, CatalogRequest<?> request) {
    return () -> cluster.callNode(nodeId, request);
  }

  private DeployModule createDeploy(String tenant, boolean resetsState) {
    return new DeployModule(tenant, "s", "m", cluster.createDeploy("s", false).wasm(), resetsState)
        .withSliceCount(1);
  }
}
