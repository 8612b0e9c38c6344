package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static dev.pawl.storage.TestNode.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.time.MonotonicTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulated volume has a reserve of 64 MiB, of which large runs leave 16 MiB. */
class FullVolumeTest {
  private static final int MIB = 1 << 20;
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimulatedNode node = new SimulatedNode(1);
  private final List<Integer> durableGroupIds = new ArrayList<>();

  @BeforeEach
  void startNode() {
    node.getStorage();
    node.runFor(SECOND);
  }

  @Test
  void intakeLeavesRoomForUnflushedChanges() {
    node.getDisk().setFreeBytes(200 * MIB);
    node.runFor(SECOND);
    node.getStore(1).setUnflushedBytes(100 * MIB);
    assertThat(node.getStorage().hasFreeSpace()).isTrue();
    node.getStore(2).setUnflushedBytes(40 * MIB);
    assertThat(node.getStorage().hasFreeSpace()).isFalse();
    node.getStorage().deleteGroup(1);
    assertThat(node.getStorage().hasFreeSpace()).isTrue();
  }

  @Test
  void segmentsFitTheReserveEvenIfTheLogBudgetExceedsTheVolume() {
    SimulatedNode busyNode = new SimulatedNode(1);
    busyNode.getDisk().setConfig(StorageConfig.DEFAULT.withLogBytes(8L << 30));

    busyNode.appendEntries(1, 1, 20, 1 << 20);
    busyNode.syncLogs();
    busyNode.runFor(SECOND);

    assertThat(busyNode.listFiles("data/wal", ".wal"))
        .allMatch(path -> busyNode.getDisk().readFile(path).length < 16 << 20);
  }

  @Test
  void entriesOnAFullVolumeDelayIntakeOnlyBriefly() {
    node.getDisk().setFreeBytes(0);
    node.runFor(SECOND);
    for (int count = 0; count < 100; count++) {
      node.getStorage().addIntakeBytes(100, Long.MAX_VALUE, MonotonicTime.readFrom(node));
    }

    node.runFor(SECOND);
    assertThat(node.getStorage().isIntakeRateExceeded(MonotonicTime.readFrom(node))).isTrue();
    node.runFor(SECOND.multipliedBy(7));
    assertThat(node.getStorage().isIntakeRateExceeded(MonotonicTime.readFrom(node))).isFalse();
  }

  @Test
  void deletionOfAFifthOfAGroupCommitsAndUnblocksLargeFlushes() {
    WriteBatch batch = new WriteBatch();
    for (int index = 1000; index < 2000; index++) {
      batch.put(encodeText((index < 1200 ? "deleted" : "kept") + index), new byte[10_000]);
    }
    node.writeDurably(3, batch);
    node.writeDurably(4, createBatch("key", "x".repeat(20 * MIB)));
    node.getDisk().setFreeBytes(14 * MIB);
    List.of(1, 2, 4).forEach(id -> write(id, createBatch("key", "x".repeat(19 * MIB))));
    node.runFor(SECOND);
    assertThat(durableGroupIds).isEmpty();

    node.appendEntries(3, 1, 200, 1000);
    node.syncLogs();
    node.getStorage().deleteGroup(4);
    node.runFor(SECOND);
    assertThat(durableGroupIds).doesNotContain(1, 2);
    WriteBatch deletion = new WriteBatch();
    deletion.deleteRange(KeyRange.ofPrefix(encodeText("deleted")));
    node.writeDurably(3, deletion);

    node.waitUntil(() -> durableGroupIds.contains(1) || durableGroupIds.contains(2));
    assertThat(node.readRows(3)).hasSize(800);
  }

