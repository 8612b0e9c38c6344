package dev.pawl.storage;

import static dev.pawl.storage.DiskNode.SMALL_CONFIG;
import static dev.pawl.storage.TestNode.createBatch;
import static dev.pawl.storage.TestNode.createEntry;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.local.LocalPlatform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
  private static final int ENTRY_COUNT = 200;
  private static final int OTHER_GROUP_ID = 2;
  private static final int PAYLOAD_BYTES = 1000;
  private static final String VALUE = "a value that the test can find in a run";

  @TempDir Path directory;
  private DiskNode node;

  /** Leaves entries in segments 1 to 4, and one row in a run. */
  @BeforeEach
  void openNodeWithData() {
    node = new DiskNode(directory, SMALL_CONFIG);
    node.getLog(OTHER_GROUP_ID).saveHardState(new byte[] {1});
    node.appendEntries(1, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    node.syncLogs();
    node.writeDurably(1, createBatch("key", VALUE));
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void quarantinesDamagedLastCommitInsteadOfTruncatingIt() throws IOException {
    node.close();
    flipBitOfEntry(ENTRY_COUNT);

    node.open();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(ENTRY_COUNT);
    node.getLog(1).read(ENTRY_COUNT, 1, _ -> {});
    node.waitUntil(() -> !node.damagedGroupIds.isEmpty());
    checkGroupIsEmptyWithQuarantine();
  }

  @Test
  void continuesAfterTornTail() throws IOException {
    node.close();
    node.open();
    node.syncer =
        file -> {
          // The entry may need a new segment, whose first sync must succeed.
          if (findOffset(file.readBytes(0, Integer.MAX_VALUE), getPayload(ENTRY_COUNT + 1)) >= 0) {
            throw new IOException("power loss");
          }
          file.sync();
        };
    node.appendEntries(1, 1, 1, PAYLOAD_BYTES);
    node.getStorage().sync(() -> {});
    assertThat(node.awaitFatalError()).hasMessageContaining("power loss");
    node.close();
    flipBitOfEntry(ENTRY_COUNT + 1);

    node.syncer = FileHandle::sync;
    node.open();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(ENTRY_COUNT);
    node.appendEntries(1, 2, 1, 10);
    node.syncLogs();
    node.restart();
    assertThat(node.readHistory(1, ENTRY_COUNT + 1)).hasSize(ENTRY_COUNT + 1);
    assertThat(node.getNodeStorage().hasQuarantinedData()).isFalse();
  }

  @Test
  void emptiesGroupWhoseUnreleasedEntryIsDamaged() throws IOException {
    flipBitOfEntry(3);
    List<Object> results = new ArrayList<>();
    node.getLog(1).read(3, 1 << 20, results::add);

    node.waitUntil(() -> !node.damagedGroupIds.isEmpty());
    assertThat(results).isEmpty();
    checkGroupIsEmptyWithQuarantine();
  }

  @Test
  void emptiesGroupWithDamagedRowEvenIfTheQueryCatchesTheError() throws IOException {
    WriteBatch batch = new WriteBatch();
    for (int index = 100; index < 200; index++) {
      batch.put(TestNode.encodeText("row" + index), getPayload(index));
    }
    node.writeDurably(1, batch);
    node.close();
    flipBit(node.listFiles("state", ".run").getLast(), getPayload(150));
    node.open();
    List<Object> results = new ArrayList<>();
    node.getStore(1)
        .read(
            view -> {
              try {
                return view.get(TestNode.encodeText("row150"));
              } catch (RuntimeException error) {
                return new byte[0];
              }
            },
            results::add);

    node.waitUntil(() -> !node.damagedGroupIds.isEmpty());
    assertThat(results).isEmpty();
    checkGroupIsEmptyWithQuarantine();
  }

  @Test
  void emptiesGroupWhoseUpdateNeedsADamagedRow() throws IOException {
    flipBit(node.listFiles("state", ".run").getLast(), TestNode.encodeText(VALUE));
    WriteBatch batch = new WriteBatch();
    batch.addUpdate(0, store -> store.get(TestNode.encodeText("key")));
    List<String> events = new ArrayList<>();
    node.getStore(1).write(batch, () -> events.add("visible"), () -> events.add("durable"));

    node.waitUntil(() -> !node.damagedGroupIds.isEmpty());
    assertThat(events).isEmpty();
    checkGroupIsEmptyWithQuarantine();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal", "state"})
  void quarantinesDataWithMissingFile(String name) throws IOException {
    node.close();
    LocalPlatform.deleteRecursively(findFile(name));
    checkOpensEmptyWithQuarantine();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void quarantinesDataWithoutAnIntactCopyOfTheManifest(boolean isMissing) throws IOException {
    node.close();
    for (Path manifest : node.listFiles("state", "MANIFEST")) {
      if (isMissing) {
        Files.delete(manifest);
      } else {
        truncateFile(manifest);
      }
    }
    checkOpensEmptyWithQuarantine();
  }

  @ParameterizedTest
  @CsvSource({"wal/1.wal, true", "wal/1.wal, false", "state/.run, true", "state/.run, false"})
  void emptiesGroupWithMissingOrTruncatedFile(String name, boolean isMissing) throws IOException {
    node.close();
    if (isMissing) {
      Files.delete(findFile(name));
    } else {
      truncateFile(findFile(name));
    }
    node.open();
    node.getLog(1).read(ENTRY_COUNT / 5, 1, _ -> {});

    node.waitUntil(() -> node.getLog(1).getLastIndex() == 0);
    checkGroupIsEmptyWithQuarantine();
  }

  @Test
  void quarantinesStoreThatIsOlderThanTheLogRequires() throws IOException {
    Path oldState = Files.createDirectory(directory.resolve("old-state"));
    node.close();
    for (Path file : node.listFiles("state", "")) {
      Files.copy(file, oldState.resolve(file.getFileName()));
    }
    node.open();
    node.writeDurably(1, createBatch("key", "newer"));
    node.appendEntries(1, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    node.syncLogs();
    node.close();
    LocalPlatform.deleteRecursively(findFile("state"));
    Files.move(oldState, findFile("state"));
    checkOpensEmptyWithQuarantine();
  }

  @Test
  void confirmsNothingAfterFailedFsync() {
    node.syncer =
        file -> {
          node.syncer = FileHandle::sync;
          throw new IOException("Input/output error");
        };
    List<String> confirmations = new ArrayList<>();
    node.appendEntries(1, 1, 1, 10);
    node.getStorage().sync(() -> confirmations.add("failed"));
    assertThat(node.awaitFatalError()).hasMessageContaining("Input/output error");
    node.appendEntries(1, 1, 1, 10);
    node.getStorage().sync(() -> confirmations.add("later"));
    node.closeAndRunCallbacks();
    assertThat(confirmations).isEmpty();

    node.open();
    assertThat(node.getLog(1).getLastIndex()).isGreaterThanOrEqualTo(ENTRY_COUNT);
  }

  @Test
  void reportsHungFsyncAndConfirmsOnlyAfterIt() {
    CompletableFuture<Void> hangEnded = new CompletableFuture<>();
    node.syncer = file -> hangEnded.join();
    List<String> confirmations = new ArrayList<>();
    node.appendEntries(1, 1, 1, 10);
    node.getStorage().sync(() -> confirmations.add("durable"));
    node.waitUntil(() -> node.getNodeStorage().getMetrics().pendingFsyncNanos() > 50_000_000);
    assertThat(node.readRows(1)).isEqualTo(Map.of("key", VALUE));
    List<String> confirmationsDuringHang = List.copyOf(confirmations);

    hangEnded.complete(null);
    node.waitUntil(() -> !confirmations.isEmpty());
    assertThat(confirmationsDuringHang).isEmpty();
    assertThat(node.getNodeStorage().getMetrics().fsyncNanos()).isPositive();
  }

  @Test
  void stopsBeforeSecondLoopOverwritesAnOpenLog() {
    Storage otherLoop = node.getNodeStorage().createLoopStorage(task -> {});
    otherLoop.openLog(1).append(createEntry(1, 2, 10));
    otherLoop.sync(() -> {});
    assertThat(node.awaitFatalError()).hasMessageContaining("two loops opened the log of group 1");
    node.restart();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void refusesDirectoryThatIsInUse() {
    assertThatThrownBy(() -> new DiskNode(directory, SMALL_CONFIG))
        .hasMessageContaining("is in use by another node");
  }

  @Test
  void refusesUnknownStoreVersionAndKeepsTheData() throws IOException {
    node.close();
    ByteBuffer manifest = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    CRC32C checksum = new CRC32C();
    checksum.update(manifest.putInt(3).array(), 0, Integer.BYTES);
    Files.write(findFile("state/MANIFEST"), manifest.putInt((int) checksum.getValue()).array());
    assertThatThrownBy(node::open)
        .cause()
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("format version 3");
    assertThat(directory.resolve("damaged-1")).doesNotExist();
  }

  private void checkGroupIsEmptyWithQuarantine() {
    node.syncLogs();
    node.restart();
    assertThat(node.getStorage().getRecoveredGroupIds()).containsExactly(OTHER_GROUP_ID);
    assertThat(node.readRows(1)).isEmpty();
    checkGroupIsUsableAndQuarantineIsKept();
  }

  private void checkOpensEmptyWithQuarantine() {
    node.open();
    assertThat(node.getStorage().getRecoveredGroupIds()).isEmpty();
    checkGroupIsUsableAndQuarantineIsKept();
  }

  private void checkGroupIsUsableAndQuarantineIsKept() {
    node.appendEntries(1, 1, 1, 10);
    node.syncLogs();
    node.restart();
    assertThat(directory.resolve("damaged-2")).doesNotExist();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(1);
    assertThat(directory.resolve("damaged-1")).isNotEmptyDirectory();
    node.getNodeStorage().deleteQuarantinedData();
    assertThat(directory.resolve("damaged-1")).doesNotExist();
  }

  /** Resolves "subdirectory", or "subdirectory/text" to the first file whose name has that text. */
  private Path findFile(String name) {
    int slash = name.indexOf('/');
    return slash < 0
        ? directory.resolve("data").resolve(name)
        : node.listFiles(name.substring(0, slash), name.substring(slash + 1)).getFirst();
  }

  private static byte[] getPayload(long index) {
    return createEntry(index, 1, PAYLOAD_BYTES).payload();
  }

  private static void truncateFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
  }

  private void flipBitOfEntry(long index) throws IOException {
    for (Path segment : node.listFiles("wal", ".wal")) {
      if (findOffset(Files.readAllBytes(segment), getPayload(index)) >= 0) {
        flipBit(segment, getPayload(index));
        return;
      }
    }
    throw new AssertionError("no segment has the entry with index " + index);
  }

  private static void flipBit(Path file, byte[] within) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[findOffset(bytes, within)] ^= 1;
    Files.write(file, bytes);
  }

  private static int findOffset(byte[] bytes, byte[] part) {
    return new String(bytes, ISO_8859_1).indexOf(new String(part, ISO_8859_1));
  }
}
