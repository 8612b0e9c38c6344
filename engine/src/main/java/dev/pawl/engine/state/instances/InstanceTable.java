package dev.pawl.engine.state.instances;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.SplitMix;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.protocol.wire.Bytes;
import java.util.function.IntPredicate;

/**
 * A hash table of the {@link Instances} in memory, with linear probing.
 *
 * <p>Each slot has a tag: the high bits of the hash, and flags. So a probe, a flush and an eviction
 * sweep read only the tags of the instances that they pass. Removal and insertion move slots.
 */
public final class InstanceTable {
  public static final int CACHE_LINE_BYTES = 64;

  public static final int NO_SLOT = -1;

  /** The instance has changed since the last flush began. */
  public static final int DIRTY = 1;

  /** The instance was used since the eviction sweep last passed it. */
  public static final int REFERENCED = 2;

  /** The instance leaves memory once it is stored. */
  public static final int EXPENDABLE = 4;

  /** The flush in progress has yet to collect the instance, which may not change before that. */
  static final int UNCOLLECTED = 8;

  private static final int OCCUPIED = 16;
  private static final int HASH_MASK = -32;
  private static final int MIN_CAPACITY = 16;

  /** An instance's fields, a short key and the start of its state, in three cache lines. */
  private static final int PREFETCHED_BYTES = 112;

  /** The array's header and alignment, and two slots. */
  private static final int OVERHEAD_BYTES = 40;

  private final long hashSeed;
  private final MemoryBudget budget;
  private final Slice keyView = new Slice();
  private int[] tags = new int[MIN_CAPACITY];
  private byte[][] instances = new byte[MIN_CAPACITY][];
  private int size;
  private long usedBytes;

  InstanceTable(long hashSeed, MemoryBudget budget) {
    this.hashSeed = hashSeed;
    this.budget = budget;
  }

  public int find(int moduleId, Slice key) {
    return find(computeKeyHash(key), moduleId, key);
  }

