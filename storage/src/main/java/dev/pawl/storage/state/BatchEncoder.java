package dev.pawl.storage.state;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  private record RowChange(byte[] key, byte @Nullable [] value) {}

  BatchEncoder(int expectedBytes) {
    writer = new WireWriter(expectedBytes).writeLong(0).writeInt(0);
  }

  /** Adds a batch, sorted between range deletions: the memtable inserts sorted keys faster. */
  void addAll(Keyspace keyspace, WriteBatch batch) {
    List<RowChange> changes = new ArrayList<>();
    batch.accept(
        new WriteBatch.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            changes.add(new RowChange(key, value));
          }

          @Override
          public void delete(byte[] key) {
            changes.add(new RowChange(key, null));
          }

          @Override
          public void deleteRange(KeyRange range) {
            if (!range.isEmpty()) {
              drainSorted(keyspace, changes);
              deleteStoredRange(keyspace.addPrefix(range));
            }
          }
        });
    drainSorted(keyspace, changes);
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

  /** The sort is stable, so the last change to a key still wins. */
  private void drainSorted(Keyspace keyspace, List<RowChange> changes) {
    changes.sort((left, right) -> Arrays.compareUnsigned(left.key, right.key));
    for (RowChange change : changes) {
      if (change.value == null) {
        startOperation(DELETE_TAG, keyspace, change.key);
      } else {
        put(keyspace, change.key, change.value);
      }
    }
    changes.clear();
  }

  private void startOperation(int tag, Keyspace keyspace, byte[] key) {
    operationCount++;
    writer.writeByte(tag).writeVarint(Keyspace.PREFIX_BYTES + key.length);
    writer.writeInt(Integer.reverseBytes(keyspace.id())).writeRaw(key, 0, key.length);
  }
}
