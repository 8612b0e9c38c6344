package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Light owners keep their history, and no reader gets a history with a gap. */
@Tag("slow")
class HistoryExtractsTest {
  private static final int HISTORY_BYTES = 4 << 20;
  private static final StorageConfig CONFIG =
      new StorageConfig(Duration.ofHours(1), HISTORY_BYTES, 1 << 20, Duration.ofMinutes(1));
  private static final int QUIET = 1;
  private static final int NOISY = 2;
  private static final int GROUP = 1;
  private static final int OTHER_GROUP = 2;

  /** Enough to keep the threads that read history busy. */
  private static final int CONCURRENT_READ_COUNT = 8;

  /** A command is a list of owners, each with a sized part. */
  private static final class Splitter implements HistorySplitter {
    int splitCount;

    @Override
    public void measureCommand(int groupId, byte[] payload, SizeConsumer sizes) {
      decodeParts(payload).forEach((ownerId, part) -> sizes.addBytes(ownerId, part.length));
    }

    @Override
    public Map<Integer, byte[]> splitCommand(int groupId, byte[] payload, IntPredicate filter) {
      splitCount++;
      Map<Integer, byte[]> parts = decodeParts(payload);
      parts.keySet().removeIf(ownerId -> !filter.test(ownerId));
      parts.replaceAll((ownerId, part) -> encodeParts(Map.of(ownerId, part)));
      return parts;
    }
  }

  private final Splitter splitter = new Splitter();
  private final Map<Integer, TreeMap<Long, LogEntry>> entriesByGroupId = new HashMap<>();
  private final IdentityHashMap<LogEntry, Long> proposalMillisByEntry = new IdentityHashMap<>();
  private SimulatedNode node = new SimulatedNode(1);
  private SplittableRandom random = new SplittableRandom(1);
  private long term = 1;
  private boolean hasMoved;
  private boolean hasDeletedFile;

  @BeforeEach
  void startNode() {
    node.getDisk().setConfig(CONFIG);
    node.getStorage().setHistorySplitter(splitter);
  }

  @Test
  void burstEvictsNoHistoryOfALightOwner() {
    appendCommands(GROUP, 100, 2_000, _ -> QUIET);
    appendBurst(OTHER_GROUP);
    node.restart();
    node.runFor(Duration.ofSeconds(5));
    node.getStorage().setHistorySplitter(splitter);
    appendBurst(OTHER_GROUP);

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(100);
    assertThat(node.readHistory(GROUP, 100)).isEmpty();
    assertThat(findStartMillis(QUIET)).isZero();
    assertThat(findStartMillis(NOISY)).isPositive();
  }

  @Test
  void lightOwnerThatWritesFirstAfterARestartKeepsItsHistory() {
    appendCommands(GROUP, 100, 2_000, _ -> QUIET);
    appendBurst(OTHER_GROUP);
    node.restart();
    node.getStorage().setHistorySplitter(splitter);
    entriesByGroupId.keySet().forEach(this::releaseEntries);
    appendCommands(GROUP, 100, 3_000, _ -> QUIET);

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(200);
  }

  @Test
  void steadyLightOwnerEvictsNoHistoryOfALighterOne() {
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    appendCommands(GROUP, 4_000, 10_000, count -> count % 12 == 0 ? 3 : NOISY);

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(10);
    assertThat(checkHistory(GROUP, 3)).isBetween(80, 150);
    assertThat(getExtractBytes()).isLessThanOrEqualTo(HISTORY_BYTES / 4);
  }

