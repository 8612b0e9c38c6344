package dev.pawl.storage;

import static dev.pawl.storage.DiskNode.SMALL_CONFIG;
import static dev.pawl.storage.TestNode.createEntry;
import static dev.pawl.storage.TestNode.describeEntries;
import static dev.pawl.storage.TestNode.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DiskSpaceTest {
  private static final int MIB = 1 << 20;
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path directory;
  private DiskNode node;

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void keepsUnreleasedEntriesThenFreesThem() {
    node = new DiskNode(directory, SMALL_CONFIG.withHistory(DAY, 0));
    List<LogEntry> entries = node.appendEntries(1, 1, 5000, 1000);
    node.syncLogs();
    node.restart();
    node.waitUntil(node.getLog(1)::isFlushNeeded);
    assertThat(describeEntries(node.readEntries(1, 1, 8 * MIB)))
        .isEqualTo(describeEntries(entries));

    node.getLog(1).release(5000);

    assertThat(node.getLog(1).isFlushNeeded()).isFalse();
    node.waitUntil(() -> getWalBytes() < 3 * MIB / 2 && node.getLog(1).getBaseIndex() > 0);
    assertThat(node.getLog(1).getBaseIndex()).isBetween(3900L, 4200L);
  }

  @Test
  void idleGroupPinsNoSegment() {
    node = new DiskNode(directory, SMALL_CONFIG.withHistory(DAY, 0));
    node.appendEntries(2, 7, 3, 10);
    node.getLog(2).saveHardState(encodeText("vote"));
    node.getLog(2).release(3);
    node.getLog(3).saveHardState(encodeText("only a vote"));
    appendAndRelease(5000);
    node.waitUntil(() -> getWalBytes() < 3 * MIB / 2);

    node.restart();

    assertThat(node.getLog(2).getBaseIndex()).isEqualTo(3);
    assertThat(node.getLog(2).getTerm(3)).isEqualTo(7);
    assertThat(node.getLog(2).getHardState()).isEqualTo(encodeText("vote"));
    assertThat(node.getLog(3).getHardState()).isEqualTo(encodeText("only a vote"));
  }

  @Test
  void retainsHistoryBelowBaseUpToItsBudget() {
    node = new DiskNode(directory, SMALL_CONFIG.withHistory(DAY, 3 * MIB));
    List<LogEntry> entries = appendAndRelease(8000);
    node.waitUntil(() -> getWalBytes() < 7 * MIB / 2);

    node.restart();

    // Sealed segments fill the budget to within one segment, and two are active or prepared.
    // The prepared one appears in the background, so both bounds are awaited.
    node.waitUntil(
        () -> {
          long sizeBytes = node.getFileBytes("wal", ".wal");
          return sizeBytes > 3 * MIB + (64 << 10) && sizeBytes <= 3 * MIB + 2 * (64 << 10);
        });
    List<LogEntry> history = node.readHistory(1, 8000);
    // Headers and padding take up to a quarter of these 64 KiB segments.
    assertThat(history.size() * 1020).isBetween(3 * MIB * 3 / 4, 3 * MIB + (64 << 10));
    assertThat(node.getLog(1).getBaseIndex()).isGreaterThan(6000);
    assertThat(describeEntries(history))
        .isEqualTo(describeEntries(entries.subList(8000 - history.size(), 8000)));
  }

  @Test
  void extendedRetentionKeepsReleasedEntriesReadableBeyondTheHistoryBudget() {
    node = new DiskNode(directory, SMALL_CONFIG.withHistory(DAY, 4 * MIB));
    node.getLog(1).setExtendedRetention(true);

    List<LogEntry> entries = appendAndRelease(7500);
    assertThat(describeEntries(node.readEntries(1, 1, 16 * MIB)))
        .isEqualTo(describeEntries(entries));

    node.getLog(1).setExtendedRetention(false);
    node.waitUntil(() -> node.getLog(1).getBaseIndex() > 6000 && getWalBytes() < 9 * MIB / 2);
  }

  @Test
  void syncThatWaitsForASegmentCompletesWhenThereIsSpace() {
    node = new DiskNode(directory, SMALL_CONFIG);
    node.freeBytes = 0;
    node.isAllocationRefused = true;
    List<LogEntry> entries = node.appendEntries(1, 1, 600, 1000);
    AtomicBoolean isDurable = new AtomicBoolean();
    node.getStorage().sync(() -> isDurable.set(true));
    node.waitUntil(() -> node.refusedAllocationCount.get() > 6);
    assertThat(isDurable).isFalse();

    node.freeBytes = DiskNode.VOLUME_BYTES;
    node.isAllocationRefused = false;

    node.waitUntil(isDurable::get);
    node.restart();
    assertThat(describeEntries(node.readEntries(1, 1, MIB))).isEqualTo(describeEntries(entries));
  }

  @Test
  void expiresSegmentsByAgeWithoutFurtherWrites() {
    node = new DiskNode(directory, SMALL_CONFIG.withHistory(Duration.ofMillis(200), 100 * MIB));
    node.appendEntries(1, 1, 300, 1000);
    node.syncLogs();
    node.waitUntil(node.getLog(1)::isFlushNeeded);
    node.getLog(1).release(300);
    // The active and the prepared segment remain.
    node.waitUntil(() -> node.listFiles("wal", ".wal").size() <= 2);
    assertThat(node.readHistory(1, 300)).hasSizeBetween(1, 65);
  }

  @Test
  void staggersFlushRequestsOverGroups() {
    node = new DiskNode(directory, SMALL_CONFIG);
    long requestCount = 0;
    while (requestCount == 0) {
      IntStream.range(0, 50).forEach(groupId -> node.appendEntries(groupId, 1, 1, 500));
      node.syncLogs();
      requestCount = IntStream.range(0, 50).filter(id -> node.getLog(id).isFlushNeeded()).count();
    }
    assertThat(requestCount).isLessThan(25);
  }

  @Test
  void deletesHistoryEarlyWhenVolumeFillsUp() {
    node = new DiskNode(directory, SMALL_CONFIG);
    appendAndRelease(5000);
    assertThat(node.readHistory(1, 5000)).hasSize(5000);

    node.freeBytes = DiskNode.VOLUME_BYTES / 7;

    node.waitUntil(() -> getWalBytes() < 3 * MIB / 2);
    assertThat(node.getStorage().hasFreeSpace()).isTrue();
  }

  @Test
  void startsOnFullVolumeAndResumesWhenThereIsSpace() {
    node = new DiskNode(directory, SMALL_CONFIG);
    node.appendEntries(1, 1, 300, 1000);
    node.syncLogs();
    node.freeBytes = 0;
    node.waitUntil(() -> !node.getStorage().hasFreeSpace());
    assertThat(directory.resolve("storage.reserve")).exists();

    node.restart();

    assertThat(directory.resolve("storage.reserve")).doesNotExist();
    assertThat(node.getStorage().hasFreeSpace()).isFalse();
    assertThat(node.readEntries(1, 1, MIB)).hasSize(300);
    List<String> events = new ArrayList<>();
    node.awaitCallback(
        onVisible ->
            node.getStore(1)
                .write(TestNode.createBatch("a", "1"), onVisible, () -> events.add("durable")));
    node.getStore(1).requestSync();
    node.freeBytes = DiskNode.VOLUME_BYTES;
    node.waitUntil(() -> node.getStorage().hasFreeSpace() && !events.isEmpty());
  }

  @Test
  void batchAndManifestThatWaitForSpaceCompleteWhenThereIsSome() {
    node = new DiskNode(directory, SMALL_CONFIG);
    node.writeDurably(2, TestNode.createBatch("other", "2"));
    List<String> events = new ArrayList<>();
    node.isAllocationRefused = true;
    node.getStore(1)
        .write(
            TestNode.createBatch("a", "1"),
            () -> events.add("visible"),
            () -> events.add("durable"));
    node.getStore(3).write(new WriteBatch(), () -> {}, () -> events.add("manifest"));
    node.getStore(3).requestSync();
    node.waitUntil(() -> node.refusedAllocationCount.get() > 20);
    assertThat(node.readRows(2)).containsOnlyKeys("other");
    assertThat(events).isEmpty();

    node.isAllocationRefused = false;

    node.waitUntil(() -> events.size() == 3);
    node.restart();
    assertThat(node.readRows(1)).containsOnlyKeys("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows", "range", "group", "install", "interrupted install"})
  void deletedRowsFreeDiskSpace(String deletion) {
    node = new DiskNode(directory, SMALL_CONFIG);
    WriteBatch batch = new WriteBatch();
    List<KeyValue> rows = new ArrayList<>();
    for (int index = 1000; index < 4000; index++) {
      rows.add(new KeyValue(encodeText("row" + index), createEntry(index, 1, 1000).payload()));
      batch.put(rows.getLast().key(), rows.getLast().value());
    }
    if (deletion.equals("interrupted install")) {
      node.awaitCallback(onWritten -> node.getStore(1).beginInstall().writeChunk(rows, onWritten));
    } else {
      node.writeDurably(1, batch);
    }
    node.writeDurably(2, TestNode.createBatch("kept", "1"));
    assertThat(node.getFileBytes("state", ".run")).isGreaterThan(2 * MIB);

    switch (deletion) {
      case "rows" -> {
        WriteBatch deletingBatch = new WriteBatch();
        rows.forEach(row -> deletingBatch.delete(row.key()));
        node.writeDurably(1, deletingBatch);
      }
      case "range" -> {
        WriteBatch deletingBatch = new WriteBatch();
        deletingBatch.deleteRange(KeyRange.ofPrefix(encodeText("row")));
        node.writeDurably(1, deletingBatch);
      }
      case "group" -> node.getStorage().deleteGroup(1);
      case "install" -> node.awaitCallback(node.getStore(1).beginInstall()::commit);
      default -> node.restart();
    }

    node.waitUntil(() -> node.getFileBytes("state", ".run") < MIB / 10);
    assertThat(node.readRows(2)).containsOnlyKeys("kept");
  }

  private List<LogEntry> appendAndRelease(int entryCount) {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < entryCount) {
      entries.addAll(node.appendEntries(1, 1, 100, 1000));
      node.syncLogs();
      node.getLog(1).release(entries.getLast().index());
    }
    return entries;
  }

  private long getWalBytes() {
    return node.getFileBytes("wal", "");
  }
}
