package dev.pawl.control.catalog;

import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The catalog's log entries and stored rows.
 *
 * <pre>
 * entry  | format version u8 | a list of {@link Mutation}s |
 * value  | format version u8 | a {@link Row} |
 * </pre>
 *
 * <p>{@link RecordCodec} encodes both. {@link CatalogFormat1} reads version 1.
 */
final class CatalogFormat {
  /** Every key but replication's. */
  static final KeyRange KEY_RANGE = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xff});

  private static final int FORMAT_VERSION = 2;

  private record Entry(List<Mutation> mutations) {}

  private CatalogFormat() {}

  static byte[] encodeEntry(List<Mutation> mutations) {
    return encode(Entry.class, new Entry(mutations));
  }

  static int computeSizeBytes(Mutation mutation) {
    return encode(Mutation.class, mutation).length;
  }

  static List<Mutation> decodeEntry(byte[] payload) {
    WireReader reader = new WireReader(payload);
    return isFormat1(reader)
        ? CatalogFormat1.readEntry(reader)
        : RecordCodec.read(reader, Entry.class).mutations();
  }

  static void addToBatch(Mutation mutation, WriteBatch batch) {
    byte[] key = mutation.row().getKey().getBytes(StandardCharsets.UTF_8);
    if (mutation.isDeletion()) {
      batch.delete(key);
    } else {
      batch.put(key, encode(Row.class, mutation.row()));
    }
  }

  static Mutation decodeRow(KeyValue row) {
    WireReader reader = new WireReader(row.value());
    return new Mutation(
        isFormat1(reader) ? CatalogFormat1.readRow(reader) : RecordCodec.read(reader, Row.class),
        false);
  }

  private static byte[] encode(Class<?> type, Object value) {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    RecordCodec.write(writer, type, value);
    return writer.toByteArray();
  }

  private static boolean isFormat1(WireReader reader) {
    return FormatVersions.requireSupported("the catalog", reader.readByte(), FORMAT_VERSION) == 1;
  }
}
