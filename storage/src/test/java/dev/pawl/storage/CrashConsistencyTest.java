package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static dev.pawl.storage.TestNode.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interrupts a workload, and recovery itself, at random I/O operations. Whatever the storage has
 * confirmed, or has shown after a recovery, must survive, and nothing may look damaged. Each fsync
 * of the WAL and the state store is needed to pass.
 */
@Tag("slow")
class CrashConsistencyTest {
  private static final int SEED_COUNT = 100;
  private static final int BOOT_COUNT = 30;
  private static final int TRIALS_PER_OPERATION = 6;
  private static final Duration FIRST_SCRUB_DURATION = Duration.ofSeconds(7);
  private static final int GROUP_COUNT = 3;
  private static final int KEY_COUNT = 7;
  private static final StorageConfig CONFIG =
      new StorageConfig(Duration.ofDays(1), 128 << 10, 64 << 10);

  /** What one group has written, and how much of it must survive. */
  private static final class Model {
    final List<LogEntry> entries = new ArrayList<>();

    /** For each batch, the log index that it covers. */
    final List<Integer> cutIndexes = new ArrayList<>();

    int durableEntryCount;
    int durableBatchCount;
  }

  private List<Model> models;
  private SimulatedNode node;
  private int maxDamagedFileCount;
  private RandomGenerator random;

  static LongStream getSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsWhatWasConfirmedOrRecovered(long seed) {
    createNode(seed);
    for (int term = 1; term <= BOOT_COUNT; term++) {
      long bootTerm = term;
      runUntilStopped(() -> runBoot(bootTerm));
      if (random.nextBoolean()) {
        node.kill();
      } else {
        node.restart();
      }
    }
    checkRecoveredGroups();
    assertThat(models).anyMatch(model -> model.durableBatchCount > 0);
  }

  /** The script creates the directory, and fills, commits and reuses each kind of file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesAnInterruptionAtEachOperation(boolean recoversBeforePowerLoss) {
    boolean isInterrupted = true;
    for (int trial = 0; isInterrupted; trial++) {
      createNode(trial);
      node.getDisk().failAfterChanges(trial / TRIALS_PER_OPERATION);
      isInterrupted = runUntilStopped(this::runScript);
      // A segment whose deletion is undone then counts as history again.
      node.getDisk().setConfig(CONFIG.withHistory(CONFIG.historyAge(), 16 << 20));
      if (recoversBeforePowerLoss) {
        node.kill();
        checkRecoveredGroups();
        appendEntries(1, 2, 1, 10);
        node.syncLogs();
      }
      node.restart();
      checkRecoveredGroups();
      node.runFor(FIRST_SCRUB_DURATION);
      assertThat(node.getDamagedFileCount()).as("the count of damaged files").isZero();
    }
  }

  @Test
  void survivesADamagedManifestAfterAPowerLossAtEachOperation() {
    maxDamagedFileCount = 1;
    boolean isInterrupted = true;
    for (int trial = 0; isInterrupted; trial++) {
      createNode(trial);
      node.getDisk().failAfterChanges(trial / TRIALS_PER_OPERATION);
      isInterrupted = runUntilStopped(this::runScript);
      node.restart();
      node.listFiles("", "data/state/MANIFEST").forEach(path -> node.getDisk().flipBit(path, 8));
      checkRecoveredGroups();
    }
  }

  private void createNode(long seed) {
    random = new SplittableRandom(seed);
    models = Stream.generate(Model::new).limit(GROUP_COUNT).toList();
    node = new SimulatedNode(random.nextLong());
    node.getDisk().setConfig(CONFIG);
  }

  private void runScript() {
    for (int round = 0; round < 6; round++) {
      appendEntries(0, 1, 3, 20_000);
      node.syncLogs();
      writeBatch(0, models.getFirst());
      node.runFor(Duration.ofMillis(300));
    }
  }

  /** Returns whether an injected error has stopped the node. */
  private static boolean runUntilStopped(Runnable operations) {
    try {
      operations.run();
      return false;
    } catch (SimulatedNode.StoppedException | UncheckedIOException stop) {
      assertThat(stop).rootCause().hasMessageContaining("Input/output error");
      return true;
    }
  }

