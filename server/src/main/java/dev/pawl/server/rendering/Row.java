package dev.pawl.server.rendering;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The named values of one result, to be shown as text or JSON. A value is a string, number,
 * boolean, {@link Instant}, {@link Json}, byte array, row, list of these, or null.
 */
public final class Row {
  /** One value and its name. */
  public record Field(String name, @Nullable Object value) {}

  /** A value that is valid JSON text already. */
  public record Json(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  private final List<Field> fields = new ArrayList<>();

  /** In JSON, the name of a byte array gains {@code _base64}, and of an instant {@code _millis}. */
  public Row add(String name, @Nullable Object value) {
    fields.add(new Field(name, value));
    return this;
  }

  public Row addTime(String name, long epochMillis) {
    return add(name, Instant.ofEpochMilli(epochMillis));
  }

  /** Like {@link #addTime(String, long)}. An absent time has the same name in JSON. */
  public Row addTime(String name, @Nullable Long epochMillis) {
    return epochMillis == null
        ? add(name + "_millis", null)
        : addTime(name, epochMillis.longValue());
  }

  public Row addAll(Row other) {
    fields.addAll(other.fields);
    return this;
  }

  public List<Field> getFields() {
    return fields;
  }

  public void writeJson(JsonGenerator generator) throws IOException {
    generator.writeStartObject();
    for (Field field : fields) {
      generator.writeFieldName(getJsonName(field));
      writeValue(generator, field.value());
    }
    generator.writeEndObject();
  }

  private static void writeValue(JsonGenerator generator, @Nullable Object value)
      throws IOException {
    switch (value) {
      case Row row -> row.writeJson(generator);
      case List<?> items -> {
        generator.writeStartArray();
        for (Object item : items) {
          writeValue(generator, item);
        }
        generator.writeEndArray();
      }
      case Json json -> generator.writeRawValue(json.text());
      case Instant time -> generator.writeNumber(time.toEpochMilli());
      case null, default -> generator.writeObject(value);
    }
  }

  private static String getJsonName(Field field) {
    return switch (field.value()) {
      case byte[] _ -> field.name() + "_base64";
      case Instant _ -> field.name() + "_millis";
      case null, default -> field.name();
    };
  }
}
