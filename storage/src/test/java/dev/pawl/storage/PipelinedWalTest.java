package dev.pawl.storage;

import static dev.pawl.storage.TestNode.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The WAL with several frames in flight: its recovery rules, its overlap and its pacing. */
class PipelinedWalTest {
  private static final int SEED_COUNT = 200;

  /** Makes a frame of two blocks, which the simulated disk overlaps with others. */
  private static final int LARGE_PAYLOAD_BYTES = 4200;

  private static final Duration SUBMISSION_INTERVAL = Duration.ofNanos(150_000);
  private static final Duration IDLE_DURATION = Duration.ofMillis(500);

  private final List<LogEntry> entries = new ArrayList<>();
  private SimulatedNode node;
  private int confirmedCount;

  /** Frames have one size, so a discarded frame starts where a later boot's frame would end. */
  @Test
  void powerLossKeepsConfirmedFramesAndNeverRevivesDiscardedOnes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createNode(seed);
      for (int term = 1; term <= 12; term++) {
        node.syncLogs();
        submitFrames(term, term % 2 == 1 ? 5 : 1);
        node.runFor(SUBMISSION_INTERVAL.multipliedBy(seed % 3));
        node.restart();
        checkRecoveredEntries();
      }
    }
  }

  @Test
  void failedSyncConfirmsNoFrameThatWasInFlightWithIt() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createNode(seed);
      submitFrames(1, 3);
      node.getDisk().failNextSync();
      assertThatThrownBy(() -> submitFrames(1, 100))
          .isInstanceOf(SimulatedNode.StoppedException.class);
      node.runFor(IDLE_DURATION);
      node.restart();
      checkRecoveredEntries();
    }
  }

  @Test
  void reportsDamageToAFrameThatALaterFrameConfirms() {
    createNode(1);
    submitFrames(1, 1);
    node.syncLogs();
    submitFrames(1, 1);
    node.syncLogs();
    node.restart();
    node.flipBit("data/wal", entries.getFirst().payload());
    assertThat(node.getDamagedFileCount()).isEqualTo(1);
  }

  @Test
  void reportsDamageBeforeTheTailMarkAlthoughTheNextFrameIsTorn() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createNode(seed);
      submitFrames(1, 3);
      node.runFor(IDLE_DURATION);
      submitFrames(1, 1);
      node.restart();
      node.flipBit("data/wal", entries.get(2).payload());
      assertThat(node.getDamagedFileCount()).as("seed %d", seed).isEqualTo(1);
    }
  }

  /** No rule can tell the two apart. Replication treats each restart as a possibly old disk. */
  @Test
  void treatsDamageToAFrameThatNoneConfirmsAsATornTail() {
    createNode(1);
    submitFrames(1, 1);
    node.syncLogs();
    node.restart();
    node.flipBit("data/wal", entries.getFirst().payload());
    assertThat(node.getLog(1).getLastIndex()).isZero();
    assertThat(node.getDamagedFileCount()).isZero();
  }

  @Test
  void reportsAMissingSegmentBeforeThePreparedOne() throws IOException {
    createNode(1);
    node.restart();
    List<Path> segments = node.listFiles("data/wal", ".wal");
    node.getDisk().createPlatform().files().delete(segments.get(segments.size() - 2));
    assertThat(node.getDamagedFileCount()).isEqualTo(1);
  }

  @Test
  void overlapsTheSyncsOfLargeFrames() {
    createNode(1);
    node.getDisk().setExtraLatencyNanos(Duration.ofMillis(50).toNanos());
    submitFrames(1, 4);
    node.runFor(Duration.ofMillis(75));
    assertThat(confirmedCount).isEqualTo(4);
  }

  @Test
  void framesDoNotOverlapWhileAFlushIsOverdue() {
    createNode(1);
    submitFrames(1, 300);
    node.runFor(IDLE_DURATION);
    assertThat(countOverlappingSyncs()).as("the count after a burst").isGreaterThan(1);

    submitFrames(1, 1000);
    node.runFor(IDLE_DURATION);
    assertThat(countOverlappingSyncs()).isEqualTo(1);

    node.getLog(1).release(entries.size());
    node.runFor(Duration.ofSeconds(2));
    assertThat(countOverlappingSyncs()).isGreaterThan(1);
  }

  /** Returns how many of 4 frames are confirmed within the time of one and a half syncs. */
  private int countOverlappingSyncs() {
    int startCount = confirmedCount;
    node.getDisk().setExtraLatencyNanos(Duration.ofMillis(50).toNanos());
    submitFrames(1, 4);
    node.runFor(Duration.ofMillis(75));
    int overlappingCount = confirmedCount - startCount;
    node.getDisk().setExtraLatencyNanos(0);
    node.runFor(IDLE_DURATION);
    return overlappingCount;
  }

  @Test
  void commitInANewSegmentTakesOneSync() {
    createNode(1);
    node.getDisk().setExtraLatencyNanos(Duration.ofMillis(20).toNanos());
    while (node.listFiles("data/wal", ".wal").size() < 6) {
      submitFrames(1, 1);
      node.runFor(Duration.ofMillis(30));
      assertThat(confirmedCount).isEqualTo(entries.size());
    }
  }

  @Test
  void spacesCommitsUnderLoadAndNotWhenIdle() {
    createNode(1, StorageConfig.DEFAULT);
    submitFrames(1, 1000);
    long startCount = getCommitCount();
    submitFrames(1, 1000);
    // 150 ms have 38 intervals of 4 ms, and each new segment adds a commit.
    assertThat(getCommitCount() - startCount).isBetween(30L, 45L);

    node.runFor(Duration.ofSeconds(2));
    node.appendEntries(1, 1, 2, 10);
    node.syncLogs();
    node.getDisk().setHung(true);
    submitFrames(1, 1);
    assertThat(node.getDisk().getStorage().getMetrics().pendingFsyncNanos()).isPositive();
  }

  private void createNode(long seed) {
    createNode(seed, StorageConfig.DEFAULT.withLogBytes(1 << 20));
  }

  private void createNode(long seed, StorageConfig config) {
    entries.clear();
    confirmedCount = 0;
    node = new SimulatedNode(seed);
    node.getDisk().setConfig(config);
    node.getLog(1);
    node.runFor(IDLE_DURATION);
  }

  private void submitFrames(long term, int frameCount) {
    for (int remaining = frameCount; remaining > 0; remaining--) {
      entries.addAll(node.appendEntries(1, term, 1, LARGE_PAYLOAD_BYTES));
      int entryCount = entries.size();
      node.getStorage().sync(() -> assertThat(++confirmedCount).isEqualTo(entryCount));
      node.runFor(SUBMISSION_INTERVAL);
    }
  }

  private void checkRecoveredEntries() {
    int recoveredCount = (int) node.getLog(1).getLastIndex();
    assertThat(node.getDamagedFileCount()).isZero();
    assertThat(recoveredCount).isBetween(confirmedCount, entries.size());
    entries.subList(recoveredCount, entries.size()).clear();
    confirmedCount = recoveredCount;
    assertThat(describeEntries(node.readHistory(1, recoveredCount)))
        .isEqualTo(describeEntries(entries));
  }

  private long getCommitCount() {
    return node.getDisk().getStorage().getMetrics().fsyncCount();
  }
}
