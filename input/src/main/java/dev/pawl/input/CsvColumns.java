package dev.pawl.input;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.pawl.protocol.Sources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The columns that one header names, and how a record below it becomes a message. */
final class CsvColumns {
  /** The name of an unnamed first column, unless it only counts the rows. */
  private static final SerializedString FIRST_COLUMN_NAME = new SerializedString("column_1");

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final KeySource keySource;
  private final RowBuilder builder;
  private final boolean hasSingleHeader;
  private final Set<String> distinctNames = new HashSet<>();
  private final Set<String> namesIgnoringCase = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** Up to the last named column. Null stands for a column without a name. */
  private final List<@Nullable SerializedString> names = new ArrayList<>();

  /** The key column or, if there is none, the first that has a name. */
  private final int anchorIndex;

  private final String anchorName;
  private final @Nullable String sequenceName;
  private final int sequenceIndex;
  private final @Nullable String epochName;
  private final int epochIndex;
  private int rowFieldCount;
  private long rowCount;

  /** The first value of an unnamed first column if it is 0 or 1, and otherwise -1. */
  private int firstRowNumber = -1;

  CsvColumns(List<String> header, KeySource keySource, CsvOptions options, RowBuilder builder) {
    this.keySource = keySource;
    this.builder = builder;
    hasSingleHeader = options.hasSingleHeader();
    for (String name : header) {
      if (!name.isEmpty() && !distinctNames.add(builder.checkText(name))) {
        throw builder.createError("the header names column \"" + name + "\" twice");
      }
      names.add(name.isEmpty() ? null : new SerializedString(name));
    }
    while (names.getLast() == null) {
      names.removeLast();
    }
    namesIgnoringCase.addAll(distinctNames);
    anchorName = findAnchorName(header, keySource);
    anchorIndex = header.indexOf(anchorName);
    sequenceName =
        options.sequenceColumn() == null ? null : findColumn(header, options.sequenceColumn());
    sequenceIndex = header.indexOf(sequenceName);
    epochName = options.epochColumn() == null ? null : findColumn(header, options.epochColumn());
    epochIndex = header.indexOf(epochName);
  }

  private String findAnchorName(List<String> header, KeySource keySource) {
    if (!(keySource instanceof KeySource.Field field)) {
      return header.stream().filter(name -> !name.isEmpty()).findFirst().orElseThrow();
    }
    return findColumn(header, field.name());
  }

  private String findColumn(List<String> header, String name) {
    return header.contains(name)
        ? name
        : header.stream()
            .filter(name::equalsIgnoreCase)
            .findFirst()
            .orElseThrow(() -> builder.createError("the header has no column \"" + name + "\""));
  }

  /** Returns the fields of a header. One that was joined on may start with a byte order mark. */
  static List<String> getNames(CsvRecord header) {
    List<String> fields = new ArrayList<>(header.getFields());
    if (fields.getFirst().startsWith(BYTE_ORDER_MARK)) {
      fields.set(0, CsvRecords.strip(fields.getFirst().substring(1)));
    }
    fields.replaceAll(String::strip);
    return fields;
  }

  /**
   * Returns whether {@code record} is a header with the same names, in any order, as where two
   * exports were joined. CSV does not mark a header, so this fails on any other record that has a
   * column's name, unless the input is declared to have no other header.
   */
  boolean isRepeatedHeader(CsvRecord record) {
    if (!record.getField(0).startsWith(BYTE_ORDER_MARK)
        && record.getFields().stream().map(String::strip).noneMatch(namesIgnoringCase::contains)) {
      return false;
    }
    List<String> fields = getNames(record);
    fields.removeIf(String::isEmpty);
    if (distinctNames.equals(new HashSet<>(fields))) {
      return true;
    }
    String name = fields.stream().filter(namesIgnoringCase::contains).findFirst().orElse(null);
    if (name != null && !hasSingleHeader) {
      throw builder.createError(
          ("\"%s\" is a column's name, so this may be a second header; give each export its own"
                  + " --file, or pass --single-header if this is data")
              .formatted(name));
    }
    return false;
  }

  InputRow createRow(CsvRecord record) throws IOException {
    checkFieldCount(record);
    String key =
        keySource instanceof KeySource.Constant constant
            ? constant.key()
            : record.getField(anchorIndex);
    if (keySource instanceof KeySource.Field && key.isBlank()) {
      throw builder.createError("key column \"" + anchorName + "\" is empty");
    }
    JsonGenerator generator = builder.getGenerator();
    generator.writeStartObject();
    for (int index = 0; index < record.getFieldCount(); index++) {
      String value = record.getField(index);
      SerializedString name = findName(index, value);
      if (name != null) {
        generator.writeFieldName(name);
        generator.writeString(builder.checkText(value));
      }
    }
    generator.writeEndObject();
    rowCount++;
    long sequence =
        sequenceName == null
            ? Sources.NO_SEQUENCE
            : builder.parseSequence(sequenceName, record.getField(sequenceIndex));
    long epoch =
        epochName == null ? 0 : builder.parseSequence(epochName, record.getField(epochIndex));
    return builder.finishRow(key, builder.takeJson(), epoch, sequence, null);
  }

  /**
   * Rows may end in delimiters that the header lacks, but only if all do: in a single row, an extra
   * delimiter may have shifted the values.
   */
  private void checkFieldCount(CsvRecord record) {
    int fieldCount = record.getFieldCount();
    if (fieldCount < names.size()
        || (fieldCount > names.size() && !record.getField(fieldCount - 1).isEmpty())) {
      throw builder.createError(
          "found %d fields, but the header names %d".formatted(fieldCount, names.size()));
    } else if (rowCount > 0 && fieldCount != rowFieldCount) {
      throw builder.createError(
          "found %d fields, but the rows above have %d".formatted(fieldCount, rowFieldCount));
    }
    rowFieldCount = fieldCount;
  }

  /** Returns the name under which a value is sent, or null if it carries no information. */
  private @Nullable SerializedString findName(int index, String value) {
    SerializedString name = index < names.size() ? names.get(index) : null;
    if (name != null || (value.isEmpty() && (index > 0 || firstRowNumber < 0))) {
      return name;
    } else if (index > 0 || distinctNames.contains(FIRST_COLUMN_NAME.getValue())) {
      throw builder.createError("column " + (index + 1) + " has a value, but no name");
    }
    if (rowCount == 0) {
      firstRowNumber = List.of("0", "1").indexOf(value);
    }
    if (firstRowNumber < 0) {
      return FIRST_COLUMN_NAME;
    } else if (!value.equals(Long.toString(firstRowNumber + rowCount))) {
      throw builder.createError(
          "column 1 has no name, and numbers the rows above but not this one; name it in the header, or delete it");
    }
    return null;
  }
}
