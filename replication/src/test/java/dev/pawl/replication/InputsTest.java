package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.transport.Message.FetchResponse;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which follower is deferred, and how a leader gets the inputs that it lacks. The network omits
 * inputs as release 0.2.0 did, which also shows which entries have arrived after their commit.
 */
class InputsTest {
  private static final int ENTRY_COUNT = 30;

  private final TestCluster cluster = TestCluster.startPlacedGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private TestNode immediate;
  private TestNode deferred;

  @BeforeEach
  void findDeferredFollower() {
    cluster.network.setInputsOmitted(true);
    cluster.commitCommands(ENTRY_COUNT);
    cluster.runFor(300);
    boolean isSecondDeferred = countWholeEntries(cluster.getNode(2)) == 0;
    deferred = cluster.getNode(isSecondDeferred ? 2 : 3);
    immediate = cluster.getNode(isSecondDeferred ? 3 : 2);
  }

  @Test
  void everyReplicaStoresEveryInput() {
    cluster.network.setInputsOmitted(false);

    cluster.commitCommands(ENTRY_COUNT);
    cluster.runFor(300);

    assertThat(cluster.getNodes()).allMatch(node -> countWholeEntries(node) == ENTRY_COUNT);
  }

  @Test
  void deferredFollowerGetsOnlyCommittedEntriesAndAppliesThemWithoutInputs() {
    assertThat(countWholeEntries(leader)).isEqualTo(ENTRY_COUNT);
    assertThat(countWholeEntries(immediate)).isEqualTo(ENTRY_COUNT);
    assertThat(countWholeEntries(deferred)).isZero();
    assertThat(cluster.hasConverged(GROUP, cluster.getNodes())).isTrue();
  }

  @ParameterizedTest(name = "isLeaderDisk={0}")
  @ValueSource(booleans = {false, true})
  void hungDiskDelaysOneCommitByTheFallbackTimeout(boolean isLeaderDisk) {
    (isLeaderDisk ? leader : immediate).disk.setHung(true);

    assertThat(commitOneCommand()).isBetween(20L, 30L);
    assertThat(readLastEntries(deferred).getFirst().type()).isEqualTo(LogEntry.COMMAND);
    for (int i = 0; i < 20; i++) {
      cluster.runFor(20);
      assertThat(commitOneCommand()).isLessThan(15);
    }
  }

  @Test
  void closedConnectionEndsTheDeferralAtOnce() {
    immediate.kill();

    assertThat(commitOneCommand()).isLessThan(15);
  }

  @Test
  void followerThatIsSlowerByLessThanTheTimeoutIsDeferredAfterTheNextTrial() {
    immediate.disk.setExtraLatencyNanos(5 * EventQueue.NANOS_PER_MILLI);
    cluster.runFor(10_000);

    cluster.commitCommands(3 * ENTRY_COUNT);

    assertThat(countWholeEntries(immediate)).isZero();
  }

  @Test
  void equallySlowDisksDoNotEndTheDeferral() {
    cluster.getNodes().forEach(node -> node.disk.setHung(true));
    cluster.submit(GROUP, HashChainMachine::write);
    cluster.runFor(80);
    cluster.getNodes().forEach(node -> node.disk.setHung(false));
    cluster.runFor(300);

    assertThat(countWholeEntries(deferred)).isZero();
  }

  @Test
  void fallbackWaitsLongerIfTheDeferredFollowersDiskIsSlowToo() {
    deferred.disk.setExtraLatencyNanos(50 * EventQueue.NANOS_PER_MILLI);
    commitOneCommand();
    cluster.runFor(300);

    immediate.disk.setHung(true);
    cluster.submit(GROUP, HashChainMachine::write);
    cluster.runFor(60);
    immediate.disk.setHung(false);
    cluster.runFor(300);

    assertThat(countWholeEntries(deferred)).isZero();
  }

