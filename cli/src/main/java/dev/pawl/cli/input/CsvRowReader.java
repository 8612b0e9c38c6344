package dev.pawl.cli.input;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads CSV with a header line. Each row becomes a JSON object whose values are all strings. */
final class CsvRowReader implements RowReader {
  private static final int MAX_RECORD_CHARS = 2 * Limits.MAX_PAYLOAD_BYTES;
  private static final int MAX_HEADER_EXCERPT_CHARS = 300;
  private static final Pattern TOTAL_LABEL =
      Pattern.compile("\\s*((grand |sub-?)?totals?|sum):?\\s*", Pattern.CASE_INSENSITIVE);

  private final CsvReader<CsvRecord> reader;
  private final Iterator<CsvRecord> records;
  private final RowBuilder builder = new RowBuilder();
  private final Matcher totalLabelMatcher = TOTAL_LABEL.matcher("");
  private final String keyField;
  private final boolean allowsTotalRow;

  /** Null for a column without a name, such as the one after a trailing delimiter. */
  private final List<@Nullable SerializedString> columnNames = new ArrayList<>();

  private int keyIndex = -1;
  private @Nullable CsvRecord peekedRecord;

  CsvRowReader(Reader input, String delimiter, String keyField, boolean allowsTotalRow)
      throws IOException {
    this.keyField = keyField;
    this.allowsTotalRow = allowsTotalRow;
    reader =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(MAX_RECORD_CHARS)
            .build(
                CsvRecordHandler.builder()
                    .maxFieldSize(MAX_RECORD_CHARS)
                    .maxRecordSize(MAX_RECORD_CHARS)
                    .build(),
                input);
    records = reader.iterator();
    CsvRecord header = readRecord();
    if (header != null) {
      builder.startRow(header.getStartingLineNumber());
      parseHeader(header.getFields().stream().map(builder::checkText).map(String::strip).toList());
    }
  }

  @Override
  public @Nullable InputRow readRow() throws IOException {
    CsvRecord record = readRecord();
    if (record == null) {
      return null;
    }
    builder.startRow(record.getStartingLineNumber());
    if (!allowsTotalRow && hasTotalLabel(record) && isAtEnd()) {
      throw builder.createError(
          "the last row is labeled as a spreadsheet's total; delete it and any subtotals, or pass"
              + " --allow-total-row to send it as a message");
    } else if (record.getFieldCount() != columnNames.size()) {
      throw builder.createError(
          "found %d fields, but the header has %d"
              .formatted(record.getFieldCount(), columnNames.size()));
    } else if (record.getField(keyIndex).isEmpty()) {
      throw builder.createError("key column \"" + keyField + "\" is empty");
    }
    JsonGenerator generator = builder.getGenerator();
    generator.writeStartObject();
    for (int index = 0; index < columnNames.size(); index++) {
      SerializedString name = columnNames.get(index);
      if (name != null) {
        generator.writeFieldName(name);
        generator.writeString(builder.checkText(record.getField(index)));
      } else if (!record.getField(index).isEmpty()) {
        throw builder.createError("column " + (index + 1) + " has a value, but no name");
      }
    }
    generator.writeEndObject();
    return builder.finishRow(record.getField(keyIndex), builder.takeJson());
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private void parseHeader(List<String> names) {
    keyIndex = names.indexOf(keyField);
    if (keyIndex < 0) {
      String excerpt = names.stream().map(name -> '"' + name + '"').toList().toString();
      throw builder.createError(
          "the header has no column \"%s\", only %s; check --key-field and --delimiter"
              .formatted(
                  keyField,
                  excerpt.substring(0, Math.min(excerpt.length(), MAX_HEADER_EXCERPT_CHARS))));
    }
    Set<String> distinctNames = new HashSet<>();
    for (String name : names) {
      if (!name.isEmpty() && !distinctNames.add(name)) {
        throw builder.createError("the header names column \"" + name + "\" twice");
      }
      columnNames.add(name.isEmpty() ? null : new SerializedString(name));
    }
  }

  /** Tests the first field that is not blank, which every record has. */
  private boolean hasTotalLabel(CsvRecord record) {
    int index = 0;
    while (record.getField(index).isBlank()) {
      index++;
    }
    return totalLabelMatcher.reset(record.getField(index)).matches();
  }

  private boolean isAtEnd() {
    peekedRecord = readRecord();
    return peekedRecord == null;
  }

  /** Returns the next record that is not blank. Spreadsheets save empty rows as delimiters. */
  private @Nullable CsvRecord readRecord() {
    if (peekedRecord != null) {
      CsvRecord record = peekedRecord;
      peekedRecord = null;
      return record;
    }
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        if (!record.getField(0).isBlank()
            || !record.getFields().stream().allMatch(String::isBlank)) {
          return record;
        }
      }
      return null;
    } catch (CsvParseException e) {
      String cause = e.getCause() == null ? "" : ": " + e.getCause().getMessage();
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "invalid CSV: " + e.getMessage() + cause);
    }
  }
}
