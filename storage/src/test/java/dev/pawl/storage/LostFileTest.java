package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.NoSpaceException;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One file is missing, unreadable or damaged. The node runs on, and loses only that file's data.
 */
class LostFileTest {
  private static final int ENTRY_COUNT = 2000;
  private static final int PAYLOAD_BYTES = 1000;
  private static final StorageConfig CONFIG =
      new StorageConfig(Duration.ofDays(1), 4 << 20, 1 << 20);
  private static final Map<String, String> ROWS = Map.of("key", "value");

  private final SimulatedNode node = new SimulatedNode(1);

  @BeforeEach
  void writeTwoGroups() {
    node.getDisk().setConfig(CONFIG);
    node.appendEntries(2, 1, 1, PAYLOAD_BYTES);
    node.writeDurably(1, createBatch("key", "value"));
    node.writeDurably(2, createBatch("key", "value"));
    node.getLog(2).release(1);
    appendAndReleaseEntries();
  }

  @ParameterizedTest
  @ValueSource(strings = {".wal", ".spare"})
  void runsOnWithoutAFileThatHoldsNoData(String suffix) throws IOException {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), 0));
    node.restart();
    node.getLog(1).release(ENTRY_COUNT);
    node.runFor(Duration.ofSeconds(1));
    // The last segment is the prepared one.
    deleteFile(node.listFiles("data/wal", suffix).getLast());

    assertThatCode(this::appendAndReleaseEntries).doesNotThrowAnyException();

    node.restart();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(2 * ENTRY_COUNT);
  }

  /** A snapshot is written in steps, so the test can delete its file between any two. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsARunWhoseFileIsDeletedWhileItIsWritten(int chunkCountAtDeletion) throws IOException {
    List<Path> oldFiles = node.listFiles("data/state", ".run");
    SnapshotStore.SnapshotSink sink = node.getStore(2).beginInstall();
    Map<String, String> expectedRows = new HashMap<>();
    for (int count = 1; count <= 3; count++) {
      String key = "key" + count;
      String value = Integer.toString(count).repeat(262_200);
      expectedRows.put(key, value);
      List<KeyValue> chunk = List.of(new KeyValue(key.getBytes(UTF_8), value.getBytes(UTF_8)));
      node.awaitCallback(onWritten -> sink.writeChunk(chunk, onWritten));
      if (count == chunkCountAtDeletion) {
        deleteFile(node.listFiles("data/state", ".run").get(oldFiles.size()));
      }
    }
    node.awaitCallback(sink::commit);
    node.restart();

    assertThat(node.readRows(2)).isEqualTo(expectedRows);
  }

  @Test
  void reportsAMissingHistorySegmentAndKeepsOlderOnes() throws IOException {
    node.kill();
    List<Path> segments = node.listFiles("data/wal", ".wal");
    deleteFile(segments.get(5));

    assertThat(node.visitHistory(1, ENTRY_COUNT, 0).damage).as("reported damage").isNotNull();

    assertThat(node.getDamagedFileCount()).isEqualTo(1);
    assertThat(node.listFiles("data/wal", ".wal")).containsAll(segments.subList(0, 5));
  }

  @Test
  void startsWithAnUnreadableRunAndEmptiesOnlyItsGroup() {
    node.kill();
    node.getDisk()
        .failNextReads(node.listFiles("data/state", ".run").getFirst(), Integer.MAX_VALUE);

    assertThatCode(node::getStorage).doesNotThrowAnyException();

    assertThat(node.getStorage().getRecoveredGroupIds()).containsExactly(2);
    assertThat(node.readRows(2)).isEqualTo(ROWS);
  }

  @Test
  void quarantineOnAFullVolumeWaitsForSpace() {
    node.getDisk().setFreeBytes(0);

    node.getLog(2).reportMissingEntries(1, 1);
    assertThatCode(() -> node.runFor(Duration.ofSeconds(1))).doesNotThrowAnyException();

    node.getDisk().setFull(false);
    node.waitUntil(() -> !node.damagedGroupIds.isEmpty());
    assertThat(node.readRows(1)).isEqualTo(ROWS);
  }

  @Test
  void keepsItsGroupsAfterOneFlippedBitInTheManifest() {
    node.kill();
    node.getDisk().flipBit(node.listFiles("data/state", "MANIFEST").getFirst(), 30);

    assertThat(node.getStorage().getRecoveredGroupIds())
        .as("recovered groups")
        .containsExactlyInAnyOrder(1, 2);

    assertThat(node.getLog(1).getLastIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(node.readRows(1)).isEqualTo(ROWS);
    assertThat(node.readRows(2)).isEqualTo(ROWS);
  }

  @Test
  void reportsTheOldestSegmentIfItIsMissing() throws IOException {
    node.kill();
    deleteFile(node.listFiles("data/wal", ".wal").getFirst());

    assertThat(node.getDamagedFileCount()).isEqualTo(1);
  }

  @Test
  void runsOnWithoutItsActiveSegment() throws IOException {
    node.restart();
    node.getLog(1).release(ENTRY_COUNT);
    node.runFor(Duration.ofSeconds(1));
    deleteFile(node.listFiles("data/wal", ".wal").reversed().get(1));

    appendAndReleaseEntries();

    assertThat(node.getDamagedFileCount()).isEqualTo(1);
    node.restart();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(2 * ENTRY_COUNT);
    assertThat(node.readRows(2)).isEqualTo(ROWS);
  }

  @Test
  void reportsAMissingFileOfCopiedHistory() throws IOException {
    List<Path> files = importThreeChunks();

    node.kill();
    deleteFile(files.get(1));
    HistoryCollector history = node.visitHistory(3, 4, 0);

    assertThat(node.getDamagedFileCount()).as("damaged files").isEqualTo(1);
    assertThat(history.damage).isNotNull();
  }

  @Test
  void scrubberReportsAFlippedBitInCopiedHistoryOnce() {
    node.getDisk().flipBit(importThreeChunks().getFirst(), 100);

    node.runFor(Duration.ofMinutes(3));

    assertThat(node.getDamagedFileCount()).isEqualTo(1);
  }

  private List<Path> importThreeChunks() {
    SimulatedNode source = new SimulatedNode(2);
    List<LogEntry> entries = source.appendEntries(3, 1, 4, PAYLOAD_BYTES);
    source.syncLogs();
    node.getLog(3).reset(3, 1);
    node.getLog(3).append(entries.getLast());
    node.syncLogs();
    for (LogEntry successor : entries.subList(1, 4).reversed()) {
      HistoryGap gap = new HistoryGap(successor.index(), successor.term());
      node.importHistory(3, gap, source.exportHistory(3, gap, 1));
    }
    node.restart();
    assertThat(node.readHistory(3, 4)).hasSize(4);
    List<Path> files = node.listFiles("data/wal", ".history");
    assertThat(files).hasSize(3);
    return files;
  }

  @Test
  void damagedLastFrameOfACrashedNodeLeavesOlderDataAndMarksEveryLog() {
    LogEntry entry = node.appendEntries(1, 1, 1, PAYLOAD_BYTES).getFirst();
    node.syncLogs();
    node.runFor(Duration.ofSeconds(1));
    node.kill();

    node.flipBit("data/wal", entry.payload());

    assertThat(node.getStorage().getRecoveredGroupIds()).as("groups after the crash").contains(2);
    assertThat(node.readRows(2)).isEqualTo(ROWS);
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(node.listFiles("damaged-1", ".wal")).hasSize(2);

    node.restart();
    assertThat(node.getLog(2).hasLostCommits()).isTrue();
    node.getLog(2).saveHardState(new byte[] {1});
    node.syncLogs();
    node.restart();
    assertThat(node.getLog(1).hasLostCommits()).isTrue();
    assertThat(node.getLog(2).hasLostCommits()).isFalse();
  }

  @Test
  void missingActiveSegmentMarksEveryLogEvenIfTheNextStartCrashes() throws IOException {
    node.kill();
    deleteFile(node.listFiles("data/wal", ".wal").reversed().get(1));

    node.getStorage();
    node.kill();

    assertThat(node.getLog(2).hasLostCommits()).isTrue();
    assertThat(node.readRows(2)).isEqualTo(ROWS);
  }

  @Test
  void unreadableActiveSegmentMovesToTheQuarantine() {
    node.kill();
    Path segment = node.listFiles("data/wal", ".wal").reversed().get(1);
    byte[] content = node.getDisk().readFile(segment);
    node.getDisk().failNextReads(segment, Integer.MAX_VALUE);

    assertThat(node.getLog(2).hasLostCommits()).isTrue();

    assertThat(node.listFiles("damaged-1", ".wal"))
        .anyMatch(path -> Arrays.equals(node.getDisk().readFile(path), content));
  }

  @Test
  void startFailsUntilTheCopyOfADamagedSegmentFits() throws IOException {
    LogEntry entry = node.appendEntries(1, 1, 1, PAYLOAD_BYTES).getFirst();
    node.syncLogs();
    node.runFor(Duration.ofSeconds(1));
    node.kill();
    node.flipBit("data/wal", entry.payload());

    deleteFile(SimulatedDisk.DIRECTORY.resolve("storage.reserve"));
    node.getDisk().setFreeBytes(FileSystem.BLOCK_BYTES);
    assertThatThrownBy(node::getStorage).hasRootCauseInstanceOf(NoSpaceException.class);

    node.getDisk().setFreeBytes(1L << 30);
    assertThat(node.getLog(2).hasLostCommits()).isTrue();
    assertThat(node.listFiles("damaged-1", ".wal")).hasSize(2);
  }

  @Test
  void formatMarkerExcludesOlderReleasesUntilEveryGroupHasSavedItsHardState() throws IOException {
    Path marker = SimulatedDisk.DIRECTORY.resolve("data/format-2-lost-commits");
    node.kill();
    deleteFile(node.listFiles("data/wal", ".wal").reversed().get(1));
    node.getStorage();

    for (int groupId = 1; groupId <= 2; groupId++) {
      node.restart();
      assertThat(node.listFiles("data", "")).contains(marker);
      node.getLog(groupId).saveHardState(new byte[] {1});
      node.syncLogs();
      node.runFor(Duration.ofSeconds(1));
    }

    assertThat(node.listFiles("data", "")).doesNotContain(marker);
  }

  @Test
  void damageToACommitJustBeforeACrashIsReported() {
    LogEntry entry = node.appendEntries(1, 1, 1, PAYLOAD_BYTES).getFirst();
    node.awaitCallback(node.getStorage()::syncAndConfirm);
    node.restart();

    node.flipBit("data/wal", entry.payload());

    assertThat(node.getLog(1).hasLostCommits()).as("loss of a synced entry is reported").isTrue();
  }

  private void appendAndReleaseEntries() {
    node.appendEntries(1, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    node.syncLogs();
    node.getLog(1).release(node.getLog(1).getLastIndex());
    node.runFor(Duration.ofSeconds(1));
  }

  private void deleteFile(Path file) throws IOException {
    node.getDisk().createPlatform().files().delete(file);
  }
}
