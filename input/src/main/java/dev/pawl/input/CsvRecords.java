package dev.pawl.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.reader.FieldModifiers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The records of CSV text that are not blank. Spaces outside quotes are dropped. */
final class CsvRecords {
  static final int MAX_RECORD_CHARS = 2 * Limits.MAX_PAYLOAD_BYTES;

  /** The parser ignores a quote after a space, so it splits {@code 3, "a, b"} into three fields. */
  private static final class UnquotedStripper implements FieldModifier {
    private long openQuoteLineNumber;
    long splitValueLineNumber;

    @Override
    public String modify(long lineNumber, int fieldIndex, boolean isQuoted, String field) {
      if (isQuoted) {
        return field;
      }
      String text = field.strip();
      if (text.endsWith("\"") && openQuoteLineNumber == lineNumber && hasUnpairedQuote(text)) {
        splitValueLineNumber = lineNumber;
      } else if (text.startsWith("\"") && hasUnpairedQuote(text)) {
        openQuoteLineNumber = lineNumber;
      }
      return strip(text);
    }

    private static boolean hasUnpairedQuote(String text) {
      return text.chars().filter(character -> character == '"').count() % 2 == 1;
    }
  }

  /** Remembers how the text ends. The parser asks for more only when it has used all it has. */
  private static final class EndTracker extends FilterReader {
    char lastCharacter = '\n';
    boolean isAtEnd;

    EndTracker(Reader input) {
      super(input);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = super.read(buffer, offset, length);
      if (count > 0) {
        lastCharacter = buffer[offset + count - 1];
      }
      isAtEnd |= count < 0;
      return count;
    }
  }

  /** A noncharacter, since the parser needs some quote. */
  private static final char NO_QUOTE = '\uFFFF';

  private final boolean mayGrow;
  private final EndTracker tracker;
  private final UnquotedStripper unquotedStripper = new UnquotedStripper();
  private final Iterator<CsvRecord> records;

  CsvRecords(Reader input, char delimiter, CsvOptions options, boolean allowsUnclosedQuote) {
    tracker = new EndTracker(input);
    mayGrow = options.mayGrow() && !allowsUnclosedQuote;
    boolean areQuotesLiteral = options.quotes() == CsvOptions.Quotes.LITERAL;
    FieldModifier stripper = areQuotesLiteral ? FieldModifiers.STRIP : unquotedStripper;
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(areQuotesLiteral ? NO_QUOTE : '"')
            .allowUnclosedQuote(allowsUnclosedQuote)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(MAX_RECORD_CHARS)
            .build(
                CsvRecordHandler.builder()
                    .fieldModifier(options.isVerbatim() ? FieldModifiers.NOP : stripper)
                    .maxFieldSize(MAX_RECORD_CHARS)
                    .maxRecordSize(MAX_RECORD_CHARS)
                    .build(),
                tracker)
            .iterator();
  }

  /** Returns the next record, or null at the end. Spreadsheets save empty rows as delimiters. */
  @Nullable CsvRecord readRecord() {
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
      if (mayGrow && tracker.isAtEnd) {
        throw new IncompleteRowException(
            "the input ends inside a row (" + e.getMessage() + cause + ")", null);
      }
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "invalid CSV: " + e.getMessage() + cause);
    }
  }

  /** Drops spaces, and the quotes that they hid from the parser, as in {@code 3, "van-1"}. */
  static String strip(String field) {
    String text = field.strip();
    return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"")
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : text;
  }

  /** Returns whether {@code record}, the last one read, was split between a pair of quotes. */
  boolean hasSplitValue(CsvRecord record) {
    return unquotedStripper.splitValueLineNumber == record.getStartingLineNumber();
  }

  /** Returns whether the text ended in the record that was last read, with no line break. */
  boolean isUnterminated() {
    return tracker.isAtEnd && tracker.lastCharacter != '\n' && tracker.lastCharacter != '\r';
  }
}