  @Test
  void replicaWithAnEmptyDiskGetsTheInputsInTheLeadersLog() {
    immediate.loseDisk(GROUP);
    cluster.waitUntil("the replica has recovered", () -> immediate.isNormal(GROUP));

    assertThat(countWholeEntries(immediate)).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void demotedReplicaCatchesUpWithInputs() {
    cluster.network.setInputsOmitted(false);
    immediate.kill();
    cluster.runFor(3_000);
    cluster.commitCommands(3);
    long index = leader.getStatus(GROUP).commitIndex();

    immediate.start();
    cluster.waitUntil("the replica has recovered", () -> immediate.isNormal(GROUP));

    assertThat(immediate.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
    assertThat(deferred.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  @ParameterizedTest(name = "isFormerLeaderDown={0}")
  @ValueSource(booleans = {false, true})
  void newLeaderFetchesInputsFromEitherCopy(boolean isFormerLeaderDown) {
    List<LogEntry> entries = handOverToDeferred();
    (isFormerLeaderDown ? leader : immediate).powerOff();

    assertThat(fetchPayloads(getPositions(entries)))
        .containsExactlyElementsOf(entries.stream().map(LogEntry::payload).toList());
  }

  @Test
  void fetchEndsAtAPositionThatNoReplicaHas() {
    List<LogPosition> positions = new ArrayList<>(getPositions(handOverToDeferred()));
    positions.set(20, new LogPosition(positions.get(20).term() + 1, positions.get(20).index()));

    assertThat(fetchPayloads(positions)).hasSize(20);
  }

  @Test
  void fetchReturnsNothingOnceBothCopiesAreLost() {
    List<LogPosition> positions = getPositions(handOverToDeferred());
    for (TestNode node : List.of(leader, immediate)) {
      node.loseDisk(GROUP);
      cluster.waitUntil("the replica has recovered", () -> node.isNormal(GROUP));
    }

    assertThat(fetchPayloads(positions)).isEmpty();
  }

  @Test
  void fetchEndsIfResponsiveFollowersNeverAnswerIt() {
    List<LogPosition> positions = getPositions(handOverToDeferred());
    cluster.network.hold(it -> it.getMessage() instanceof FetchResponse);

    assertThat(fetchPayloads(positions)).isEmpty();
  }

  /** Returns the last entries of the former leader. */
  private List<LogEntry> handOverToDeferred() {
    List<LogEntry> entries = readLastEntries(leader);
    assertThat(leader.getHost().transferLeadership(GROUP, deferred.id)).isTrue();
    cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));
    return entries;
  }

  private List<byte[]> fetchPayloads(List<LogPosition> positions) {
    List<byte[]> payloads = new ArrayList<>();
    AtomicBoolean isDone = new AtomicBoolean();
    Replica replica = deferred.getMachine(GROUP).getReplica();
    deferred.execute(() -> replica.fetchCommands(positions, payloads::add, () -> isDone.set(true)));
    cluster.waitUntil("the fetch ends", isDone::get);
    return payloads;
  }

  /** Returns the milliseconds until the acknowledgement. */
  private long commitOneCommand() {
    GroupChecker checker = cluster.getChecker(GROUP);
    long initialCount = checker.getAcknowledgementCount();
    cluster.submit(GROUP, HashChainMachine::write);
    return cluster.waitUntil("a commit", () -> checker.getAcknowledgementCount() > initialCount);
  }

  private static List<LogPosition> getPositions(List<LogEntry> entries) {
    return entries.stream().map(entry -> new LogPosition(entry.term(), entry.index())).toList();
  }

  private static long countWholeEntries(TestNode node) {
    return readLastEntries(node).stream().filter(it -> it.type() == LogEntry.COMMAND).count();
  }

  /** Returns the newest entry first. */
  private static List<LogEntry> readLastEntries(TestNode node) {
    long lastIndex = node.getStatus(GROUP).lastIndex();
    return LongStream.range(0, ENTRY_COUNT)
        .mapToObj(offset -> node.readEntry(GROUP, lastIndex - offset))
        .toList();
  }
}