  /** Each step is too large for an ordinary write: the waiting flush, then the merge's output. */
  @Test
  void deletionBehindAWaitingFlushFreesItsSpace() {
    node.writeDurably(1, createBatch("deleted", "x".repeat(20 * MIB), "kept", "x".repeat(MIB)));
    node.getDisk().setFreeBytes(16 * MIB);
    write(1, createBatch("waiting", "x".repeat(MIB)));
    node.runFor(SECOND);
    assertThat(durableGroupIds).isEmpty();

    node.getStore(1).expectDeletion();
    WriteBatch deletion = new WriteBatch();
    deletion.deleteRange(KeyRange.ofPrefix(encodeText("deleted")));
    write(1, deletion);

    node.waitUntil(() -> node.getDisk().getFreeBytes() > 32 * MIB);
    assertThat(node.readRows(1)).containsOnlyKeys("kept", "waiting");
  }

  @Test
  void smallerSnapshotBehindAWaitingFlushFreesItsSpace() {
    node.writeDurably(1, createBatch("old", "x".repeat(20 * MIB)));
    node.getDisk().setFreeBytes(16 * MIB);
    write(1, createBatch("waiting", "x".repeat(MIB)));

    node.getStore(1).expectDeletion();
    SnapshotStore.SnapshotSink sink = node.getStore(1).beginInstall();
    sink.writeChunk(List.of(new KeyValue(encodeText("new"), new byte[MIB])), () -> {});
    node.awaitCallback(sink::commit);

    node.waitUntil(() -> node.getDisk().getFreeBytes() > 32 * MIB);
    assertThat(node.readRows(1)).containsOnlyKeys("new");
  }

  @Test
  void snapshotsGrowOneAtATimeOnALowVolume() {
    node.getDisk().setFreeBytes(100 * MIB);
    node.runFor(SECOND);
    List<KeyValue> rows = List.of(new KeyValue(encodeText("new"), new byte[MIB]));
    SnapshotStore.SnapshotSink first = node.getStore(1).beginInstall();
    node.awaitCallback(onWritten -> first.writeChunk(rows, onWritten));

    node.getStore(2).beginInstall().writeChunk(rows, () -> durableGroupIds.add(2));
    node.runFor(SECOND);
    assertThat(durableGroupIds).isEmpty();

    node.awaitCallback(first::commit);
    node.waitUntil(() -> durableGroupIds.contains(2));
  }

  @Test
  void abortEndsASnapshotsWaitForSpace() {
    node.getDisk().setFreeBytes(16 * MIB);
    SnapshotStore.SnapshotSink sink = node.getStore(1).beginInstall();
    sink.writeChunk(List.of(new KeyValue(encodeText("new"), new byte[MIB])), () -> {});
    node.runFor(SECOND);

    sink.abort();
    assertThat(node.readRows(1)).isEmpty();
  }

  @Test
  void groupsThatWaitForMergesHoldNoWriteThread() {
    node.getDisk().setFreeBytes(16 * MIB);
    for (int index = 0; index < 33; index++) {
      write(1, createBatch("key" + index, "x".repeat(100_000)));
      write(2, createBatch("key" + index, "x".repeat(100_000)));
    }
    node.runFor(SECOND.multipliedBy(5));
    node.writeDurably(3, createBatch("key", "value"));
    assertThat(durableGroupIds).hasSize(64);

    node.getDisk().setFull(false);
    node.waitUntil(() -> durableGroupIds.size() == 66);
  }

  @Test
  void waitsWhenNotEvenAnEmptyFileFits() {
    node.getDisk().setFreeBytes(0);
    node.runFor(SECOND); // The deletion of history frees a few blocks.
    node.getDisk().setFreeBytes(0);
    write(1, createBatch("key", "value"));
    node.runFor(SECOND);
    assertThat(durableGroupIds).isEmpty();

    node.getDisk().setFull(false);
    node.waitUntil(() -> durableGroupIds.contains(1));
  }

  private void write(int groupId, WriteBatch batch) {
    node.getStore(groupId).write(batch, () -> {}, () -> durableGroupIds.add(groupId));
    node.getStore(groupId).requestSync();
  }
}
