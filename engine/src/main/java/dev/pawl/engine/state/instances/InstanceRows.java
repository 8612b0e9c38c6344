package dev.pawl.engine.state.instances;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of instances. The reads block, and run on the store's threads.
 *
 * <pre>
 * head row: | generation | first generation | version | attempted version | wake-up time + 1,
 *           or 0 | state size | timers, sized | first page of the state |
 * </pre>
 *
 * <p>The head row of one of the {@link LoggedStates} lacks the page, and its other rows are stale.
 * That instance is in memory, so a reader either discards the result or calls {@link
 * #requireState}.
 */
public final class InstanceRows {
  private static final int KEY_OFFSET = Table.FIELDS_OFFSET + Integer.BYTES;
  private static final long ALL_PAGES = -1;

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
        encodeHead(instance)
            .writeRaw(
                instance,
                Instances.getStateOffset(instance),
                Math.min(stateSize, Delta.PAGE_BYTES));
        batch.put(rowKey, head.getArray(), 0, head.getSize());
      } else if (start < stateSize) {
        int length = Math.min(Delta.PAGE_BYTES, stateSize - start);
        batch.put(rowKey, instance, Instances.getStateOffset(instance) + start, length);
      } else {
        batch.delete(rowKey);
      }
    }
  }

  /** Adds an instance's head row without its state to {@code batch}, and returns that row. */
  byte[] writeWithoutState(byte[] instance, WriteBatch batch) {
    byte[] row = encodeHead(instance).toByteArray();
    batch.put(
        createKey(Instances.getModuleId(instance), Instances.viewKey(instance, view), 0), row);
    return row;
  }

  private WireWriter encodeHead(byte[] instance) {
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
    return head;
  }

  /** Returns the stored instance with the identity of {@code absent}, or else {@code absent}. */
  static byte[] read(StoreReader.View store, byte[] absent) {
    return readPages(store, absent, ALL_PAGES);
  }

  /** Like {@link #read}, but the state is zero outside its first page and {@code pages}. */
  static byte[] readPages(StoreReader.View store, byte[] absent, long pages) {
    Slice key = Instances.viewKey(absent, new Slice());
    byte[] headRow = store.get(createKey(Instances.getModuleId(absent), key, 0));
    return headRow == null ? absent : decode(store, absent, headRow, pages);
  }

  /** Returns the instance whose head row was found by a scan. */
  public static byte[] read(StoreReader.View store, KeyValue headRow) {
    return decode(store, createAbsent(headRow), headRow.value(), ALL_PAGES);
  }

  /** Returns a result of a read, or throws if its state is in the log. */
  public static byte[] requireState(byte[] instance) {
    if (Instances.getDirtyPages(instance) == ALL_PAGES) {
      throw new IllegalStateException(
          "an instance of module %d is read from the store, but its state is in the log"
              .formatted(Instances.getModuleId(instance)));
    }
    return instance;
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

  /** Reads a head row up to its page, and returns the instance with a state of zeros. */
  static byte[] decodeWithoutState(byte[] absent, WireReader reader) {
    byte[] fields = decodeFields(absent, reader);
    int stateSize = reader.readCount();
    byte[] timers = reader.readSized();
    byte[] instance = Instances.resize(fields, stateSize, timers.length);
    System.arraycopy(timers, 0, instance, Instances.getTimersOffset(instance), timers.length);
    return instance;
  }

  private static byte[] decode(StoreReader.View store, byte[] absent, byte[] headRow, long pages) {
    WireReader reader = new WireReader(headRow);
    byte[] instance = decodeWithoutState(absent, reader);
    if (Instances.getStateSize(instance) > 0 && !reader.hasRemaining()) {
      Instances.setDirtyPages(instance, ALL_PAGES); // Marks it for requireState.
      return instance;
    }
    copyPage(instance, 0, Arrays.copyOfRange(headRow, reader.getPosition(), headRow.length));
    int moduleId = Instances.getModuleId(instance);
    Slice key = Instances.viewKey(instance, new Slice());
    // A scan would read a block of every run. A get reads only from the run that has the page.
    long remainingPages =
        pages & Delta.getPages(Delta.PAGE_BYTES, Instances.getStateSize(instance));
    for (; remainingPages != 0; remainingPages &= remainingPages - 1) {
      int page = Long.numberOfTrailingZeros(remainingPages);
      copyPage(instance, page, store.get(createKey(moduleId, key, page)));
    }
    return instance;
  }

  private static void copyPage(byte[] instance, int page, byte @Nullable [] content) {
    int start = page * Delta.PAGE_BYTES;
    int length = Math.min(Delta.PAGE_BYTES, Instances.getStateSize(instance) - start);
    if (content == null || content.length != length) {
      throw new IllegalStateException(
          "the store lacks the %d bytes of page %d of an instance".formatted(length, page));
    }
    System.arraycopy(content, 0, instance, Instances.getStateOffset(instance) + start, length);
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
