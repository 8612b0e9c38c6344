package dev.pawl.engine.state;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one stream has forwarded from this partition to one stream and partition, and
 * that are not yet known to be applied there. Memory has those that no flush has stored.
 *
 * <p>Messages have consecutive indexes, so a replica removes them without reading any.
 *
 * <pre>
 * queue's row:   | tenant | first index | end index | charged bytes |
 * message's row: | {@link OutboxMessage} |
 * </pre>
 */
public final class OutboxQueue {
  /** Identifies a queue within its partition. */
  public record Id(int streamId, int destinationStreamId, int destinationPartition) {
    public static Id decode(byte[] rowKey) {
      ByteBuffer fields = ByteBuffer.wrap(rowKey).position(Table.FIELDS_OFFSET);
      return new Id(fields.getInt(), fields.getInt(), fields.getInt());
    }

    ByteBuffer startKey(Table table, int furtherBytes) {
      return table
          .startKey(3 * Integer.BYTES + furtherBytes)
          .putInt(streamId)
          .putInt(destinationStreamId)
          .putInt(destinationPartition);
    }
  }

  /** More rows than this are deleted as a range. */
  private static final int MAX_SINGLE_DELETE_COUNT = 256;

  private final Id id;
  private final int tenantId;

  /** The last messages, from {@link #memoryOffset} on. */
  private final List<byte[]> messages = new ArrayList<>(2);

  /** The erased messages whose rows are intact, and whether a flush has collected each. */
  private final NavigableMap<Long, Boolean> erasedRowIndexes = new TreeMap<>();

  private int memoryOffset;
  private long firstIndex;
  private long endIndex;
  private long chargedBytes;

  // Flushes have written, and not deleted, the rows in [firstRowIndex, endRowIndex).
  private long firstRowIndex;
  private long endRowIndex;

  OutboxQueue(Id id, int tenantId, long firstIndex) {
    this.id = id;
    this.tenantId = tenantId;
    this.firstIndex = endIndex = firstRowIndex = endRowIndex = firstIndex;
  }

  static OutboxQueue load(KeyValue row) {
    WireReader reader = new WireReader(row.value());
    OutboxQueue queue =
        new OutboxQueue(Id.decode(row.key()), reader.readCount(), reader.readVarint());
    queue.endIndex = queue.endRowIndex = reader.readVarint();
    queue.chargedBytes = reader.readVarint();
    return queue;
  }

  public Id getId() {
    return id;
  }

  public int getTenantId() {
    return tenantId;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  public long getCount() {
    return endIndex - firstIndex;
  }

  public long getChargedBytes() {
    return chargedBytes;
  }

  /** Returns the message at an index of this queue, or null if only the store has it. */
  public byte @Nullable [] findInMemory(long index) {
    long position = index - getFirstMemoryIndex();
    return position < 0 ? null : messages.get(memoryOffset + (int) position);
  }

  /** Reads about {@code maxBytes} of messages, from one that is not in memory on. */
  public void readMessages(
      StoreReader store, long startIndex, int maxBytes, Consumer<List<byte[]>> callback) {
    KeyRange range = new KeyRange(createKey(startIndex), createKey(getFirstMemoryIndex()));
    store.read(
        view -> view.scan(range, maxBytes),
        rows -> {
          List<byte[]> stored = new ArrayList<>();
          for (KeyValue row : rows) {
            boolean isErased = erasedRowIndexes.containsKey(startIndex + stored.size());
            stored.add(isErased ? OutboxMessage.createErasedCopy(row.value()) : row.value());
          }
          callback.accept(stored);
        });
  }

  /**
   * Erases the message at an index of this queue, and returns whether its row must be rewritten.
   */
  boolean eraseMessage(long index) {
    byte[] message = findInMemory(index);
    if (message != null) {
      messages.set(
          messages.size() - (int) (endIndex - index), OutboxMessage.createErasedCopy(message));
    }
    return index < endRowIndex && erasedRowIndexes.putIfAbsent(index, false) == null;
  }

  private long getFirstMemoryIndex() {
    return endIndex - (messages.size() - memoryOffset);
  }

  void add(byte[] message) {
    messages.add(message);
    endIndex++;
    chargedBytes += OutboxMessage.getChargedBytes(message);
  }

  /** Removes the first messages, and returns the charged size of those that no flush has seen. */
  long removeFirst(long count, long removedBytes) {
    if (count > getCount()) {
      throw new IllegalStateException(
          "cannot remove %d of the %d messages of %s".formatted(count, getCount(), id));
    }
    firstIndex += count;
    chargedBytes -= removedBytes;
    return evictBefore(firstIndex);
  }

  private long evictBefore(long limitIndex) {
    long uncollectedBytes = 0;
    for (long index = getFirstMemoryIndex(); index < limitIndex; index++) {
      byte[] message = messages.set(memoryOffset++, Bytes.EMPTY);
      uncollectedBytes += index >= endRowIndex ? OutboxMessage.getChargedBytes(message) : 0;
    }
    if (memoryOffset > messages.size() / 2) {
      messages.subList(0, memoryOffset).clear();
      memoryOffset = 0;
    }
    return uncollectedBytes;
  }

  boolean hasRows() {
    return firstRowIndex < endRowIndex;
  }

  void collectChanges(WriteBatch batch) {
    erasedRowIndexes.replaceAll(
        (index, _) -> {
          if (index >= firstIndex) {
            eraseRow(createKey(index), batch);
          }
          return true;
        });
    if (firstRowIndex == firstIndex && endRowIndex == endIndex) {
      return;
    }
    deleteRows(batch, Math.min(firstIndex, endRowIndex));
    for (long index = Math.max(firstIndex, endRowIndex); index < endIndex; index++) {
      batch.put(createKey(index), requireNonNull(findInMemory(index)));
    }
    firstRowIndex = firstIndex;
    endRowIndex = endIndex;
    byte[] rowKey = id.startKey(Table.OUTBOX_QUEUES, 0).array();
    if (getCount() == 0) {
      batch.delete(rowKey);
    } else {
      WireWriter row = new WireWriter().writeVarint(tenantId).writeVarint(firstIndex);
      batch.put(rowKey, row.writeVarint(endIndex).writeVarint(chargedBytes).toByteArray());
    }
  }

  private static void eraseRow(byte[] rowKey, WriteBatch batch) {
    batch.addUpdate(
        rowKey.length,
        view ->
            batch.put(rowKey, OutboxMessage.createErasedCopy(requireNonNull(view.get(rowKey)))));
  }

  private void deleteRows(WriteBatch batch, long limitIndex) {
    if (limitIndex - firstRowIndex > MAX_SINGLE_DELETE_COUNT) {
      batch.deleteRange(new KeyRange(createKey(firstRowIndex), createKey(limitIndex)));
      return;
    }
    for (long index = firstRowIndex; index < limitIndex; index++) {
      batch.delete(createKey(index));
    }
  }

  void onChangesStored() {
    evictBefore(endRowIndex);
    erasedRowIndexes.values().removeIf(isCollected -> isCollected);
  }

  private byte[] createKey(long index) {
    return id.startKey(Table.OUTBOX_MESSAGES, Long.BYTES).putLong(index).array();
  }
}
