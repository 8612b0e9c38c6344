package dev.pawl.cli.terminal;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.pawl.server.rendering.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;

/** Prints each result as one line of JSON. */
final class JsonPrinter extends Printer {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder().rootValueSeparator((String) null).build();

  private final StringWriter line = new StringWriter();
  private final JsonGenerator generator;

  JsonPrinter(PrintWriter out) throws IOException {
    super(out);
    generator = FACTORY.createGenerator(line);
  }

  @Override
  public void printRecord(Row row) {
    writeRow(row);
  }

  @Override
  public void printRecordWithRows(Row record, String listName, List<Row> rows) {
    writeRow(record.add(listName, rows));
  }

  @Override
  public void printOutcome(String sentence, Row row) {
    writeRow(row);
  }

  @Override
  public void printFile(byte[] bytes, Row row) {
    writeRow(row);
  }

  @Override
  void writeRow(Row row) {
    try {
      row.writeJson(generator);
      generator.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // JSON permits some control characters in strings, which a terminal would obey.
    out.append(TerminalText.escape(line.toString())).append('\n');
    line.getBuffer().setLength(0);
  }

  @Override
  public void drain() {}
}
