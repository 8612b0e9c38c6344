package dev.pawl.engine;

import dev.pawl.engine.log.RecordCursor;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A replica whose commits, store callbacks and flushes happen when the test says so. */
final class FakeReplica implements Replica, StoreReader.View, WriteBatch.Visitor {
  final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  final List<byte[]> log = new ArrayList<>();
  final List<byte[]> scannedKeys = new ArrayList<>();
  private final Deque<GatedAction> gate = new ArrayDeque<>();
  private final Deque<Runnable> storeCallbacks = new ArrayDeque<>();
  private final Deque<Runnable> historyCallbacks = new ArrayDeque<>();
  boolean isHistoryPaused;

  /** Runs before each read of a row or of an entry of the history. */
  Runnable readListener = () -> {};

  /** Replaces each payload that is fetched from a peer. */
  UnaryOperator<byte[]> payloadFilter = payload -> payload;

  HistoryEpochs historyEpochs = HistoryEpochs.INITIAL;
  long historyStartIndex = 1;
  long damagedIndex = -1;
  LongPredicate lacksInputs = _ -> false;
  long lostInputsIndex = -1;
  long writtenBytes;
  boolean canCommit = true;
  boolean isLeadershipConfirmable = true;
  long minReferencedIndex = StateMachine.NO_REFERENCES;

  /** The entries at the end of the log that a restart has yet to apply. */
  int unappliedCount;

  int leaderId = NO_NODE;
  boolean hasCapacity = true;
  boolean isOutOfSpace;
  boolean isStalled;
  BooleanSupplier clockCheck = () -> true;
  long tenantLimitBytes = Long.MAX_VALUE;
  long memoryLimitPermille = Long.MAX_VALUE;
  boolean isHandingOver;
  boolean isFlushRequested;
  boolean isDeletionExpected;

  void commit() {
    while (canCommit && !gate.isEmpty()) {
      gate.remove().onCommitted();
    }
  }

  void failGate() {
    while (!gate.isEmpty()) {
      gate.remove().onOutcomeUnknown();
    }
  }

  void runStoreCallbacks() {
    while (!isHistoryPaused && !historyCallbacks.isEmpty()) {
      historyCallbacks.remove().run();
    }
    while (!storeCallbacks.isEmpty()) {
      storeCallbacks.remove().run();
    }
  }

  WriteBatch collect(StateMachine stateMachine) {
    isFlushRequested = false;
    stateMachine.proposePending();
    WriteBatch batch = new WriteBatch();
    stateMachine.collectChanges(batch, minReferencedIndex);
    stateMachine.continueCollecting();
    return batch;
  }

  void write(StateMachine stateMachine, WriteBatch batch) {
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = stateMachine.continueCollecting();
    }
    batch.runUpdates(this).accept(this);
    writtenBytes += batch.getSizeBytes();
    storeCallbacks.add(stateMachine::onChangesStored);
    runStoreCallbacks();
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public boolean hasCapacity() {
    return hasCapacity;
  }

  @Override
  public boolean isStalled() {
    return isStalled;
  }

  @Override
  public boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  @Override
  public long getMemoryLimitPermille() {
    return memoryLimitPermille;
  }

  @Override
  public long getTenantLimitBytes() {
    return tenantLimitBytes;
  }

  @Override
  public boolean isHandingOver() {
    return isHandingOver;
  }

  @Override
  public boolean isClockTrusted() {
    return clockCheck.getAsBoolean();
  }

  @Override
  public long propose(byte[] payload) {
    log.add(payload);
    return log.size();
  }

  @Override
  public HistoryEpochs getHistoryEpochs() {
    return historyEpochs;
  }

  @Override
  public long getAppliedIndex() {
    return (long) log.size() - unappliedCount;
  }

  @Override
  public void afterCommit(GatedAction action) {
    gate.add(action);
  }

