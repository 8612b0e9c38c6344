package dev.pawl.storage;

import static dev.pawl.storage.DiskNode.SMALL_CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.SnapshotStore.SnapshotSink;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.local.LocalPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the store with a sorted map per group, under random operations and faults. */
@Tag("slow")
class StateStoreModelTest {
  private static final int GROUP_COUNT = 3;
  private static final byte[] KEY_BYTES = {0, 1, 'a', (byte) 0xfe};

  /** A group's state after each batch, from the newest one that was reported durable. */
  private static final class GroupModel {
    private final List<NavigableMap<byte[], byte[]>> states =
        new ArrayList<>(List.of(new TreeMap<>(Arrays::compareUnsigned)));
    private int addedCount;

    /** Adds a state, and returns the callback that reports it durable. */
    Runnable addState(NavigableMap<byte[], byte[]> state) {
      states.add(state);
      int ordinal = ++addedCount;
      return () -> states.subList(0, states.size() - 1 - (addedCount - ordinal)).clear();
    }
  }

  @TempDir Path directory;
  private final List<GroupModel> models = new ArrayList<>();
  private final List<Runnable> snapshotChecks = new ArrayList<>();
  private DiskNode node;
  private Random random;

  @AfterEach
  void closeNode() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesModelAndKeepsPrefixOfBatchesInCrashes(long seed) throws IOException {
    openNode(seed);
    for (int step = 0; step < 500; step++) {
      int groupId = random.nextInt(GROUP_COUNT);
      int choice = random.nextInt(100);
      if (choice < 55) {
        writeBatch(groupId);
      } else if (choice < 82) {
        checkReads(groupId);
      } else if (choice < 88) {
        node.getStore(groupId).requestSync();
      } else if (choice < 92) {
        openSnapshot(groupId);
      } else if (choice < 95 && !snapshotChecks.isEmpty()) {
        snapshotChecks.removeFirst().run();
      } else if (choice == 95) {
        installCopy(groupId, random.nextInt(GROUP_COUNT));
      } else if (choice == 96) {
        node.getStorage().deleteGroup(groupId);
        models.get(groupId).addState(new TreeMap<>(Arrays::compareUnsigned));
      } else if (choice == 97) {
        node.closeAndRunCallbacks();
        reopenAndCheckPrefix();
      } else if (choice == 98) {
        failFsync(groupId);
        reopenAndCheckPrefix();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void damagedFileIsReportedOrChangesNoRow(long seed) throws IOException {
    openNode(seed);
    int detectedCount = 0;
    for (int trial = 0; trial < 15; trial++) {
      for (int step = 0; step < 12; step++) {
        writeBatch(step % GROUP_COUNT);
      }
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        node.writeDurably(groupId, new WriteBatch());
      }
      node.closeAndRunCallbacks();
      damageRandomFile();
      node.open();
      if (node.getNodeStorage().hasQuarantinedData() || !checkRowsUnlessDamaged()) {
        detectedCount++;
      }
      node.close();
      LocalPlatform.deleteRecursively(directory.resolve("data"));
      LocalPlatform.deleteRecursively(directory.resolve("damaged-1"));
      openNode(random.nextLong());
    }
    // A spare file and a run's padding hold no row, so not all damage is detected.
    assertThat(detectedCount).isPositive();
  }

  private void openNode(long seed) {
    random = new Random(seed);
    node = new DiskNode(directory, SMALL_CONFIG);
    models.clear();
    while (models.size() < GROUP_COUNT) {
      models.add(new GroupModel());
    }
  }

  private NavigableMap<byte[], byte[]> getRows(int groupId) {
    return models.get(groupId).states.getLast();
  }

  private void writeBatch(int groupId) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(getRows(groupId));
    WriteBatch batch = new WriteBatch();
    int deletePercent = random.nextInt(5) == 0 ? 90 : 15;
    for (int count = random.nextInt(1 << random.nextInt(11)); count > 0; count--) {
      byte[] key = createKey();
      if (random.nextInt(300) == 0) {
        KeyRange range = createRange();
        batch.deleteRange(range);
        getRange(rows, range).clear();
      } else if (random.nextInt(100) < deletePercent) {
        byte[] storedKey = rows.ceilingKey(key);
        batch.delete(storedKey == null ? key : storedKey);
        rows.remove(storedKey == null ? key : storedKey);
      } else {
        byte[] value = new byte[random.nextInt(random.nextInt(3000) == 0 ? 600_000 : 400)];
        random.nextBytes(value);
        batch.put(key, value);
        rows.put(key, value);
      }
    }
    node.getStore(groupId).write(batch, () -> {}, models.get(groupId).addState(rows));
  }

  /** Keys repeat, are prefixes of each other, and may share more than one digit of the sort. */
  private byte[] createKey() {
    int sharedLength = random.nextInt(3) * 6;
    byte[] key = new byte[sharedLength + random.nextInt(7)];
    for (int index = sharedLength; index < key.length; index++) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  private KeyRange createRange() {
    byte[] key = createKey();
    return key.length == 0 || random.nextInt(4) == 0
        ? new KeyRange(key, createKey())
        : KeyRange.ofPrefix(key);
  }

  /** Runs gets and scans in one query, whose cursors move in both directions. */
  private void checkReads(int groupId) {
    List<Function<StoreReader.View, List<KeyValue>>> reads = new ArrayList<>();
    List<List<String>> expected = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      byte[] key = createKey();
      reads.add(view -> List.of(new KeyValue(key, view.get(key))));
      expected.add(describeRows(List.of(new KeyValue(key, getRows(groupId).get(key)))));
      KeyRange range = createRange();
      int maxBytes = random.nextInt(1 << random.nextInt(16));
      reads.add(view -> view.scan(range, maxBytes));
      expected.add(describeRows(listRows(getRange(getRows(groupId), range), maxBytes)));
    }
    List<List<String>> actual =
        node.awaitResult(
            callback ->
                node.getStore(groupId)
                    .read(
                        view -> reads.stream().map(read -> describeRows(read.apply(view))).toList(),
                        callback));
    assertThat(actual).isEqualTo(expected);
  }

  /** The snapshot is read many operations later, when merges may have replaced its runs. */
  private void openSnapshot(int groupId) {
    SnapshotSource source = node.getStore(groupId).openSnapshot();
    List<String> expected = describeState(getRows(groupId));
    snapshotChecks.add(() -> assertThat(describeRows(readSnapshot(source))).isEqualTo(expected));
  }

  private List<KeyValue> readSnapshot(SnapshotSource source) {
    List<KeyValue> rows = new ArrayList<>();
    List<KeyValue> chunk;
    do {
      chunk = node.awaitResult(callback -> source.readChunk(30_000, callback));
    } while (rows.addAll(chunk));
    source.close();
    return rows;
  }

  private void installCopy(int groupId, int sourceGroupId) {
    SnapshotSink sink = node.getStore(groupId).beginInstall();
    List<KeyValue> rows = listRows(getRows(sourceGroupId), Integer.MAX_VALUE);
    sink.writeChunk(rows.subList(0, rows.size() / 2), () -> {});
    writeBatch(groupId);
    sink.writeChunk(rows.subList(rows.size() / 2, rows.size()), () -> {});
    if (random.nextInt(4) == 0) {
      sink.abort();
    } else {
      NavigableMap<byte[], byte[]> state = new TreeMap<>(Arrays::compareUnsigned);
      rows.forEach(row -> state.put(row.key(), row.value()));
      sink.commit(models.get(groupId).addState(state));
    }
  }

  /** Fails one of the next fsyncs, and destroys what that file had not yet made durable. */
  private void failFsync(int groupId) {
    node.syncLogs();
    AtomicInteger remainingCount = new AtomicInteger(1 + random.nextInt(6));
    node.syncer =
        file -> {
          boolean isStoreThread = Thread.currentThread().getName().startsWith("pawl-store");
          if (isStoreThread && remainingCount.decrementAndGet() == 0) {
            file.truncate(0);
            throw new IOException("power loss");
          }
          file.sync();
        };
    for (int count = 0; count < 6; count++) {
      writeBatch(groupId);
      NavigableMap<byte[], byte[]> rows = new TreeMap<>(getRows(groupId));
      rows.put(TestNode.encodeText("a"), TestNode.encodeText("1"));
      node.getStore(groupId)
          .write(TestNode.createBatch("a", "1"), () -> {}, models.get(groupId).addState(rows));
      node.getStore(groupId).requestSync();
    }
    assertThat(node.awaitFatalError()).hasMessageContaining("power loss");
    node.closeAndRunCallbacks();
    node.syncer = FileHandle::sync;
  }

  private void reopenAndCheckPrefix() {
    snapshotChecks.clear();
    node.open();
    assertThat(node.getNodeStorage().hasQuarantinedData()).isFalse();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      List<String> actual = describeRows(readSnapshot(node.getStore(groupId).openSnapshot()));
      List<NavigableMap<byte[], byte[]>> states = models.get(groupId).states;
      states.removeIf(state -> !describeState(state).equals(actual));
      assertThat(states).as("the states of group %d that equal its rows", groupId).isNotEmpty();
      states.subList(1, states.size()).clear();
    }
  }

