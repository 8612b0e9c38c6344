package dev.pawl.input;

import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header of CSV, below any titles, and its delimiter. The header is the first record that
 * has the key column. Without a key column, it is the first that has several names.
 *
 * <p>It reads one line at a time, so that a pipe's first rows need not wait for later ones.
 */
final class CsvHeaderFinder {
  /** A record, as {@code delimiter} splits it. */
  record Candidate(char delimiter, long lineNumber, List<String> fields) {
    long countNames() {
      return fields.stream().filter(field -> !field.isEmpty()).count();
    }
  }

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_LINES = 100;
  private static final int MAX_PREFIX_CHARS = CsvRecords.MAX_RECORD_CHARS / 2;
  private static final int MAX_EXCERPT_CHARS = 300;
  private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9]*[.,]?[0-9]+");

  /** The earliest line comes first, and for one line, the delimiter that splits it most. */
  private static final Comparator<Candidate> ORDER =
      Comparator.comparingLong(Candidate::lineNumber)
          .thenComparing(Candidate::countNames, Comparator.reverseOrder());

  private final BufferedReader input;
  private final CsvOptions options;
  private final KeySource keySource;
  private final RowBuilder builder;
  private final StringBuilder prefix = new StringBuilder();

  CsvHeaderFinder(
      BufferedReader input, CsvOptions options, KeySource keySource, RowBuilder builder) {
    this.input = input;
    this.options = options;
    this.keySource = keySource;
    this.builder = builder;
  }

  /** Returns the header, or null if the input is blank. The input stays at its start. */
  @Nullable Candidate findHeader() throws IOException {
    input.mark(MAX_PREFIX_CHARS + 1);
    Candidate header = readThroughHeader();
    input.reset();
    return header;
  }

  private @Nullable Candidate readThroughHeader() throws IOException {
    int firstLine = requireNonNullElse(options.headerLine(), 1);
    List<Candidate> candidates = List.of();
    Candidate header = null;
    for (int count = 1;
        header == null && count <= firstLine + MAX_TITLE_LINES && appendLine();
        count++) {
      if (count >= firstLine) {
        candidates = parsePrefix();
        header = candidates.stream().filter(this::isHeader).findFirst().orElse(null);
      }
    }
    if (prefix.toString().isBlank()) {
      return null;
    } else if (header == null && options.headerLine() != null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "line "
              + options.headerLine()
              + " is blank, or lacks the key column; check --header-line");
    } else if (candidates.isEmpty()) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "the input has no header line");
    } else if (header == null && keySource instanceof KeySource.Field field) {
      return findIgnoringCase(field.name(), candidates);
    } else if (header != null && (isNamed() || !hasNumber(header))) {
      requireNoEarlierHeader(header, candidates);
      return chooseDelimiter(header, candidates);
    }
    return chooseHeaderAboveData(
        header != null && header.countNames() > 1 ? header : candidates.getFirst());
  }

  /** Below a header that has the key column in another case, a value may equal the key field. */
  private void requireNoEarlierHeader(Candidate header, List<Candidate> candidates) {
    if (options.headerLine() != null || !(keySource instanceof KeySource.Field field)) {
      return;
    }
    for (Candidate earlier : candidates) {
      if (earlier.lineNumber() < header.lineNumber()
          && earlier.countNames() >= header.countNames()
          && earlier.fields().stream().anyMatch(field.name()::equalsIgnoreCase)) {
        builder.startRow(header.lineNumber());
        throw builder.createError(
            "the header may be this line or line %d; check the case of --key-field, or pass --header-line"
                .formatted(earlier.lineNumber()));
      }
    }
  }

  /**
   * Names and numbers contain commas more often than other delimiters. So if another one splits the
   * header too, the first row decides.
   */
  private Candidate chooseDelimiter(Candidate header, List<Candidate> candidates)
      throws IOException {
    Candidate alternative =
        candidates.stream()
            .filter(other -> other.lineNumber() == header.lineNumber() && other.delimiter() != ',')
            .filter(other -> other.countNames() > 1 && isHeader(other))
            .findFirst()
            .orElse(null);
    if (header.delimiter() != ',' || alternative == null || !splitsFirstRow(alternative)) {
      return header;
    } else if (splitsFirstRow(header)) {
      builder.startRow(header.lineNumber());
      throw builder.createError(
          "the delimiter may be ',' or '%c'; pass --delimiter".formatted(alternative.delimiter()));
    }
    return alternative;
  }

  /** Returns whether the record below {@code header} has a field for each of its names. */
  private boolean splitsFirstRow(Candidate header) throws IOException {
    Optional<Candidate> row;
    int lineCount = 0;
    do {
      row =
          parsePrefix(header.delimiter())
              .filter(record -> record.lineNumber() > header.lineNumber())
              .findFirst();
    } while (row.isEmpty() && lineCount++ < MAX_TITLE_LINES && appendLine());
    return row.isPresent() && row.get().fields().size() >= header.countNames();
  }

  /** Returns whether the user has identified the header, by its key column or its line. */
  private boolean isNamed() {
    return keySource instanceof KeySource.Field || options.headerLine() != null;
  }

  /** No line above the data has several names, so there is one column, or no header. */
  private Candidate chooseHeaderAboveData(Candidate first) {
    if (hasNumber(first)) {
      builder.startRow(first.lineNumber());
      throw builder.createError(
          "expected a header, but found a number; add a header, or name its line with"
              + " --header-line");
    }
    return first;
  }

  /** Reads through the next line break, and returns whether there was anything to read. */
  private boolean appendLine() throws IOException {
    int start = prefix.length();
    while (prefix.length() < MAX_PREFIX_CHARS) {
      int next = input.read();
      if (next < 0) {
        break;
      }
      boolean endsPreviousLine =
          next == '\n' && prefix.length() == start && start > 0 && prefix.charAt(start - 1) == '\r';
      prefix.append((char) next);
      if ((next == '\n' && !endsPreviousLine) || next == '\r') {
        break;
      }
    }
    return prefix.length() > start;
  }

  private List<Candidate> parsePrefix() {
    Character delimiter = options.delimiter();
    return (delimiter == null ? DELIMITERS.stream() : Stream.of(delimiter))
        .flatMap(this::parsePrefix)
        .sorted(ORDER)
        .toList();
  }

  private Stream<Candidate> parsePrefix(char delimiter) {
    CsvRecords records =
        new CsvRecords(new StringReader(prefix.toString()), delimiter, options, true);
    Stream.Builder<Candidate> candidates = Stream.builder();
    try {
      for (CsvRecord record; (record = records.readRecord()) != null; ) {
        candidates.add(
            new Candidate(delimiter, record.getStartingLineNumber(), CsvColumns.getNames(record)));
      }
    } catch (PawlException _) {
      // Quoted fields are invalid under any delimiter but their own.
    }
    return candidates.build();
  }

  private boolean isHeader(Candidate candidate) {
    Integer headerLine = options.headerLine();
    if (headerLine != null && candidate.lineNumber() != headerLine) {
      return false;
    } else if (keySource instanceof KeySource.Field field) {
      return candidate.fields().contains(field.name());
    }
    return headerLine != null || candidate.countNames() > 1 || hasNumber(candidate);
  }

  private static boolean hasNumber(Candidate candidate) {
    return candidate.fields().stream().anyMatch(NUMBER.asMatchPredicate());
  }

  private Candidate findIgnoringCase(String keyField, List<Candidate> candidates) {
    return candidates.stream()
        .filter(
            candidate ->
                candidate.fields().stream().filter(keyField::equalsIgnoreCase).count() == 1)
        .findFirst()
        .orElseThrow(() -> createMissingColumnError(keyField, candidates));
  }

  private PawlException createMissingColumnError(String keyField, List<Candidate> candidates) {
    Candidate likeliest =
        candidates.stream()
            .filter(candidate -> candidate.countNames() > 1)
            .findFirst()
            .orElse(candidates.getFirst());
    builder.startRow(likeliest.lineNumber());
    String names = String.join("\", \"", likeliest.fields());
    builder.checkText(names);
    return builder.createError(
        "no CSV header has the column \"%s\"; this line has \"%s\". Check --key-field and --delimiter, or pass --key if all rows have one key"
            .formatted(keyField, names.substring(0, Math.min(names.length(), MAX_EXCERPT_CHARS))));
  }
}