  @Override
  public void afterConfirmedCommit(GatedAction action) {
    if (isLeadershipConfirmable) {
      afterCommit(action);
    } else {
      action.onOutcomeUnknown();
    }
  }

  @Override
  public void requestFlush() {
    isFlushRequested = true;
  }

  @Override
  public void requestDeletionFlush() {
    isDeletionExpected = true;
    requestFlush();
  }

  @Override
  public StoreReader getStore() {
    return this::read;
  }

  /** Makes no copy, so a test must not flush while it reads the snapshot. */
  @Override
  public SnapshotSource openSnapshot() {
    return new SnapshotSource() {
      @Override
      public <T> void read(Function<View, T> query, Consumer<T> callback) {
        FakeReplica.this.read(query, callback);
      }

      @Override
      public void readChunk(int maxBytes, Consumer<List<KeyValue>> callback) {
        throw new UnsupportedOperationException("transfers are tested on the real store");
      }

      @Override
      public void close() {}
    };
  }

  private <T> void read(Function<StoreReader.View, T> query, Consumer<T> callback) {
    T result = query.apply(this);
    storeCallbacks.add(() -> callback.accept(result));
  }

  @Override
  public void findHistoryStarts(Consumer<IntToLongFunction> callback) {
    long startMillis =
        historyStartIndex > 1
            ? RecordCursor.readHeader(log.get((int) historyStartIndex - 1)).timeMillis() + 1
            : 0;
    callback.accept(
        _ -> {
          readListener.run();
          return startMillis;
        });
  }

  @Override
  public void readHistory(long fromIndex, GroupLog.HistoryVisitor visitor, Runnable onDone) {
    try {
      visitHistory(fromIndex, visitor);
    } catch (RuntimeException e) {
      visitor.onError(e);
    }
    historyCallbacks.add(onDone);
  }

  private void visitHistory(long fromIndex, GroupLog.HistoryVisitor visitor) {
    long index = fromIndex;
    while (index >= historyStartIndex
        && index != damagedIndex
        && visitor.visit(getLocalEntry(index))) {
      index = visitor.getNextIndex(index);
    }
    if (index == damagedIndex) {
      visitor.onDamage("entry " + index + " is damaged");
    } else if (index < historyStartIndex) {
      visitor.onHistoryEnd(historyStartIndex > 1 ? Long.MAX_VALUE : 0);
    }
  }

  private LogEntry getLocalEntry(long index) {
    readListener.run();
    byte[] payload = log.get((int) index - 1);
    if (!lacksInputs.test(index)) {
      return new LogEntry(index, 1, LogEntry.COMMAND, payload);
    }
    byte[] records = Arrays.copyOf(payload, RecordCursor.getRecordsEnd(payload));
    return new LogEntry(index, 1, LogEntry.COMMAND_WITHOUT_INPUTS, records);
  }

  @Override
  public void fetchCommands(
      List<LogPosition> positions, Predicate<byte[]> consumer, Runnable onDone) {
    for (LogPosition position : positions) {
      if (position.index() == lostInputsIndex
          || !consumer.test(payloadFilter.apply(log.get((int) position.index() - 1)))) {
        break;
      }
    }
    storeCallbacks.add(onDone);
  }

  @Override
  public byte[] get(byte[] key) {
    readListener.run();
    return rows.get(key);
  }

  @Override
  public List<KeyValue> scan(KeyRange range, int maxBytes) {
    readListener.run();
    List<KeyValue> found = new ArrayList<>();
    long sizeBytes = 0;
    for (var row : rows.subMap(range.start(), range.end()).entrySet()) {
      if (sizeBytes < maxBytes) {
        scannedKeys.add(row.getKey());
        found.add(new KeyValue(row.getKey(), row.getValue()));
        sizeBytes += row.getKey().length + row.getValue().length;
      }
    }
    return found;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(KeyRange range) {
    rows.subMap(range.start(), range.end()).clear();
  }
}
