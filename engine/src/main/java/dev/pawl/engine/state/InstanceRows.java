package dev.pawl.engine.state;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;

/**
 * The stored form of instances. The reads block, and run on the store's threads.
 *
 * <pre>
 * head row: | generation | first generation | version | attempted version | wake-up time + 1,
 *           or 0 | state size | timers, sized | first page of the state |
 * </pre>
 */
final class InstanceRows {
  private static final int KEY_OFFSET = Table.FIELDS_OFFSET + Integer.BYTES;

  private final WireWriter head = new WireWriter();
  private final Slice view = new Slice();

  /** Adds an instance's dirty pages to {@code batch}. Page 0 stands for the head row. */
  void write(byte[] instance, WriteBatch batch) {
    int moduleId = Instances.getModuleId(instance);
    int stateSize = Instances.getStateSize(instance);
    for (long pages = Instances.getDirtyPages(instance); pages != 0; pages &= pages - 1) {
      int page = Long.numberOfTrailingZeros(pages);
      int start = page * Delta.PAGE_BYTES;
      byte[] rowKey = createKey(moduleId, Instances.viewKey(instance, view), page);
      if (page == 0 && Instances.exists(instance)) {
        encodeHead(instance);
        batch.put(rowKey, head.getArray(), 0, head.getSize());
      } else if (start < stateSize) {
        int length = Math.min(Delta.PAGE_BYTES, stateSize - start);
        batch.put(rowKey, instance, Instances.getStateOffset(instance) + start, length);
      } else {
        batch.delete(rowKey);
      }
    }
  }

  private void encodeHead(byte[] instance) {
    int stateSize = Instances.getStateSize(instance);
    long wakeupMillis = Instances.getWakeupMillis(instance);
    head.truncate(0);
    head.writeVarint(Instances.getGeneration(instance))
        .writeVarint(Instances.getFirstGeneration(instance))
        .writeVarint(Instances.getModuleVersion(instance))
        .writeVarint(Instances.getAttemptedVersion(instance))
        .writeVarint(wakeupMillis == Instances.NO_WAKEUP ? 0 : wakeupMillis + 1)
        .writeVarint(stateSize);
    Instances.viewTimers(instance, view).writeTo(head);
    head.writeRaw(
        instance, Instances.getStateOffset(instance), Math.min(stateSize, Delta.PAGE_BYTES));
  }

  /** Returns the stored instance with the identity of {@code absent}, or else {@code absent}. */
  static byte[] read(StoreReader.View store, byte[] absent) {
    Slice key = Instances.viewKey(absent, new Slice());
    byte[] headRow = store.get(createKey(Instances.getModuleId(absent), key, 0));
    return headRow == null ? absent : decode(store, absent, headRow);
  }

  /** Returns the instance whose head row was found by a scan. */
  static byte[] read(StoreReader.View store, KeyValue headRow) {
    return decode(store, createAbsent(headRow), headRow.value());
  }

  /** Returns the instance of a head row, without its state and timers. */
  static byte[] readFields(KeyValue headRow) {
    return decodeFields(createAbsent(headRow), new WireReader(headRow.value()));
  }

  private static byte[] createAbsent(KeyValue headRow) {
    int moduleId = ByteBuffer.wrap(headRow.key()).getInt(Table.FIELDS_OFFSET);
    return Instances.createAbsent(moduleId, viewKey(headRow));
  }

  static Slice viewKey(KeyValue headRow) {
    return new Slice().wrap(headRow.key(), KEY_OFFSET, headRow.key().length - KEY_OFFSET);
  }

  private static byte[] decodeFields(byte[] absent, WireReader reader) {
    byte[] fields = absent.clone();
    Instances.setGeneration(fields, reader.readVarint());
    Instances.setFirstGeneration(fields, reader.readVarint());
    Instances.setModuleVersion(fields, reader.readCount());
    Instances.setAttemptedVersion(fields, reader.readCount());
    long storedWakeup = reader.readVarint();
    Instances.setWakeupMillis(fields, storedWakeup == 0 ? Instances.NO_WAKEUP : storedWakeup - 1);
    return fields;
  }

  private static byte[] decode(StoreReader.View store, byte[] absent, byte[] headRow) {
    WireReader reader = new WireReader(headRow);
    byte[] fields = decodeFields(absent, reader);
    int stateSize = reader.readCount();
    byte[] timers = reader.readSized();
    byte[] instance = Instances.resize(fields, stateSize, timers.length);
    System.arraycopy(timers, 0, instance, Instances.getTimersOffset(instance), timers.length);
    ByteBuffer state = ByteBuffer.wrap(instance, Instances.getStateOffset(instance), stateSize);
    state.put(headRow, reader.getPosition(), reader.getRemaining());
    if (state.hasRemaining()) {
      int moduleId = Instances.getModuleId(instance);
      Slice key = Instances.viewKey(instance, new Slice());
      int pageCount = Math.ceilDiv(stateSize, Delta.PAGE_BYTES);
      KeyRange pages =
          new KeyRange(createKey(moduleId, key, 1), createKey(moduleId, key, pageCount));
      store.scan(pages, Integer.MAX_VALUE).forEach(page -> state.put(page.value()));
    }
    if (state.hasRemaining()) {
      throw new IllegalStateException(
          "the store lacks " + state.remaining() + " of an instance's " + stateSize + " bytes");
    }
    return instance;
  }

  static byte[] createKey(int moduleId, Slice key, int page) {
    int length = key.getLength();
    ByteBuffer rowKey =
        page == 0
            ? Table.INSTANCES.startKey(Integer.BYTES + length).putInt(moduleId)
            : Table.PAGES
                .startKey(Integer.BYTES + Short.BYTES + length + 1)
                .putInt(moduleId)
                .putShort((short) length);
    rowKey.put(key.getArray(), key.getOffset(), length);
    return (page == 0 ? rowKey : rowKey.put((byte) page)).array();
  }
}
