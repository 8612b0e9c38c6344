package dev.pawl.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A node with one loop, which is the test's thread, and blocking forms of the storage calls. */
public abstract class TestNode implements AutoCloseable {
  static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {-1, -1});

  /** The groups that the storage has reported damaged, in all boots. */
  final List<Integer> damagedGroupIds = new ArrayList<>();

  public abstract Storage getStorage();

  /** Runs the loop's callbacks until {@code condition} holds. */
  public abstract void waitUntil(BooleanSupplier condition);

  /** Ends the boot, which may lose whatever was not reported durable, and starts another. */
  public abstract void restart();

  @Override
  public abstract void close();

  /** Creates an entry whose payload is determined by its other fields. */
  public static LogEntry createEntry(long index, long term, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(index * 31 + term).nextBytes(payload);
    return new LogEntry(index, term, (byte) (index % 3), payload);
  }

  /** Returns a comparable form of entries, whose payload arrays have no value equality. */
  static List<String> describeEntries(List<LogEntry> entries) {
    return entries.stream()
        .map(
            entry ->
                "%d/%d/%d/%d"
                    .formatted(
                        entry.index(),
                        entry.term(),
                        entry.type(),
                        Arrays.hashCode(entry.payload())))
        .toList();
  }

  static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }

  static WriteBatch createBatch(String... keysAndValues) {
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      batch.put(encodeText(keysAndValues[i]), encodeText(keysAndValues[i + 1]));
    }
    return batch;
  }

  static Map<String, String> describeRows(List<KeyValue> rows) {
    Map<String, String> texts = new LinkedHashMap<>();
    rows.forEach(row -> texts.put(new String(row.key(), UTF_8), new String(row.value(), UTF_8)));
    return texts;
  }

  /** Call it in each boot. */
  void deleteGroupsOnDamage() {
    Storage storage = getStorage();
    storage.setDamageListener(
        groupId -> {
          damagedGroupIds.add(groupId);
          storage.deleteGroup(groupId);
        });
  }

  public GroupLog getLog(int groupId) {
    return getStorage().openLog(groupId);
  }

  public SnapshotStore getStore(int groupId) {
    return getStorage().openStore(groupId);
  }

  public <T> T awaitResult(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  public void awaitCallback(Consumer<Runnable> call) {
    this.<Boolean>awaitResult(callback -> call.accept(() -> callback.accept(true)));
  }

  public void syncLogs() {
    awaitCallback(getStorage()::sync);
  }

  public List<LogEntry> appendEntries(int groupId, long term, int entryCount, int payloadBytes) {
    GroupLog log = getLog(groupId);
    List<LogEntry> entries = new ArrayList<>();
    for (int i = 0; i < entryCount; i++) {
      entries.add(createEntry(log.getLastIndex() + 1, term, payloadBytes));
      log.append(entries.getLast());
    }
    return entries;
  }

  public List<LogEntry> readEntries(int groupId, long fromIndex, int maxBytes) {
    return awaitResult(callback -> getLog(groupId).read(fromIndex, maxBytes, callback));
  }

  /** Returns the retained entries up to {@code lastIndex}, oldest first. */
  public List<LogEntry> readHistory(int groupId, long lastIndex) {
    HistoryCollector history = visitHistory(groupId, lastIndex, 0);
    assertThat(history.damage).isNull();
    return history.entries.reversed();
  }

  /** Visits the retained entries from {@code lastIndex} down to {@code firstIndex}. */
  HistoryCollector visitHistory(int groupId, long lastIndex, long firstIndex) {
    HistoryCollector history = new HistoryCollector(firstIndex);
    awaitCallback(onDone -> getLog(groupId).readHistory(lastIndex, history, onDone));
    return history;
  }

  public void writeDurably(int groupId, WriteBatch batch) {
    awaitCallback(
        onDurable -> {
          getStore(groupId).write(batch, () -> {}, onDurable);
          getStore(groupId).requestSync();
        });
  }

  public Map<String, String> readRows(int groupId) {
    return describeRows(
        awaitResult(
            callback ->
                getStore(groupId).read(view -> view.scan(ALL_KEYS, Integer.MAX_VALUE), callback)));
  }
}
