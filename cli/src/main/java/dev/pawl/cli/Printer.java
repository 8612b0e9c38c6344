package dev.pawl.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Prints a command's results on standard output. */
abstract sealed class Printer permits JsonPrinter, TextPrinter {
  private static final int ROWS_PER_FLUSH = 1000;

  final PrintWriter out;
  private long rowCount;

  Printer(PrintWriter out) {
    this.out = out;
  }

  /** Prints a command's only result. */
  abstract void printRecord(Row row);

  /** Prints a command's only result, which contains a list under {@code listName}. */
  abstract void printRecordWithRows(Row record, String listName, List<Row> rows);

  /** Prints a confirmation: {@code sentence} as text, or {@code row} as JSON. */
  abstract void printOutcome(String sentence, Row row);

  /** Prints one of a list of results, which all have the same fields. */
  final void printRow(Row row) {
    writeRow(row);
    if (++rowCount % ROWS_PER_FLUSH == 0) {
      flush();
    }
  }

  /** Writes out everything printed so far, or throws. */
  final void flush() {
    drain();
    if (out.checkError()) {
      throw new UncheckedIOException(new IOException("cannot write to standard output"));
    }
  }

  abstract void writeRow(Row row);

  /** Moves buffered rows to {@link #out}. */
  abstract void drain();
}
