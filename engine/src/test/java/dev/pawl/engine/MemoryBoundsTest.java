package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.Limits;
import dev.pawl.replication.StateMachine;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What all partitions of a node hold together, as leaders and as followers. */
class MemoryBoundsTest {
  private static final int MIB = 1 << 20;
  private static final String LARGEST_OUTPUTS = "zeros " + MIB + "; zeros " + MIB;
  private static final int MARK_BYTES = 256 << 10;

  private final AtomicLong externalBytes = new AtomicLong();
  private NodeMemory memory;

  /**
   * A follower that applies the fixture's log on the fixture's loop, and flushes only on demand.
   */
  private static final class Follower {
    final FakeReplica replica = new FakeReplica();
    final StateMachine partition;
    final List<byte[]> log;

    Follower(PartitionFixture fixture, int partitionId) {
      this(fixture, partitionId, List.copyOf(fixture.replica.log));
    }

    Follower(PartitionFixture fixture, int partitionId, List<byte[]> leaderLog) {
      log = leaderLog;
      partition = fixture.engine.create(partitionId, replica);
      replica.runStoreCallbacks();
    }

    void applyUntilDelayed() {
      while (!isCaughtUp()
          && partition.apply(replica.log.size() + 1L, log.get(replica.log.size()))) {
        replica.log.add(log.get(replica.log.size()));
      }
    }

    void flushIfRequested() {
      if (replica.isFlushRequested) {
        replica.write(partition, replica.collect(partition));
      }
    }

    boolean isCaughtUp() {
      return replica.log.size() == log.size();
    }
  }

  @Test
  void followersThatCatchUpStayNearTheInstanceBudget() {
    PartitionFixture fixture = createFixture(MIB, 64 * MIB);
    createLargeInstances(fixture, 400);
    List<Follower> followers = createFollowers(fixture, 6);

    for (int turn = 0; turn < 500; turn++) {
      followers.forEach(Follower::applyUntilDelayed);
      fixture.engine.endTurn();
      assertThat(getInstanceBytes(fixture)).isLessThan(18 * MIB);
      followers.forEach(Follower::flushIfRequested);
    }

    assertThat(followers).allMatch(Follower::isCaughtUp);
  }

  @Test
  void anEntryCreatesABoundedSizeOfInstances() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    // Each tenant has its own fuel, so one turn runs all of these messages.
    IntStream.range(100, 400).forEach(fixture.catalog::resetModule);
    fixture.engine.setDefinitions(fixture.catalog);
    IntStream.range(100, 400)
        .forEach(streamId -> fixture.submit(streamId, "k", "size " + Limits.MAX_STATE_BYTES));
    fixture.runTurns(1);
    Follower follower = new Follower(fixture, 2);

