package dev.pawl.storage;

import static dev.pawl.storage.TestNode.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stalled group never releases its entries, while a busy one fills the log. */
class RelocationTest {
  private static final int STALLED_GROUP_ID = 1;
  private static final int BUSY_GROUP_ID = 2;
  private static final int LOG_BYTES = 512 << 10;

  private final List<LogEntry> entries = new ArrayList<>();
  private SimulatedNode node;

  @Test
  void stalledGroupPinsNoSegment() {
    createNode(1, 10);
    for (int round = 0; round < 200; round++) {
      appendToBusyGroup();
      assertThat(getMetrics().walSizeBytes()).isLessThan(2 * LOG_BYTES);
    }
    checkEntries();
    node.restart();
    checkEntries();
  }

  /** A backlog of reads starts before the relocation, and outlasts the original segment. */
  @Test
  void readThatSpansARelocationReturnsItsEntry() {
    createNode(1, 10);
    List<List<LogEntry>> results = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      for (int readIndex = 0; readIndex < 100; readIndex++) {
        node.getLog(STALLED_GROUP_ID).read(1, 1 << 20, results::add);
      }
      appendToBusyGroup();
    }
    node.waitUntil(() -> results.size() == 4000);
    assertThat(results.stream().filter(List::isEmpty).count()).isZero();
  }

  @Test
  void copiesThatExceedTheLogAreNotCopiedAgainOnAnIdleNode() {
    createNode(1, 20_000);
    node.appendEntries(3, 1, 100, 20_000);
    node.syncLogs();
    node.runFor(Duration.ofSeconds(5));
    long writtenBytes = getMetrics().walWrittenBytes();
    node.runFor(Duration.ofSeconds(30));
    assertThat(getMetrics().walWrittenBytes()).isEqualTo(writtenBytes);
    checkEntries();
  }

  /** The entries take two chunks, and each trial interrupts their relocation at a later point. */
  @ParameterizedTest
  @ValueSource(strings = {"power loss", "overwrite", "release", "deletion"})
  void interruptedRelocationChangesNoEntry(String interruption) {
    for (int trial = 0; trial < 12; trial++) {
      createNode(trial, 15_000);
      node.appendEntries(BUSY_GROUP_ID, 1, 10, 30_000);
      node.syncLogs();
      long endBytes = getMetrics().walWrittenBytes() + trial * 130_000L;
      node.waitUntil(() -> getMetrics().walWrittenBytes() >= endBytes);
      switch (interruption) {
        case "overwrite" -> {
          entries.subList(50, entries.size()).clear();
          entries.add(TestNode.createEntry(51, 3, 10));
          node.getLog(STALLED_GROUP_ID).append(entries.getLast());
        }
        case "release" -> {
          node.getLog(STALLED_GROUP_ID).release(50);
          entries.subList(0, 50).clear();
        }
        case "deletion" -> {
          node.getStorage().deleteGroup(STALLED_GROUP_ID);
          entries.clear();
          entries.addAll(node.appendEntries(STALLED_GROUP_ID, 3, 2, 10));
        }
        default -> node.restart();
      }
      node.syncLogs();
      node.runFor(Duration.ofSeconds(1));
      checkEntries();
      node.restart();
      checkEntries();
    }
  }

  @Test
  @ExpectedFailure(value = "relocation-on-full-volume", message = "the read has ended")
  void readOfHistoryPassesARelocationThatWaitsForSpace() {
    createNode(1, 15_000);
    node.appendEntries(BUSY_GROUP_ID, 1, 10, 30_000);
    node.syncLogs();
    long startedBytes = getMetrics().walWrittenBytes() + 130_000;
    node.waitUntil(() -> getMetrics().walWrittenBytes() >= startedBytes);
    node.getDisk().setFreeBytes(0);
    node.runFor(Duration.ofSeconds(1));
    boolean[] hasEnded = {false};

    node.getLog(STALLED_GROUP_ID).readHistory(1, new HistoryCollector(1), () -> hasEnded[0] = true);
    node.runFor(Duration.ofMinutes(1));

    assertThat(hasEnded[0]).as("the read has ended").isTrue();
  }

  private void createNode(long seed, int payloadBytes) {
    node = new SimulatedNode(seed);
    node.getDisk().setConfig(new StorageConfig(Duration.ofDays(1), 0, LOG_BYTES));
    entries.clear();
    entries.addAll(node.appendEntries(STALLED_GROUP_ID, 1, 40, payloadBytes));
    entries.addAll(node.appendEntries(STALLED_GROUP_ID, 2, 60, payloadBytes));
    node.syncLogs();
  }

  private void appendToBusyGroup() {
    long index = node.appendEntries(BUSY_GROUP_ID, 1, 1, 30_000).getLast().index();
    node.syncLogs();
    node.getLog(BUSY_GROUP_ID).release(index);
    node.runFor(Duration.ofMillis(10));
  }

  private void checkEntries() {
    assertThat(node.getLog(STALLED_GROUP_ID).getLastIndex()).isEqualTo(entries.getLast().index());
    List<LogEntry> actual = node.readEntries(STALLED_GROUP_ID, entries.getFirst().index(), 8 << 20);
    assertThat(describeEntries(actual)).isEqualTo(describeEntries(entries));
    assertThat(node.getDamagedFileCount()).isZero();
  }

  private StorageMetrics getMetrics() {
    return node.getDisk().getStorage().getMetrics();
  }
}
