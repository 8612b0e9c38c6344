package dev.pawl.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.input.Advice;
import dev.pawl.input.CsvOptions;
import dev.pawl.input.CsvRowReader;
import dev.pawl.input.ExtraFields;
import dev.pawl.input.InputText;
import dev.pawl.input.JsonRowReader;
import dev.pawl.input.KeySource;
import dev.pawl.input.ParallelValidation;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The picocli mixin that says how to read an input of messages. */
public final class InputOptions {
  private static final int BUFFER_SIZE = 64 << 10;
  private static final int MIN_PART_BYTES = 8 << 20;
  private static final int MAX_PART_COUNT = 8;
  private static final int MAX_LEADING_WHITESPACE_CHARS = 4096;
  private static final Advice ADVICE =
      new Advice(
          "unless the input is UTF-8, name its encoding with --encoding, such as UTF-16 or"
              + " windows-1252; export a spreadsheet as CSV first",
          "to send whole rows, pass --key-field or --key");

  enum Format {
    JSONL,
    CSV
  }

  @Option(
      names = "--key-field",
      paramLabel = "NAME",
      description =
          "Sends each whole row as a JSON object, with this column, field or path of fields (such"
              + " as device.id) as its key.")
  private @Nullable String keyField;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Sends each whole row as a JSON object, with this key.")
  private @Nullable String key;

  /** Only a send has this option, because nothing else recognizes a repeated sequence. */
  private @Nullable String sequenceField;

  private @Nullable String sequenceEpochField;

  @Option(
      names = "--format",
      paramLabel = "jsonl|csv",
      description = "By default, jsonl if the input starts with '{' or '[', and otherwise csv.")
  private @Nullable Format format;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      converter = DelimiterConverter.class,
      description =
          "The CSV delimiter, or 'tab' (default: the header's, of ',', ';', '|' and tab).")
  private @Nullable Character delimiter;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The line of the CSV header (default: the first that has the key column).")
  private @Nullable Integer headerLine;

  @Option(
      names = "--single-header",
      description = "Sends a CSV row although one of its values is a column's name.")
  private boolean hasSingleHeader;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description =
          "The encoding of an input with no byte order mark, such as windows-1252 (default: UTF-8).")
  private Charset encoding = UTF_8;

  @Option(
      names = "--allow-total-row",
      description = "Accepts a last CSV row that starts with a label such as 'Total'.")
  private boolean allowsTotalRow;

  @Option(
      names = "--quotes",
      paramLabel = "enclosing|literal",
      description =
          "Whether double quotes enclose CSV values, or are part of them (default: enclosing, unless that would merge rows).")
  private CsvOptions.@Nullable Quotes quotes;

  private @Nullable String expectedStream;

  /**
   * Opens a file, or standard input if its name is {@code -}.
   *
   * @param mayGrow see {@link CsvOptions#mayGrow}
   */
  public RowReader open(Path file, boolean mayGrow) throws IOException {
    return open(file, mayGrow, /* isVerbatim= */ false);
  }

  /** See {@link CsvOptions#isVerbatim}. */
  public RowReader open(Path file, boolean mayGrow, boolean isVerbatim) throws IOException {
    if (Files.isDirectory(file)) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, file + " is a directory, not a file");
    }
    InputStream input = isStandardInput(file) ? System.in : Files.newInputStream(file);
    try {
      return open(
          isCompressed(file) ? GzipInput.decompress(file, input) : input, mayGrow, isVerbatim);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  /** Returns the row count of a large file, if a check on several threads finds it valid. */
  public OptionalLong tryValidateInParallel(Path file, boolean mayGrow) throws IOException {
    int partCount =
        Math.clamp(
            Files.size(file) / MIN_PART_BYTES,
            1,
            Math.min(MAX_PART_COUNT, Runtime.getRuntime().availableProcessors()));
    return isCompressed(file) || !encoding.equals(UTF_8)
        ? OptionalLong.empty()
        : ParallelValidation.tryCountRows(
            file, partCount, input -> open(input, mayGrow, /* isVerbatim= */ false));
  }

  private static boolean isCompressed(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  public void setSequenceField(String name) {
    sequenceField = name;
  }

  public void setSequenceEpochField(String name) {
    sequenceEpochField = name;
  }

  /** Returns whether an epoch field is named without a sequence field that differs from it. */
  public boolean hasEpochWithoutSequence() {
    return sequenceEpochField != null
        && (sequenceField == null || sequenceField.equals(sequenceEpochField));
  }

  public void setExpectedStream(StreamName name) {
    expectedStream = name.toString();
  }

  /** Returns whether each row has a key and a payload, and perhaps a sequence. */
  public boolean hasEnvelopes() {
    return getKeySource() instanceof KeySource.Envelope;
  }

  public boolean hasSequences() {
    return sequenceField != null;
  }

  public static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }

  /** Says which part of the input is not sent. */
  public static void reportTitles(RowReader reader, PrintWriter err) {
    if (reader instanceof CsvRowReader csv && csv.getTitleCount() > 0) {
      err.println("Rows above the header, which are not messages: " + csv.getTitleCount());
    }
  }

  RowReader open(InputStream input, boolean mayGrow, boolean isVerbatim) throws IOException {
    KeySource keySource = getKeySource();
    BufferedReader reader = new BufferedReader(InputText.decode(input, encoding), BUFFER_SIZE);
    if ((format == null ? detectFormat(reader) : format) == Format.JSONL) {
      return new JsonRowReader(
          reader, keySource, getExtraFields(keySource).withExpectedStream(expectedStream), ADVICE);
    } else if (keySource instanceof KeySource.Envelope) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the input is not JSON, whose line 1 would start with '{' or '['; CSV needs --key-field"
              + " or --key");
    }
    CsvOptions options =
        new CsvOptions(
            delimiter,
            headerLine,
            hasSingleHeader,
            allowsTotalRow,
            mayGrow,
            isVerbatim,
            sequenceField,
            sequenceEpochField,
            quotes);
    return new CsvRowReader(reader, keySource, options, ADVICE);
  }

  private ExtraFields getExtraFields(KeySource keySource) {
    if (sequenceField != null) {
      return ExtraFields.ofSequence(sequenceField, sequenceEpochField);
    }
    return keySource instanceof KeySource.Envelope
        ? ExtraFields.ofEnvelope(false)
        : ExtraFields.NONE;
  }

  private KeySource getKeySource() {
    if (key != null && keyField != null) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "pass only one of --key and --key-field");
    } else if ("".equals(key) || "".equals(keyField)) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "--key or --key-field is empty");
    } else if (key != null) {
      return new KeySource.Constant(key);
    }
    return keyField == null ? new KeySource.Envelope() : new KeySource.Field(keyField);
  }

  private static Format detectFormat(BufferedReader reader) throws IOException {
    reader.mark(MAX_LEADING_WHITESPACE_CHARS + 1);
    int first = reader.read();
    for (int count = 1;
        count < MAX_LEADING_WHITESPACE_CHARS && Character.isWhitespace(first);
        count++) {
      first = reader.read();
    }
    reader.reset();
    return first == '{' || first == '[' || first < 0 ? Format.JSONL : Format.CSV;
  }

  static final class DelimiterConverter implements CommandLine.ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (text.equals("tab") || text.equals("\\t")) {
        return '\t';
      } else if (text.length() != 1 || "\"\r\n".contains(text)) {
        throw new TypeConversionException(
            "expected 'tab', or one character other than a quote or line break");
      }
      return text.charAt(0);
    }
  }
}
