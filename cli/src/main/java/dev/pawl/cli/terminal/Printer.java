package dev.pawl.cli.terminal;

import dev.pawl.server.rendering.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Prints a command's results on standard output. */
public abstract sealed class Printer permits JsonPrinter, TextPrinter {
  private static final int ROWS_PER_FLUSH = 1000;

  final PrintWriter out;
  private long rowCount;

  Printer(PrintWriter out) {
    this.out = out;
  }

  public static Printer create(PrintWriter out, boolean printsJson) throws IOException {
    return printsJson ? new JsonPrinter(out) : new TextPrinter(out);
  }

  /** Prints a command's only result. */
  public abstract void printRecord(Row row);

  /** Prints a command's only result, which contains a list under {@code listName}. */
  public abstract void printRecordWithRows(Row record, String listName, List<Row> rows);

  /** Prints a confirmation: {@code sentence} as text, or {@code row} as JSON. */
  public abstract void printOutcome(String sentence, Row row);

  /** Prints the contents of a user's file: {@code bytes} as text, or {@code row} as JSON. */
  public abstract void printFile(byte[] bytes, Row row) throws IOException;

  /** Prints one of a list of results, which all have the same fields. */
  public final void printRow(Row row) {
    writeRow(row);
    if (++rowCount % ROWS_PER_FLUSH == 0) {
      flush();
    }
  }

  /** Writes out everything printed so far, or throws. */
  public final void flush() {
    drain();
    if (out.checkError()) {
      throw new UncheckedIOException(new IOException("cannot write to standard output"));
    }
  }

  abstract void writeRow(Row row);

  /** Moves buffered rows to {@link #out}. */
  public abstract void drain();
}
