package dev.pawl.engine.state.instances;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The deltas that a follower has for instances that are not in memory. It does not load those: its
 * next flush reads their rows in key order, and writes them back changed. An instance that is
 * loaded before that takes its deltas from here. See journal/cold-deltas.md.
 */
public final class ColdDeltas {
  /** An instance with this many bytes of deltas is busy, and cheaper to keep in memory. */
  private static final int MAX_DELTA_BYTES = 1024;

  /** A map entry, its key, and an {@link InstanceDeltas} with its arrays. */
  private static final int OVERHEAD_BYTES = 256;

  private final Replica replica;
  private final MemoryBudget budget;
  private final Slice key = new Slice();

  /** By the key of the head row. A string compares in the store's order, and resists collisions. */
  private Map<String, InstanceDeltas> uncollected = new HashMap<>();

  /** Those of the flush in progress. A store thread reads them, so they no longer change. */
  private Map<String, InstanceDeltas> collected = Map.of();

  private long uncollectedBytes;
  private long collectedBytes;

  ColdDeltas(Replica replica, MemoryBudget budget) {
    this.replica = replica;
    this.budget = budget;
  }

  /** Returns whether {@link #add} should take the record, if its instance is not in memory. */
  public boolean canAdd(LogRecord record, byte[] entry) {
    if (!budget.hasRoomForColdDeltas()
        || record.getType() != RecordType.CHECKPOINT
        || !record.isInPlace()) {
      return false;
    }
    InstanceDeltas deltas =
        uncollected.get(createRowKey(record.getModuleId(), record.viewKey(entry, key)));
    return deltas == null || deltas.encoded.getSize() < MAX_DELTA_BYTES;
  }

  /**
   * Takes the two deltas that {@code effects} is about to read; see {@link LogRecord#isInPlace}.
   */
  public void add(LogRecord record, Slice instanceKey, WireReader effects) {
    int start = effects.getPosition();
    int stateSize = Delta.readConstantSize(effects);
    long pages = Delta.readPages(effects);
    int timersSize = Delta.readConstantSize(effects);
    pages |= Delta.readPages(effects);
    InstanceDeltas deltas =
        uncollected.computeIfAbsent(
            createRowKey(record.getModuleId(), instanceKey),
            _ -> new InstanceDeltas(record, instanceKey));
    deltas.checkGeneration(record.getGeneration());
    deltas.encoded.writeRaw(effects.getArray(), start, effects.getPosition() - start);
    deltas.pages |= pages;

    // The charge covers the rows that the flush will hold in memory.
    int chargedBytes =
        OVERHEAD_BYTES
            + 3 * instanceKey.getLength()
            + deltas.encoded.getArray().length
            + Math.min(Long.bitCount(deltas.pages | 1) * Delta.PAGE_BYTES, stateSize)
            + timersSize;
    addUncollectedBytes(chargedBytes - deltas.chargedBytes);
    deltas.chargedBytes = chargedBytes;
    if (budget.needsColdDeltaFlush() && collected.isEmpty()) {
      replica.requestFlush();
    }
  }

  /**
   * Brings an instance that was just read from the store up to date, and returns the pages that no
   * flush covers yet. Store callbacks run in call order, so a read that ends before {@link
   * #onChangesStored} has not seen the flush in progress.
   */
  long applyTo(byte[] instance) {
    if (uncollected.isEmpty() && collected.isEmpty()) {
      return 0;
    }
    String rowKey = createRowKey(Instances.getModuleId(instance), Instances.viewKey(instance, key));
    InstanceDeltas older = collected.get(rowKey);
    if (older != null) {
      older.applyTo(instance);
    }
    InstanceDeltas newer = uncollected.remove(rowKey);
    if (newer == null) {
      return 0;
    }
    newer.applyTo(instance);
    addUncollectedBytes(-newer.chargedBytes);
    return newer.pages;
  }

  long getUncollectedBytes() {
    return uncollectedBytes;
  }

  void dropModules(IntPredicate isDropped) {
    for (var iterator = uncollected.values().iterator(); iterator.hasNext(); ) {
      InstanceDeltas deltas = iterator.next();
      if (isDropped.test(Instances.getModuleId(deltas.absent))) {
        addUncollectedBytes(-deltas.chargedBytes);
        iterator.remove();
      }
    }
  }

  void collectChanges(WriteBatch batch) {
    if (!uncollected.isEmpty()) {
      Map<String, InstanceDeltas> changes = uncollected;
      collected = changes;
      collectedBytes = uncollectedBytes;
      uncollected = new HashMap<>();
      uncollectedBytes = 0;
      batch.addUpdate(collectedBytes, store -> rewriteRows(changes, store, batch));
    }
  }

  void onChangesStored() {
    collected = Map.of();
    budget.addColdDeltaBytes(-collectedBytes);
    collectedBytes = 0;
  }

  public void releaseEntry() {
    key.clear();
  }

  void close() {
    onChangesStored();
    dropModules(_ -> true);
  }

  /** Runs on a store thread. */
  private static void rewriteRows(
      Map<String, InstanceDeltas> changes, StoreReader.View store, WriteBatch batch) {
    InstanceRows rows = new InstanceRows();
    for (InstanceDeltas deltas : new TreeMap<>(changes).values()) {
      byte[] instance =
          InstanceRows.requireState(InstanceRows.readPages(store, deltas.absent, deltas.pages));
      deltas.applyTo(instance);
      Instances.setDirtyPages(instance, deltas.pages);
      rows.write(instance, batch);
    }
  }

  private void addUncollectedBytes(long bytes) {
    uncollectedBytes += bytes;
    budget.addColdDeltaBytes(bytes);
  }

  private static String createRowKey(int moduleId, Slice instanceKey) {
    return new String(InstanceRows.createKey(moduleId, instanceKey, 0), ISO_8859_1);
  }

  private static final class InstanceDeltas {
    final byte[] absent;
    final long generation;

    /** For each checkpoint, the delta of the state and then that of the timers. */
    final WireWriter encoded = new WireWriter(64);

    long pages;
    int chargedBytes;

    InstanceDeltas(LogRecord record, Slice key) {
      absent = Instances.createAbsent(record.getModuleId(), key);
      generation = record.getGeneration();
    }

    void applyTo(byte[] instance) {
      checkGeneration(Instances.getGeneration(instance));
      int stateSize = Instances.getStateSize(instance);
      int timersSize = Instances.getTimersSize(instance);
      for (WireReader deltas = encoded.toReader(); deltas.hasRemaining(); ) {
        Delta.readNewSize(deltas, stateSize);
        Delta.applyRuns(deltas, instance, Instances.getStateOffset(instance), stateSize);
        Delta.readNewSize(deltas, timersSize);
        Delta.applyRuns(deltas, instance, Instances.getTimersOffset(instance), timersSize);
      }
    }

    void checkGeneration(long otherGeneration) {
      if (otherGeneration != generation) {
        throw new IllegalStateException(
            "deltas for generation %d of an instance of module %d met generation %d"
                .formatted(generation, Instances.getModuleId(absent), otherGeneration));
      }
    }
  }
}
