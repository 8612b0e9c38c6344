package dev.pawl.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Changes to one group's key space, applied in order and atomically. Arguments are copied. */
public final class WriteBatch {
  /** The result of {@link #getPurgeMillis} if no purge is requested. */
  public static final long NO_PURGE = Long.MAX_VALUE;

  /** The argument of {@link #requestPurge} that stands for the time of the write. */
  public static final long UNKNOWN_TIME = NO_PURGE - 1;

  private final BatchBuffer buffer = new BatchBuffer();
  private final List<Consumer<StoreReader.View>> updates = new ArrayList<>();
  private long expectedUpdateBytes;
  private long purgeMillis = NO_PURGE;
  private long rowPurgeMillis = NO_PURGE;

  public void put(byte[] key, byte[] value) {
    put(key, value, 0, value.length);
  }

  public void put(byte[] key, byte[] value, int offset, int length) {
    buffer.put(key, value, offset, length);
  }

  public void delete(byte[] key) {
    buffer.delete(key);
  }

  public void deleteRange(KeyRange range) {
    buffer.deleteRange(range);
  }

  /**
   * Adds changes that depend on stored rows. {@code update} runs on a store thread just before the
   * write, sees the rows as of all earlier batches, and appends its changes to this batch.
   */
  public void addUpdate(long expectedBytes, Consumer<StoreReader.View> update) {
    updates.add(update);
    expectedUpdateBytes += expectedBytes;
  }

  /**
   * Declares that the deletions up to this batch complete an erasure that was requested at {@code
   * erasedMillis}. The deleted rows and the log's entries up to now then leave all files by that
   * erasure's deadline, even across restarts.
   */
  public void requestPurge(long erasedMillis) {
    purgeMillis = Math.min(purgeMillis, erasedMillis);
  }

  /** Returns the earliest time that {@link #requestPurge} was given, for the state store. */
  public long getPurgeMillis() {
    return purgeMillis;
  }

  /** Like {@link #requestPurge}, but the log's entries keep their age. */
  public void requestRowPurge(long deletedMillis) {
    rowPurgeMillis = Math.min(rowPurgeMillis, deletedMillis);
  }

  public long getRowPurgeMillis() {
    return rowPurgeMillis;
  }

  /** Runs the pending updates, for the state store. */
  public WriteBatch runUpdates(StoreReader.View store) {
    updates.forEach(update -> update.accept(store));
    updates.clear();
    expectedUpdateBytes = 0;
    return this;
  }

  public long getSizeBytes() {
    return buffer.getSizeBytes() + expectedUpdateBytes;
  }

  /** Returns the encoded changes, for the state store. */
  public BatchBuffer getBuffer() {
    return buffer;
  }

  /** Passes each change to {@code visitor}, in order. */
  public void accept(Visitor visitor) {
    buffer.accept(visitor);
  }

  /** Receives the changes of a batch. */
  public interface Visitor {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    void deleteRange(KeyRange range);
  }
}
