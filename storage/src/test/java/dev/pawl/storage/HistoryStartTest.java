package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** No entry that was proposed after the reported start of a history is missing. */
class HistoryStartTest {
  private static final StorageConfig CONFIG =
      new StorageConfig(Duration.ofHours(1), 2 << 20, 256 << 10, Duration.ofMinutes(1));
  private static final int GROUP = 1;
  private static final int OTHER_GROUP = 2;
  private static final int ENTRY_BYTES = 10_000;

  private final TreeMap<Long, Long> proposalMillisByIndex = new TreeMap<>();
  private final SimulatedNode node = new SimulatedNode(1);
  private long leaderLeadMillis;

  @BeforeEach
  void startNode() {
    node.getDisk().setConfig(CONFIG);
    node.runFor(Duration.ofSeconds(1));
  }

  @Test
  void chunkThatOutlastsLaterSegmentsIsNoWholeHistory() {
    skipEntries(3);
    appendEntries(GROUP, 50);
    copyNewestGap(3, node.getEpochMillis());

    while (node.readHistory(GROUP, 4).size() == 4) {
      appendEntries(OTHER_GROUP, 10);
    }

    assertThat(node.listFiles("data/wal", ".history")).hasSize(1);
    checkStart();
  }

  @Test
  void chunkIsDeletedBeforeNewerSegments() {
    appendEntries(OTHER_GROUP, 30);
    skipEntries(100);
    long skippedMillis = node.getEpochMillis();
    appendEntries(GROUP, 50);
    copyNewestGap(100, skippedMillis);
    node.getDisk().setConfig(CONFIG.withHistory(CONFIG.historyAge(), 1 << 20));

    node.restart();
    node.getLog(GROUP).release(150);
    node.runFor(Duration.ofSeconds(5));

    assertThat(node.readHistory(GROUP, 150)).hasSize(50);
  }

  @Test
  void backdatedSegmentsDoNotMoveTheStartBack() throws IOException {
    appendEntries(GROUP, 50);
    backdateSegments(Duration.ofMinutes(59));
    appendEntries(GROUP, 50);

    node.runFor(Duration.ofMinutes(2));

    assertThat(node.readHistory(GROUP, 100)).hasSizeLessThan(60);
    checkStart();
    node.restart();
    checkStart();
  }

  @Test
  void backdatedChunkDoesNotMoveTheStartBack() {
    skipEntries(10);
    appendEntries(GROUP, 1);

    copyNewestGap(5, 1);

    checkStart();
  }

  @Test
  void damageBesideAGapIsNoWholeHistory() {
    skipEntries(10);
    appendEntries(GROUP, 1);

    node.flipBit("data/wal", createEntry(11).payload());

    checkStart();
  }

  /** The leader's clock is ahead of this node's, within the tolerated skew or far beyond it. */
  @ParameterizedTest
  @CsvSource({"3000, false", "3000, true", "3600000, false", "3600000, true"})
  void startIsInTheTimeOfTheEntries(long leadMillis, boolean isIdle) {
    leaderLeadMillis = leadMillis;
    appendEntries(GROUP, isIdle ? 50 : 400);
    appendEntries(OTHER_GROUP, isIdle ? 400 : 0);
    appendEntries(GROUP, 1);

    assertThat(node.readHistory(GROUP, 1)).isEmpty();
    checkStart();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void startFollowsEveryMissingEntry(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 60; step++) {
      switch (random.nextInt(12)) {
        case 0, 1 -> skipEntries(random.nextInt(1, 20));
        case 2, 3, 4, 5 ->
            copyNewestGap(random.nextInt(1, 30), node.getEpochMillis() - random.nextInt(60_000));
        case 6 -> backdateSegments(Duration.ofMinutes(random.nextInt(70)));
        case 7 -> node.runFor(Duration.ofMinutes(random.nextInt(3)));
        default -> appendEntries(OTHER_GROUP, random.nextInt(100));
      }
      appendEntries(GROUP, random.nextInt(1, 10));
      checkStart();
    }
  }

  /** The start is read last, since more history may expire between the two reads. */
  private void checkStart() {
    long lastIndex = node.getLog(GROUP).getLastIndex();
    long missingIndex = lastIndex - node.visitHistory(GROUP, lastIndex, 0).entries.size();
    IntToLongFunction starts =
        node.awaitResult(
            callback ->
                node.getLog(GROUP)
                    .findHistoryStarts(
                        entry -> proposalMillisByIndex.get(entry.index()), callback));
    assertThat(starts.applyAsLong(0))
        .as("start of a history that lacks entry %d", missingIndex)
        .isGreaterThanOrEqualTo(proposalMillisByIndex.getOrDefault(missingIndex, 0L));
  }

  private void appendEntries(int groupId, int count) {
    GroupLog log = node.getLog(groupId);
    for (int offset = 0; offset < count; offset++) {
      long index = log.getLastIndex() + 1;
      if (groupId == GROUP) {
        proposalMillisByIndex.put(index, node.getEpochMillis() + leaderLeadMillis);
      }
      log.append(createEntry(index));
      node.syncLogs();
      List.of(GROUP, OTHER_GROUP)
          .forEach(id -> node.getLog(id).release(node.getLog(id).getLastIndex()));
      node.runFor(Duration.ofMillis(100));
    }
  }

  private void skipEntries(int count) {
    long lastIndex = node.getLog(GROUP).getLastIndex();
    for (long index = lastIndex + 1; index <= lastIndex + count; index++) {
      proposalMillisByIndex.put(index, node.getEpochMillis());
      node.runFor(Duration.ofMillis(100));
    }
    node.getLog(GROUP).reset(lastIndex + count, 1);
  }

  private void copyNewestGap(int maxCount, long writeMillis) {
    HistoryGap gap = node.findHistoryGap(GROUP).orElse(null);
    if (gap != null) {
      List<LogEntry> entries = new ArrayList<>();
      for (long index = gap.successorIndex() - 1; index > 0 && entries.size() < maxCount; index--) {
        entries.add(createEntry(index));
      }
      node.importHistory(GROUP, gap, new HistoryChunk(entries, writeMillis));
    }
  }

  /** Leaves what a late erasure does. */
  private void backdateSegments(Duration age) throws IOException {
    node.getStorage();
    Path last = node.listFiles("data/wal", ".wal").getLast();
    long number = Long.parseLong(last.getFileName().toString().replace(".wal", ""));
    long erasedMillis = node.getEpochMillis() - age.toMillis();
    node.kill();
    node.getDisk()
        .createPlatform()
        .files()
        .createFile(last.resolveSibling("backdate-" + number + "-" + erasedMillis));
  }

  private static LogEntry createEntry(long index) {
    return TestNode.createEntry(index, 1, ENTRY_BYTES);
  }
}