  private void runBoot(long term) {
    if (random.nextInt(term == 1 ? 2 : 6) == 0) {
      node.getDisk().failAfterChanges(random.nextInt(30));
    }
    checkRecoveredGroups();
    node.getStorage().setOwner(1, 1);
    int stepCount = random.nextInt(3) == 0 ? random.nextInt(3) : random.nextInt(60);
    for (int step = 0; step < stepCount; step++) {
      runStep(term);
    }
    switch (random.nextInt(3)) {
      case 0 -> node.getDisk().failAfterChanges(random.nextInt(30));
      case 1 -> node.getDisk().failNextSync();
      default -> {
        return;
      }
    }
    for (int step = 0; step < 20; step++) {
      runStep(term);
    }
  }

  private void runStep(long term) {
    int groupId = random.nextInt(GROUP_COUNT);
    Model model = models.get(groupId);
    int choice = random.nextInt(20);
    if (choice < 12) {
      int payloadBytes = random.nextInt(random.nextInt(10) == 0 ? 40_000 : 3_000);
      appendEntries(groupId, term, random.nextInt(1, 4), payloadBytes);
    } else if (choice < 18) {
      writeBatch(groupId, model);
    } else {
      node.getDisk().setFreeBytes(choice == 18 ? random.nextInt(100_000) : 1L << 30);
      Duration duration = Duration.ofMillis(random.nextInt(300));
      try {
        node.runFor(duration);
      } catch (SimulatedNode.StoppedException stop) {
        // The next boot starts on the full disk, where a relocation waits for space like any write.
        node.schedule(duration.toNanos(), () -> node.getDisk().setFull(false));
        throw stop;
      }
      node.getDisk().setFull(false);
    }
    node.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(16, 25))));
  }

  private void appendEntries(int groupId, long term, int count, int payloadBytes) {
    Model model = models.get(groupId);
    model.entries.addAll(node.appendEntries(groupId, term, count, payloadBytes));
    int entryCount = model.entries.size();
    node.getStorage().sync(() -> model.durableEntryCount = entryCount);
  }

  private void writeBatch(int groupId, Model model) {
    int cutIndex = model.durableEntryCount;
    model.cutIndexes.add(cutIndex);
    int batchCount = model.cutIndexes.size();
    WriteBatch batch =
        createBatch("count", "" + batchCount, "key" + batchCount % KEY_COUNT, getValue(batchCount));
    Runnable onDurable =
        () -> {
          model.durableBatchCount = batchCount;
          node.getLog(groupId).release(cutIndex);
        };
    node.getStore(groupId).write(batch, () -> {}, onDurable);
    node.getStore(groupId).requestSync();
  }

  private void checkRecoveredGroups() {
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      Model model = models.get(groupId);
      checkEntries(groupId, model, checkRows(groupId, model));
    }
    assertThat(node.getDamagedFileCount())
        .as("the count of damaged files")
        .isLessThanOrEqualTo(maxDamagedFileCount);
  }

  /** Returns the log index that the rows cover. */
  private int checkRows(int groupId, Model model) {
    Map<String, String> rows = node.readRows(groupId);
    int batchCount = Integer.parseInt(rows.getOrDefault("count", "0"));
    assertThat(batchCount).isBetween(model.durableBatchCount, model.cutIndexes.size());
    Map<String, String> expected = new HashMap<>();
    for (int number = Math.max(1, batchCount - KEY_COUNT); number <= batchCount; number++) {
      expected.put("count", "" + number);
      expected.put("key" + number % KEY_COUNT, getValue(number));
    }
    assertThat(rows).isEqualTo(expected);
    model.cutIndexes.subList(batchCount, model.cutIndexes.size()).clear();
    model.durableBatchCount = batchCount;
    return batchCount == 0 ? 0 : model.cutIndexes.getLast();
  }

  private void checkEntries(int groupId, Model model, int cutIndex) {
    int entryCount = (int) node.getLog(groupId).getLastIndex();
    assertThat(entryCount).isBetween(model.durableEntryCount, model.entries.size());
    model.entries.subList(entryCount, model.entries.size()).clear();
    model.durableEntryCount = entryCount;
    List<LogEntry> history = node.readHistory(groupId, entryCount);
    assertThat(history).hasSizeGreaterThanOrEqualTo(entryCount - cutIndex);
    assertThat(describeEntries(history))
        .isEqualTo(describeEntries(model.entries.subList(entryCount - history.size(), entryCount)));
    node.getLog(groupId).release(cutIndex);
  }

  private static String getValue(int batchNumber) {
    return (batchNumber + ";").repeat(1 << (batchNumber % 12));
  }
}