  @Test
  void compactionKeepsALightOwnerThatSharesItsFiles() {
    node = new SimulatedNode(2);
    node.getDisk()
        .setConfig(CONFIG.withLogBytes(4 << 20).withHistory(CONFIG.historyAge(), 8 << 20));
    node.getStorage().setHistorySplitter(splitter);
    appendCommands(GROUP, 2, 1, count -> 4 + count);
    for (int round = 0; round < 30; round++) {
      appendCommands(GROUP, 1, 100, _ -> QUIET);
      appendCommands(GROUP, 12, 100_000, count -> count == 0 ? 3 : NOISY);
    }

    assertThat(checkHistory(GROUP, 3)).isLessThan(30);
    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000})
  void equalOwnersCauseNoReadAndNoWrite(int ownerCount) {
    for (int round = 0; round < 3_000; round++) {
      Map<Integer, byte[]> parts = new TreeMap<>();
      for (int count = 0; count < 50; count++) {
        parts.merge(random.nextInt(ownerCount), new byte[100], (a, _) -> new byte[a.length + 100]);
      }
      appendCommand(GROUP, parts);
      if (round % 20 == 0) {
        releaseEntries(GROUP);
      }
      if (round == 1_500) {
        splitter.splitCount = 0;
      }
    }

    assertThat(node.readHistory(GROUP, 3_000)).hasSizeLessThan(1_000);
    assertThat(getExtractBytes()).isLessThan(HISTORY_BYTES / 100);
    if (ownerCount == 1) {
      assertThat(splitter.splitCount).isZero();
    }
  }

  @Test
  void extractExpiresWithItsSegment() {
    appendCommands(GROUP, 1, 100, _ -> QUIET);
    node.runFor(Duration.ofMinutes(30));
    appendBurst(GROUP);
    node.runFor(Duration.ofMinutes(29));
    assertThat(checkHistory(GROUP, QUIET)).isOne();

    node.runFor(Duration.ofMinutes(2));

    assertThat(node.listFiles("data/wal", ".extract")).isEmpty();
  }

  @Test
  void lateErasureBackdatesAnExtract() throws IOException {
    appendCommands(GROUP, 1, 100, _ -> QUIET);
    appendBurst(GROUP);
    assertThat(checkHistory(GROUP, QUIET)).isOne();
    Path first = node.listFiles("data/wal", ".wal").getFirst();
    long number = Long.parseLong(first.getFileName().toString().replace(".wal", ""));
    long erasedMillis = node.getEpochMillis() - Duration.ofMinutes(50).toMillis();
    node.kill();
    node.getDisk()
        .createPlatform()
        .files()
        .createFile(first.resolveSibling("backdate-" + number + "-" + erasedMillis));
    node.getStorage().setHistorySplitter(splitter);
    appendBurst(GROUP);
    assertThat(checkHistory(GROUP, QUIET)).isOne();

    node.runFor(Duration.ofMinutes(11));

    assertThat(node.listFiles("data/wal", ".extract")).isEmpty();
  }

  @Test
  void nodeWithoutASplitterWritesNoNewFile() {
    node = new SimulatedNode(2);
    node.getDisk().setConfig(CONFIG);
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    appendBurst(GROUP);

    assertThat(checkHistory(GROUP, QUIET)).isZero();
    assertThat(node.listFiles("data/wal", "")).noneMatch(it -> it.toString().contains("extract"));
  }

  @Test
  void damagedExtractIsReported() {
    appendCommands(GROUP, 1, 100, _ -> QUIET);
    appendBurst(GROUP);
    node.getDisk().flipBit(node.listFiles("data/wal", ".extract").getFirst(), 20);

    assertThat(readParts(GROUP, QUIET, node.getLog(GROUP).getLastIndex(), -1).damage)
        .contains("wrong checksum");
  }

  enum Fault {
    FLIPPED_BIT,
    DELETED_FILE,
    FILE_DELETED_WHILE_STOPPED,
    DAMAGED_MANIFEST,
    DELETED_MANIFEST
  }

  /** Only the scrubber, or the start of the node, reads the file before the copy. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void lostExtractIsCopiedFromAPeer(Fault fault) throws IOException {
    SimulatedNode peer = createNodeWithTwoExtracts(2);
    createNodeWithTwoExtracts(3);

    injectFault(fault);
    node.runFor(Duration.ofMinutes(2));

    assertThat(node.getDamagedFileCount()).isEqualTo(fault == Fault.DELETED_MANIFEST ? 0 : 1);
    PartCollector damaged = readParts(GROUP, QUIET, node.getLog(GROUP).getLastIndex(), -1);
    assertThat(damaged.parts).hasSizeLessThan(20);
    assertThat(damaged.startMillis).isPositive();
    assertThat(findStartMillis(QUIET)).isPositive();

    copyHistory(GROUP, false, peer);
    for (int round = 0; round < 2; round++) {
      assertThat(checkHistory(GROUP, QUIET)).isEqualTo(20);
      assertThat(readParts(GROUP, QUIET, node.getLog(GROUP).getLastIndex(), -1).startMillis)
          .isZero();
      appendBurst(GROUP);
      node.restart();
      node.getStorage().setHistorySplitter(splitter);
      node.runFor(Duration.ofMinutes(2));
      assertThat(node.findHistoryGap(GROUP)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED_FILE", "FILE_DELETED_WHILE_STOPPED"})
  void readOfAMissingExtractReportsDamage(Fault fault) throws IOException {
    createNodeWithTwoExtracts(2);

    injectFault(fault);

    assertThat(readParts(GROUP, QUIET, node.getLog(GROUP).getLastIndex(), -1).damage)
        .contains(".extract is missing");
  }

  @Test
  void damagedCopyIsRepairedAfterItsSuccessorWasDeleted() {
    SimulatedNode peer = createNodeWithTwoExtracts(2);
    moveGroupsTo(createNode(3, CONFIG));
    appendBurst(GROUP);
    node.listFiles("data/wal", ".extract").forEach(path -> node.getDisk().flipBit(path, 2));
    node.runFor(Duration.ofMinutes(2));

    copyHistory(GROUP, false, peer);

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(20);
  }

  @Test
  void replicaThatDeletesItsFirstEntryBeforeItsCopyStillCopies() {
    SimulatedNode peer = createNodeWithTwoExtracts(2);
    long snapshotIndex = peer.getLog(GROUP).getLastIndex();
    appendBurst(GROUP);
    node = createNode(3, CONFIG);
    hasMoved = true;
    node.getLog(GROUP).reset(snapshotIndex, term);
    for (LogEntry entry : entriesByGroupId.get(GROUP).tailMap(snapshotIndex + 1).values()) {
      node.getLog(GROUP).append(entry);
      releaseEntries(GROUP);
    }
    assertThat(node.readHistory(GROUP, snapshotIndex + 1)).isEmpty();
    HistoryGap gap = node.findHistoryGap(GROUP, true).orElseThrow();
    // The successor of that gap is deleted too, before its chunk arrives.
    appendBurst(GROUP);
    node.importHistory(GROUP, gap, peer.exportHistory(GROUP, gap, 1 << 18));

    copyHistory(GROUP, true, peer);

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(20);
  }

  @Test
  void copyMergesTheOwnersThatDifferentPeersHaveLost() throws IOException {
    List<SimulatedNode> peers = new ArrayList<>();
    for (int lostFileIndex = 0; lostFileIndex < 2; lostFileIndex++) {
      entriesByGroupId.clear();
      random = new SplittableRandom(1);
      node = createNode(2 + lostFileIndex, CONFIG);
      for (int ownerId : List.of(QUIET, 3, 4)) {
        appendCommands(GROUP, 10, 100, _ -> ownerId);
        appendBurst(GROUP);
      }
      node.getDisk().flipBit(listExtractsByAge().get(1 + lostFileIndex), 20);
      peers.add(node);
    }
    LogEntry last = entriesByGroupId.get(GROUP).lastEntry().getValue();
    node = createNode(4, CONFIG);
    hasMoved = true;
    node.getLog(GROUP).reset(last.index() - 1, term);
    node.getLog(GROUP).append(last);
    releaseEntries(GROUP);

    copyHistory(GROUP, true, peers.toArray(SimulatedNode[]::new));

    assertThat(IntStream.of(QUIET, 3, 4).map(ownerId -> checkHistory(GROUP, ownerId)))
        .containsExactly(10, 10, 10);
  }

  @ParameterizedTest
  @EnumSource(names = {"DAMAGED_MANIFEST", "DELETED_MANIFEST"})
  void lostExtractsAreStillAGapAfterARestart(Fault fault) throws IOException {
    SimulatedNode peer = createNodeWithTwoExtracts(2);
    createNodeWithTwoExtracts(3);
    injectFault(fault);
    appendBurst(GROUP);

    node.restart();
    node.getStorage().setHistorySplitter(splitter);
    SimulatedNode repaired = node;
    replayEntriesTo(peer);
    node = repaired;
    copyHistory(GROUP, false, peer);

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(20);
  }

  @Test
  void lossIsForgottenOnceItsHistoryHasExpired() throws IOException {
    createNodeWithTwoExtracts(2);
    injectFault(Fault.DELETED_MANIFEST);
    node.runFor(CONFIG.historyAge().plusMinutes(1));

    node.restart();

    assertThat(node.getLog(GROUP).getDamageCount()).isZero();
    assertThat(node.listFiles("data/wal", "extract.loss")).isEmpty();
  }

  @Test
  @ExpectedFailure(value = "chunks-without-extracts", message = "parts after the burst")
  void chunkThatWasCopiedWithoutASplitterLeavesAnExtract() {
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    SimulatedNode target = new SimulatedNode(2);
    target.getDisk().setConfig(CONFIG);
    moveGroupsTo(target);
    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(10);

    node.getStorage().setHistorySplitter(splitter);
    appendBurst(GROUP);

    assertThat(checkHistory(GROUP, QUIET)).as("parts after the burst").isEqualTo(10);
  }

  /** A receiver takes a chunk without a time for expired, and ends its copy. */
  @Test
  void chunkHasItsTimeIfItsSegmentIsDeletedDuringTheRead() {
    node.runFor(Duration.ofSeconds(1));
    appendCommands(GROUP, 50, 20_000, _ -> NOISY);
    List<Long> writeTimes = new ArrayList<>();

    IntStream.range(0, CONCURRENT_READ_COUNT).forEach(_ -> exportOldestEntries(2, writeTimes));
    appendBurst(GROUP);
    appendBurst(GROUP);

    assertThat(writeTimes).isNotEmpty();
    assertThat(Collections.min(writeTimes)).isGreaterThanOrEqualTo(1_000);
  }

  /** Keeps reading the oldest whole entry, and collects the time of each chunk. */
  private void exportOldestEntries(long successorIndex, List<Long> writeTimes) {
    node.getLog(GROUP)
        .exportHistory(
            new HistoryGap(successorIndex, term),
            1,
            _ -> Long.MAX_VALUE,
            chunk -> {
              boolean isWhole = !chunk.entries().isEmpty() && !chunk.isExtract();
              if (isWhole) {
                writeTimes.add(chunk.writeMillis());
              }
              exportOldestEntries(successorIndex + (isWhole ? 0 : 1), writeTimes);
            });
  }

  /** Appends the entries that {@code peer} lacks, and makes it the current node. */
  private void replayEntriesTo(SimulatedNode peer) {
    node = peer;
    long lastIndex = peer.getLog(GROUP).getLastIndex();
    for (LogEntry entry : entriesByGroupId.get(GROUP).tailMap(lastIndex + 1).values()) {
      node.getLog(GROUP).append(entry);
      releaseEntries(GROUP);
    }
  }

  /** Every such node has the same entries. */
  private SimulatedNode createNodeWithTwoExtracts(long seed) {
    entriesByGroupId.clear();
    random = new SplittableRandom(1);
    node = createNode(seed, CONFIG);
    for (int round = 0; round < 2; round++) {
      appendCommands(GROUP, 10, 100, _ -> QUIET);
      appendBurst(GROUP);
    }
    return node;
  }

  private List<Path> listExtractsByAge() {
    return node.listFiles("data/wal", ".extract").stream()
        .sorted(
            Comparator.comparing(it -> Long.valueOf(it.getFileName().toString().split("-", 2)[0])))
        .toList();
  }

  private void injectFault(Fault fault) throws IOException {
    boolean isOfManifest = fault == Fault.DAMAGED_MANIFEST || fault == Fault.DELETED_MANIFEST;
    Path path =
        (isOfManifest ? node.listFiles("data/wal", "extract.manifest") : listExtractsByAge())
            .getFirst();
    if (isOfManifest || fault == Fault.FILE_DELETED_WHILE_STOPPED) {
      node.kill();
    }
    if (fault == Fault.FLIPPED_BIT || fault == Fault.DAMAGED_MANIFEST) {
      node.getDisk().flipBit(path, 2);
    } else {
      node.getDisk().createPlatform().files().delete(path);
    }
    node.getStorage().setHistorySplitter(splitter);
    hasMoved = true;
  }

  /** Takes whole entries from the first of {@code peers}, and extracts from all. */
  private void copyHistory(int groupId, boolean includesUncopied, SimulatedNode... peers) {
    HistoryGap.ImportResult result = HistoryGap.ImportResult.STORED;
    while (result == HistoryGap.ImportResult.STORED) {
      HistoryGap gap = node.findHistoryGap(groupId, includesUncopied).orElse(null);
      HistoryChunk chunk =
          Stream.of(peers)
              .filter(_ -> gap != null)
              .map(peer -> peer.exportHistory(groupId, gap, 1 << random.nextInt(15, 20)))
              .filter(answer -> !answer.entries().isEmpty())
              .reduce(
                  (a, b) ->
                      !a.isExtract()
                          ? a
                          : b.isExtract() ? node.getLog(groupId).mergeExtracts(a, b) : b)
              .orElse(null);
      result = chunk == null ? null : node.importHistory(groupId, gap, chunk);
    }
  }

  private long findStartMillis(int ownerId) {
    IntToLongFunction starts =
        node.awaitResult(
            callback -> node.getLog(GROUP).findHistoryStarts(_ -> Long.MAX_VALUE, callback));
    return starts.applyAsLong(ownerId);
  }

  @Test
  void newReplicaCopiesTheHistoryOfALightOwner() {
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    appendBurst(GROUP);
    SimulatedNode source = node;
    LogEntry last = entriesByGroupId.get(GROUP).lastEntry().getValue();
    node = new SimulatedNode(2);
    startNode();
    node.getLog(GROUP).reset(last.index() - 1, term);
    node.getLog(GROUP).append(last);
    node.syncLogs();
    HistoryGap.ImportResult result = HistoryGap.ImportResult.STORED;
    while (result == HistoryGap.ImportResult.STORED && node.findHistoryGap(GROUP).isPresent()) {
      HistoryGap gap = node.findHistoryGap(GROUP).orElseThrow();
      HistoryChunk chunk = source.exportHistory(GROUP, gap, 1 << 20);
      result = chunk.entries().isEmpty() ? null : node.importHistory(GROUP, gap, chunk);
    }

    assertThat(checkHistory(GROUP, QUIET)).as("parts on the new replica").isEqualTo(10);
  }

  /** The bursts evict the copied chunks, and then the entries that followed them in the WAL. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lightOwnerKeepsItsHistoryThroughMovesAndBursts(boolean writesAgain) {
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    int expectedCount = 10;
    for (int move = 0; move < 4; move++) {
      appendCommands(GROUP, 10, 20_000, _ -> NOISY);
      SimulatedNode source = node;
      moveGroupsTo(createNode(move + 2, CONFIG));
      appendBurst(move == 2 ? OTHER_GROUP : GROUP);
      if (writesAgain) {
        appendCommands(GROUP, 5, 100, _ -> QUIET);
        expectedCount += 5;
      }
      node.restart();
      node.getStorage().setHistorySplitter(splitter);
      assertThat(checkHistory(GROUP, QUIET)).isEqualTo(expectedCount);
      if (move % 2 == 1) {
        // The former node is now a follower that has lagged into a snapshot.
        moveGroupsTo(source);
        appendBurst(GROUP);
        assertThat(checkHistory(GROUP, QUIET)).isEqualTo(expectedCount);
      }
    }
  }

  @Test
  void replicaWithASmallerBudgetExtractsWhatItCopies() {
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    appendCommands(GROUP, 150, 20_000, _ -> NOISY);

    moveGroupsTo(
        createNode(2, CONFIG.withLogBytes(256 << 10).withHistory(CONFIG.historyAge(), 1 << 20)));

    assertThat(checkHistory(GROUP, QUIET)).isEqualTo(10);
    assertThat(getExtractBytes()).isLessThanOrEqualTo(256 << 10);
  }

  @Test
  void copiedExtractExpiresWithItsSource() {
    appendCommands(GROUP, 1, 100, _ -> QUIET);
    node.runFor(Duration.ofMinutes(30));
    appendBurst(GROUP);
    moveGroupsTo(createNode(2, CONFIG));
    node.runFor(Duration.ofMinutes(29));
    assertThat(checkHistory(GROUP, QUIET)).isOne();

    node.runFor(Duration.ofMinutes(2));

    assertThat(node.listFiles("data/wal", ".extract")).isEmpty();
  }

  @Test
  void ownerThatWasHeavyAfterAMoveGetsNoOlderParts() {
    appendCommands(GROUP, 10, 100, _ -> QUIET);
    appendBurst(GROUP);
    moveGroupsTo(createNode(2, CONFIG));
    appendCommands(GROUP, 600, 20_000, _ -> QUIET);
    appendBurst(GROUP);
    appendBurst(GROUP);

    checkHistory(GROUP, QUIET);
    moveGroupsTo(createNode(3, CONFIG));
    assertThat(checkHistory(GROUP, QUIET)).isLessThan(600);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadAfterMovesHasAllPartsFromItsOldestOn(long seed) throws IOException {
    StorageConfig config = CONFIG.withLogBytes(256 << 10).withHistory(CONFIG.historyAge(), 1 << 20);
    random = new SplittableRandom(seed);
    node = createNode(seed, config);
    SimulatedNode former = createNode(-seed, config);
    for (int step = 0; step < 60; step++) {
      int groupId = random.nextInt(1, 3);
      int heavyOwnerId = random.nextInt(8) == 0 ? random.nextInt(4) : 0;
      appendCommands(
          groupId,
          random.nextInt(2, 40),
          1 << random.nextInt(10, 16),
          _ -> random.nextInt(30) == 0 ? random.nextInt(6) : heavyOwnerId);
      List<Path> extracts = node.listFiles("data/wal", ".extract");
      int event = random.nextInt(12);
      if (event < 3) {
        SimulatedNode target = event == 0 ? createNode(random.nextLong(), config) : former;
        former = node;
        moveGroupsTo(target);
      } else if (event == 3) {
        node.restart();
        node.getStorage().setHistorySplitter(splitter);
        entriesByGroupId.keySet().forEach(this::releaseEntries);
        term++;
      } else if (event == 4 && !extracts.isEmpty()) {
        node.kill();
        node.getDisk()
            .createPlatform()
            .files()
            .delete(extracts.get(random.nextInt(extracts.size())));
        hasDeletedFile = true;
        node.getStorage().setHistorySplitter(splitter);
      }
      IntStream.range(0, 6).forEach(ownerId -> checkHistory(groupId, ownerId));
    }
  }

  private SimulatedNode createNode(long seed, StorageConfig config) {
    SimulatedNode created = new SimulatedNode(seed);
    created.getDisk().setConfig(config);
    created.getStorage().setHistorySplitter(splitter);
    return created;
  }

  /** Gives {@code target} a snapshot of each group that it lags in, and copies the history. */
  private void moveGroupsTo(SimulatedNode target) {
    SimulatedNode source = node;
    node = target;
    hasMoved = true;
    node.runFor(Duration.ofMillis(Math.max(0, source.getEpochMillis() - node.getEpochMillis())));
    entriesByGroupId.forEach(
        (groupId, entries) -> {
          LogEntry last = entries.lastEntry().getValue();
          GroupLog log = node.getLog(groupId);
          if (log.getLastIndex() < last.index()) {
            log.reset(last.index() - 1, entries.get(last.index() - 1).term());
            log.append(last);
          }
          releaseEntries(groupId);
          copyHistory(groupId, true, source);
        });
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadHasAllPartsFromItsOldestOn(long seed) throws IOException {
    random = new SplittableRandom(seed);
    node = new SimulatedNode(seed);
    node.getDisk()
        .setConfig(CONFIG.withLogBytes(256 << 10).withHistory(CONFIG.historyAge(), 1 << 20));
    node.getStorage().setHistorySplitter(splitter);
    int extractCount = 0;
    for (int step = 0; step < 60; step++) {
      int groupId = random.nextInt(1, 4);
      int heavyOwnerId = random.nextInt(8) == 0 ? random.nextInt(6) : 0;
      appendCommands(
          groupId,
          random.nextInt(1, 40),
          1 << random.nextInt(8, 15),
          _ -> random.nextInt(15) == 0 ? random.nextInt(6) : heavyOwnerId);
      injectRandomEvent(groupId);
      extractCount += node.listFiles("data/wal", ".extract").size();
      IntStream.range(0, 6).forEach(ownerId -> checkHistory(groupId, ownerId));
    }

    assertThat(extractCount).isPositive();
  }

  private void injectRandomEvent(int groupId) throws IOException {
    GroupLog log = node.getLog(groupId);
    List<Path> extracts = node.listFiles("data/wal", ".extract");
    switch (random.nextInt(24)) {
      case 0, 1, 2 -> {
        node.restart();
        node.runFor(Duration.ofMillis(random.nextInt(500)));
        node.getStorage().setHistorySplitter(splitter);
        entriesByGroupId.keySet().forEach(this::releaseEntries);
      }
      case 3, 4, 5 -> {
        log.append(createCommand(log.getLastIndex() + 1, createPart(QUIET, 50)));
        term++;
        putEntry(groupId, createCommand(log.getLastIndex(), createPart(NOISY, 50)));
        releaseEntries(groupId);
      }
      case 6 -> {
        log.reset(log.getLastIndex() + 5, ++term);
        entriesByGroupId.get(groupId).clear();
        appendCommands(groupId, 1, 50, _ -> QUIET);
      }
      case 7 -> {
        node.getStorage().deleteGroup(groupId);
        entriesByGroupId.get(groupId).clear();
        appendCommands(groupId, 1, 50, _ -> QUIET);
      }
      case 8 -> {
        if (!extracts.isEmpty()) {
          Path lost = extracts.get(random.nextInt(extracts.size()));
          node.getDisk().createPlatform().files().delete(lost);
          hasDeletedFile = true;
        }
      }
      default -> node.runFor(Duration.ofMillis(random.nextInt(500)));
    }
  }

  /** Compares reads in both directions with the model, and returns the number of parts. */
  private int checkHistory(int groupId, int ownerId) {
    node.runFor(Duration.ofMillis(300));
    long lastIndex = node.getLog(groupId).getLastIndex();
    List<Path> files = listHistoryFiles();
    PartCollector descending = readParts(groupId, ownerId, lastIndex, -1);
    List<String> all = new PartCollector(ownerId, 1).addEntries(entriesByGroupId.get(groupId));
    int count = descending.parts.size();
    if (descending.damage != null) {
      assertThat(hasDeletedFile).as(descending.damage).isTrue();
      assertThat(descending.damage).contains(".extract is missing");
    }
    // A read claims to reach a time only if it has visited each of the owner's parts since.
    entriesByGroupId.get(groupId).values().stream()
        .filter(entry -> decodeParts(entry.payload()).containsKey(ownerId))
        .limit(all.size() - count)
        .forEach(
            entry ->
                assertThat(descending.startMillis)
                    .as("start of a read that lacks entry %d", entry.index())
                    .isGreaterThan(proposalMillisByEntry.get(entry)));
    assertThat(descending.parts.reversed()).isEqualTo(all.subList(all.size() - count, all.size()));
    long fromIndex = random.nextLong(entriesByGroupId.get(groupId).firstKey(), lastIndex + 1);
    for (long index : count == 0 ? List.of(fromIndex) : List.of(fromIndex, descending.partIndex)) {
      PartCollector ascending = readParts(groupId, ownerId, index, 1);
      // If the reclaimer has deleted a file since, only a later read proves that index was kept.
      // After a move it also rewrites files, and is slower to delete those that it has unlisted.
      long keptIndex =
          !hasMoved && listHistoryFiles().containsAll(files)
              ? descending.partIndex
              : readParts(groupId, ownerId, lastIndex, -1).partIndex;
      // A copied file may outlast newer parts, and a read from it then ends before those.
      if ((ascending.visitedIndex > 0 && !hasMoved) || (keptIndex > 0 && index >= keptIndex)) {
        assertThat(ascending.visitedIndex).isEqualTo(lastIndex);
      }
      long endIndex = Math.max(index, ascending.visitedIndex + 1);
      assertThat(ascending.parts)
          .isEqualTo(
              new PartCollector(ownerId, 1)
                  .addEntries(entriesByGroupId.get(groupId).subMap(index, endIndex)));
    }
    return count;
  }

  private List<Path> listHistoryFiles() {
    return Stream.of(".wal", ".extract")
        .flatMap(suffix -> node.listFiles("data/wal", suffix).stream())
        .toList();
  }

  private PartCollector readParts(int groupId, int ownerId, long fromIndex, int step) {
    PartCollector collector = new PartCollector(ownerId, step);
    node.awaitCallback(onDone -> node.getLog(groupId).readHistory(fromIndex, collector, onDone));
    return collector;
  }

  private void appendBurst(int groupId) {
    appendCommands(groupId, 3 * HISTORY_BYTES / 20_000, 20_000, _ -> NOISY);
  }

  private void appendCommands(int groupId, int count, int partBytes, IntUnaryOperator getOwnerId) {
    for (int index = 0; index < count; index++) {
      appendCommand(groupId, createPart(getOwnerId.applyAsInt(index), partBytes));
      if (index % 10 == 9 || index == count - 1) {
        entriesByGroupId.keySet().forEach(this::releaseEntries);
      }
    }
  }

  private void appendCommand(int groupId, Map<Integer, byte[]> parts) {
    putEntry(groupId, createCommand(node.getLog(groupId).getLastIndex() + 1, parts));
  }

  private void putEntry(int groupId, LogEntry entry) {
    proposalMillisByEntry.put(entry, node.getEpochMillis());
    node.getLog(groupId).append(entry);
    entriesByGroupId.computeIfAbsent(groupId, _ -> new TreeMap<>()).put(entry.index(), entry);
  }

  private void releaseEntries(int groupId) {
    node.syncLogs();
    node.getLog(groupId).release(node.getLog(groupId).getLastIndex());
    node.runFor(Duration.ofMillis(20));
  }

  private Map<Integer, byte[]> createPart(int ownerId, int sizeBytes) {
    byte[] part = new byte[sizeBytes];
    random.nextBytes(part);
    return Map.of(ownerId, part);
  }

  private LogEntry createCommand(long index, Map<Integer, byte[]> parts) {
    return new LogEntry(index, term, LogEntry.COMMAND, encodeParts(parts));
  }

  private long getExtractBytes() {
    return node.listFiles("data/wal", ".extract").stream()
        .mapToLong(node.getDisk()::getSizeBytes)
        .sum();
  }

  private static byte[] encodeParts(Map<Integer, byte[]> parts) {
    WireWriter writer = new WireWriter();
    parts.forEach((ownerId, part) -> writer.writeVarint(ownerId).writeSized(part));
    return writer.toByteArray();
  }

  private static Map<Integer, byte[]> decodeParts(byte[] payload) {
    Map<Integer, byte[]> parts = new TreeMap<>();
    for (WireReader reader = new WireReader(payload); reader.hasRemaining(); ) {
      parts.put(reader.readCount(), reader.readSized());
    }
    return parts;
  }

  private static final class PartCollector implements GroupLog.HistoryVisitor {
    final List<String> parts = new ArrayList<>();
    long visitedIndex;
    long partIndex;
    long startMillis = Long.MAX_VALUE;
    String damage;
    private final int ownerId;
    private final int step;

    PartCollector(int ownerId, int step) {
      this.ownerId = ownerId;
      this.step = step;
    }

    List<String> addEntries(Map<Long, LogEntry> entries) {
      entries.values().forEach(this::visit);
      return parts;
    }

    @Override
    public int getOwnerId() {
      return ownerId;
    }

    @Override
    public boolean visit(LogEntry entry) {
      visitedIndex = entry.index();
      byte[] part = decodeParts(entry.payload()).get(ownerId);
      if (part != null) {
        partIndex = entry.index();
        parts.add("%d/%d/%d".formatted(partIndex, entry.term(), Arrays.hashCode(part)));
      }
      return true;
    }

    @Override
    public long getNextIndex(long index) {
      return index + step;
    }

    @Override
    public void onHistoryEnd(long newStartMillis) {
      startMillis = newStartMillis;
    }

    @Override
    public void onDamage(String description) {
      damage = description;
    }
  }
}
