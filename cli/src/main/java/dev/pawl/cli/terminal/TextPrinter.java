package dev.pawl.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.server.rendering.Row;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints results for people: lists as tables, whose columns widen as rows arrive. */
public final class TextPrinter extends Printer {
  private static final int MAX_COLUMN_WIDTH = 48;
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> bufferedLines = new ArrayList<>();
  private int[] columnWidths = {};
  private Instant lastTime = Instant.EPOCH;
  private String lastTimeText = lastTime.toString();

  TextPrinter(PrintWriter out) {
    super(out);
  }

  @Override
  public void printRecord(Row row) {
    int nameWidth =
        row.getFields().stream().mapToInt(field -> field.name().length()).max().orElse(0);
    for (Row.Field field : row.getFields()) {
      String padding = " ".repeat(nameWidth + COLUMN_GAP - field.name().length());
      out.println(field.name() + padding + formatValue(field.value()));
    }
  }

  @Override
  public void printRecordWithRows(Row record, String listName, List<Row> rows) {
    rows.forEach(this::writeRow);
    drain();
    out.println();
    printRecord(record);
  }

  @Override
  public void printOutcome(String sentence, Row row) {
    out.println(TerminalText.escape(sentence));
  }

  /** Writes the exact bytes, except to a terminal. */
  @Override
  public void printFile(byte[] bytes, Row row) throws IOException {
    String text = new String(bytes, UTF_8);
    if (Progress.isTerminal()) {
      text.lines().forEach(line -> out.println(TerminalText.escape(line)));
    } else if (Arrays.equals(text.getBytes(UTF_8), bytes)) {
      out.print(text);
    } else {
      new FileOutputStream(FileDescriptor.out).write(bytes); // The writer takes only characters.
    }
  }

  @Override
  void writeRow(Row row) {
    List<Row.Field> fields = row.getFields();
    if (columnWidths.length == 0) {
      columnWidths = new int[fields.size()];
      bufferLine(fields.stream().map(field -> field.name().toUpperCase(Locale.ROOT)).toList());
    }
    List<String> cells = new ArrayList<>(fields.size());
    for (Row.Field field : fields) {
      cells.add(formatValue(field.value()));
    }
    bufferLine(cells);
  }

  @Override
  public void drain() {
    StringBuilder line = new StringBuilder();
    for (List<String> cells : bufferedLines) {
      line.setLength(0);
      for (int index = 0; index < cells.size() - 1; index++) {
        String cell = cells.get(index);
        line.append(cell)
            .repeat(' ', Math.max(0, columnWidths[index] - cell.length()) + COLUMN_GAP);
      }
      out.append(line.append(cells.getLast()).append('\n'));
    }
    bufferedLines.clear();
  }

  private void bufferLine(List<String> cells) {
    for (int index = 0; index < cells.size(); index++) {
      columnWidths[index] =
          Math.clamp(cells.get(index).length(), columnWidths[index], MAX_COLUMN_WIDTH);
    }
    bufferedLines.add(cells);
  }

  private String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "-";
      case byte[] bytes -> TerminalText.formatBytes(bytes);
      case Instant time -> formatTime(time);
      case List<?> items ->
          items.isEmpty()
              ? "-"
              : items.stream().map(this::formatValue).collect(Collectors.joining(", "));
      case Row row ->
          row.getFields().stream()
              .map(field -> field.name() + "=" + formatValue(field.value()))
              .collect(Collectors.joining(" "));
      default -> TerminalText.escape(value.toString());
    };
  }

  /** Formatting a time is slow, and consecutive outputs often have the same one. */
  private String formatTime(Instant time) {
    if (!time.equals(lastTime)) {
      lastTime = time;
      lastTimeText = time.toString();
    }
    return lastTimeText;
  }
}
