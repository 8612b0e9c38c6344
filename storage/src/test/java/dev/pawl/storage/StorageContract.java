package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static dev.pawl.storage.TestNode.createEntry;
import static dev.pawl.storage.TestNode.describeEntries;
import static dev.pawl.storage.TestNode.describeRows;
import static dev.pawl.storage.TestNode.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.pawl.storage.SnapshotStore.SnapshotSink;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link Storage} promises. Each implementation's test extends this class. */
abstract class StorageContract<N extends TestNode> {
  N node;

  abstract N createNode();

  @BeforeEach
  void openNode() {
    node = createNode();
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void recoversSyncedLogsAndDurableStores() {
    List<LogEntry> entries = node.appendEntries(1, 7, 5, 100);
    node.getLog(2).saveHardState(encodeText("vote"));
    node.getLog(4);
    node.syncLogs();
    node.writeDurably(3, createBatch("a", "1"));

    node.restart();

    assertThat(node.getStorage().getRecoveredGroupIds()).containsExactly(1, 2, 3);
    assertThat(describeEntries(node.readEntries(1, 1, 1 << 20)))
        .isEqualTo(describeEntries(entries));
    assertThat(node.getLog(1).getTerm(5)).isEqualTo(7);
    assertThat(node.getLog(2).getHardState()).isEqualTo(encodeText("vote"));
    assertThat(node.readRows(3)).isEqualTo(Map.of("a", "1"));
    assertThat(node.readRows(1)).isEmpty();
  }

  @Test
  void runsSyncCallbacksInCallOrder() {
    List<Integer> order = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      int syncNumber = i;
      node.appendEntries(1, 1, i % 3, 10);
      node.getStorage().sync(() -> order.add(syncNumber));
    }
    assertThat(order).isEmpty();
    node.syncLogs();
    assertThat(order).isEqualTo(IntStream.range(0, 50).boxed().toList());
  }

  @Test
  void readsLogAsOfTheCall() {
    List<LogEntry> replaced = node.appendEntries(1, 1, 4, 10);
    List<LogEntry> result =
        node.awaitResult(
            callback -> {
              node.getLog(1).read(1, 1 << 20, callback);
              node.getLog(1).append(createEntry(2, 2, 10));
            });
    assertThat(describeEntries(result)).isEqualTo(describeEntries(replaced));
    assertThat(node.readHistory(1, 2)).extracting(LogEntry::term).containsExactly(1L, 2L);
  }

  @Test
  void limitsReadsToMaxBytesButReturnsOneEntry() {
    node.appendEntries(1, 1, 10, 1000);
    assertThat(node.readEntries(1, 3, 1)).extracting(LogEntry::index).containsExactly(3L);
    assertThat(node.readEntries(1, 3, 2500)).hasSize(3);
    assertThat(node.readEntries(1, 11, 2500)).isEmpty();
  }

  @Test
  void stopsHistoryWhenVisitorReturnsFalse() {
    node.appendEntries(1, 1, 10, 10);
    assertThat(node.visitHistory(1, 8, 6).entries)
        .extracting(LogEntry::index)
        .containsExactly(8L, 7L, 6L);
  }

