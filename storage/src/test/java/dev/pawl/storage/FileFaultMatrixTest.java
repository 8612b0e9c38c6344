package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies each fault to each kind of file, of a running node and of a killed one. The node never
 * stops, loses no more than docs/storage.md states, and keeps what it has lost in the quarantine.
 */
class FileFaultMatrixTest {
  private static final int ENTRY_COUNT = 500;
  private static final long MAX_ENTRIES_PER_SEGMENT = 64;
  private static final List<Integer> GROUP_IDS = List.of(1, 2);
  private static final StorageConfig CONFIG =
      new StorageConfig(Duration.ofDays(1), 384 << 10, 128 << 10);
  private static final Duration SECOND = Duration.ofSeconds(1);

  enum Fault {
    MISSING,
    TRUNCATED,
    FLIPPED_BIT,
    UNREADABLE
  }

  enum FileKind {
    HISTORY_SEGMENT,
    ACTIVE_SEGMENT,
    PREPARED_SEGMENT,
    SPARE_SEGMENT,
    FIRST_SEGMENT_MARKER,
    MANIFEST,
    MANIFEST_COPY,
    RUN,
    SPARE_RUN,
    OWNER,
    FORMAT_MARKER
  }

  private final SimulatedNode node = new SimulatedNode(1);

  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (FileKind kind : FileKind.values()) {
      boolean isEmpty = kind == FileKind.FIRST_SEGMENT_MARKER || kind == FileKind.FORMAT_MARKER;
      for (Fault fault : isEmpty ? List.of(Fault.MISSING) : List.of(Fault.values())) {
        cases.add(Arguments.of(kind, fault, true));
        cases.add(Arguments.of(kind, fault, false));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void losesOnlyWhatTheFaultMakesUnusable(FileKind kind, Fault fault, boolean isRunning)
      throws IOException {
    writeEachKindOfFile();
    if (!isRunning) {
      node.kill();
    }

    injectFault(findFile(kind), fault);
    node.writeDurably(3, createBatch("key", "value"));
    node.appendEntries(3, 1, 1, 10);
    node.syncLogs();
    GROUP_IDS.forEach(
        id -> node.getStore(id).read(view -> view.scan(TestNode.ALL_KEYS, 1), _ -> {}));
    node.runFor(Duration.ofSeconds(20));
    appendReleasedEntries(3);
    node.restart();

    boolean hasLostCommits = !isRunning && losesCommitsAtStart(kind, fault);
    for (int groupId : GROUP_IDS) {
      boolean isKept = kind != FileKind.RUN || groupId == 2;
      assertThat(node.readRows(groupId)).isEqualTo(isKept ? Map.of("key", "value") : Map.of());
      assertThat(node.getLog(groupId).hasLostCommits()).isEqualTo(hasLostCommits);
      long lastIndex = node.getLog(groupId).getLastIndex();
      if (hasLostCommits && kind == FileKind.ACTIVE_SEGMENT && groupId == 2) {
        assertThat(lastIndex).isBetween(ENTRY_COUNT - MAX_ENTRIES_PER_SEGMENT, (long) ENTRY_COUNT);
      } else {
        assertThat(lastIndex).isEqualTo(isKept ? ENTRY_COUNT : 0);
      }
    }
    assertThat(node.getDisk().getStorage().hasQuarantinedData())
        .isEqualTo(kind == FileKind.RUN || hasLostCommits);
  }

  /** A newest segment without readable content may have held any group's commits. */
  private static boolean losesCommitsAtStart(FileKind kind, Fault fault) {
    return (kind == FileKind.ACTIVE_SEGMENT && fault != Fault.FLIPPED_BIT)
        || (kind == FileKind.PREPARED_SEGMENT && fault == Fault.UNREADABLE);
  }

  private void writeEachKindOfFile() {
    node.getDisk().setConfig(CONFIG);
    node.getStorage().setOwner(1, 1);
    GROUP_IDS.forEach(id -> node.writeDurably(id, createBatch("key", "value")));
    // The large run lets the store keep the small one as a spare.
    node.writeDurably(4, createBatch("key", "x".repeat(100_000)));
    node.writeDurably(5, createBatch("key", "value"));
    node.getStorage().deleteGroup(5);
    GROUP_IDS.forEach(this::appendReleasedEntries);
  }

  private void appendReleasedEntries(int groupId) {
    node.appendEntries(groupId, 1, ENTRY_COUNT, 1000);
    node.syncLogs();
    node.getLog(groupId).release(node.getLog(groupId).getLastIndex());
    node.runFor(SECOND);
  }

  private Path findFile(FileKind kind) {
    List<Path> segments = node.listFiles("data/wal", ".wal");
    List<Path> runs = node.listFiles("data/state", ".run");
    return switch (kind) {
      case HISTORY_SEGMENT -> segments.get(1);
      case ACTIVE_SEGMENT -> segments.get(segments.size() - 2);
      case PREPARED_SEGMENT -> segments.getLast();
      case SPARE_SEGMENT -> findFile(".spare");
      case FIRST_SEGMENT_MARKER -> findFile("first-");
      case MANIFEST -> findFile("MANIFEST");
      case MANIFEST_COPY -> findFile("MANIFEST.new");
      case RUN -> runs.getFirst();
      case SPARE_RUN -> runs.get(3);
      case OWNER -> findFile("storage.owner");
      case FORMAT_MARKER -> findFile("format-");
    };
  }

  private Path findFile(String namePart) {
    return node.listFiles("", "").stream()
        .filter(path -> path.toString().contains(namePart))
        .findFirst()
        .orElseThrow();
  }

  private void injectFault(Path path, Fault fault) throws IOException {
    FileSystem files = node.getDisk().createPlatform().files();
    switch (fault) {
      case MISSING -> files.delete(path);
      case TRUNCATED -> {
        try (FileHandle file = files.open(path, FileSystem.Access.WRITE)) {
          file.truncate(Math.min(file.getSizeBytes() / 2, 2 * FileSystem.BLOCK_BYTES));
          file.sync();
        }
      }
      case FLIPPED_BIT ->
          node.getDisk().flipBit(path, Math.min(30, node.getDisk().readFile(path).length - 1));
      case UNREADABLE -> node.getDisk().failNextReads(path, Integer.MAX_VALUE);
    }
  }
}
