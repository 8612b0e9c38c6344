package dev.pawl.input;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.pawl.protocol.PawlException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads CSV with a header line. Each row becomes a JSON object whose values are all strings. */
public final class CsvRowReader implements RowReader {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "\\s*((grand |sub-?)?totals?(?-i: [a-z]+)?|sum):?\\s*", Pattern.CASE_INSENSITIVE);

  private final BufferedReader input;
  private final KeySource keySource;
  private final CsvOptions options;
  private final RowBuilder builder;
  private final char delimiter;
  private final CsvRecords records;
  private final Matcher totalLabelMatcher = TOTAL_LABEL.matcher("");
  private @Nullable CsvColumns columns;
  private @Nullable CsvRecord peekedRecord;
  private List<String> headerNames = List.of();
  private @Nullable CsvRecord lastTitle;
  private @Nullable CsvRecord lastRow;
  private int titleCount;
  private boolean hasSecondHeader;

  /** {@code keySource} is not an envelope. */
  public CsvRowReader(BufferedReader input, KeySource keySource, CsvOptions options, Advice advice)
      throws IOException {
    this.input = input;
    this.keySource = keySource;
    this.options = options;
    builder = new RowBuilder(advice);
    CsvHeaderFinder.Candidate header =
        new CsvHeaderFinder(input, options, keySource, builder).findHeader();
    delimiter = header == null ? ',' : header.delimiter();
    records = new CsvRecords(input, delimiter, options, false);
    if (header != null) {
      CsvRecord record = requireNonNull(records.readRecord());
      List<CsvRecord> titles = new ArrayList<>();
      for (; record.getStartingLineNumber() < header.lineNumber(); titleCount++) {
        lastTitle = record;
        if (options.headerLine() == null) {
          titles.add(record);
        }
        record = requireNonNull(records.readRecord());
      }
      for (CsvRecord title : titles) {
        requireNoRow(title, record);
      }
      readHeader(record);
    }
  }

  /** Sorting a file moves its header below some rows, which must not pass as titles. */
  private void requireNoRow(CsvRecord title, CsvRecord header) {
    long minValueCount =
        title.getFieldCount() == header.getFieldCount()
            ? countValues(header) / 2 + 1
            : countValues(header);
    if (countValues(title) >= Math.max(2, minValueCount)) {
      builder.startRow(title.getStartingLineNumber());
      throw builder.createError(
          "this line is above the header, but has the form of a row; move the header to the"
              + " top, or pass --header-line %d to omit the lines above it"
                  .formatted(header.getStartingLineNumber()));
    }
  }

  /** Returns the number of rows above the header that are not blank. They are not messages. */
  public int getTitleCount() {
    return titleCount;
  }

  boolean hasSecondHeader() {
    return hasSecondHeader;
  }

  /** If the input may grow, this throws {@link IncompleteRowException} at a row that may too. */
  @Override
  public @Nullable InputRow readRow() throws IOException {
    for (CsvRecord record; (record = readRecord()) != null; ) {
      builder.startRow(record.getStartingLineNumber());
      if (options.mayGrow() && records.isUnterminated()) {
        throw new IncompleteRowException(
            "line " + record.getStartingLineNumber() + " has no line break at its end",
            tryCreateRow(record));
      } else if (options.isVerbatim()) {
        InputRow row = createRow(record);
        return CsvColumns.getNames(record).equals(headerNames) ? row.toHeader() : row;
      } else if (!requireNonNull(columns).isRepeatedHeader(record)) {
        lastRow = record;
        return createRow(record);
      }
      requireNoRepeatedTitle();
      if (lastRow != null && isRefusedTotal(lastRow)) {
        builder.startRow(lastRow.getStartingLineNumber());
        throw createTotalRowError();
      }
      hasSecondHeader = true;
      readHeader(record);
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    builder.close();
    input.close();
  }

  private void readHeader(CsvRecord header) {
    builder.startRow(header.getStartingLineNumber());
    requireNoEnclosedRows(header);
    headerNames = CsvColumns.getNames(header);
    columns = new CsvColumns(headerNames, keySource, options, builder);
  }

  /** A spreadsheet pads a title with delimiters, so that of a joined export reads as a row. */
  private void requireNoRepeatedTitle() {
    if (lastTitle != null && lastRow != null && countValues(lastRow) <= countValues(lastTitle)) {
      throw builder.createError(
          "line %d looks like the title of this second header; give each export its own --file"
              .formatted(lastRow.getStartingLineNumber()));
    }
  }

  private static long countValues(CsvRecord record) {
    return record.getFields().stream().filter(field -> !field.isBlank()).count();
  }

  private InputRow createRow(CsvRecord record) throws IOException {
    if (isRefusedTotal(record) && isAtEnd()) {
      throw createTotalRowError();
    }
    requireNoEnclosedRows(record);
    if (records.hasSplitValue(record)) {
      throw builder.createError(
          "quotes after a space cannot enclose a delimiter; delete the space before the opening"
              + " quote, or pass --quotes literal if quotes are part of the values");
    }
    return requireNonNull(columns).createRow(record);
  }

  private boolean isRefusedTotal(CsvRecord record) {
    return !options.allowsTotalRow() && hasTotalLabel(record);
  }

  private PawlException createTotalRowError() {
    return builder.createError(
        "the last row is labeled as a spreadsheet's total; delete it and any subtotals, or pass"
            + " --allow-total-row to send it as a message");
  }

  /** Only commas have a standard for quotes. With other delimiters, many writers use none. */
  private void requireNoEnclosedRows(CsvRecord record) {
    if (options.quotes() != null || delimiter == ',') {
      return;
    }
    for (String field : record.getFields()) {
      if (field.indexOf(delimiter) < 0) {
        continue;
      }
      long lineBreakCount = (field + " ").lines().count() - 1;
      long delimiterCount = field.chars().filter(character -> character == delimiter).count();
      if (lineBreakCount > 0 && delimiterCount >= record.getFieldCount() - 1) {
        throw builder.createError(
            "a pair of quotes encloses what may be several rows; pass --quotes literal if quotes are"
                + " part of the values, or --quotes enclosing if this is one value");
      }
    }
  }

  private @Nullable InputRow tryCreateRow(CsvRecord record) throws IOException {
    try {
      return createRow(record);
    } catch (PawlException _) {
      return null;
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
    peekedRecord = records.readRecord();
    return peekedRecord == null;
  }

  private @Nullable CsvRecord readRecord() {
    CsvRecord record = peekedRecord == null ? records.readRecord() : peekedRecord;
    peekedRecord = null;
    return record;
  }
}
