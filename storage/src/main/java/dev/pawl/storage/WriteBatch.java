package dev.pawl.storage;

import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;

/** Changes to one group's key space, applied in order and atomically. Arguments are copied. */
public final class WriteBatch {
  private static final int PUT = 0;
  private static final int DELETE = 1;
  private static final int DELETE_RANGE = 2;

  private final WireWriter operations = new WireWriter();

  public void put(byte[] key, byte[] value) {
    put(key, value, 0, value.length);
  }

  public void put(byte[] key, byte[] value, int offset, int length) {
    operations.writeByte(PUT).writeSized(key).writeSized(value, offset, length);
  }

  public void delete(byte[] key) {
    operations.writeByte(DELETE).writeSized(key);
  }

  public void deleteRange(KeyRange range) {
    operations.writeByte(DELETE_RANGE).writeSized(range.start()).writeSized(range.end());
  }

  public int getSizeBytes() {
    return operations.getSize();
  }

  /** Passes each change to {@code visitor}, in order. */
  public void accept(Visitor visitor) {
    WireReader reader = operations.toReader();
    while (reader.hasRemaining()) {
      int operation = reader.readByte();
      byte[] key = reader.readSized();
      switch (operation) {
        case PUT -> visitor.put(key, reader.readSized());
        case DELETE -> visitor.delete(key);
        default -> visitor.deleteRange(new KeyRange(key, reader.readSized()));
      }
    }
  }

  /** Receives the changes of a batch. */
  public interface Visitor {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    void deleteRange(KeyRange range);
  }
}
