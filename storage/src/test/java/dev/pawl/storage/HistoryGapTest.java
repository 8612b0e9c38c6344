package dev.pawl.storage;

import static dev.pawl.storage.TestNode.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryGapTest {
  private static final StorageConfig LONG_HISTORY =
      SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofDays(1), 256 << 20);

  private final SimulatedNode source = new SimulatedNode(1);
  private final SimulatedNode node = new SimulatedNode(2);

  /** The node's entries 4 to 6 never committed, and its snapshots end at 9 and 15. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 20})
  void copyFillsEachGapAndNeverExposesUncommittedEntries(int entriesPerChunk) {
    source.appendEntries(1, 1, 3, 1000);
    source.appendEntries(1, 2, 13, 1000);
    source.syncLogs();
    node.appendEntries(1, 1, 6, 1000);
    node.getLog(1).reset(9, 2);
    node.appendEntries(1, 2, 2, 1000);
    node.getLog(1).reset(15, 2);
    node.appendEntries(1, 2, 1, 1000);
    node.syncLogs();

    fillGaps(
        entriesPerChunk,
        () -> {
          node.restart();
          assertThat(node.readHistory(1, 16))
              .allMatch(it -> it.term() == (it.index() <= 3 ? 1 : 2));
        });

    assertThat(node.readHistory(1, 16)).hasSize(16);
  }

  @Test
  void snapshotThatNoEntryFollowsIsAGap() {
    node.getLog(1).reset(9, 2);

    assertThat(node.findHistoryGap(1)).contains(new HistoryGap(10, 0));
  }

  /** The node has entries 101 to 400 in its WAL, and has copied the others. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void copyReplacesEachDamagedEntry(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int entriesPerChunk = random.nextInt(1, 30);
    List<SimulatedNode> nodes = List.of(source, node);
    nodes.forEach(it -> it.getDisk().setConfig(LONG_HISTORY));
    List<LogEntry> entries = source.appendEntries(1, 1, 400, 1000);
    node.getLog(1).reset(100, 1);
    node.appendEntries(1, 1, 300, 1000);
    nodes.forEach(TestNode::syncLogs);
    node.getLog(1).release(400);
    fillGaps(random.nextInt(1, 30), () -> {});

    random
        .ints(0, 399)
        .distinct()
        .limit(random.nextInt(1, 5))
        .forEach(offset -> node.flipBit("data/wal", entries.get(offset).payload()));
    node.runFor(Duration.ofMinutes(3));
    assertThat(node.findHistoryGap(1)).as("gap after the scrubber's pass").isPresent();
    fillGaps(entriesPerChunk, () -> {});

    assertThat(describeEntries(node.readHistory(1, 400))).isEqualTo(describeEntries(entries));
    node.restart();
    assertThat(describeEntries(node.readHistory(1, 400))).isEqualTo(describeEntries(entries));
    assertThat(node.findHistoryGap(1)).isEmpty();
  }

  /** Entries 1 to 10 are in one copied file, and the others in the WAL. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 30})
  void copyAddsTheInputsThatEntriesLack(int entriesPerChunk) {
    List<LogEntry> entries = new ArrayList<>();
    List<LogEntry> withoutInputs = new ArrayList<>();
    for (long index = 1; index <= 21; index++) {
      byte[] payload = TestNode.createEntry(index, 1, 1000).payload();
      entries.add(new LogEntry(index, 1, LogEntry.COMMAND, payload));
      withoutInputs.add(new LogEntry(index, 1, LogEntry.COMMAND_WITHOUT_INPUTS, new byte[1]));
    }
    entries.forEach(source.getLog(1)::append);
    node.getLog(1).reset(10, 1);
    withoutInputs.subList(10, 21).forEach(node.getLog(1)::append);
    node.importHistory(
        1, new HistoryGap(11, 1), new HistoryChunk(withoutInputs.subList(0, 10).reversed(), 0));

    for (long index = 20; index > 0; index--) {
      if (node.readHistory(1, index).getLast().type() != LogEntry.COMMAND) {
        HistoryGap gap = new HistoryGap(index + 1, 1);
        node.importHistory(1, gap, source.exportHistory(1, gap, entriesPerChunk * 1000));
        node.restart();
      }
    }

    assertThat(describeEntries(node.readHistory(1, 20)))
        .isEqualTo(describeEntries(entries.subList(0, 20)));
    assertThat(node.findHistoryGap(1)).isEmpty();
    assertThat(node.getDamagedFileCount()).isZero();
  }

  private static IntStream getSeeds() {
    return IntStream.range(0, 25);
  }

  private void fillGaps(int entriesPerChunk, Runnable onImported) {
    for (Optional<HistoryGap> gap = node.findHistoryGap(1);
        gap.isPresent();
        gap = node.findHistoryGap(1)) {
      HistoryChunk chunk = source.exportHistory(1, gap.get(), entriesPerChunk * 1000);
      assertThat(node.importHistory(1, gap.get(), chunk)).isEqualTo(HistoryGap.ImportResult.STORED);
      onImported.run();
    }
  }
}
