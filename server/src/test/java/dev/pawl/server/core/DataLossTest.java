package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.tuple;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters in which most replicas of a group have lost their disks. */
@Tag("slow")
class DataLossTest {
  private TestCluster cluster;
  private int lastBinaryIndex;

  @Test
  void statusNamesTheWaitingGroupsAndTheCommandThatContinuesThem() {
    createCluster(3, 2);
    cluster.kill(3);
    deploy("lost");
    wipeAndStart(List.of(1, 2), 3);

    cluster.events.runFor(30_000);

    ClusterStatus status = waitForLoss();
    assertThat(status.isHealthy()).isFalse();
    assertThat(status.blockers())
        .extracting(Blocker::nodeId, Blocker::groupIds, Blocker::command)
        .containsExactly(createBlocker(1), createBlocker(2));
    assertThat(String.join(" ", status.problems()))
        .contains("the catalog and of partitions 1, 2", "proceed-without 1 2 --accept-data-loss");
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "node 1 is up",
        () -> cluster.callNode(3, new ProceedWithout(List.of(1, 2), false)));
    runPrintedCommand(1);
    assertThat(cluster.callCatalog(new ListStreams(null)).streams()).isEmpty();
  }

  @Test
  void learnerThatHasOnlyFetchedTheCatalogHasNotCaughtUp() {
    createCluster(8, 1);
    List<Integer> replicaIds = getReplicaIds(1);
    int learnerId =
        getLearnerIds().stream().filter(id -> !replicaIds.contains(id)).findFirst().orElseThrow();
    int leaderId = cluster.getCatalogLeaderId();
    wipeAndStart(List.of(learnerId));
    cluster.cutDirection(learnerId, leaderId);
    cluster.events.runFor(10_000);
    NodeStatus learner = cluster.callNode(learnerId, new GetNodeStatus());
    assertThat(learner.isCatalogCurrent()).isTrue();
    assertThat(learner.nonEmptyGroupIds()).isEmpty();

    ClusterStatus status = cluster.callNode(leaderId, new GetClusterStatus());

    assertThat(status.isEveryReplicaNormal()).isFalse();
    assertThat(status.problems())
        .containsExactly("Node " + learnerId + " has not caught up with the catalog.");
    cluster.heal();
    cluster.waitUntilHealthy();
    assertThat(cluster.callNode(learnerId, new GetNodeStatus()).nonEmptyGroupIds())
        .containsExactly(Routing.CATALOG_GROUP);
  }

  @Test
  void quarantinedDataIsKeptWhileGroupsWaitAndAfterTheLossIsAccepted() {
    createCluster(3, 2);
    wipeAndStart(List.of(1, 2));
    cluster.findProcess(1).hasQuarantinedData = true;
    cluster.events.runFor(30_000);
    assertThat(cluster.findProcess(1).hasRecovered).isFalse();

    runPrintedCommand(3);
    cluster.kill(1);
    startWithQuarantinedData(1);
    cluster.waitUntilHealthy();
    cluster.events.runFor(10_000);

    assertThat(cluster.findProcess(1).hasRecovered).isFalse();
  }

  @Test
  void quarantinedDataIsKeptOnNodesThatWereDownWhenTheirLossWasAccepted() {
    createCluster(3, 2);
    List.of(1, 2).forEach(cluster::wipe);
    cluster.events.runFor(3_000);
    cluster.callNode(3, new ProceedWithout(List.of(1, 2), true));
    cluster.events.runFor(3_000);
    cluster.kill(3);

    List.of(1, 2, 3).forEach(this::startWithQuarantinedData);
    cluster.waitUntilHealthy();
    cluster.events.runFor(10_000);

    assertThat(Stream.of(1, 2, 3).filter(id -> cluster.findProcess(id).hasRecovered)).isEmpty();
  }

  @Test
  void catalogThatLostASuffixReusesNoRevisionIdOrVersionNumber() {
    createCluster(3, 2);
    deploy("kept");
    cluster.events.runFor(1_000);
    cluster.kill(3);
    SimulatedDisk.Copy staleDisk = cluster.getDisk(3).copy();
    List<Long> lostCounters = createObjects();

    wipeAndStart(List.of(1, 2), 3);
    runPrintedCommand(3);
    List<Long> secondCounters = createObjects();
    assertAllAbove(secondCounters, lostCounters);

    // No disk now knows of the first override.
    cluster.events.runFor(2_000_000);
    cluster.kill(3);
    cluster.getDisk(3).restore(staleDisk);
    wipeAndStart(List.of(1, 2), 3);
    runPrintedCommand(3);
    assertAllAbove(createObjects(), secondCounters);
    deploy("fresh");
    assertThat(deploy("fresh").getCurrentVersion().number()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerLeadersUnreplicatedChangeDoesNotGetItsLostSuccessorsId(boolean isDeposed) {
    createCluster(3, 2);
    int survivorId = cluster.getCatalogLeaderId();
    List<Integer> lostIds = Stream.of(1, 2, 3).filter(id -> id != survivorId).toList();
    ChangeId changeId = cluster.beginChange();
    cluster.isolate(List.of(survivorId));
    var _ =
        cluster.submitChange(survivorId, Principal.OPERATOR, new CreateTenant("tail"), changeId);
    cluster.events.runFor(isDeposed ? 3_000 : 100);
    cluster.kill(survivorId);
    cluster.isolate(List.of());
    int lostTenantId = cluster.callCatalog(new CreateTenant("lost")).id();

    wipeAndStart(lostIds, survivorId);
    runPrintedCommand(survivorId);

    assertThat(cluster.callCatalog(new ListTenants()).tenants())
        .anyMatch(tenant -> tenant.name().equals("tail"))
        .noneMatch(tenant -> tenant.id() == lostTenantId);
  }

  @Test
  void partitionsWaitBesideAHealthyCatalog() {
    createCluster(7, 14);
    List<Integer> lostIds = getReplicaIds(1).subList(0, 2);

    wipeAndStart(lostIds);

    cluster.events.runFor(10_000);
    assertThat(waitForLoss().blockers())
        .allMatch(blocker -> blocker.groupIds().contains(1) && !blocker.groupIds().contains(0))
        .extracting(Blocker::nodeId)
        .containsExactlyInAnyOrderElementsOf(lostIds);
    cluster.callCatalog(new CreateTenant("other"));
    runPrintedCommand(1);
  }

  @Test
  void partitionWithNoSurvivingReplicaStartsAgainEmpty() {
    createCluster(7, 14);

    wipeAndStart(getReplicaIds(1));

    cluster.events.runFor(10_000);
    runPrintedCommand(1);
    deploy("s");
  }

  @Test
  void catalogContinuesFromALearnerIfEveryVoterIsEmpty() {
    createCluster(7, 7); // The learner hosts the stream, and so has its code.
    deploy("kept");
    cluster.events.runFor(1_000);

    wipeAndStart(getReplicaIds(0));

    cluster.events.runFor(10_000);
    runPrintedCommand(getLearnerIds().getFirst());
    assertThat(cluster.callCatalog(new DescribeStream("acme", "kept")).modules()).hasSize(1);
  }

  /** The nodes that know of the moves are down during the override, and return afterwards. */
  @Test
  void partitionsFollowACatalogThatHasLostTheirMoves() {
    createCluster(8, 16);
    List<Integer> voterIds = getReplicaIds(0);
    List<Integer> learnerIds = getLearnerIds();
    int survivorId = voterIds.getLast();
    SimulatedDisk.Copy staleDisk = cluster.getDisk(survivorId).copy();
    cluster.callCatalog(new DrainNodes(learnerIds.subList(0, 1), true));
    cluster.events.runFor(60_000);

    learnerIds.forEach(cluster::kill);
    cluster.kill(survivorId);
    cluster.getDisk(survivorId).restore(staleDisk);
    List<Integer> lostIds = voterIds.subList(0, voterIds.size() - 1);
    wipeAndStart(lostIds, survivorId);
    cluster.events.runFor(5_000);
    cluster.callNode(survivorId, new ProceedWithout(lostIds, true));
    cluster.callNode(survivorId, new ProceedWithout(learnerIds, false));
    cluster.getCatalogLeaderId();
    learnerIds.forEach(cluster::start);
    cluster.events.runFor(10_000);

    runPrintedCommand(survivorId);
    cluster.waitUntil(status -> status.isHealthy() && status.movingPartitionCount() == 0);
    deploy("s");
  }

  /** Node 3 has the oldest catalog, and does not know node 4, which has the newest. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void catalogContinuesFromANodeThatTheStaleSurvivorDoesNotList(int commandNodeId) {
    createCluster(3, 2);
    cluster.kill(3);
    cluster.start(4);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.events.runFor(60_000);
    cluster.callCatalog(new CreateTenant("kept"));

    cluster.wipe(1);
    cluster.wipe(2);
    cluster.isolate(List.of(4));
    IntStream.of(1, 2, 3).forEach(cluster::start);
    cluster.events.runFor(3_000);
    cluster.isolate(List.of());
    cluster.events.runFor(5_000);
    runPrintedCommand(commandNodeId);

    assertThat(cluster.waitUntilHealthy().members()).hasSize(4);
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(2);
  }

  @Test
  void overrideDoesNotReachAProcessThatStartedAfterTheCommand() {
    createCluster(3, 2);
    cluster.kill(3);
    var answer = cluster.submit(1, Principal.OPERATOR, new ProceedWithout(3, true));
    cluster.events.runFor(100);

    wipeAndStart(List.of(2));

    assertFails(ErrorCode.OUTCOME_UNKNOWN, "nodes [2]", () -> cluster.await(answer));
    assertThat(cluster.callNode(2, new GetNodeStatus()).highestHistoryEpoch()).isZero();
  }

  @Test
  void delayedOverrideIsDroppedOnceItsClientHasGone() {
    createCluster(3, 2);
    wipeAndStart(List.of(1, 2));
    byte[] frame = Frames.encodeCall(1, Frames.NO_GROUP, new ProceedWithout(List.of(1, 2), true));

    cluster.submitFrame(3, Principal.OPERATOR, frame).cancel(false);
    cluster.events.runFor(10_000);

    assertThat(cluster.callNode(3, new GetNodeStatus()).highestHistoryEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overrideIsRefusedIfTheStatusBehindItIsOutdated(boolean hasRestart) {
    createCluster(3, 2);
    List.of(2, 3).forEach(cluster::kill);
    ProceedWithout request =
        new ProceedWithout(List.of(2, 3), true, cluster.waitUntil(_ -> true).processes());
    if (hasRestart) {
      cluster.start(2);
    } else {
      cluster.events.runFor(30_000);
    }

    assertFails(
        ErrorCode.INVALID_ARGUMENT, "run the command again", () -> cluster.callNode(1, request));
    assertThat(cluster.callNode(1, new GetNodeStatus()).highestHistoryEpoch()).isZero();

    cluster.callNode(
        1, new ProceedWithout(List.of(2, 3), true, cluster.waitUntil(_ -> true).processes()));
    assertThat(cluster.callNode(1, new GetNodeStatus()).highestHistoryEpoch()).isPositive();
  }

  @Test
  void overrideThatAHungDiskHasDelayedDoesNotCoverALaterLoss() {
    createCluster(3, 2);
    cluster.isolate(List.of(1));
    cluster.getDisk(1).setHung(true);
    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        "nodes [1]",
        () -> cluster.callNode(1, new ProceedWithout(List.of(2, 3), true)));
    cluster.events.runFor(60_000);

    cluster.getDisk(1).setHung(false);
    cluster.events.runFor(10_000);

    assertThat(cluster.callNode(1, new GetNodeStatus()).ledGroupIds()).isEmpty();
  }

  /** Nodes 4 and 5 fetch the catalog from peers, so they know of voters that their logs lack. */
  @Test
  void catalogContinuesFromLogsThatPrecedeTheLastChangeOfItsVoters() {
    createCluster(5, 1);
    int leaderId = cluster.getCatalogLeaderId();
    List.of(4, 5).forEach(nodeId -> cluster.cutLink(leaderId, nodeId));
    cluster.events.runFor(4_000);
    cluster.callCatalog(new DrainNodes(List.of(4, 5), true));
    cluster.events.runFor(20_000);
    assertThat(getReplicaIds(0)).containsExactlyInAnyOrder(1, 2, 3);

    wipeAndStart(List.of(1, 2, 3));
    cluster.heal();
    cluster.events.runFor(8_000);
    runPrintedCommand(4);

    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(1);
  }

  /** Node 2 stops before the move to node 4, and later answers the status from its old catalog. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void lossOfBothCatalogVotersAfterAMoveIsReported(int commandNodeId) {
    createCluster(4, 1);
    cluster.callCatalog(new DrainNodes(List.of(3), true));
    cluster.events.runFor(2_000);
    cluster.kill(2);
    cluster.events.runFor(15_000);
    cluster.callCatalog(new CreateTenant("later"));
    cluster.events.runFor(1_000);
    assertThat(getReplicaIds(0)).containsExactlyInAnyOrder(1, 2, 4);
    cluster.kill(3);

    wipeAndStart(List.of(1, 4), 2, 3);
    cluster.events.runFor(10_000);

    assertThat(cluster.callNode(commandNodeId, new GetClusterStatus()).blockers())
        .filteredOn(blocker -> blocker.groupIds().contains(Routing.CATALOG_GROUP))
        .as("blockers of the catalog")
        .extracting(Blocker::nodeId)
        .containsExactly(1, 4);
    runPrintedCommand(commandNodeId);
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(2);
  }

  /** The moves off the dead node 4 start 2 s after its drain, and settle within 1.5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void printedCommandContinuesEveryGroupAtEveryStepOfARepair(boolean keepsFormerVoter) {
    for (int elapsedMillis = 1_900; elapsedMillis <= 3_500; elapsedMillis += 200) {
      createCluster(4, 4);
      cluster.kill(4);
      cluster.events.runFor(5_000);
      cluster.callCatalog(new DrainNodes(List.of(4), true));
      cluster.events.runFor(elapsedMillis);
      List.of(2, 3).forEach(cluster::wipe);
      if (keepsFormerVoter) {
        cluster.start(4);
      } else {
        cluster.getDisk(4).wipe();
        List.of(2, 3, 4).forEach(cluster::start);
      }
      cluster.events.runFor(8_000);

      List<List<Integer>> printedIds =
          cluster.waitUntil(_ -> true).problems().stream()
              .filter(problem -> problem.contains("proceed-without"))
              .map(problem -> parseNodeIds(problem.substring(problem.indexOf("proceed-without"))))
              .distinct()
              .toList();
      assertThat(printedIds).hasSize(1);
      List<Integer> lostIds = printedIds.getFirst();
      cluster.callNode(1, new ProceedWithout(lostIds, true));
      cluster.events.runFor(8_000);
      lostIds.stream().filter(id -> cluster.findProcess(id) == null).forEach(cluster::start);
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void quarantinedDataIsKeptIfOnlyAnotherNodesLossIsAccepted() {
    createCluster(3, 2);
    List.of(1, 2).forEach(cluster::wipe);
    startWithQuarantinedData(1);
    cluster.events.runFor(5_000);
    cluster.callNode(3, new ProceedWithout(2, true));
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);
    cluster.start(2);
    cluster.waitUntilHealthy();
    cluster.events.runFor(10_000);

    assertThat(cluster.findProcess(1).hasRecovered).isFalse();
  }

  @Test
  void oldDiskOfASoleSurvivorDoesNotOverwriteTheRepairedPartition() {
    createCluster(5, 1);
    List<Integer> lostIds = getReplicaIds(1).subList(1, 3);
    int survivorId = getReplicaIds(1).getFirst();
    lostIds.forEach(cluster::wipe);
    cluster.events.runFor(3_000);
    cluster.callNode(survivorId, new ProceedWithout(lostIds, true));
    cluster.events.runFor(3_000);
    SimulatedDisk.Copy oldDisk = cluster.getDisk(survivorId).copy();
    lostIds.forEach(cluster::start);
    cluster.waitUntilHealthy();
    TestStream stream =
        new TestStream(
            cluster,
            "later",
            "s",
            """
    (module (import "pawl" "state_resize" (func $resize (param i32))) (memory (export "memory") 1)
      (func (export "on_message") (call $resize (i32.const 8))))
    """);
    assertThat(stream.sendMessages(0, List.of("key"), "")).isEqualTo(1);
    cluster.events.runFor(3_000);

    IntStream.rangeClosed(1, 5).forEach(cluster::kill);
    cluster.getDisk(survivorId).restore(oldDisk);
    IntStream.rangeClosed(1, 5).forEach(cluster::start);
    cluster.waitUntilHealthy();

    assertThat(stream.getState("key")).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void spareNodesReplaceTheLostVotersAtOnce(int nodeCount) {
    createCluster(nodeCount, 24);
    List<Integer> lostIds = getReplicaIds(1).stream().filter(id -> id != 1).limit(2).toList();
    lostIds.forEach(cluster::wipe);
    cluster.events.runFor(3_000);

    cluster.callNode(1, new ProceedWithout(lostIds, true));
    cluster.events.runFor(10_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).doesNotContain(0);
    assertThat(cluster.callNode(cluster.getCatalogLeaderId(), new CreateTenant("later")).name())
        .isEqualTo("later");
  }

  @Test
  void secondNodeRepairsMorePartitionsThanItsMoveLimit() {
    createCluster(3, 24);
    List.of(2, 3).forEach(cluster::wipe);
    cluster.events.runFor(3_000);
    cluster.callNode(1, new ProceedWithout(List.of(2, 3), true));
    cluster.start(4);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.events.runFor(700_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).doesNotContain(0);
  }

  @Test
  void acceptedLossKeepsACatalogThatTheSurvivorHasFetched() {
    createCluster(3, 1);
    cluster.cutLink(cluster.getCatalogLeaderId(), 3);
    long oldRevision = cluster.findProcess(3).node.findDefinitions().getRevision();
    deploy("fetched");
    cluster.events.runFor(5_000);
    assertThat(cluster.findProcess(3).node.findDefinitions().getRevision())
        .isGreaterThan(oldRevision);
    wipeAndStart(List.of(1, 2));
    cluster.heal();
    runPrintedCommand(3);

    assertThat(cluster.callCatalog(new ListStreams(null)).streams())
        .as("streams after the loss")
        .hasSize(1);
  }

  @Test
  void changeThatTheSurvivorHasLoggedCanBeRetriedAfterTheLoss() {
    assertThat(retryChangeAfterLoss(false).name()).isEqualTo("retried");
  }

  @Test
  void changeThatTheSurvivorHasOnlyFetchedExpiresAfterTheLoss() {
    assertFails(ErrorCode.CHANGE_EXPIRED, "remembered", () -> retryChangeAfterLoss(true));
  }

  @Test
  void changeThatTheSurvivorNeverReceivedAppliesAfterTheLoss() {
    createCluster(3, 1);
    ChangeId changeId = cluster.beginChange();
    wipeAndStart(List.of(1, 2));
    runPrintedCommand(3);

    assertThat(cluster.attemptChange(new CreateTenant("late"), changeId).name()).isEqualTo("late");
  }

  /** A survivor that is cut off from the catalog's leader fetches a copy, which has no results. */
  private Tenant retryChangeAfterLoss(boolean isSurvivorCutOff) {
    createCluster(3, 1);
    int leaderId = cluster.getCatalogLeaderId();
    int survivorId = leaderId % 3 + 1;
    ChangeId changeId = cluster.beginChange();
    CreateTenant change = new CreateTenant("retried");
    if (isSurvivorCutOff) {
      cluster.cutLink(leaderId, survivorId);
    }
    cluster.await(cluster.submitChange(leaderId, Principal.OPERATOR, change, changeId));
    cluster.events.runFor(5_000);
    wipeAndStart(Stream.of(1, 2, 3).filter(id -> id != survivorId).toList());
    cluster.heal();
    runPrintedCommand(survivorId);

    return cluster.attemptChange(change, changeId);
  }

  /** The leader is cut off before its followers' disks complete the write. */
  @Test
  void deposedCatalogLeaderKeepsAChangeThatItsLostSuccessorCommitted() {
    createCluster(3, 1);
    int survivorId = cluster.getCatalogLeaderId();
    List<Integer> lostIds = Stream.of(1, 2, 3).filter(id -> id != survivorId).toList();
    ChangeId changeId = cluster.beginChange();
    lostIds.forEach(id -> cluster.getDisk(id).setHung(true));
    var _ =
        cluster.submitChange(survivorId, Principal.OPERATOR, new CreateTenant("tail"), changeId);
    cluster.events.runFor(100);
    cluster.isolate(List.of(survivorId));
    lostIds.forEach(id -> cluster.getDisk(id).setHung(false));
    cluster.events.runFor(3_000);
    for (int lostId : lostIds) {
      Catalog catalog = (Catalog) cluster.findProcess(lostId).node.findDefinitions();
      assertThat(catalog.findTenant("tail")).isNotNull();
    }

    wipeAndStart(lostIds);
    cluster.heal();
    runPrintedCommand(survivorId);

    assertThat(cluster.callCatalog(new ListTenants()).tenants())
        .as("tenants after the loss")
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void acceptedLossAppliesNoRemovalThatAnIsolatedLeaderReceived(
      boolean removesTenant, boolean isDeposed) {
    createCluster(3, 1);
    deploy("kept");
    int survivorId = cluster.getCatalogLeaderId();
    ChangeId changeId = cluster.beginChange();
    cluster.isolate(List.of(survivorId));
    CatalogRequest<?> removal =
        removesTenant ? new RemoveTenant("acme") : new RemoveStream("acme", "kept", true);
    var _ = cluster.submitChange(survivorId, Principal.OPERATOR, removal, changeId);

    checkStreamSurvivesLoss(survivorId, isDeposed);
  }

  /** The leader's frames stop reaching its peers at each step of the removal in turn. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void acceptedLossAppliesNoRemovalThatTheLostSuccessorDidNotApply(
      boolean isDeposed, boolean survivorIsFollower) {
    Set<Boolean> successorOutcomes = new HashSet<>();
    Set<Boolean> answerOutcomes = new HashSet<>();
    for (long delayNanos = 0; delayNanos <= 4_000_000; delayNanos += 250_000) {
      createCluster(survivorIsFollower ? 5 : 3, 1);
      deploy("kept");
      cluster.events.runFor(1_000);
      int leaderId = cluster.getCatalogLeaderId();
      List<Integer> minorityIds =
          survivorIsFollower ? List.of(leaderId, leaderId % 5 + 1) : List.of(leaderId);
      List<Integer> majorityIds =
          getReplicaIds(0).stream().filter(id -> !minorityIds.contains(id)).toList();
      ChangeId changeId = cluster.beginChange();
      cluster.events.schedule(delayNanos, () -> cluster.isolate(minorityIds));
      var answer =
          cluster.submitChange(leaderId, Principal.OPERATOR, new RemoveTenant("acme"), changeId);
      cluster.events.runFor(isDeposed ? 3_000 : 100);
      boolean isAnswered = answer.isDone() && !answer.isCompletedExceptionally();
      answerOutcomes.add(isAnswered);
      int survivorId = minorityIds.getLast();
      cluster.kill(survivorId);
      if (survivorIsFollower) {
        cluster.wipe(leaderId);
      }
      cluster.heal();
      boolean isKept = !cluster.callCatalog(new ListStreams(null)).streams().isEmpty();
      successorOutcomes.add(isKept);
      assertThat(isAnswered && isKept).as("the successor lacks an answered removal").isFalse();

      wipeAndStart(majorityIds, minorityIds.stream().mapToInt(id -> id).toArray());
      runPrintedCommand(survivorId);

      // A removal that the successor applied may be lost only if it was not answered.
      List<Integer> allowedCounts = isAnswered ? List.of(0) : isKept ? List.of(1) : List.of(0, 1);
      assertThat(cluster.callCatalog(new ListStreams(null)).streams().size())
          .as("streams after the loss, with a delay of %d ns", delayNanos)
          .isIn(allowedCounts)
          .isEqualTo(cluster.callCatalog(new ListTenants()).tenants().size());
    }
    assertThat(answerOutcomes).containsExactlyInAnyOrder(false, true);
    assertThat(successorOutcomes).containsExactlyInAnyOrder(false, true);
  }

  @Test
  void removalThatWasAnsweredSurvivesTheCrashOfItsLeaderAndALoss() {
    createCluster(3, 1);
    deploy("removed");
    int survivorId = cluster.getCatalogLeaderId();
    cluster.callCatalog(new RemoveTenant("acme"));
    cluster.kill(survivorId);

    wipeAndStart(Stream.of(1, 2, 3).filter(id -> id != survivorId).toList(), survivorId);
    runPrintedCommand(survivorId);

    assertThat(cluster.callCatalog(new ListTenants()).tenants()).isEmpty();
  }

  private void checkStreamSurvivesLoss(int survivorId, boolean isDeposed) {
    cluster.events.runFor(isDeposed ? 3_000 : 100);
    cluster.kill(survivorId);
    cluster.heal();
    assertThat(cluster.callCatalog(new ListStreams(null)).streams()).hasSize(1);

    wipeAndStart(Stream.of(1, 2, 3).filter(id -> id != survivorId).toList(), survivorId);
    runPrintedCommand(survivorId);

    assertThat(cluster.callCatalog(new ListStreams(null)).streams())
        .as("streams after the loss")
        .hasSize(1);
  }

  @Test
  void soleSurvivorAcknowledgesNoCatalogChange() {
    createCluster(3, 1);
    List.of(2, 3).forEach(cluster::wipe);
    cluster.events.runFor(3_000);
    cluster.callNode(1, new ProceedWithout(List.of(2, 3), true));
    cluster.events.runFor(5_000);

    var answer =
        cluster.submitChange(
            1, Principal.OPERATOR, new CreateTenant("later"), cluster.beginChange());
    cluster.events.runFor(30_000);

    assertThat(answer.isDone() && !answer.isCompletedExceptionally())
        .as("acknowledged on one disk")
        .isFalse();

    cluster.start(4);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.events.runFor(10_000);
    assertThat(cluster.callNode(1, new CreateTenant("later")).name()).isEqualTo("later");
  }

  /** The binaries exceed the WAL's limit on one entry. */
  @ParameterizedTest
  @CsvSource({"4, 18", "5, 0"})
  void fetchedCatalogKeepsItsBinariesAndAppliesNoChangeTwice(int clusterVersion, int rowCount)
      throws InvalidModuleException {
    cluster = TestCluster.createHealthy(3, 1, clusterVersion);
    cluster.events.runFor(3_000);
    int leaderId = cluster.getCatalogLeaderId();
    cluster.cutLink(leaderId, 3);
    ChangeId changeId = cluster.beginChange();
    CreateTenant create = new CreateTenant("removed");
    cluster.await(cluster.submitChange(leaderId, Principal.OPERATOR, create, changeId));
    cluster.callCatalog(new RemoveTenant("removed"));
    for (int index = 0; index < 18; index++) {
      String text =
          """
        (module (memory (export "memory") 1) (data "%d%s") (func (export "on_message")))
        """
              .formatted(index, "x".repeat(4_000_000));
      byte[] wasm = WatCompiler.compile(text);
      cluster.callCatalog(new CreateTenant("tenant-" + index));
      cluster.callCatalog(new DeployModule("tenant-" + index, "s", "m", wasm, false));
    }
    cluster.events.runFor(5_000);
    wipeAndStart(List.of(1, 2));
    cluster.heal();
    runPrintedCommand(3);
    List.of(1, 2, 3).forEach(cluster::kill);
    List.of(1, 2, 3).forEach(cluster::start);
    cluster.waitUntilHealthy();

    Catalog catalog = cluster.findProcess(1).node.getCatalog();
    assertThat(catalog.getBinaries().size()).isEqualTo(rowCount);
    assertThat(catalog.getReferencedBinaries())
        .hasSize(18)
        .allMatch(sha256 -> cluster.callCatalog(new GetBinary(sha256)).bytes().length > 4_000_000);
    assertFails(
        Failure.ofExpiredChange().code(),
        Failure.ofExpiredChange().message(),
        () ->
            cluster.await(
                cluster.submitChange(
                    cluster.getCatalogLeaderId(), Principal.OPERATOR, create, changeId)));
  }

  @Test
  void fetchedCatalogReplacesALongerUncommittedTail() {
    createCluster(3, 1);
    int survivorId = cluster.getCatalogLeaderId();
    List<ChangeId> changeIds = Stream.generate(cluster::beginChange).limit(20).toList();
    cluster.isolate(List.of(survivorId));
    for (ChangeId changeId : changeIds) {
      var _ =
          cluster.submitChange(survivorId, Principal.OPERATOR, new CreateTenant("tail"), changeId);
    }
    cluster.events.runFor(3_000);
    int successorId =
        cluster.callNode(survivorId % 3 + 1, new GetNodeStatus()).ledGroupIds().contains(0)
            ? survivorId % 3 + 1
            : (survivorId + 1) % 3 + 1;
    cluster.heal();
    cluster.cutLink(successorId, survivorId);
    cluster.callNode(successorId, new CreateTenant("fetched"));
    cluster.events.runFor(5_000);

    wipeAndStart(Stream.of(1, 2, 3).filter(id -> id != survivorId).toList());
    cluster.heal();
    runPrintedCommand(survivorId);

    assertThat(cluster.callCatalog(new ListTenants()).tenants())
        .extracting("name")
        .containsExactly("acme", "fetched");
  }

  /** Node 4 has the newer log, and no time to fetch the copy of node 5 before it is elected. */
  @Test
  void acceptedLossKeepsACatalogThatAnotherSurvivorHasFetched() {
    createCluster(5, 1);
    cluster.cutLink(cluster.getCatalogLeaderId(), 5);
    cluster.callCatalog(new CreateTenant("logged"));
    cluster.events.runFor(5_000);
    cluster.kill(4);
    cluster.callCatalog(new CreateTenant("fetched"));
    cluster.events.runFor(5_000);
    List.of(1, 2, 3).forEach(cluster::wipe);
    cluster.events.runFor(60_000);

    cluster.start(4);
    cluster.callNode(4, new ProceedWithout(List.of(1, 2, 3), true));
    cluster.events.runFor(10_000);

    assertThat(cluster.callCatalog(new ListTenants()).tenants()).hasSize(3);
  }

  @Test
  void catalogThatAnotherSurvivorHasFetchedReplacesALongerUncommittedTail() {
    createCluster(4, 1);
    int leaderId = cluster.getCatalogLeaderId();
    int learnerId = getLearnerIds().getFirst();
    List<Integer> lostIds =
        Stream.of(1, 2, 3, 4).filter(id -> id != leaderId && id != learnerId).toList();
    List<ChangeId> changeIds = Stream.generate(cluster::beginChange).limit(20).toList();
    cluster.isolate(List.of(leaderId, learnerId));
    cluster.cutLink(leaderId, learnerId);
    for (ChangeId changeId : changeIds) {
      var _ =
          cluster.submitChange(leaderId, Principal.OPERATOR, new CreateTenant("tail"), changeId);
    }
    cluster.events.runFor(3_000);
    cluster.kill(leaderId);
    int successorId =
        lostIds.stream()
            .filter(id -> cluster.callNode(id, new GetNodeStatus()).ledGroupIds().contains(0))
            .findAny()
            .orElseThrow();
    cluster.heal();
    cluster.cutLink(successorId, learnerId);
    cluster.callNode(successorId, new CreateTenant("fetched"));
    cluster.events.runFor(5_000);
    lostIds.forEach(cluster::wipe);
    cluster.heal();
    cluster.events.runFor(60_000);

    cluster.start(leaderId);
    cluster.callNode(leaderId, new ProceedWithout(lostIds, true));
    cluster.events.runFor(10_000);

    assertThat(cluster.callCatalog(new ListTenants()).tenants())
        .extracting("name")
        .containsExactly("acme", "fetched");
  }

  @Test
  void idsOfAForgottenEpochAreNotReusedAfterAnEarlierLoss() {
    createCluster(3, 2);
    deploy("kept");
    cluster.events.runFor(1_000);
    wipeAndStart(List.of(1, 2));
    runPrintedCommand(3);
    SimulatedDisk.Copy staleDisk = cluster.getDisk(3).copy();
    wipeAndStart(List.of(1, 2));
    runPrintedCommand(3);
    List<Long> lostCounters = createObjects();

    continueFromDisk(staleDisk);

    assertAllAbove(createObjects(), lostCounters);
  }

  /** The second loss leaves no trace of the first, after which over one id per second was used. */
  @Test
  void incarnationThatMayReuseIdsRefusesThoseOfItsSibling() {
    createCluster(3, 1);
    SimulatedDisk.Copy staleDisk = cluster.getDisk(3).copy();
    wipeAndStart(List.of(1, 2));
    runPrintedCommand(3);
    IntStream.range(0, 100).forEach(index -> cluster.callCatalog(new CreateTenant("t" + index)));
    ChangeId changeId = cluster.beginChange();
    cluster.events.runFor(1_000);
    List<Incarnation> lostLineage = cluster.findProcess(1).node.getCatalog().getIncarnations();
    SimulatedDisk.Copy siblingDisk = cluster.getDisk(1).copy();

    continueFromDisk(staleDisk);

    assertThat(cluster.callCatalog(new CreateTenant("later")).id())
        .isLessThan(changeId.lastObjectId());
    assertThat(cluster.findProcess(1).node.getCatalog().getIncarnations())
        .hasSize(1)
        .doesNotContainAnyElementsOf(lostLineage);
    assertFails(
        ErrorCode.CHANGE_EXPIRED,
        "remembered",
        () -> cluster.attemptChange(new RemoveTenant("later"), changeId));
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.kill(1);
      if (startCount == 0) {
        cluster.getDisk(1).restore(siblingDisk);
      }
      cluster.start(1);
      assertThatIllegalStateException()
          .isThrownBy(() -> cluster.events.runFor(10_000))
          .withMessageContaining("now belong to other objects");
    }
  }

  @Test
  void nodeOfASiblingIncarnationRejoinsIfNoneOfItsIdsIsReused() {
    createCluster(3, 1);
    SimulatedDisk.Copy staleDisk = cluster.getDisk(3).copy();
    wipeAndStart(List.of(1, 2));
    runPrintedCommand(3);
    deploy("lost");
    SimulatedDisk.Copy siblingDisk = cluster.getDisk(1).copy();
    cluster.events.runFor(2_000_000);
    continueFromDisk(staleDisk);

    cluster.kill(1);
    cluster.getDisk(1).restore(siblingDisk);
    cluster.start(1);

    cluster.waitUntilHealthy();
  }

  @Test
  void unreplicatedDeployOfACrashedLeaderDoesNotTakeAConfirmedVersionNumber() {
    // A deploy first commits a hold of its stream, so only some delays leave it on the leader
    // alone.
    for (long delayNanos = 0; delayNanos <= 20_000_000; delayNanos += 500_000) {
      checkVersionNumberAfterAnInterruptedDeploy(delayNanos);
    }
  }

  /** The leader's frames stop reaching its peers {@code delayNanos} after it gets the deploy. */
  private void checkVersionNumberAfterAnInterruptedDeploy(long delayNanos) {
    createCluster(3, 1);
    deploy("kept");
    cluster.events.runFor(1_000);
    int survivorId = cluster.getCatalogLeaderId();
    ChangeId changeId = cluster.beginChange();
    List<Integer> lostIds = Stream.of(1, 2, 3).filter(id -> id != survivorId).toList();
    lostIds.forEach(
        id -> cluster.events.schedule(delayNanos, () -> cluster.cutDirection(survivorId, id)));
    DeployModule unreplicated = new DeployModule("acme", "kept", "m", compileNextBinary(), false);
    var _ = cluster.submitChange(survivorId, Principal.OPERATOR, unreplicated, changeId);
    cluster.events.runFor(100);
    cluster.kill(survivorId);
    cluster.heal();
    ModuleDefinition.Version confirmed = deploy("kept").getCurrentVersion();

    wipeAndStart(lostIds, survivorId);
    runPrintedCommand(survivorId);

    ModuleDefinition module =
        cluster.callCatalog(new DescribeStream("acme", "kept")).modules().getFirst();
    assertThat(module.findVersion(confirmed.number()).orElse(confirmed).sha256())
        .as("binary of the confirmed version number, with a delay of %d ns", delayNanos)
        .isEqualTo(confirmed.sha256());
  }

  /** Accepts the loss of everything but {@code disk}, which is a copy of that of node 3. */
  private void continueFromDisk(SimulatedDisk.Copy disk) {
    cluster.kill(3);
    cluster.getDisk(3).restore(disk);
    wipeAndStart(List.of(1, 2), 3);
    runPrintedCommand(3);
  }

  private void createCluster(int nodeCount, int partitionCount) {
    cluster = TestCluster.createHealthy(nodeCount, partitionCount);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.events.runFor(3_000);
  }

  private void wipeAndStart(List<Integer> lostIds, int... stoppedIds) {
    lostIds.forEach(cluster::wipe);
    lostIds.forEach(cluster::start);
    IntStream.of(stoppedIds).forEach(cluster::start);
  }

  private void startWithQuarantinedData(int nodeId) {
    cluster.start(nodeId);
    cluster.findProcess(nodeId).hasQuarantinedData = true;
  }

  private ClusterStatus waitForLoss() {
    return cluster.waitUntil(it -> it.blockers().stream().anyMatch(Blocker::needsAcceptedLoss));
  }

  /** Runs it once, on {@code nodeId}, and waits until the cluster is healthy. */
  private void runPrintedCommand(int nodeId) {
    waitForLoss();
    cluster.events.runFor(3_000);
    String command = waitForLoss().blockers().getFirst().command();
    cluster.callNode(nodeId, new ProceedWithout(parseNodeIds(command), true));
    cluster.waitUntilHealthy();
  }

  private static List<Integer> parseNodeIds(String command) {
    return Stream.of(command.split(" "))
        .filter(it -> it.matches("\\d+"))
        .map(Integer::valueOf)
        .toList();
  }

  private List<Integer> getReplicaIds(int groupId) {
    return cluster.callNode(1, new GetRouting()).replicaIdsByGroup().get(groupId);
  }

  private List<Integer> getLearnerIds() {
    return cluster.waitUntil(_ -> true).members().stream()
        .filter(member -> !member.isCatalogVoter())
        .map(member -> member.spec().id())
        .toList();
  }

  /** Returns the revision, and the ids and the version number that some new objects get. */
  private List<Long> createObjects() {
    int tenantId = cluster.callCatalog(new CreateTenant("tenant-" + lastBinaryIndex)).id();
    String name = "stream-" + lastBinaryIndex;
    int moduleId = deploy(name).id();
    StreamDefinition stream = cluster.callCatalog(new DescribeStream("acme", name));
    int versionNumber = deploy("kept").getCurrentVersion().number();
    long revision =
        cluster.findProcess(cluster.getCatalogLeaderId()).node.findDefinitions().getRevision();
    return List.of(
        revision, (long) tenantId, (long) moduleId, (long) stream.id(), (long) versionNumber);
  }

  private ModuleDefinition deploy(String stream) {
    cluster.callCatalog(new DeployModule("acme", stream, "m", compileNextBinary(), false));
    return cluster.callCatalog(new DescribeStream("acme", stream)).modules().getFirst();
  }

  private byte[] compileNextBinary() {
    return TestCluster.compile(
        """
        (module (memory (export "memory") 1) (data (i32.const 0) "%d") (func (export "on_message")))
        """
            .formatted(++lastBinaryIndex));
  }

  private static void assertAllAbove(List<Long> counters, List<Long> earlierCounters) {
    for (int index = 0; index < counters.size(); index++) {
      assertThat(counters.get(index))
          .as("counter %d", index)
          .isGreaterThan(earlierCounters.get(index));
    }
  }

  private static Tuple createBlocker(int nodeId) {
    return tuple(nodeId, List.of(0, 1, 2), "pawl cluster proceed-without 1 2 --accept-data-loss");
  }
}
