package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure relies on each WAL segment expiring within the history's age and the purge delay. */
class SegmentExpiryTest {
  private static final String PAYLOAD = "a payload that must expire";
  private static final StorageConfig CONFIG =
      new StorageConfig(Duration.ofSeconds(10), 4 << 20, 1 << 20, Duration.ofMinutes(1));

  private final SimulatedNode node = new SimulatedNode(1);

  @BeforeEach
  void writeSegmentsAndStop() {
    node.getDisk().setConfig(CONFIG);
    node.appendEntries(1, 1, 200, 1000);
    node.syncLogs();
    node.kill();
  }

  @Test
  void entryExpiresAfterARestart() {
    checkNewEntryExpires();
  }

  @Test
  void segmentThatIsTrimmedAfterARestartCountsWithItsNewSize() throws IOException {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), CONFIG.historyBytes()));
    node.appendEntries(1, 1, 1, 100);
    node.syncLogs();
    node.runFor(Duration.ofMinutes(1));
    node.kill();
    Path sealed = node.listFiles("data/wal", ".wal").reversed().get(2);
    assertThat(node.getDisk().createPlatform().files().tryAllocate(sealed, 0, 2 << 20)).isTrue();

    node.getStorage();
    node.runFor(Duration.ofSeconds(5));

    assertThat(node.getDisk().getStorage().getMetrics().walSizeBytes()).isLessThan(2 << 20);
  }

  @Test
  void entryExpiresAfterSegmentsWithAFutureModificationTime() throws IOException {
    setFutureModificationTimes();

    checkNewEntryExpires();
  }

  @Test
  void markerOfALostSegmentDoesNotBackdateItsReplacement() throws IOException {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), CONFIG.historyBytes()));
    Path last = node.listFiles("data/wal", ".wal").getLast();
    long lastNumber = Long.parseLong(last.getFileName().toString().replace(".wal", ""));
    long erasedMillis = node.getEpochMillis() - Duration.ofHours(23).toMillis();
    node.getDisk()
        .createPlatform()
        .files()
        .createFile(last.resolveSibling("backdate-" + (lastNumber + 1) + "-" + erasedMillis));
    node.appendEntries(2, 1, 10, 100);
    node.syncLogs();
    node.kill();

    node.getLog(1).release(200);
    node.getLog(2).release(10);
    node.runFor(Duration.ofHours(2));

    assertThat(node.readHistory(1, 200)).isEmpty();
    assertThat(node.readHistory(2, 10)).hasSize(10);
  }

  @Test
  void clockThatIsBrieflyBehindAtStartBackdatesNoSegment() throws IOException {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), CONFIG.historyBytes()));
    setFutureModificationTimes();

    node.getStorage();
    node.runFor(Duration.ofMinutes(15));

    Path segment = node.listFiles("data/wal", ".wal").getFirst();
    assertThat(node.getDisk().createPlatform().files().findAttributes(segment).modifiedMillis())
        .isGreaterThan(node.getEpochMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockThatIsAheadDeletesHistoryOnlyOnceThePeersAgree(boolean restarts) {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), CONFIG.historyBytes()));
    node.getLog(1).release(200);
    node.runFor(Duration.ofMinutes(1));

    node.setClockOffset(Duration.ofDays(2));
    for (int second = 0; second < 900; second++) {
      if (restarts && second % 300 == 0) {
        node.kill();
        node.getLog(1).release(200);
      }
      node.runFor(Duration.ofSeconds(1));
      node.getStorage().reportClockDisagreement();
    }
    assertThat(node.readHistory(1, 200)).hasSize(200);

    node.runFor(Duration.ofSeconds(10));
    assertThat(node.readHistory(1, 200)).isEmpty();
  }

  @Test
  void leaderWhoseClockIsBrieflyAheadDeletesNoHistory() {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), CONFIG.historyBytes()));
    node.setClockOffset(Duration.ofDays(3));
    node.getLog(1).release(200);

    for (int second = 0; second < 120; second++) {
      node.runFor(Duration.ofSeconds(1));
      // The confirmation delay of CONFIG is 3 s.
      Duration lag = Duration.ofDays(second % 11 < 3 ? 1 : 3);
      node.getStorage().reportLeaderTime(node.getEpochMillis() - lag.toMillis());
    }

    assertThat(node.readHistory(1, 200)).hasSize(200);
  }

  @Test
  void clockThatIsAheadDeletesNoCopiedHistoryWhileThePeersDisagree() {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofDays(1), CONFIG.historyBytes()));
    HistoryChunk chunk = exportFirstEntry();
    node.importHistory(1, new HistoryGap(2, 1), chunk);

    node.setClockOffset(Duration.ofDays(2));
    for (int second = 0; second < 900; second++) {
      node.runFor(Duration.ofSeconds(1));
      node.getStorage().reportClockDisagreement();
    }

    assertThat(node.listFiles("data/wal", ".history")).hasSize(1);
  }

  @Test
  void historyThatIsCopiedWhileTheClockIsAheadExpiresOnTime() {
    node.getDisk().setConfig(CONFIG.withHistory(Duration.ofMinutes(2), CONFIG.historyBytes()));
    HistoryChunk chunk = exportFirstEntry();

    node.setClockOffset(Duration.ofDays(30));
    node.importHistory(1, new HistoryGap(2, 1), chunk);
    assertThat(node.listFiles("data/wal", ".history")).hasSize(1);
    node.setClockOffset(Duration.ZERO);
    node.runFor(Duration.ofMinutes(3));

    assertThat(node.listFiles("data/wal", ".history")).isEmpty();
  }

  private HistoryChunk exportFirstEntry() {
    return node.exportHistory(1, new HistoryGap(2, 1), 1);
  }

  private void setFutureModificationTimes() throws IOException {
    for (Path segment : node.listFiles("data/wal", ".wal")) {
      node.getDisk()
          .createPlatform()
          .files()
          .setModifiedMillis(segment, node.getEpochMillis() + Duration.ofDays(1).toMillis());
    }
  }

  private void checkNewEntryExpires() {
    GroupLog log = node.getLog(1);
    log.append(
        new LogEntry(log.getLastIndex() + 1, 1, LogEntry.COMMAND, TestNode.encodeText(PAYLOAD)));
    node.syncLogs();
    assertThat(node.getDisk().searchFiles(PAYLOAD)).isNotEmpty();
    log.release(log.getLastIndex());

    node.runFor(CONFIG.historyAge().plus(CONFIG.purgeDelay()));

    assertThat(node.getDisk().searchFiles(PAYLOAD)).as("files with the expired payload").isEmpty();
  }
}
