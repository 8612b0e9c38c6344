package dev.pawl.storage.state;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a batch in RocksDB's serialized form, so that it crosses JNI once instead of once per row.
 *
 * <pre>
 * sequence 8 | operation count 4 | operations, each a tag and one or two length-prefixed strings
 * </pre>
 */
final class BatchEncoder {
  private static final int COUNT_OFFSET = Long.BYTES;
  private static final int DELETE_TAG = 0x0;
  private static final int PUT_TAG = 0x1;
  private static final int DELETE_RANGE_TAG = 0xf;

  private final WireWriter writer;
  private final List<KeyRange> deletedRanges = new ArrayList<>();
  private int operationCount;

  BatchEncoder(int expectedBytes) {
    writer = new WireWriter(expectedBytes).writeLong(0).writeInt(0);
  }

  void addAll(Keyspace keyspace, WriteBatch batch) {
    batch.accept(
        new WriteBatch.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            BatchEncoder.this.put(keyspace, key, value);
          }

          @Override
          public void delete(byte[] key) {
            startOperation(DELETE_TAG, keyspace, key);
          }

          @Override
          public void deleteRange(KeyRange range) {
            if (!range.isEmpty()) {
              deleteStoredRange(keyspace.addPrefix(range));
            }
          }
        });
  }

  void put(Keyspace keyspace, byte[] key, byte[] value) {
    startOperation(PUT_TAG, keyspace, key);
    writer.writeSized(value);
  }

  void deleteStoredRange(KeyRange range) {
    operationCount++;
    writer.writeByte(DELETE_RANGE_TAG).writeSized(range.start()).writeSized(range.end());
    deletedRanges.add(range);
  }

  List<KeyRange> getDeletedRanges() {
    return deletedRanges;
  }

  byte[] toByteArray() {
    Bytes.putInt(writer.getArray(), COUNT_OFFSET, operationCount);
    return writer.toByteArray();
  }

  private void startOperation(int tag, Keyspace keyspace, byte[] key) {
    operationCount++;
    writer.writeByte(tag).writeVarint(Keyspace.PREFIX_BYTES + key.length);
    writer.writeInt(Integer.reverseBytes(keyspace.id())).writeRaw(key, 0, key.length);
  }
}
