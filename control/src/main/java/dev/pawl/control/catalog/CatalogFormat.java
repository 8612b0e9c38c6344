package dev.pawl.control.catalog;

import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's log entries and stored rows.
 *
 * <pre>
 * entry  | format version u8 | a list of {@link Mutation}s | {@link Kind} |
 * value  | format version u8 | a {@link Row} |, or the entry of one of the {@link Decisions}
 * </pre>
 *
 * <p>{@link RecordCodec} encodes both. {@link CatalogFormat1} reads version 1.
 */
final class CatalogFormat {
  /** Every key but replication's. */
  static final KeyRange KEY_RANGE = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xff});

  private static final int FORMAT_VERSION = 2;

  private static final String DECISION_KEY_PREFIX = "decision/";

  /** What an entry does. All but the first need cluster version 4; see {@link Decisions}. */
  enum Kind {
    /** Applies its mutations. */
    TRANSACTION,
    /** Stores its mutations as a decision. */
    DECISION,
    /** Applies the oldest decision. */
    EFFECT,
    /** Drops every decision. */
    CANCELLATION
  }

  record Entry(List<Mutation> mutations, Kind kind) {}

  private CatalogFormat() {}

  static byte[] encodeEntry(Entry entry) {
    return encode(Entry.class, entry);
  }

  static int computeSizeBytes(Mutation mutation) {
    return encode(Mutation.class, mutation).length;
  }

  static Entry decodeEntry(byte[] payload) {
    WireReader reader = new WireReader(payload);
    return isFormat1(reader)
        ? new Entry(CatalogFormat1.readEntry(reader), Kind.TRANSACTION)
        : RecordCodec.read(reader, Entry.class);
  }

  static void addToBatch(Mutation mutation, WriteBatch batch) {
    byte[] key = mutation.row().getKey().getBytes(StandardCharsets.UTF_8);
    if (mutation.isDeletion()) {
      batch.delete(key);
    } else {
      batch.put(key, encode(Row.class, mutation.row()));
    }
  }

  /** Stores the decision of {@code version}, or deletes it if {@code mutations} is null. */
  static void addDecisionToBatch(
      long version, @Nullable List<Mutation> mutations, WriteBatch batch) {
    byte[] key = (DECISION_KEY_PREFIX + version).getBytes(StandardCharsets.UTF_8);
    if (mutations == null) {
      batch.delete(key);
    } else {
      batch.put(key, encodeEntry(new Entry(mutations, Kind.DECISION)));
    }
  }

  static boolean isDecision(KeyValue row) {
    return new String(row.key(), StandardCharsets.UTF_8).startsWith(DECISION_KEY_PREFIX);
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