  @Test
  void resetEmptiesTheLogButKeepsHardStateAndHistoryBehindAGap() {
    node.appendEntries(1, 1, 10, 10);
    node.getLog(1).saveHardState(encodeText("vote"));
    node.getLog(1).reset(5, 3);
    node.appendEntries(1, 4, 1, 10);
    node.syncLogs();

    node.restart();

    assertThat(node.getLog(1).getBaseIndex()).isEqualTo(5);
    assertThat(node.getLog(1).getTerm(5)).isEqualTo(3);
    assertThat(node.getLog(1).getHardState()).isEqualTo(encodeText("vote"));
    assertThat(node.readEntries(1, 5, 100)).isEmpty();
    assertThat(node.readHistory(1, 6)).extracting(LogEntry::index).containsExactly(6L);
    assertThat(node.readHistory(1, 5)).isEmpty();
    assertThat(node.readHistory(1, 4)).extracting(LogEntry::index).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void refusesIndexesOutsideTheLog() {
    GroupLog log = node.getLog(1);
    node.appendEntries(1, 1, 3, 10);
    log.release(2);
    assertThatIllegalArgumentException().isThrownBy(() -> log.append(createEntry(5, 1, 1)));
    assertThatIllegalArgumentException().isThrownBy(() -> log.append(createEntry(2, 2, 1)));
    assertThatIllegalArgumentException().isThrownBy(() -> log.getTerm(4));
    assertThat(log.getLastIndex()).isEqualTo(3);
  }

  @Test
  void ordersStoreReadsAndWrites() {
    SnapshotStore store = node.getStore(1);
    List<String> events = new ArrayList<>();
    Consumer<byte[]> onRead = value -> events.add(value == null ? "absent" : "present");
    store.read(view -> view.get(encodeText("a")), onRead);
    store.write(createBatch("a", "1"), () -> events.add("visible"), () -> events.add("durable"));
    store.read(view -> view.get(encodeText("a")), onRead);
    store.requestSync();
    node.waitUntil(() -> events.size() == 4);
    assertThat(events).containsExactly("absent", "visible", "present", "durable");
  }

  @Test
  void appliesBatchOperationsInOrderWithinOneGroup() {
    node.getStore(2).write(createBatch("b1", "other"), () -> {}, () -> {});
    WriteBatch batch = createBatch("", "empty", "c", "", "b2", "2", "b1", "1", "a", "0", "c", "3");
    batch.deleteRange(KeyRange.ofPrefix(encodeText("b")));
    batch.deleteRange(new KeyRange(encodeText("z"), encodeText("a")));
    batch.put(encodeText("b2"), encodeText("again"));
    batch.delete(encodeText("a"));
    node.writeDurably(1, batch);

    assertThat(node.readRows(1))
        .containsExactly(Map.entry("", "empty"), Map.entry("b2", "again"), Map.entry("c", "3"));
    assertThat(node.readRows(2)).isEqualTo(Map.of("b1", "other"));
    List<KeyValue> firstRows =
        node.awaitResult(
            callback ->
                node.getStore(1)
                    .read(
                        view -> view.scan(TestNode.ALL_KEYS.startAfter(new byte[0]), 1), callback));
    assertThat(describeRows(firstRows)).isEqualTo(Map.of("b2", "again"));
  }

  @Test
  void copiesSnapshotAsOfOpen() {
    node.getStore(1).write(createBatch("a", "1", "b", "2", "c", "3"), () -> {}, () -> {});
    node.getStore(2).write(createBatch("old", "0"), () -> {}, () -> {});
    SnapshotSource source = node.getStore(1).openSnapshot();
    node.writeDurably(1, createBatch("b", "later", "d", "later"));
    SnapshotSink sink = node.getStore(2).beginInstall();
    while (true) {
      List<KeyValue> chunk = node.awaitResult(callback -> source.readChunk(1, callback));
      if (chunk.isEmpty()) {
        break;
      }
      node.awaitCallback(onWritten -> sink.writeChunk(chunk, onWritten));
      assertThat(node.readRows(2)).isEqualTo(Map.of("old", "0"));
    }
    source.close();
    node.awaitCallback(sink::commit);
    node.writeDurably(2, createBatch("e", "5"));

    node.restart();

    assertThat(node.readRows(2)).isEqualTo(Map.of("a", "1", "b", "2", "c", "3", "e", "5"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void interruptedInstallLeavesOldOrNewRows(int completedStepCount) {
    node.writeDurably(1, createBatch("a", "old", "z", "old"));
    SnapshotSink sink = node.getStore(1).beginInstall();
    List<Boolean> commits = new ArrayList<>();
    List<Runnable> steps =
        List.of(
            () -> node.awaitCallback(onWritten -> sink.writeChunk(createChunk("a"), onWritten)),
            () -> node.writeDurably(2, createBatch("flushes", "the staged chunk")),
            () -> node.awaitCallback(onWritten -> sink.writeChunk(createChunk("b"), onWritten)),
            () -> sink.commit(() -> commits.add(true)),
            () -> node.waitUntil(() -> !commits.isEmpty()));
    steps.subList(0, completedStepCount).forEach(Runnable::run);

    node.restart();

    Map<String, String> oldRows = Map.of("a", "old", "z", "old");
    Map<String, String> newRows = Map.of("a", "new", "b", "new");
    assertThat(node.readRows(1))
        .isIn(
            completedStepCount < 5 ? oldRows : newRows, completedStepCount < 4 ? oldRows : newRows);
    node.awaitCallback(node.getStore(1).beginInstall()::commit);
    assertThat(node.readRows(1)).isEmpty();
  }

  @Test
  void abortedInstallLeavesOldRows() {
    node.getStore(1).write(createBatch("a", "old"), () -> {}, () -> {});
    SnapshotSink sink = node.getStore(1).beginInstall();
    sink.writeChunk(createChunk("a"), () -> {});
    sink.abort();
    assertThat(node.readRows(1)).isEqualTo(Map.of("a", "old"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfEitherHalfDeletesBothAfterRestart(boolean syncsLog) {
    createGroupWithRows();
    node.getStorage().deleteGroup(1);
    if (syncsLog) {
      node.syncLogs();
    } else {
      node.writeDurably(1, new WriteBatch());
    }

    node.restart();

    assertThat(node.getStorage().getRecoveredGroupIds()).isEmpty();
    assertThat(node.getLog(1).getLastIndex()).isZero();
    assertThat(node.getLog(1).getHardState()).isEmpty();
    assertThat(node.readRows(1)).isEmpty();
  }

  @Test
  void objectsOfDeletedGroupCannotChangeItsSuccessor() {
    createGroupWithRows();
    GroupLog oldLog = node.getLog(1);
    SnapshotStore oldStore = node.getStore(1);
    node.getStorage().deleteGroup(1);
    assertThat(node.readRows(1)).isEmpty();
    node.appendEntries(1, 9, 1, 10);
    node.getStore(1).write(createBatch("new", "1"), () -> {}, () -> {});

    oldLog.release(3);
    oldLog.append(createEntry(4, 1, 10));
    oldStore.write(createBatch("late", "1"), () -> {}, () -> {});
    node.awaitCallback(oldStore.beginInstall()::commit);
    node.writeDurably(1, new WriteBatch());
    node.syncLogs();
    node.restart();

    assertThat(node.readEntries(1, 1, 1000)).extracting(LogEntry::term).containsExactly(9L);
    assertThat(node.readRows(1)).isEqualTo(Map.of("new", "1"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesModelUnderRandomOperations(long seed) {
    new LogModelChecker(node, seed).runOperations(1500);
  }

  private void createGroupWithRows() {
    node.appendEntries(1, 1, 3, 10);
    node.getLog(1).saveHardState(encodeText("vote"));
    node.syncLogs();
    node.writeDurably(1, createBatch("a", "1"));
  }

  private static List<KeyValue> createChunk(String key) {
    return List.of(new KeyValue(encodeText(key), encodeText("new")));
  }
}
