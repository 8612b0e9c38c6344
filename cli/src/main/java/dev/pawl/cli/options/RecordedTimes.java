package dev.pawl.cli.options;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.input.InputRow;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;

/** Reads each message's time from a field, or a path of fields, of its JSON payload. */
public record RecordedTimes(String path) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ISO_DATE_TIME.withZone(ZoneOffset.UTC);

  /** As milliseconds it is in 1973, and as seconds in the year 5138. */
  private static final double MIN_MILLIS = 1e11;

  /** A higher number has a smaller unit. */
  private static final double MAX_MILLIS = 1e14;

  /** Throws a {@link PawlException} that names the line if the row has no valid time. */
  public long readTimeMillis(InputRow row) {
    String text = findField(row).asText("").strip();
    try {
      double number =
          text.matches("[0-9]+(\\.[0-9]+)?(E[0-9]+)?") ? Double.parseDouble(text) : MAX_MILLIS;
      if (number < MAX_MILLIS) {
        return Math.round(number < MIN_MILLIS ? number * 1_000 : number);
      }
      return FORMAT.parse(text.replaceFirst(" ", "T"), Instant::from).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw createError(
          row,
          "field \"%s\" must be an ISO 8601 time, or epoch seconds or milliseconds"
              .formatted(path));
    }
  }

  private JsonNode findField(InputRow row) {
    JsonNode node;
    try {
      node = MAPPER.readTree(row.payload());
    } catch (IOException _) {
      throw createError(row, "the payload is not JSON, so it has no time field");
    }
    for (String name : node.has(path) ? new String[] {path} : path.split("\\.", -1)) {
      node = node.path(name);
    }
    if (node.isMissingNode()) {
      throw createError(row, "missing time field \"" + path + "\"");
    }
    return node;
  }

  private static PawlException createError(InputRow row, String reason) {
    return new PawlException(
        ErrorCode.INVALID_ARGUMENT, "line " + row.lineNumber() + ": " + reason);
  }
}
