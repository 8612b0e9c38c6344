package dev.pawl.storage.simulated;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content of one group's key space. Stored arrays are never modified or handed out. */
final class StoreImage implements StoreReader.View, WriteBatch.Visitor {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  StoreImage copy() {
    StoreImage copy = new StoreImage();
    copy.replaceWith(this);
    return copy;
  }

  void replaceWith(StoreImage source) {
    rows.clear();
    rows.putAll(source.rows);
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Removes and returns the first rows, about {@code maxBytes} of them. */
  List<KeyValue> removeFirstRows(int maxBytes) {
    List<KeyValue> chunk = copyFirstRows(rows, maxBytes);
    chunk.forEach(row -> rows.remove(row.key()));
    return chunk;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = rows.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public List<KeyValue> scan(KeyRange range, int maxBytes) {
    return copyFirstRows(getRows(range), maxBytes);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(KeyRange range) {
    getRows(range).clear();
  }

  private Map<byte[], byte[]> getRows(KeyRange range) {
    byte[] end = range.isEmpty() ? range.start() : range.end();
    return rows.subMap(range.start(), end);
  }

  private static List<KeyValue> copyFirstRows(Map<byte[], byte[]> source, int maxBytes) {
    List<KeyValue> result = new ArrayList<>();
    long sizeBytes = 0;
    Iterator<Map.Entry<byte[], byte[]>> iterator = source.entrySet().iterator();
    while (iterator.hasNext() && (result.isEmpty() || sizeBytes < maxBytes)) {
      Map.Entry<byte[], byte[]> row = iterator.next();
      result.add(new KeyValue(row.getKey().clone(), row.getValue().clone()));
      sizeBytes += row.getKey().length + row.getValue().length;
    }
    return result;
  }
}
