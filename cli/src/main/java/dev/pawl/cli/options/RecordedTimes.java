package dev.pawl.cli.options;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.pawl.input.InputRow;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads each message's time from a field, or a path of fields, of its JSON payload. */
public record RecordedTimes(String path) {
  /** A row and its time. */
  public record TimedRow(long timeMillis, InputRow row) {}

  /**
   * 1990-01-01. A number for an earlier or a much later time has another form, such as a
   * spreadsheet's count of days, {@code 20180503}, or microseconds.
   */
  public static final long MIN_EPOCH_MILLIS = 631_152_000_000L;

  /** 2200-01-01. */
  private static final long MAX_EPOCH_MILLIS = 7_258_118_400_000L;

  private static final int ROW_OVERHEAD_BYTES = 144;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Fourteen digits are {@code yyyyMMddHHmmss}. */
  private static final Pattern EPOCH_NUMBER =
      Pattern.compile("[0-9]{1,13}(\\.[0-9]+)?([Ee]\\+?[0-9]+)?");

  /** ISO 8601's extended and basic formats, also with the spaces that databases write. */
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("[-]MM[-]dd['T'][ ]HH[:]mm[[:]ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, /* decimalPoint= */ true)
          .appendPattern("][ ][XXXXX][X]['['VV']']['UTC']")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT)
          .withZone(ZoneOffset.UTC);

  /**
   * Returns all rows of {@code reader} in the order of their times, and else in their own. Throws a
   * {@link PawlException} that names the line if a row has no valid time.
   */
  public List<TimedRow> readSortedRows(RowReader reader) throws IOException {
    List<TimedRow> rows = new ArrayList<>();
    long maxBytes = Runtime.getRuntime().maxMemory() / 2;
    long sizeBytes = 0;
    for (InputRow row = reader.readRow(); row != null; row = reader.readRow()) {
      sizeBytes += ROW_OVERHEAD_BYTES + row.key().length + row.payload().length;
      if (sizeBytes > maxBytes) {
        throw createError(
            row,
            "--time-field sorts the rows in at most %d MiB, half of the heap; raise -Xmx in PAWL_JAVA_OPTIONS, or split the input by key"
                .formatted(maxBytes >> 20));
      }
      rows.add(new TimedRow(readTimeMillis(row), row));
    }
    rows.sort(Comparator.comparingLong(TimedRow::timeMillis));
    return rows;
  }

  private long readTimeMillis(InputRow row) {
    String text = findField(row).asText("").strip();
    if (EPOCH_NUMBER.matcher(text).matches()) {
      double number = Double.parseDouble(text);
      long millis = Math.round(number < MIN_EPOCH_MILLIS ? number * 1_000 : number);
      if (millis < MIN_EPOCH_MILLIS || millis >= MAX_EPOCH_MILLIS) {
        throw createFormatError(row);
      }
      return millis;
    }
    try {
      return FORMAT.parse(text, Instant::from).toEpochMilli();
    } catch (DateTimeParseException _) {
      throw createFormatError(row);
    }
  }

  private PawlException createFormatError(InputRow row) {
    return createError(
        row,
        "field \"%s\" must be an ISO 8601 time such as 2026-01-31T10:00:00Z, or the epoch seconds or milliseconds of one from 1990 to 2199"
            .formatted(path));
  }

  private JsonNode findField(InputRow row) {
    JsonNode node;
    try {
      node = MAPPER.readTree(row.payload());
    } catch (IOException _) {
      throw createError(row, "the payload is not JSON, so it has no time field");
    }
    JsonNode child = findChild(node, path);
    if (!child.isMissingNode()) {
      return child;
    }
    for (String name : path.split("\\.", -1)) {
      node = findChild(node, name);
    }
    if (node.isMissingNode()) {
      throw createError(row, "missing time field \"" + path + "\"");
    }
    return node;
  }

  /** Like a key column, it may have another letter case if none has exactly that name. */
  private static JsonNode findChild(JsonNode parent, String name) {
    return parent.has(name)
        ? parent.get(name)
        : parent.properties().stream()
            .filter(property -> property.getKey().equalsIgnoreCase(name))
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(MissingNode.getInstance());
  }

  private static PawlException createError(InputRow row, String reason) {
    return new PawlException(
        ErrorCode.INVALID_ARGUMENT, "line " + row.lineNumber() + ": " + reason);
  }
}
