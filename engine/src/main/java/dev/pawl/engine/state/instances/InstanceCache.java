package dev.pawl.engine.state.instances;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.engine.state.rows.DeferredErrors;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.RowKind.TableLoad;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a partition's instances are in memory: it loads, flushes and evicts them.
 *
 * <p>An instance leaves memory only when it is clean and no flush is in progress, so the store has
 * the current version of every instance that the table lacks, but for its {@link ColdDeltas}. Store
 * callbacks run in call order, so a load cannot deliver a version older than one that was evicted.
 */
public final class InstanceCache implements RowKind {
  /** Consecutive keys of a module, and whether no key follows them. */
  public record StoredKeys(List<Slice> keys, boolean isLast) {}

  public static final int NOT_LOADED = -2;

  private static final int WARM_CHUNK_BYTES = 128 << 10;
  private static final int MAX_BYTES_PER_LOAD = 1 << 20;
  private static final int MAX_INSTANCES_PER_LOAD = 1024;
  private static final int MAX_LOAD_COUNT_FOR_PREFETCH = 64;
  private static final int EVICTION_SWEEP_SLOTS = 4096;

  private final Replica replica;
  private final MemoryBudget budget;
  private final Streams streams;
  private final Runnable onInstancesLoaded;
  private final InstanceTable table;
  private final LoggedStates loggedStates;
  private final InstanceCollector collector;
  private final ColdDeltas coldDeltas;
  private final Slice keyView = new Slice();
  private final IntHashSet droppedModuleIds = new IntHashSet();

  /** The identities of instances that are requested or being read, as absent instances. */
  private final InstanceTable pendingLoads;

  /** The pending loads in order of request. */
  private final Deque<byte[]> loadQueue = new ArrayDeque<>();

  /** The mean size of the instances of the last load. */
  private int meanLoadedBytes;

  private boolean isWarm;
  private boolean isLoadInProgress;
  private boolean isFlushInProgress;

  /** Instances that exist only in the store. While there are none, a miss needs no read. */
  private long nonResidentCount;

  private long droppedInstanceCount;
  private int evictionSlot;
  private long minReferencedIndex = StateMachine.NO_REFERENCES;

  public InstanceCache(
      Replica replica,
      MemoryBudget budget,
      long hashSeed,
      Streams streams,
      Runnable onInstancesLoaded) {
    this.replica = replica;
    this.budget = budget;
    this.streams = streams;
    this.onInstancesLoaded = onInstancesLoaded;
    table = new InstanceTable(hashSeed, budget);
    pendingLoads = new InstanceTable(hashSeed, new MemoryBudget(Long.MAX_VALUE));
    loggedStates = new LoggedStates(table);
    collector = new InstanceCollector(table, loggedStates);
    coldDeltas = new ColdDeltas(replica, budget);
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(
        new TableLoad(Table.LOGGED_STATES, row -> nonResidentCount -= loggedStates.load(row)));
  }

  /** Starts to load the store's instances, as far as the budget has room. */
  @Override
  public void onLoaded() {
    nonResidentCount += countRows(streams.getTotal());
    warmCache(Table.INSTANCES.getRange());
  }

  private static long countRows(ResourceUsage usage) {
    return usage.get(Resource.INSTANCES) + usage.get(Resource.SEQUENCED_KEYS);
  }

  private void warmCache(KeyRange range) {
    if (isComplete() || !budget.hasRoomToWarm()) {
      isWarm = true;
      return;
    }
    replica
        .getStore()
        .read(
            store ->
                readUpToLimit(
                    store.scan(range, WARM_CHUNK_BYTES), row -> InstanceRows.read(store, row)),
            instances -> {
              instances.forEach(instance -> admitStored(instance, 0));
              isWarm = instances.isEmpty();
              if (!isWarm) {
                byte[] last = instances.getLast();
                warmCache(
                    range.startAfter(
                        InstanceRows.createKey(
                            Instances.getModuleId(last), Instances.viewKey(last, keyView), 0)));
              }
            });
  }

  /** Returns whether the loading that {@link #onLoaded} starts has ended. */
  public boolean isWarm() {
    return isWarm;
  }

  public boolean isComplete() {
    return nonResidentCount == 0;
  }

  /**
   * Returns an instance, which may be absent. If only the store can tell, it requests a load and
   * returns null. The array is valid until the next record is applied.
   */
  public byte @Nullable [] find(int moduleId, Slice key) {
    int slot = findSlot(computeKeyHash(key), moduleId, key);
    return slot == NOT_LOADED ? null : get(slot);
  }

  public long computeKeyHash(Slice key) {
    return table.computeKeyHash(key);
  }