    for (byte[] entry : follower.log) {
      long previousBytes = getInstanceBytes(fixture);
      assertThat(follower.partition.apply(follower.replica.propose(entry), entry)).isTrue();
      fixture.engine.endTurn();
      assertThat(getInstanceBytes(fixture) - previousBytes).isLessThan(5 * MIB);
    }
  }

  @Test
  void followersDoNotAllApplyLargeOutputsAtOnce() {
    PartitionFixture fixture = createFixture(MIB, 4 * MIB);
    fixture.send(1, "k", LARGEST_OUTPUTS);
    List<Follower> followers = createFollowers(fixture, 20);

    followers.forEach(Follower::applyUntilDelayed);

    assertThat(followers).filteredOn(Follower::isCaughtUp).hasSizeBetween(1, 8);
    for (int turn = 0; turn < 40; turn++) {
      followers.forEach(Follower::flushIfRequested);
      followers.forEach(Follower::applyUntilDelayed);
    }
    assertThat(followers).allMatch(Follower::isCaughtUp);
  }

  @Test
  void aLeaderWithNoOutputsWaitsWhileItsLoopIsFull() {
    PartitionFixture fixture = createFixture(MIB, 4 * MIB);
    fixture.send(1, "k", LARGEST_OUTPUTS);
    fixture.flush();
    List<Follower> followers = createFollowers(fixture, 20);
    followers.forEach(Follower::applyUntilDelayed);

    long requestId = fixture.submit(1, "k", LARGEST_OUTPUTS);
    fixture.runTurns(50);
    assertThat(fixture.getOutcome(requestId)).isEqualTo("PENDING");

    followers.forEach(Follower::flushIfRequested);
    assertThat(fixture.getOutcome(fixture.await(requestId))).isEqualTo("APPLIED");
  }

  @Test
  void aMessageWithLargeOutputsHoldsAPermitUntilTheyAreStored() {
    PartitionFixture fixture = createFixture(MIB, 64 * MIB);
    fixture.changeCatalog(catalog -> catalog.addModule(1, "second"));
    fixture.isFlushEnabled = false;
    Object otherLoop = new Object();
    assertThat(memory.getOutputPermits().tryAcquire(otherLoop)).isTrue();

    assertThat(fixture.send(1, "k", "emit small")).isEqualTo("APPLIED");
    long requestId = fixture.submit(1, "k", LARGEST_OUTPUTS);
    fixture.runTurns(50);
    assertThat(fixture.getOutcome(requestId)).isEqualTo("PENDING");

    memory.getOutputPermits().release(otherLoop);
    assertThat(fixture.getOutcome(fixture.await(requestId))).isEqualTo("APPLIED");
    assertThat(memory.getOutputPermits().tryAcquire(otherLoop)).isFalse();
    assertThat(fixture.replica.isFlushRequested).isTrue();
    fixture.flush();
    assertThat(memory.getOutputPermits().tryAcquire(otherLoop)).isTrue();
  }

  @Test
  void aFollowerKeepsNoReferenceToAppliedEntries() {
    PartitionFixture fixture = createFixture(MIB, 64 * MIB);
    fixture.send(1, "k", "append a; emit b");
    fixture.sendSequenced("k", 1, "write 0 c; emit d");
    fixture.call(new OpenSource(1, Sources.getNamedId("name"), 1, "name"));
    Follower follower = new Follower(fixture, 2);

    List<WeakReference<byte[]>> references = new ArrayList<>();
    follower.log.forEach(
        entry -> {
          byte[] copy = entry.clone();
          references.add(new WeakReference<>(copy));
          assertThat(follower.partition.apply(references.size(), copy)).isTrue();
        });
    System.gc();

    assertThat(references).allMatch(reference -> reference.refersTo(null));
    follower.partition.close();
  }

  @Test
  void aTenantGetsHalfOfThePartitionsMarks() {
    PartitionFixture fixture = createFixture(MIB, 64 * MIB);
    int expectedCount = MARK_BYTES / 32 * 3 / 4 / 2;
    IntStream.range(0, expectedCount).forEach(index -> fixture.call(createOpen(1, index)));
    fixture.flush();
    fixture.restart();

    assertThat(fixture.getError(createOpen(1, expectedCount))).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(fixture.send(1, "k", "append a"))
        .startsWith("QUOTA_EXCEEDED")
        .contains("memory-mib");
    // Existing sources, deletions and other tenants are still served.
    IntStream.range(0, expectedCount).forEach(index -> fixture.call(createOpen(1, index)));
    fixture.call(new DeleteSource(1, createOpen(1, 0).sourceId(), 1));
    fixture.call(createOpen(1, expectedCount));
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void forwardMarksTakeSpareMemoryAndNoRoomOfSources() {
    PartitionFixture fixture = createFixture(MIB, 64 * MIB);
    memory.addReplicas(MARK_BYTES / 256 - 1);
    int streamCount = 40;
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(streamCount));
    for (int index = 0; index < streamCount; index++) {
      assertThat(fixture.send(1, "k", "send stage-" + index + " d append x")).isEqualTo("APPLIED");
    }

    fixture.runFor(3_000);

    assertThat(fixture.getUsage().backlogBytes()).isZero();
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void otherResidentDataDisplacesCachedInstances() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    createLargeInstances(fixture, 400);
    assertThat(getInstanceBytes(fixture)).isGreaterThan(25 * MIB);

    externalBytes.set(memory.getInstanceBytes() - 10 * MIB);
    fixture.advanceMillis(1_000);

    assertThat(getInstanceBytes(fixture)).isBetween(6L * MIB, 10L * MIB);
    assertThat(fixture.getUsage().instanceCount()).isEqualTo(400);
  }

  @Test
  void theLargestTenantIsRefusedWhenDataThatCannotBeEvictedFillsTheHeap() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    createLargeInstances(fixture, 10);
    fixture.send(2, "k", "append a");

    externalBytes.set(memory.getInstanceBytes() - 64 * MIB);
    fixture.runTurns(1);
    assertThat(fixture.send(1, "k", "append a"))
        .startsWith("QUOTA_EXCEEDED")
        .contains("memory-mib");
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");

    externalBytes.set(0);
    fixture.runTurns(1);
    assertThat(fixture.send(1, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void aSourceCreatesNoStreamTableWhileItsTenantIsRefusedForMemory() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    fixture.call(createOpen(1, 0));
    externalBytes.set(1 << 30);
    fixture.runTurns(1);
    assertThat(fixture.send(1, "k", "append a")).startsWith("QUOTA_EXCEEDED");
    long freeBytes = memory.getInstanceBytes();

    assertThat(fixture.getError(createOpen(2, 0))).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(fixture.getError(new ClaimIdempotencyKey(2, 2, 1)))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    long epoch = 1 | Sources.OPEN_ON_DEMAND;
    long requestId = fixture.submit(2, Sources.getNamedId("log"), epoch, 0, "k", "append a");
    assertThat(fixture.getOutcome(fixture.await(requestId))).startsWith("QUOTA_EXCEEDED");
    assertThat(fixture.send(2, "k", "append a")).startsWith("QUOTA_EXCEEDED");
    assertThat(memory.getInstanceBytes()).as("free bytes after refusals").isEqualTo(freeBytes);
    // Stream 1 has a table, so its existing and new sources still open.
    fixture.call(createOpen(1, 0));
    fixture.call(createOpen(1, 1));

    externalBytes.set(0);
    fixture.runTurns(1);
    fixture.call(createOpen(2, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void streamTablesOfOneTenantDoNotRefuseAnother(boolean opensSources) {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    int streamCount = 200;
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(streamCount));
    fixture.send(2, "k", "size " + Limits.MAX_STATE_BYTES);
    externalBytes.set(memory.getInstanceBytes() - 128 * MIB - (64 << 10));
    fixture.runTurns(1);

    int refusalCount = 0;
    for (int index = 1; index <= streamCount; index++) {
      int streamId = FakeCatalog.LAST_STREAM_ID + index;
      try {
        if (opensSources) {
          fixture.call(createOpen(streamId, 0));
        } else if (fixture.send(streamId, "k", "append a").startsWith("QUOTA_EXCEEDED")) {
          refusalCount++;
        }
      } catch (PawlException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
        refusalCount++;
      }
      fixture.advanceMillis(1_000);
    }

    assertThat(refusalCount).isBetween(150, 190);
    assertThat(memory.getTenantLimitPermille()).isEqualTo(Long.MAX_VALUE);
    assertThat(fixture.send(2, "k", "size 1")).isEqualTo("APPLIED");
    assertThat(fixture.send(FakeCatalog.LAST_STREAM_ID + 1, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void streamTablesLeaveRoomForHttpConnections() {
    NodeMemory.Capacities capacities =
        new NodeMemory.Capacities(8 * MIB, 8 * MIB, MARK_BYTES, MIB, 64 * MIB, 1, MIB, 7 * MIB);
    PartitionFixture fixture =
        new PartitionFixture(
            () -> new EngineConfig(MIB, MIB, 1, new NodeMemory(capacities, () -> 0)));
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(5));

    for (int index = 1; index <= 4; index++) {
      fixture.call(createOpen(FakeCatalog.LAST_STREAM_ID + index, 0));
    }

    assertThat(fixture.getError(createOpen(FakeCatalog.LAST_STREAM_ID + 5, 0)))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
  }

  @Test
  void aTenantGetsNoSecondStreamTableWhileLargerOnesAreRefused() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(1));
    for (int index = 0; index < 10; index++) {
      fixture.send(2, "k" + index, "size 60000");
    }
    externalBytes.set(memory.getInstanceBytes() - 64 * MIB);
    fixture.runTurns(1);

    assertThat(fixture.send(1, "k", "append a")).isEqualTo("APPLIED");
    assertThat(fixture.send(FakeCatalog.LAST_STREAM_ID + 1, "k", "append a"))
        .startsWith("QUOTA_EXCEEDED")
        .contains("remove streams");
  }

  @Test
  void theTenantWithMostStreamTablesIsRefusedBeforeOneWithMoreData() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    int streamCount = 40;
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(streamCount));
    fixture.send(2, "k", "size 60000");
    for (int index = 1; index <= streamCount; index++) {
      fixture.call(createOpen(FakeCatalog.LAST_STREAM_ID + index, 0));
    }

    externalBytes.set(memory.getInstanceBytes() - 64 * MIB);
    fixture.runTurns(1);

    assertThat(fixture.send(1, "k", "append a")).startsWith("QUOTA_EXCEEDED");
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void theTablesOfStreamsAreChargedUntilTheReplicaCloses() {
    PartitionFixture fixture = createFixture(256 * MIB, 64 * MIB);
    long initialBytes = memory.getInstanceBytes();
    fillStreamTables(fixture);
    fixture.flush();
    fixture.advanceMillis(1_000);
    assertThat(initialBytes - memory.getInstanceBytes()).isBetween(100 * 1_500L, 100 * 2_500L);

    fixture.partition.close();
    assertThat(memory.getInstanceBytes()).isEqualTo(1 << 30);
  }

  @Test
  void followerWithLessMemoryThanItsLeaderStaysWithinIt() {
    PartitionFixture leader = createFixture(256 * MIB, 64 * MIB);
    NodeMemory smallMemory =
        new NodeMemory(
            new NodeMemory.Capacities(256 << 10, 256 << 10, MARK_BYTES, MIB, 64 * MIB, 1), () -> 0);
    PartitionFixture small =
        new PartitionFixture(() -> new EngineConfig(MIB, 64 * MIB, 1, smallMemory));
    Follower follower = new Follower(small, 2, leader.replica.log);
    List<String> outcomes = new ArrayList<>();

    for (int streamId = 100; streamId < 300; streamId++) {
      leader.catalog.resetModule(streamId);
      leader.engine.setDefinitions(leader.catalog);
      small.engine.setDefinitions(leader.catalog);
      outcomes.add(leader.send(streamId, "k", "emit x; timer 1 100000"));
      follower.applyUntilDelayed();
      small.engine.endTurn();
      leader.replica.memoryLimitPermille = smallMemory.getTenantLimitPermille();
      leader.runTurns(1);
    }

    assertThat(outcomes.getFirst()).isEqualTo("APPLIED");
    assertThat(outcomes.getLast()).startsWith("QUOTA_EXCEEDED").contains("memory-mib");
    // The last message that is admitted may overshoot by its stream's tables.
    assertThat(smallMemory.getInstanceBytes())
        .as("free bytes of the follower")
        .isGreaterThan(-4_096);
  }

  @Test
  void manyTenantsCannotEachQueueALargeMessage() {
    PartitionFixture fixture = createFixture(MIB, 64 * MIB);
    IntStream.range(100, 140).forEach(fixture.catalog::resetModule);
    fixture.engine.setDefinitions(fixture.catalog);
    fixture.replica.hasCapacity = false;

    IntStream.range(100, 140)
        .forEach(streamId -> fixture.submit(streamId, "k", "log " + "x".repeat(MIB - 4)));
    long smallRequestId = fixture.submit(1, "k", "append a");
    fixture.runTurns(1);

    assertThat(fixture.engine.getMetrics().getQueuedBytes().get()).isLessThan(10 * MIB);
    assertThat(fixture.getOutcome(smallRequestId)).isEqualTo("PENDING");
  }

  private PartitionFixture createFixture(int instanceBytes, int queueBytes) {
    NodeMemory.Capacities capacities =
        new NodeMemory.Capacities(1 << 30, 1 << 30, MARK_BYTES, 1 << 30, 1 << 30, 1);
    return new PartitionFixture(
        () -> {
          memory = new NodeMemory(capacities, externalBytes::get);
          return new EngineConfig(instanceBytes, queueBytes, 1, memory);
        });
  }

  private static void fillStreamTables(PartitionFixture fixture) {
    for (int streamId = 100; streamId < 200; streamId++) {
      fixture.catalog.resetModule(streamId);
      fixture.engine.setDefinitions(fixture.catalog);
      fixture.send(streamId, "k", "timer 1 60000; emit a");
    }
    fixture.runTurns(1);
  }

  private static OpenSource createOpen(int streamId, int sourceIndex) {
    return new OpenSource(streamId, Sources.getNamedId("source-" + sourceIndex), 1, null);
  }

  private static void createLargeInstances(PartitionFixture fixture, int instanceCount) {
    long requestId = 0;
    for (int index = 0; index < instanceCount; index++) {
      requestId = fixture.submit(1, "k" + index, "size " + Limits.MAX_STATE_BYTES);
    }
    assertThat(fixture.getOutcome(fixture.await(requestId))).isEqualTo("APPLIED");
  }

  private static List<Follower> createFollowers(PartitionFixture fixture, int followerCount) {
    return IntStream.range(0, followerCount)
        .mapToObj(index -> new Follower(fixture, 2 + index))
        .toList();
  }

  private static long getInstanceBytes(PartitionFixture fixture) {
    return fixture.engine.getMetrics().getInstanceMemoryBytes().get();
  }
}
