package dev.pawl.cli;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The named values of one result, which a {@link Printer} shows as text or JSON. A value is a
 * string, number, boolean, {@link Instant}, byte array, row, list of these, or null.
 */
public final class Row {
  record Field(String name, @Nullable Object value) {}

  private final List<Field> fields = new ArrayList<>();

  /** In JSON, the name of a byte array gains {@code _base64}, and of an instant {@code _millis}. */
  public Row add(String name, @Nullable Object value) {
    fields.add(new Field(name, value));
    return this;
  }

  Row addTime(String name, long epochMillis) {
    return add(name, Instant.ofEpochMilli(epochMillis));
  }

  List<Field> getFields() {
    return fields;
  }
}
