package dev.pawl.storage;

import dev.pawl.storage.state.BatchBuffer;

/** Changes to one group's key space, applied in order and atomically. Arguments are copied. */
public final class WriteBatch {
  private final BatchBuffer buffer = new BatchBuffer();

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

  public long getSizeBytes() {
    return buffer.getSizeBytes();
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
