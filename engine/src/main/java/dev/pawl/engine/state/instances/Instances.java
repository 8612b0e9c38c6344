package dev.pawl.engine.state.instances;

import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.Objects;

/**
 * The layout of an instance in memory: one byte array, so that it costs one object and no pointer.
 *
 * <pre>
 *  0 module id i32    4 key length i32    8 sizes u32         12 module version i32
 * 16 generation i64  24 dirty pages u64  32 wake-up time i64  40 first generation i64
 * 48 attempted version i32               52 key | state | timers | spare zeros
 * </pre>
 *
 * <p>The <em>sizes</em> are those of the state, in the low bits, and of the spare bytes. The
 * <em>first generation</em> is that of the last creation, reset or conversion; an eviction raises
 * only the generation. The <em>attempted version</em> is the last whose upgrade trapped in this
 * lifetime, or else the module version. Generation 0 marks an absent instance: one whose rows are
 * yet to be deleted, or that the store was found not to have.
 */
public final class Instances {
  public static final long NO_GENERATION = 0;
  public static final long NO_WAKEUP = Long.MAX_VALUE;

  /** Stands for any instance that is known not to exist. Never modified. */
  public static final byte[] ABSENT = createAbsent(0, new Slice());

  private static final int MODULE_ID_OFFSET = 0;
  private static final int KEY_LENGTH_OFFSET = 4;
  private static final int SIZES_OFFSET = 8;
  private static final int MODULE_VERSION_OFFSET = 12;
  private static final int GENERATION_OFFSET = 16;
  private static final int DIRTY_PAGES_OFFSET = 24;
  private static final int WAKEUP_OFFSET = 32;
  private static final int FIRST_GENERATION_OFFSET = 40;
  private static final int ATTEMPTED_VERSION_OFFSET = 48;
  private static final int KEY_OFFSET = 52;
  private static final int STATE_SIZE_BITS = 18;

  /** A new array for a state that changes its size has this fraction of that size to spare. */
  private static final int SPARE_DIVISOR = 16;

  private static final int MIN_SPARE_BYTES = 16;

  /** An array is replaced when it has more than this many times those bytes to spare. */
  private static final int MAX_SPARE_FACTOR = 3;

  private Instances() {}

  public static byte[] createAbsent(int moduleId, Slice key) {
    byte[] instance = new byte[KEY_OFFSET + key.getLength()];
    Bytes.putInt(instance, MODULE_ID_OFFSET, moduleId);
    Bytes.putInt(instance, KEY_LENGTH_OFFSET, key.getLength());
    setWakeupMillis(instance, NO_WAKEUP);
    System.arraycopy(key.getArray(), key.getOffset(), instance, KEY_OFFSET, key.getLength());
    return instance;
  }

  /** Returns an instance with the given sizes, cut or padded with zeros: a copy unless they fit. */
  public static byte[] resize(byte[] instance, int stateSize, int timersSize) {
    return stateSize == getStateSize(instance) && timersSize == getTimersSize(instance)
        ? instance
        : copy(instance, stateSize, timersSize, 0);
  }

  /**
   * Like {@link #resize}, but a state that stays nonempty keeps its array if possible. Most JSON
   * states change their size with each message, and the collector would have to copy each new
   * array; see journal/tenants-speed.md.
   */
  public static byte[] resizeInPlace(byte[] instance, int stateSize, int timersSize) {
    int oldStateSize = getStateSize(instance);
    if (stateSize == 0 || oldStateSize == 0) {
      return resize(instance, stateSize, timersSize);
    }
    int timersOffset = getStateOffset(instance) + stateSize;
    int spareSize = instance.length - timersOffset - timersSize;
    int newSpareSize = Math.max(stateSize / SPARE_DIVISOR, MIN_SPARE_BYTES);
    if (spareSize < 0 || spareSize > MAX_SPARE_FACTOR * newSpareSize) {
      return copy(instance, stateSize, timersSize, newSpareSize);
    }
    int oldTimersOffset = getTimersOffset(instance);
    int oldEndOffset = getEndOffset(instance);
    int keptTimersSize = Math.min(oldEndOffset - oldTimersOffset, timersSize);
    System.arraycopy(instance, oldTimersOffset, instance, timersOffset, keptTimersSize);
    Arrays.fill(instance, Math.min(oldTimersOffset, timersOffset), timersOffset, (byte) 0);
    int keptEndOffset = timersOffset + keptTimersSize;
    Arrays.fill(instance, keptEndOffset, Math.max(keptEndOffset, oldEndOffset), (byte) 0);
    setSizes(instance, stateSize, spareSize);
    return instance;
  }

