package dev.pawl.server;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an option such as {@code 60s}, {@code 10m}, {@code 1h30m} or {@code 7d}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return Duration.parse(text.matches("[0-9]+d") ? "P" + text : "PT" + text);
    } catch (DateTimeParseException _) {
      throw new TypeConversionException("'" + text + "' is not a duration such as 60s, 10m or 1h");
    }
  }
}
