package dev.pawl.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  void printRecordWithRows(Row record, String listName, List<Row> rows) {
    writeRow(record.add(listName, rows));
  }

  @Override
  public void printOutcome(String sentence, Row row) {
    writeRow(row);
  }

  @Override
  void writeRow(Row row) {
    try {
      writeValue(row);
      generator.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // JSON permits some control characters in strings, which a terminal would obey.
    out.append(TerminalText.escape(line.toString())).append('\n');
    line.getBuffer().setLength(0);
  }

  @Override
  void drain() {}

  private void writeValue(@Nullable Object value) throws IOException {
    switch (value) {
      case Row row -> {
        generator.writeStartObject();
        for (Row.Field field : row.getFields()) {
          generator.writeFieldName(getFieldName(field));
          writeValue(field.value());
        }
        generator.writeEndObject();
      }
      case List<?> items -> {
        generator.writeStartArray();
        for (Object item : items) {
          writeValue(item);
        }
        generator.writeEndArray();
      }
      case Instant time -> generator.writeNumber(time.toEpochMilli());
      case null, default -> generator.writeObject(value);
    }
  }

  private static String getFieldName(Row.Field field) {
    return switch (field.value()) {
      case byte[] _ -> field.name() + "_base64";
      case Instant _ -> field.name() + "_millis";
      case null, default -> field.name();
    };
  }
}
