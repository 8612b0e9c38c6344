package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static dev.pawl.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips one bit in the files of two groups. No more may be lost than that bit makes unusable. */
@Tag("slow")
class DamageTest {
  private static final int ENTRY_COUNT = 150;
  private static final int PAYLOAD_BYTES = 1000;
  private static final Duration SCRUB_DURATION = Duration.ofSeconds(70);
  private static final Map<String, String> FIRST_ROWS = Map.of("key", "the first group's value");
  private static final Map<String, String> SECOND_ROWS = Map.of("key", "the second group's value");

  private SimulatedNode node;

  @BeforeEach
  void writeTwoGroups() {
    node = new SimulatedNode(1);
    node.getDisk().setConfig(new StorageConfig(Duration.ofDays(1), 4 << 20, 1 << 20));
    node.getLog(1).saveHardState(new byte[] {1});
    node.appendEntries(2, 2, 3, PAYLOAD_BYTES);
    node.appendEntries(1, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    node.syncLogs();
    node.writeDurably(1, createBatch("key", FIRST_ROWS.get("key")));
    node.writeDurably(2, createBatch("key", SECOND_ROWS.get("key")));
    node.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, ENTRY_COUNT})
  void damagedHistoryFailsOnlyThatReplay(int index) {
    node.getLog(1).release(ENTRY_COUNT);
    node.flipBit("data/wal", getPayload(index));

    HistoryCollector history = node.visitHistory(1, ENTRY_COUNT, 0);

    assertThat(history.damage).contains(".wal", "checksum mismatch");
    assertThat(history.entries).hasSize(ENTRY_COUNT - index);
    assertThat(node.readHistory(2, 3)).hasSize(3);
    node.runFor(Duration.ofSeconds(1));
    checkNothingIsLostInARestart();
  }

