package dev.pawl.verify.simulation.driver;

import dev.pawl.engine.state.memory.Resource;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads a partition's stored rows in a form that must be equal on all of its idle replicas. */
final class ReplicatedRows {
  /**
   * The first bytes of the engine's rows for counters, change results, instances, pages, version
   * and rollout counts, wake-ups, outboxes, erasures, totals, source names, dead letters and loss
   * notes.
   */
  private static final String EQUAL_TABLES = "hcipvgwqfetNdL";

  /** Their keys end with a sequence. Each replica deletes released outputs at its own pace. */
  private static final String RETAINED_TABLES = "orb";

  private static final String OUTPUTS_TABLE = "o";
  private static final String STREAMS_TABLE = "s";

  /** A row has several marks, in an order that differs between replicas. */
  private static final String MARKS_TABLE = "m";

  private static final int MARK_BYTES = 32;
  private static final int TRIMMED_SEQUENCE_FIELD = 1;
  private static final int MODULE_COUNT_FIELD = 5;
  private static final HexFormat HEX = HexFormat.of();

  private ReplicatedRows() {}

  static List<String> readRows(StoreReader.View store) {
    List<String> rows = new ArrayList<>();
    scanTables(store, EQUAL_TABLES).forEach(row -> rows.add(formatRow(row)));
    for (KeyValue row : scanTables(store, MARKS_TABLE)) {
      for (int offset = 0; offset < row.value().length; offset += MARK_BYTES) {
        rows.add("mark " + HEX.formatHex(row.value(), offset, offset + MARK_BYTES));
      }
    }
    Map<Long, Long> trimmedSequencesByStreamId = new HashMap<>();
    for (KeyValue row : scanTables(store, STREAMS_TABLE)) {
      List<Long> fields = readStreamFields(row);
      trimmedSequencesByStreamId.put(getLastKeyField(row), fields.get(TRIMMED_SEQUENCE_FIELD));
      rows.add("stream " + getLastKeyField(row) + " " + fields);
    }
    Set<Long> releasedSequences = new HashSet<>();
    for (KeyValue row : scanTables(store, OUTPUTS_TABLE)) {
      long streamId = ByteBuffer.wrap(row.key()).getInt(1);
      if (getLastKeyField(row) <= trimmedSequencesByStreamId.getOrDefault(streamId, 0L)) {
        releasedSequences.add(getLastKeyField(row));
      }
    }
    scanTables(store, RETAINED_TABLES).stream()
        .filter(row -> !releasedSequences.contains(getLastKeyField(row)))
        .forEach(row -> rows.add(formatRow(row)));
    return rows;
  }

  /** Omits the stream's backlog bytes, which count released outputs until they are deleted. */
  private static List<Long> readStreamFields(KeyValue row) {
    List<Long> fields = new ArrayList<>();
    for (WireReader reader = new WireReader(row.value()); reader.hasRemaining(); ) {
      fields.add(reader.readVarint());
    }
    // A usage is a count and the amounts. Each module's id and usage precede the stream's usage.
    int moduleFieldCount =
        fields.get(MODULE_COUNT_FIELD).intValue() * (2 + Resource.values().length);
    int amountsIndex = MODULE_COUNT_FIELD + 1 + moduleFieldCount + 1;
    fields.remove(amountsIndex + Resource.BACKLOG_BYTES.ordinal());
    return fields;
  }

  private static long getLastKeyField(KeyValue row) {
    return ByteBuffer.wrap(row.key()).getLong(row.key().length - Long.BYTES);
  }

  private static String formatRow(KeyValue row) {
    return HEX.formatHex(row.key()) + "=" + HEX.formatHex(row.value());
  }

  private static List<KeyValue> scanTables(StoreReader.View store, String tables) {
    return tables
        .chars()
        .mapToObj(table -> KeyRange.ofPrefix(new byte[] {(byte) table}))
        .flatMap(range -> store.scan(range, Integer.MAX_VALUE).stream())
        .toList();
  }
}