  /** Returns the instance, which may be absent, for a result of {@link #findSlot}. */
  public byte[] get(int slot) {
    return slot == InstanceTable.NO_SLOT ? Instances.ABSENT : table.get(slot);
  }

  /** Like {@link #find}, but returns the argument for {@link #get}, or {@link #NOT_LOADED}. */
  public int findSlot(long keyHash, int moduleId, Slice key) {
    int slot = table.find(keyHash, moduleId, key);
    if (slot != InstanceTable.NO_SLOT) {
      table.setFlags(slot, InstanceTable.REFERENCED);
    } else if (!isComplete() && streams.hasModule(moduleId)) {
      requestLoad(moduleId, key);
      return NOT_LOADED;
    }
    return slot;
  }

  private void requestLoad(int moduleId, Slice key) {
    if (pendingLoads.find(moduleId, key) == InstanceTable.NO_SLOT) {
      byte[] absent = Instances.createAbsent(moduleId, key);
      pendingLoads.insert(absent, 0);
      loadQueue.add(absent);
    }
  }

  /** Returns whether to request instances before they are needed. Their sizes are unknown. */
  public boolean canPrefetch() {
    return loadQueue.size() < MAX_LOAD_COUNT_FOR_PREFETCH && !budget.isExhausted();
  }

  /** Returns whether a further instance may be missing, and would fit in one load with the rest. */
  public boolean canExtendLoad() {
    return !isComplete()
        && (long) loadQueue.size() * meanLoadedBytes < MAX_BYTES_PER_LOAD
        && !budget.isExhausted();
  }

  /** Reads requested instances from the store, in one batch at a time. */
  public void startLoads() {
    if (isLoadInProgress || loadQueue.isEmpty()) {
      return;
    }
    isLoadInProgress = true;
    List<byte[]> batch = loadQueue.stream().limit(MAX_INSTANCES_PER_LOAD).toList();
    replica
        .getStore()
        .read(
            store -> readUpToLimit(batch, absent -> InstanceRows.read(store, absent)),
            instances -> {
              int loadedBytes = 0;
              for (byte[] instance : instances) {
                loadedBytes += instance.length;
                loadQueue.removeFirst();
                pendingLoads.remove(
                    pendingLoads.find(
                        Instances.getModuleId(instance), Instances.viewKey(instance, keyView)));
                admitStored(instance, InstanceTable.REFERENCED);
              }
              meanLoadedBytes = loadedBytes / instances.size();
              isLoadInProgress = false;
              onInstancesLoaded.run();
              startLoads();
            });
  }

  private static <T> List<byte[]> readUpToLimit(List<T> sources, Function<T, byte[]> reader) {
    List<byte[]> instances = new ArrayList<>();
    for (int bytes = 0; instances.size() < sources.size() && bytes < MAX_BYTES_PER_LOAD; ) {
      instances.add(reader.apply(sources.get(instances.size())));
      bytes += instances.getLast().length;
    }
    return instances;
  }

  /** Takes back an instance that may have been evicted, and that no record has changed since. */
  public void restore(byte[] instance) {
    if (Instances.exists(instance) && isMissing(instance)) {
      admit(instance, InstanceTable.REFERENCED);
    }
  }

  private boolean isMissing(byte[] instance) {
    int moduleId = Instances.getModuleId(instance);
    return streams.hasModule(moduleId)
        && table.find(moduleId, Instances.viewKey(instance, keyView)) == InstanceTable.NO_SLOT;
  }

  private void admitStored(byte[] instance, int flags) {
    if (isMissing(instance)) {
      long dirtyPages = coldDeltas.applyTo(InstanceRows.requireState(instance));
      collector.markDirty(instance, dirtyPages);
      admit(instance, dirtyPages == 0 ? flags : flags | InstanceTable.DIRTY);
    }
  }

  private void admit(byte[] instance, int flags) {
    if (Instances.exists(instance)) {
      nonResidentCount--;
      table.insert(instance, flags);
    } else {
      table.insert(instance, flags | InstanceTable.EXPENDABLE);
    }
  }

  /** Reads, in order, the next keys that the store has for a module; see {@link DeferredErrors}. */
  public void readStoredKeys(
      int moduleId, byte @Nullable [] afterKey, Consumer<Supplier<StoredKeys>> callback) {
    KeyRange all = Table.INSTANCES.getRange(moduleId);
    KeyRange range =
        afterKey == null
            ? all
            : all.startAfter(InstanceRows.createKey(moduleId, Slice.of(afterKey), 0));
    replica
        .getStore()
        .read(
            DeferredErrors.wrapQuery(
                store -> {
                  List<KeyValue> rows = store.scan(range, WARM_CHUNK_BYTES);
                  boolean isLast =
                      rows.isEmpty()
                          || store.scan(all.startAfter(rows.getLast().key()), 1).isEmpty();
                  return new StoredKeys(rows.stream().map(InstanceRows::viewKey).toList(), isLast);
                }),
            callback);
  }

