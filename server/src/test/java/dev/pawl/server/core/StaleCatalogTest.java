package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.DiscardRestore;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.FindStreamById;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.testing.ExpectedFailure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose copy of the catalog is outdated gives no negative or complete answer from it. */
@Tag("slow")
class StaleCatalogTest {
  private static final int RESTORED_STREAM_ID = 2;

  private TestCluster cluster;
  private CatalogBackup backup;
  private int tenantId;
  private int partitionCount;
  private final Set<Integer> missingStreamIds = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"0,1", "1,1", "2,1", "3,1", "4,1", "0,2", "2,2", "3,2"})
  void answersOfCutOffNodesAreCurrentOrRetriable(int cutStepIndex, int cutNodeCount) {
    createCluster(/* nodeCount= */ 5, /* initialPartitionCount= */ 5);
    List<Runnable> steps =
        List.of(
            this::addPartitions,
            this::beginRestore,
            this::restoreStream,
            this::addPartitions,
            () -> commitChange(new FinishRestore(tenantId, null)));
    int leaderId = cluster.getCatalogLeaderId();
    List<Integer> cutIds =
        IntStream.of(5, 4, 3).filter(id -> id != leaderId).limit(cutNodeCount).boxed().toList();

    for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
      if (stepIndex == cutStepIndex) {
        cluster.isolate(cutIds);
      }
      steps.get(stepIndex).run();
      IntStream.rangeClosed(1, 5).forEach(this::checkAnswers);
    }

    cluster.heal();
    cluster.waitUntilHealthy();
    for (int nodeId : cutIds) {
      assertThat(cluster.callNode(nodeId, new GetRouting(true)).getPartitionCount())
          .isEqualTo(partitionCount);
      assertThat(cluster.callNode(nodeId, new FindStreamById(RESTORED_STREAM_ID)).name())
          .isEqualTo("gps");
    }
    // Clients cache NOT_FOUND, so it must hold for ever.
    assertThat(missingStreamIds).containsExactly(1);
  }

  @Test
  void partitionCountIsAvailableWithoutTheCatalogsLeaderWhilePartitionsHaveMajorities() {
    createCluster(/* nodeCount= */ 5, /* initialPartitionCount= */ 1);
    List<Integer> hostIds = cluster.callNode(1, new GetRouting()).replicaIdsByGroup().get(1);
    IntStream.rangeClosed(1, 5).filter(id -> !hostIds.contains(id)).forEach(cluster::kill);
    cluster.kill(hostIds.getLast());
    cluster.events.runFor(3_000);
    int nodeId = hostIds.getFirst();
    assertThat(cluster.callNode(nodeId, new NodeRequest.GetClusterStatus()).getCatalogLeaderId())
        .isZero();

    assertThat(cluster.callNode(nodeId, new GetRouting(true)).getPartitionCount()).isEqualTo(1);

    cluster.kill(hostIds.get(1));
    assertFails(
        ErrorCode.UNAVAILABLE, "catalog", () -> cluster.callNode(nodeId, new GetRouting(true)));
  }

  @Test
  @ExpectedFailure(value = "stale-partition-count", message = "the partition count of node")
  void partitionCountIsCurrentWhileEveryEarlierPartitionIsCutOffFromTheCatalog() {
    createCluster(/* nodeCount= */ 5, /* initialPartitionCount= */ 1);
    List<Integer> cutIds = isolateMajorityOfFirstPartition();

    addPartitions();

    cutIds.forEach(this::checkAnswers);
  }

  @Test
  @ExpectedFailure(value = "unfinished-removal", message = "nodes that confirm the stream")
  void streamThatTheCatalogHasRemovedIsConfirmedByNoPartition() {
    createCluster(/* nodeCount= */ 5, /* initialPartitionCount= */ 1);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("gps", false));
    DescribeStream lookup = new DescribeStream("acme", "gps");
    int streamId = cluster.callCatalog(lookup).id();
    List<Integer> cutIds = isolateMajorityOfFirstPartition();

    commitChange(new RemoveStream("acme", "gps"));

    assertFails(ErrorCode.NOT_FOUND, "gps", () -> cluster.callCatalog(lookup));
    assertThat(cutIds.stream().filter(nodeId -> confirmsStream(nodeId, streamId)))
        .as("nodes that confirm the stream")
        .isEmpty();
  }

  /** Returns the isolated nodes, which still reach each other. */
  private List<Integer> isolateMajorityOfFirstPartition() {
    int leaderId = cluster.getCatalogLeaderId();
    List<Integer> hostIds = cluster.callNode(leaderId, new GetRouting()).replicaIdsByGroup().get(1);
    List<Integer> cutIds = hostIds.stream().filter(id -> id != leaderId).limit(2).toList();
    cluster.isolate(cutIds);
    cluster.events.runFor(5_000);
    return cutIds;
  }

  /** Asks as a client does that cannot reach the catalog's leader. */
  private boolean confirmsStream(int nodeId, int streamId) {
    try {
      cluster.callNode(nodeId, new FindStream("acme", "gps"));
      cluster.callPartition(nodeId, 1, new CheckStream(streamId));
      return true;
    } catch (PawlException _) {
      return false;
    }
  }

  @Test
  void reservedIdIsMissingOnceItsRestoreIsDiscarded() {
    createCluster(/* nodeCount= */ 3, /* initialPartitionCount= */ 2);
    beginRestore();
    FindStreamById request = new FindStreamById(RESTORED_STREAM_ID);
    assertFails(ErrorCode.UNAVAILABLE, "restore", () -> cluster.callNode(1, request));

    commitChange(new DiscardRestore());

    assertFails(ErrorCode.NOT_FOUND, "no stream", () -> cluster.callNode(1, request));
  }

  private void createCluster(int nodeCount, int initialPartitionCount) {
    partitionCount = initialPartitionCount;
    cluster = TestCluster.createHealthy(nodeCount, partitionCount);
    cluster.events.runFor(3_000);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("gps", false));
    backup = cluster.callCatalog(new ExportCatalog());
    cluster.callCatalog(new RemoveTenant("acme"));
  }

  private void addPartitions() {
    partitionCount += 2;
    commitChange(new AddPartitions(partitionCount));
  }

  private void beginRestore() {
    StreamOrigin origin = new StreamOrigin(1, 1, 0, 1, 2, List.of());
    commitChange(new BeginRestore(backup.tenants(), List.of(origin)));
    tenantId = cluster.callCatalog(new ListTenants()).tenants().getFirst().id();
  }

  private void restoreStream() {
    StreamDefinition stream =
        new StreamDefinition(
            RESTORED_STREAM_ID, tenantId, "acme", "gps", false, List.of(), List.of());
    commitChange(new RestoreObjects(tenantId, List.of(), List.of(stream), List.of()));
  }

  /** The outcome is unknown if a partition of the nodes that are cut off has not confirmed it. */
  private void commitChange(CatalogRequest<?> request) {
    try {
      cluster.callCatalog(request);
    } catch (PawlException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
    cluster.events.runFor(1_000);
  }

  private void checkAnswers(int nodeId) {
    try {
      assertThat(cluster.callNode(nodeId, new GetRouting(true)).getPartitionCount())
          .as("the partition count of node %d", nodeId)
          .isEqualTo(partitionCount);
    } catch (PawlException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
    for (int streamId = 1; streamId <= RESTORED_STREAM_ID; streamId++) {
      try {
        cluster.callNode(nodeId, new FindStreamById(streamId));
      } catch (PawlException e) {
        assertThat(e.getCode()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.NOT_FOUND);
        if (e.getCode() == ErrorCode.NOT_FOUND) {
          missingStreamIds.add(streamId);
        }
      }
    }
  }
}