  /** Takes the result of {@link #computeKeyHash}, which all instances of a key share. */
  int find(long keyHash, int moduleId, Slice key) {
    int hash = computeHash(keyHash, moduleId);
    for (int slot = getHomeSlot(hash); tags[slot] != 0; slot = getNextSlot(slot)) {
      if ((tags[slot] & HASH_MASK) == hash
          && Instances.hasIdentity(instances[slot], moduleId, key)) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Returns {@code slot} if the instance is still there, or else searches for it. */
  public int findAgain(int slot, int moduleId, Slice key) {
    boolean isOccupied = slot >= 0 && slot < tags.length && isOccupied(slot);
    return isOccupied && Instances.hasIdentity(instances[slot], moduleId, key)
        ? slot
        : find(moduleId, key);
  }

  /**
   * Reads the instances with the first {@code count} of {@code hashes}, which it overwrites, and
   * returns a value from them; see {@link Prefetcher}. The fewer instructions a loop has, the more
   * of its cache misses overlap.
   */
  public int touchInstances(int[] hashes, int count) {
    byte[][] all = instances;
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += tags[getHomeSlot(hashes[index])];
    }
    int[] slots = hashes;
    int slotCount = 0;
    for (int index = 0; index < count; index++) {
      int slot = findCandidate(hashes[index]);
      if (slot != NO_SLOT) {
        slots[slotCount++] = slot;
      }
    }
    for (int index = 0; index < slotCount; index++) {
      sum += all[slots[index]] == null ? 0 : 1;
    }
    // The addresses of an instance's other cache lines depend on its length.
    for (int index = 0; index < slotCount; index++) {
      sum += all[slots[index]].length;
    }
    for (int index = 0; index < slotCount; index++) {
      byte[] instance = all[slots[index]];
      int offset = Math.min(PREFETCHED_BYTES, instance.length) - 1;
      sum += instance[offset] + instance[offset / 2];
    }
    for (int index = 0; index < slotCount; index++) {
      byte[] instance = all[slots[index]];
      sum += instance[Instances.getTimersSize(instance) == 0 ? 0 : instance.length - 1];
    }
    return sum;
  }

  /** Returns the slot of the first instance with {@code hash}, without reading any instance. */
  public int findCandidate(int hash) {
    for (int slot = getHomeSlot(hash); tags[slot] != 0; slot = getNextSlot(slot)) {
      if ((tags[slot] & HASH_MASK) == hash) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /** Reads the first cache lines of an instance, and the last one, which has its timers. */
  int touchInstanceAt(int slot) {
    byte[] instance = instances[slot];
    int last = instance.length - 1;
    return instance[Math.min(CACHE_LINE_BYTES, last)]
        + instance[Math.min(2 * CACHE_LINE_BYTES, last)]
        + instance[last];
  }

  /** Replaces each {@link #DIRTY} flag with {@link #UNCOLLECTED}, and returns their count. */
  int markDirtyAsUncollected() {
    int count = 0;
    for (int slot = 0; slot < tags.length; slot++) {
      int dirty = tags[slot] & DIRTY;
      tags[slot] += dirty * (UNCOLLECTED - DIRTY);
      count += dirty;
    }
    return count;
  }

  /** Adds an instance that is not in the table, and returns its slot. */
  public int insert(byte[] instance, int flags) {
    if (++size > tags.length / 2 + tags.length / 8) {
      rehash(tags.length * 2);
    }
    addUsedBytes(instance.length + OVERHEAD_BYTES);
    long keyHash = computeKeyHash(Instances.viewKey(instance, keyView));
    int hash = computeHash(keyHash, Instances.getModuleId(instance));
    return store(hash | OCCUPIED | flags, instance);
  }

  public byte[] get(int slot) {
    return instances[slot];
  }

  /** Puts a resized instance in the slot of its original. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a write barrier.
  public void replace(int slot, byte[] instance) {
    if (instance != instances[slot]) {
      addUsedBytes(instance.length - instances[slot].length);
      instances[slot] = instance;
    }
  }

  /** Empties a slot. A later instance may move into it. */
  public void remove(int slot) {
    addUsedBytes(-instances[slot].length - OVERHEAD_BYTES);
    size--;
    int mask = tags.length - 1;
    int gap = slot;
    for (int next = getNextSlot(gap); tags[next] != 0; next = getNextSlot(next)) {
      if (((next - getHomeSlot(tags[next])) & mask) >= ((next - gap) & mask)) {
        tags[gap] = tags[next];
        instances[gap] = instances[next];
        gap = next;
      }
    }
    tags[gap] = 0;
    instances[gap] = Bytes.EMPTY;
  }

  /** Removes each instance whose slot passes {@code filter}, which may see a kept one twice. */
  void removeIf(IntPredicate filter) {
    for (int slot = 0; slot < tags.length; slot++) {
      while (isOccupied(slot) && filter.test(slot)) {
        remove(slot);
      }
    }
    if (tags.length > MIN_CAPACITY && size < tags.length / 8) {
      rehash(Math.max(MIN_CAPACITY, Integer.highestOneBit(size) * 4));
    }
  }

  /** Returns this table's memory to the budget. The table is not used afterwards. */
  void close() {
    addUsedBytes(-usedBytes);
  }

  int getCapacity() {
    return tags.length;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  boolean isOccupied(int slot) {
    return tags[slot] != 0;
  }

  boolean hasFlag(int slot, int flag) {
    return (tags[slot] & flag) != 0;
  }

  public void setFlags(int slot, int flags) {
    tags[slot] |= flags;
  }

  public void markChanged(int slot) {
    tags[slot] = (tags[slot] | DIRTY | REFERENCED) & ~EXPENDABLE;
  }

  public void clearFlags(int slot, int flags) {
    tags[slot] &= ~flags;
  }

  private int store(int tag, byte[] instance) {
    int slot = getHomeSlot(tag);
    while (tags[slot] != 0) {
      slot = getNextSlot(slot);
    }
    tags[slot] = tag;
    instances[slot] = instance;
    return slot;
  }

  private void rehash(int capacity) {
    int[] oldTags = tags;
    byte[][] oldInstances = instances;
    tags = new int[capacity];
    instances = new byte[capacity][];
    for (int slot = 0; slot < oldTags.length; slot++) {
      if (oldTags[slot] != 0) {
        store(oldTags[slot], oldInstances[slot]);
      }
    }
  }

  private int getHomeSlot(int tag) {
    return (tag >>> Integer.numberOfTrailingZeros(HASH_MASK)) & (tags.length - 1);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (tags.length - 1);
  }

  /** The seed is secret, so a tenant cannot choose keys that collide. */
  public long computeKeyHash(Slice key) {
    byte[] array = key.getArray();
    int length = key.getLength();
    long hash = hashSeed * (2L * length + 1);
    for (int index = 0; index + Long.BYTES <= length; index += Long.BYTES) {
      hash = SplitMix.mix(hash ^ Bytes.getLong(array, key.getOffset() + index));
    }
    return SplitMix.mix(hash ^ Bytes.getTail(array, key.getOffset(), length));
  }

  public static int computeHash(long keyHash, int moduleId) {
    return (int) ((keyHash + moduleId * SplitMix.INCREMENT) >>> Integer.SIZE) & HASH_MASK;
  }

  private void addUsedBytes(long bytes) {
    usedBytes += bytes;
    budget.add(bytes);
  }
}