  private static byte[] copy(byte[] instance, int stateSize, int timersSize, int spareSize) {
    int stateOffset = getStateOffset(instance);
    byte[] copy = new byte[stateOffset + stateSize + timersSize + spareSize];
    System.arraycopy(
        instance, 0, copy, 0, stateOffset + Math.min(getStateSize(instance), stateSize));
    System.arraycopy(
        instance,
        getTimersOffset(instance),
        copy,
        stateOffset + stateSize,
        Math.min(getTimersSize(instance), timersSize));
    setSizes(copy, stateSize, spareSize);
    return copy;
  }

  private static void setSizes(byte[] instance, int stateSize, int spareSize) {
    Objects.checkIndex(stateSize, 1 << STATE_SIZE_BITS);
    Objects.checkIndex(spareSize, 1 << (Integer.SIZE - STATE_SIZE_BITS));
    Bytes.putInt(instance, SIZES_OFFSET, stateSize | spareSize << STATE_SIZE_BITS);
  }

  /** Returns the offset after the timers. */
  public static int getEndOffset(byte[] instance) {
    return instance.length - (Bytes.getInt(instance, SIZES_OFFSET) >>> STATE_SIZE_BITS);
  }

  static boolean hasIdentity(byte[] instance, int moduleId, Slice key) {
    return getModuleId(instance) == moduleId
        && key.hasSameBytes(instance, KEY_OFFSET, Bytes.getInt(instance, KEY_LENGTH_OFFSET));
  }

  public static boolean exists(byte[] instance) {
    return getGeneration(instance) != NO_GENERATION;
  }

  public static boolean isEmpty(byte[] instance) {
    return getStateOffset(instance) == getEndOffset(instance);
  }

  public static Slice viewKey(byte[] instance, Slice view) {
    return view.wrap(instance, KEY_OFFSET, Bytes.getInt(instance, KEY_LENGTH_OFFSET));
  }

  public static Slice viewState(byte[] instance, Slice view) {
    return view.wrap(instance, getStateOffset(instance), getStateSize(instance));
  }

  /** Overwrites the state with one of the same size. */
  public static void setState(byte[] instance, Slice state) {
    System.arraycopy(
        state.getArray(), state.getOffset(), instance, getStateOffset(instance), state.getLength());
  }

  public static Slice viewTimers(byte[] instance, Slice view) {
    return view.wrap(instance, getTimersOffset(instance), getTimersSize(instance));
  }

  public static int getStateOffset(byte[] instance) {
    return KEY_OFFSET + Bytes.getInt(instance, KEY_LENGTH_OFFSET);
  }

  public static int getTimersOffset(byte[] instance) {
    return getStateOffset(instance) + getStateSize(instance);
  }

  public static int getTimersSize(byte[] instance) {
    return getEndOffset(instance) - getTimersOffset(instance);
  }

  public static int getModuleId(byte[] instance) {
    return Bytes.getInt(instance, MODULE_ID_OFFSET);
  }

  public static int getStateSize(byte[] instance) {
    return Bytes.getInt(instance, SIZES_OFFSET) & ((1 << STATE_SIZE_BITS) - 1);
  }

  public static int getModuleVersion(byte[] instance) {
    return Bytes.getInt(instance, MODULE_VERSION_OFFSET);
  }

  public static void setModuleVersion(byte[] instance, int moduleVersion) {
    Bytes.putInt(instance, MODULE_VERSION_OFFSET, moduleVersion);
  }

  public static int getAttemptedVersion(byte[] instance) {
    return Bytes.getInt(instance, ATTEMPTED_VERSION_OFFSET);
  }

  public static void setAttemptedVersion(byte[] instance, int attemptedVersion) {
    Bytes.putInt(instance, ATTEMPTED_VERSION_OFFSET, attemptedVersion);
  }

  public static long getGeneration(byte[] instance) {
    return Bytes.getLong(instance, GENERATION_OFFSET);
  }

  public static void setGeneration(byte[] instance, long generation) {
    Bytes.putLong(instance, GENERATION_OFFSET, generation);
  }

  public static long getFirstGeneration(byte[] instance) {
    return Bytes.getLong(instance, FIRST_GENERATION_OFFSET);
  }

  public static void setFirstGeneration(byte[] instance, long firstGeneration) {
    Bytes.putLong(instance, FIRST_GENERATION_OFFSET, firstGeneration);
  }

  public static long getWakeupMillis(byte[] instance) {
    return Bytes.getLong(instance, WAKEUP_OFFSET);
  }

  public static void setWakeupMillis(byte[] instance, long wakeupMillis) {
    Bytes.putLong(instance, WAKEUP_OFFSET, wakeupMillis);
  }

  static long getDirtyPages(byte[] instance) {
    return Bytes.getLong(instance, DIRTY_PAGES_OFFSET);
  }

  static void setDirtyPages(byte[] instance, long dirtyPages) {
    Bytes.putLong(instance, DIRTY_PAGES_OFFSET, dirtyPages);
  }
}