  private void damageRandomFile() throws IOException {
    List<Path> files = node.listFiles("state", "");
    Path file = files.get(random.nextInt(files.size()));
    byte[] bytes = Files.readAllBytes(file);
    int offset = random.nextInt(bytes.length);
    switch (random.nextInt(5)) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, Arrays.copyOf(bytes, offset));
      case 2 -> Files.write(file, Files.readAllBytes(files.get(random.nextInt(files.size()))));
      default -> {
        bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, bytes);
      }
    }
  }

  /** Checks every answer of a full scan, and returns false if the node reported damage. */
  private boolean checkRowsUnlessDamaged() {
    List<List<KeyValue>> answers = new ArrayList<>();
    while (answers.size() < GROUP_COUNT && node.damagedGroupIds.isEmpty()) {
      int groupId = answers.size();
      node.getStore(groupId)
          .read(view -> view.scan(TestNode.ALL_KEYS, Integer.MAX_VALUE), answers::add);
      node.waitUntil(() -> answers.size() > groupId || !node.damagedGroupIds.isEmpty());
    }
    for (int groupId = 0; groupId < answers.size(); groupId++) {
      assertThat(describeRows(answers.get(groupId))).isEqualTo(describeState(getRows(groupId)));
    }
    return node.damagedGroupIds.isEmpty();
  }

  private static NavigableMap<byte[], byte[]> getRange(
      NavigableMap<byte[], byte[]> rows, KeyRange range) {
    return rows.subMap(range.start(), true, range.isEmpty() ? range.start() : range.end(), false);
  }

  private static List<KeyValue> listRows(NavigableMap<byte[], byte[]> state, int maxBytes) {
    List<KeyValue> rows = new ArrayList<>();
    long sizeBytes = 0;
    for (var row : state.entrySet()) {
      rows.add(new KeyValue(row.getKey(), row.getValue()));
      sizeBytes += row.getKey().length + row.getValue().length;
      if (sizeBytes >= maxBytes) {
        break;
      }
    }
    return rows;
  }

  private static List<String> describeState(NavigableMap<byte[], byte[]> state) {
    return describeRows(listRows(state, Integer.MAX_VALUE));
  }

  private static List<String> describeRows(Collection<KeyValue> rows) {
    return rows.stream()
        .map(row -> HexFormat.of().formatHex(row.key()) + "=" + Arrays.hashCode(row.value()))
        .toList();
  }
}
