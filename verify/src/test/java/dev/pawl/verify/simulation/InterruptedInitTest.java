package dev.pawl.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Scenario;
import dev.pawl.verify.simulation.driver.Client;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinator of an init crashes before its disk has stored the cluster's identity. */
class InterruptedInitTest {
  private static final int COORDINATOR_ID = 1;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Environment environment = new Environment(1);
  private final Cluster cluster = new Cluster(environment, Scenario.draw(environment, false));
  private final Client client = new Client(environment, cluster);
  private final List<ErrorCode> initErrorCodes = new ArrayList<>();
  private final List<Long> reportedIds = new ArrayList<>();

  @BeforeEach
  void interruptInit() {
    Machine coordinator = cluster.getMachine(COORDINATOR_ID);
    cluster.getMachines().forEach(Machine::start);
    environment.runFor(1_000);
    coordinator.getDisk().setHung(true);
    client.setMinTimeoutMillis(TIMEOUT_MILLIS / 2);
    sendFailingInit();
    sendFailingInit();
    client.call(
        Frames.NO_GROUP,
        new GetNodeStatus(),
        status -> reportedIds.add(status.clusterId()),
        _ -> {});
    environment.runFor(1_000);
    coordinator.crash();
    coordinator.getDisk().setHung(false);
    coordinator.start();
    environment.runFor(1_000);
    assertThat(callCoordinator(new GetNodeStatus()).clusterId()).isEqualTo(NodeStatus.NO_CLUSTER);
  }

  @Test
  void reportsNoClusterThatACrashUndoes() {
    assertThat(initErrorCodes).doesNotContain(ErrorCode.ALREADY_EXISTS);
    assertThat(reportedIds).allMatch(clusterId -> clusterId == NodeStatus.NO_CLUSTER);
  }

  @Test
  void createsTheClusterInAnotherInit() {
    callCoordinator(createInitRequest());

    assertThat(callCoordinator(new GetNodeStatus()).clusterId())
        .isNotEqualTo(NodeStatus.NO_CLUSTER);
    callAndWait(Routing.CATALOG_GROUP, new CreateTenant("tenant"));
  }

  private InitCluster createInitRequest() {
    List<NodeSpec> specs = cluster.getMachines().stream().map(Machine::getSpec).toList();
    return new InitCluster(specs, 1);
  }

  private void sendFailingInit() {
    int errorCount = initErrorCodes.size();
    client.setLeader(Frames.NO_GROUP, COORDINATOR_ID);
    client.call(
        Frames.NO_GROUP,
        createInitRequest(),
        _ -> {},
        failure -> initErrorCodes.add(failure.code()));
    assertThat(environment.runUntil(() -> initErrorCodes.size() > errorCount, TIMEOUT_MILLIS))
        .as("the init fails while the coordinator's disk hangs")
        .isTrue();
  }

  private <R extends Record> R callCoordinator(Request<R> request) {
    client.setLeader(Frames.NO_GROUP, COORDINATOR_ID);
    return callAndWait(Frames.NO_GROUP, request);
  }

  private <R extends Record> R callAndWait(int groupId, Request<R> request) {
    return client.callAndWait(
        groupId,
        request,
        (condition, describeStall) ->
            assertThat(environment.runUntil(condition, TIMEOUT_MILLIS)).as(describeStall).isTrue());
  }
}