  public InstanceTable getTable() {
    return table;
  }

  public LoggedStates getLoggedStates() {
    return loggedStates;
  }

  /** Sets the first entry that the next flush may refer to. */
  public void setMinReferencedIndex(long index) {
    minReferencedIndex = index;
  }

  public ColdDeltas getColdDeltas() {
    return coldDeltas;
  }

  public void close() {
    table.close();
    coldDeltas.close();
  }

  public InstanceCollector getCollector() {
    return collector;
  }

  /** Drops a module's instances. They stay in the table, unreachable, until the next flush. */
  @Override
  public void dropModule(StreamState stream, int moduleId) {
    droppedModuleIds.add(moduleId);
    droppedInstanceCount += countRows(streams.getModuleUsage(stream, moduleId));
    replica.requestDeletionFlush();
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    isFlushInProgress = true;
    if (!droppedModuleIds.isEmpty()) {
      purgeDroppedModules(batch);
    }
    // An instance with a reference cannot be evicted.
    collector.begin(batch, budget.isExceeded() ? StateMachine.NO_REFERENCES : minReferencedIndex);
    minReferencedIndex = StateMachine.NO_REFERENCES;
    coldDeltas.collectChanges(batch);
  }

  public long getUncollectedBytes() {
    return collector.getUncollectedBytes() + coldDeltas.getUncollectedBytes();
  }

  /** Collects some more of the flush's instances, and returns whether none is left. */
  public boolean continueCollecting() {
    return collector.collectSlice();
  }

  private void purgeDroppedModules(WriteBatch batch) {
    table.removeIf(
        slot ->
            droppedModuleIds.contains(Instances.getModuleId(table.get(slot)))
                && prepareRemoval(slot));
    coldDeltas.dropModules(droppedModuleIds::contains);
    nonResidentCount -= droppedInstanceCount;
    droppedInstanceCount = 0;
    for (int moduleId : droppedModuleIds) {
      batch.deleteRange(Table.INSTANCES.getRange(moduleId));
      batch.deleteRange(Table.PAGES.getRange(moduleId));
    }
    droppedModuleIds.clear();
  }

  @Override
  public void onChangesStored() {
    isFlushInProgress = false;
    coldDeltas.onChangesStored();
    table.removeIf(
        slot ->
            table.hasFlag(slot, InstanceTable.EXPENDABLE)
                && !table.hasFlag(slot, InstanceTable.DIRTY)
                && prepareRemoval(slot));
  }

  /**
   * Sweeps a bounded part of the table while the budget is exceeded, and evicts clean instances
   * that were not used since the last sweep. It asks for a flush if much of the part is dirty.
   */
  public void evict() {
    int sweptCount = 0;
    int dirtyCount = 0;
    int slotCount = isFlushInProgress ? 0 : Math.min(EVICTION_SWEEP_SLOTS, table.getCapacity());
    for (int step = 0; step < slotCount && budget.isExceeded(); step++) {
      evictionSlot = (evictionSlot + 1) & (table.getCapacity() - 1);
      if (!table.isOccupied(evictionSlot)) {
        continue;
      }
      sweptCount++;
      if (table.hasFlag(evictionSlot, InstanceTable.DIRTY)) {
        dirtyCount++;
      } else if (!table.hasFlag(evictionSlot, InstanceTable.REFERENCED)
          && prepareRemoval(evictionSlot)) {
        table.remove(evictionSlot);
        continue;
      }
      table.clearFlags(evictionSlot, InstanceTable.REFERENCED);
    }
    if (budget.isExceeded() && dirtyCount * 2 > sweptCount) {
      replica.requestFlush();
    }
  }

  /**
   * Sweeps the whole table up to twice while the budget is exhausted. A follower that catches up
   * flushes continuously, so it can evict only between two flushes.
   */
  public void evictWhileExhausted() {
    int sweepCount = 2 * Math.ceilDiv(table.getCapacity(), EVICTION_SWEEP_SLOTS);
    for (int sweep = 0; sweep < sweepCount && budget.isExhausted(); sweep++) {
      evict();
    }
  }

  public boolean isFlushInProgress() {
    return isFlushInProgress;
  }

  /** Counts the instance in {@code slot} as no longer resident, and returns true. */
  private boolean prepareRemoval(int slot) {
    loggedStates.remove(table.get(slot));
    if (Instances.exists(table.get(slot))) {
      nonResidentCount++;
    }
    return true;
  }

  public long getUsedBytes() {
    return table.getUsedBytes();
  }
}