  @Test
  void damagedReleasedEntryLeavesTheLog() {
    node.getLog(1).release(100);
    node.flipBit("data/wal", getPayload(64));

    assertThat(node.readEntries(1, 10, 1)).isEmpty();

    assertThat(node.getLog(1).getBaseIndex()).isEqualTo(64);
    assertThat(node.readEntries(1, 65, 1 << 20)).hasSize(ENTRY_COUNT - 64);
    checkNothingIsLostInARestart();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4096 + 30})
  void damagedHeaderOrCheckpointOfAnOlderSegmentLosesNothing(int offset) {
    node.restart();
    node.getDisk().flipBit(node.listFiles("data/wal", ".wal").get(2), offset);

    assertThat(node.readHistory(1, ENTRY_COUNT)).hasSize(ENTRY_COUNT);
    assertThat(node.getDamagedFileCount()).isEqualTo(1);
    checkNothingIsLostInARestart();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, ENTRY_COUNT})
  void scrubberHasGroupsFlushPastADamagedSegment(int index) {
    node.flipBit("data/wal", getPayload(index));
    assertThat(node.getLog(1).isFlushNeeded()).isFalse();

    node.runFor(SCRUB_DURATION);

    assertThat(node.getDamagedFileCount()).isEqualTo(1);
    assertThat(node.getLog(1).isFlushNeeded()).isTrue();
    node.getLog(1).release(ENTRY_COUNT);
    node.waitUntil(() -> node.getLog(1).getBaseIndex() >= index);
    checkNothingIsLostInARestart();
  }

  @Test
  void damagedLastCommitOfAKilledProcessIsQuarantinedAndNotTakenForATornTail() {
    node.kill();
    node.flipBit("data/wal", getPayload(ENTRY_COUNT));

    assertThat(node.getStorage().getRecoveredGroupIds())
        .containsExactly(1, 2)
        .allMatch(id -> node.getLog(id).hasLostCommits());
    assertThat(node.getDisk().getStorage().hasQuarantinedData()).isTrue();
  }

  @Test
  void scrubberRewritesADamagedManifest() {
    node.getDisk().flipBit(node.listFiles("data/state", "MANIFEST").getFirst(), 30);

    node.runFor(SCRUB_DURATION);

    assertThat(node.getDamagedFileCount()).isEqualTo(1);
    checkNothingIsLostInARestart();
  }

  @Test
  void scrubberFindsDamagedRowsThatNobodyReads() {
    node.flipBit("data/state", TestNode.encodeText(FIRST_ROWS.get("key")));

    node.runFor(SCRUB_DURATION);
    assertThat(node.damagedGroupIds).isEmpty();
    reportLatentDamage();

    assertThat(node.damagedGroupIds).containsExactly(1);
    assertThat(node.getDamagedFileCount()).isEqualTo(1);
    node.restart();
    checkOnlyFirstGroupIsEmpty();
  }

  @Test
  void scrubberReadsEverythingAtABoundedRateAndReportsNoIntactFile() {
    node.writeDurably(3, createBatch("large", "x".repeat(20 << 20)));

    node.runFor(Duration.ofSeconds(10));
    node.appendEntries(1, 1, 1, 600_000);
    node.syncLogs();
    node.runFor(Duration.ofMinutes(3));

    // Passes take 10 s and start a minute after the previous one ends.
    assertThat(node.getDisk().getStorage().getMetrics().scrubbedBytes())
        .isBetween(3 * (20L << 20), 4 * (20L << 20));
    assertThat(node.getDamagedFileCount()).isZero();
  }

  @Test
  void scrubberReportsNoFileWhoseReadErrorIsTransient() {
    node.listFiles("data", "").forEach(file -> node.getDisk().failNextReads(file, 2));

    node.runFor(SCRUB_DURATION);

    assertThat(node.getDamagedFileCount()).isZero();
    checkNothingIsLostInARestart();
  }

  @Test
  void unreadableRunEmptiesOnlyItsGroup() {
    Path run = node.listFiles("data/state", ".run").getFirst();
    node.getDisk().failNextReads(run, Integer.MAX_VALUE);

    node.runFor(SCRUB_DURATION);
    reportLatentDamage();

    node.restart();
    checkOnlyFirstGroupIsEmpty();
  }

  @Test
  void nodeStartsWithUnreadableHistoryAndUnreadableSpareRun() throws IOException {
    node.getLog(1).release(ENTRY_COUNT);
    node.getLog(2).release(3);
    node.appendEntries(3, 1, 2000, PAYLOAD_BYTES);
    node.getLog(3).release(2000);
    node.runFor(Duration.ofSeconds(1));
    node.kill();
    Path history = node.listFiles("data/wal", ".wal").get(2);
    node.getDisk().failNextReads(history, Integer.MAX_VALUE);
    Path spare = SimulatedDisk.DIRECTORY.resolve("data/state/000000000099.run");
    node.getDisk().createPlatform().files().createFile(spare);
    node.getDisk().failNextReads(spare, Integer.MAX_VALUE);

    assertThat(node.readRows(1)).isEqualTo(FIRST_ROWS);
    assertThat(node.visitHistory(1, ENTRY_COUNT, 0).damage).contains("Input/output error");
    assertThat(node.readHistory(2, 3)).hasSize(3);
  }

  @Test
  void groupThatIsNotOpenYetLearnsOfItsDamageWhenItOpens() {
    node.restart();
    node.flipBit("data/state", TestNode.encodeText(FIRST_ROWS.get("key")));
    node.getStorage();
    node.runFor(SCRUB_DURATION);
    assertThat(node.damagedGroupIds).isEmpty();

    reportLatentDamage();

    node.waitUntil(() -> !node.damagedGroupIds.isEmpty());
    assertThat(node.getLog(1).getLastIndex()).isZero();
  }

  @Test
  void damagedRowsAreKeptUntilTheirGroupIsRebuilt() {
    node.flipBit("data/state", TestNode.encodeText(FIRST_ROWS.get("key")));
    node.runFor(SCRUB_DURATION);
    reportLatentDamage();

    node.getDisk().getStorage().deleteQuarantinedData();
    node.getStorage().deleteQuarantinedData(2);
    node.runFor(Duration.ofSeconds(1));
    assertThat(node.listFiles("damaged-1", "")).hasSize(2);

    node.getStorage().deleteQuarantinedData(1);
    node.runFor(Duration.ofSeconds(1));
    assertThat(node.listFiles("damaged-1", "")).isEmpty();
  }

  /** Each trial cuts the power after another count of operations, of the start or of a read. */
  @ParameterizedTest
  @ValueSource(strings = {"block", "index", "manifest"})
  void powerLossDuringQuarantineKeepsTheDamagedFiles(String part) {
    Path run = node.listFiles("data/state", ".run").getFirst();
    Path damaged = part.equals("manifest") ? run.resolveSibling("MANIFEST") : run;
    node.getDisk().flipBit(damaged, part.equals("index") ? 65 : 40);
    if (part.equals("manifest")) {
      node.getDisk().flipBit(run.resolveSibling("MANIFEST.new"), 40);
    }
    byte[] damagedBytes = node.getDisk().readFile(damaged);
    SimulatedDisk.Copy damagedDisk = node.getDisk().copy();
    for (int trial = 0; trial < 1000; trial++) {
      node.kill();
      node.getDisk().restore(damagedDisk);
      node.getDisk().failAfterChanges(trial % 35);
      try {
        node.getStore(1).read(view -> view.scan(TestNode.ALL_KEYS, 1), _ -> {});
        node.runFor(Duration.ofSeconds(1));
      } catch (SimulatedNode.StoppedException | UncheckedIOException stop) {
        assertThat(stop).rootCause().hasMessageContaining("Input/output error");
      }
      node.restart();

      node.getStore(1).read(view -> view.scan(TestNode.ALL_KEYS, 1), _ -> {});
      node.runFor(Duration.ofSeconds(1));
      node.restart();

      assertThat(node.getLog(1).getLastIndex()).isZero();
      assertThat(node.readRows(2)).isEqualTo(part.equals("manifest") ? Map.of() : SECOND_ROWS);
      List<Path> kept =
          node.listFiles("", "").stream()
              .filter(path -> path.toString().contains("damaged-"))
              .toList();
      assertThat(kept).map(node.getDisk()::readFile).contains(damagedBytes);
      assertThat(kept).anyMatch(path -> path.endsWith("MANIFEST"));
    }
  }

  @Test
  void groupWithLatentDamageKeepsWritingAndMerging() {
    node.flipBit("data/state", TestNode.encodeText(FIRST_ROWS.get("key")));
    for (int index = 0; index < 100; index++) {
      node.writeDurably(1, createBatch("other" + index, "value"));
    }

    assertThat(node.getStore(1).hasLatentDamage()).isTrue();
    byte[] value =
        node.awaitResult(
            callback ->
                node.getStore(1).read(view -> view.get(TestNode.encodeText("other0")), callback));
    assertThat(value).isEqualTo(TestNode.encodeText("value"));
    assertThat(node.damagedGroupIds).isEmpty();
  }

  private void reportLatentDamage() {
    assertThat(node.getStore(1).hasLatentDamage()).isTrue();
    assertThat(node.getStore(2).hasLatentDamage()).isFalse();
    node.getStore(1).reportLatentDamage();
    node.runFor(Duration.ofSeconds(1));
  }

  private void checkNothingIsLostInARestart() {
    node.restart();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(node.readRows(1)).isEqualTo(FIRST_ROWS);
    assertThat(node.readRows(2)).isEqualTo(SECOND_ROWS);
    assertThat(node.damagedGroupIds).isEmpty();
    assertThat(node.getDisk().getStorage().hasQuarantinedData()).isFalse();
  }

  private void checkOnlyFirstGroupIsEmpty() {
    assertThat(node.getStorage().getRecoveredGroupIds()).containsExactly(2);
    assertThat(node.getLog(1).getHardState()).isEmpty();
    assertThat(node.readRows(1)).isEmpty();
    assertThat(node.readRows(2)).isEqualTo(SECOND_ROWS);
    assertThat(node.readHistory(2, 3)).hasSize(3);
  }

  private static byte[] getPayload(long index) {
    return createEntry(index, 1, PAYLOAD_BYTES).payload();
  }
}
