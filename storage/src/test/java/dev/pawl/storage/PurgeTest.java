package dev.pawl.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.node.NodeStorage;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches all files of a simulated disk for erased data. */
@Tag("slow")
class PurgeTest {
  private static final String SECRET = "erased-secret";
  private static final Duration HISTORY_AGE = Duration.ofHours(1);
  private static final Duration PURGE_DELAY = StorageConfig.DEFAULT.purgeDelay();

  private final SimulatedNode node = new SimulatedNode(1);

  @BeforeEach
  void setHistoryAge() {
    node.getDisk().setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(HISTORY_AGE, 4 << 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleNodeMeetsTheDeadlineAndKeepsItsHistoryUntilThen(boolean restarts) {
    appendReleased(1, SECRET);
    putRow(1, "kept", "value");
    putRow(1, SECRET, SECRET);
    eraseRow(1, node.getEpochMillis());
    for (int quarter = 0; quarter < 4; quarter++) {
      if (restarts) {
        restart();
      }
      node.runFor(HISTORY_AGE.dividedBy(4).minusSeconds(10));
    }
    assertThat(searchFiles()).singleElement().asString().endsWith(".wal");

    node.runFor(PURGE_DELAY);
    assertThat(searchFiles()).isEmpty();
    restart();
    assertThat(node.getDisk().searchFiles("keptvalue")).hasSize(1);
    assertThat(node.getDamagedFileCount()).isZero();
  }

  @Test
  void rowPurgeRemovesDeletedRowsAndKeepsHistory() {
    putRow(1, "large", "x".repeat(1 << 20));
    putRow(1, SECRET, SECRET);
    node.runFor(HISTORY_AGE);
    appendReleased(1, "kept-entry");
    WriteBatch batch = new WriteBatch();
    batch.delete(SECRET.getBytes(UTF_8));
    batch.requestRowPurge(0);
    writeDurably(1, batch);

    node.runFor(PURGE_DELAY);

    assertThat(searchFiles()).isEmpty();
    assertThat(node.getDisk().searchFiles("kept-entry")).hasSize(1);
  }

  @Test
  void nodeThatWasDownErasesWhenItReturns() {
    appendReleased(1, SECRET);
    putRow(1, SECRET, SECRET);
    long erasedMillis = node.getEpochMillis();
    node.kill();
    node.runFor(HISTORY_AGE.multipliedBy(2));

    appendReleased(1, SECRET);
    eraseRow(1, erasedMillis);
    restart();
    node.runFor(PURGE_DELAY);
    assertThat(searchFiles()).isEmpty();
  }

  @Test
  void entriesOfACatchUpExpireByTheOriginalDeadlineAcrossARestart() {
    node.runFor(HISTORY_AGE.dividedBy(2));
    appendReleased(1, SECRET);
    eraseRow(1, 0);
    restart();
    node.runFor(HISTORY_AGE.dividedBy(2).plus(PURGE_DELAY).minusSeconds(10));
    assertThat(searchFiles()).isEmpty();
  }

  @Test
  void entriesOfACatchUpExpireByTheOriginalDeadlineIfManySegmentsPrecedeAPowerLoss() {
    node.runFor(HISTORY_AGE.dividedBy(2));
    for (int count = 0; count < 100; count++) {
      appendReleased(1, SECRET.repeat(1_000));
    }
    node.runFor(Duration.ofSeconds(1));
    node.getDisk().setExtraLatencyNanos(Duration.ofMillis(20).toNanos());
    WriteBatch batch = new WriteBatch();
    batch.delete(SECRET.getBytes(UTF_8));
    batch.requestPurge(0);
    node.writeDurably(1, batch);
    restart();

    node.runFor(HISTORY_AGE.dividedBy(2).plus(PURGE_DELAY).minusSeconds(10));

    assertThat(searchFiles()).isEmpty();
  }

  @Test
  void replicaThatMovedAwayDuringAnOutageLeavesNothing() {
    appendReleased(1, SECRET);
    putRow(1, SECRET, SECRET);
    node.kill();
    node.runFor(HISTORY_AGE);

    node.getStorage().deleteGroup(1);
    node.runFor(PURGE_DELAY);
    assertThat(searchFiles()).isEmpty();
  }

  @Test
  void stalledGroupPinsNoExpiredSegment() {
    node.appendEntries(2, 1, 3, 100);
    appendReleased(1, SECRET);
    node.runFor(HISTORY_AGE.plus(PURGE_DELAY));
    assertThat(searchFiles()).isEmpty();
    node.restart();
    assertThat(node.readEntries(2, 1, 1 << 20)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 15", "5, 0"})
  void recycledSegmentsLoseTheirOldContent(int historyMinutes, int entriesPerSecond) {
    Duration historyAge = Duration.ofMinutes(historyMinutes);
    node.getDisk().setConfig(new StorageConfig(historyAge, 16 << 20, 16 << 20));
    for (int count = 0; count < 100; count++) {
      appendReleased(1, SECRET.repeat(2_000));
    }
    for (int second = 0; second < historyAge.plus(PURGE_DELAY).toSeconds(); second++) {
      for (int count = 0; count < entriesPerSecond; count++) {
        appendReleased(1, "other");
      }
      node.runFor(Duration.ofSeconds(1));
    }
    assertThat(searchFiles()).isEmpty();
  }

  /** Smaller entries end closer to a segment's limit, and so overwrite less of the old file. */
  @Test
  void segmentsThatAreReusedAtOnceKeepNoOldTail() {
    node.getDisk().setConfig(new StorageConfig(Duration.ZERO, 0, 128 << 20));
    for (int count = 0; count < 3_000; count++) {
      appendReleased(1, count < 300 ? SECRET.repeat(1_000) : "other");
      node.runFor(Duration.ofMillis(10));
    }
    assertThat(searchFiles()).isEmpty();
  }

  @Test
  void runOfAnotherGroupLosesTheOldContentOfItsFile() {
    putRow(3, "large", "x".repeat(1 << 20));
    putRow(1, SECRET, SECRET.repeat(4_000));
    node.getStorage().deleteGroup(1);
    node.runFor(Duration.ofSeconds(1));
    putRow(2, "kept", "value".repeat(8_000));
    assertThat(searchFiles()).hasSize(1).isEqualTo(node.getDisk().searchFiles("keptvalue"));

    node.runFor(PURGE_DELAY);
    assertThat(searchFiles()).isEmpty();
    restart();
    assertThat(node.getDamagedFileCount()).isZero();
  }

  @Test
  void erasuresShareOneRewriteOfTheirGroup() {
    putRow(1, "large", "x".repeat(1 << 20));
    for (int count = 0; count < 20; count++) {
      putRow(1, SECRET, SECRET);
      eraseRow(1, node.getEpochMillis());
      node.runFor(Duration.ofMinutes(1));
    }
    node.runFor(HISTORY_AGE);
    assertThat(searchFiles()).isEmpty();
    assertThat(node.getDisk().getStorage().getMetrics().storeWrittenBytes()).isLessThan(3 << 20);
  }

  @Test
  void damagedDataExpiresOnlyOnceNoReplicaWaitsForIt() {
    putRow(1, "key", SECRET);
    node.kill();
    Path run = searchFiles().getFirst();
    node.getDisk()
        .flipBit(run, new String(node.getDisk().readFile(run), ISO_8859_1).lastIndexOf("key"));
    NodeStorage storage = node.getDisk().getStorage();
    node.runFor(HISTORY_AGE.multipliedBy(2));

    for (int minute = 0; minute < HISTORY_AGE.plus(PURGE_DELAY).toMinutes(); minute++) {
      if (minute == HISTORY_AGE.toMinutes()) {
        assertThat(searchFiles()).singleElement().asString().contains("damaged-1");
      }
      storage.expireQuarantinedData();
      node.runFor(Duration.ofMinutes(1));
    }
    assertThat(searchFiles()).isEmpty();
    assertThat(storage.isQuarantineEmpty()).isTrue();
  }

  private List<Path> searchFiles() {
    return node.getDisk().searchFiles(SECRET);
  }

  private void restart() {
    node.restart();
    node.getLog(1).release(node.getLog(1).getLastIndex());
  }

  private void appendReleased(int groupId, String payload) {
    GroupLog log = node.getLog(groupId);
    log.append(new LogEntry(log.getLastIndex() + 1, 1, LogEntry.COMMAND, payload.getBytes(UTF_8)));
    node.syncLogs();
    log.release(log.getLastIndex());
  }

  private void putRow(int groupId, String key, String value) {
    WriteBatch batch = new WriteBatch();
    batch.put(key.getBytes(UTF_8), value.getBytes(UTF_8));
    writeDurably(groupId, batch);
  }

  private void eraseRow(int groupId, long erasedMillis) {
    WriteBatch batch = new WriteBatch();
    batch.delete(SECRET.getBytes(UTF_8));
    batch.requestPurge(erasedMillis);
    writeDurably(groupId, batch);
  }

  private void writeDurably(int groupId, WriteBatch batch) {
    AtomicBoolean isDurable = new AtomicBoolean();
    node.getStorage().openStore(groupId).write(batch, () -> {}, () -> isDurable.set(true));
    node.waitUntil(isDurable::get);
  }
}
