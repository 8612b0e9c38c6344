package dev.pawl.cli.options;

import dev.pawl.server.config.TimeParser;
import java.time.Instant;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code --since}; see {@link TimeParser#parsePastTime}. */
public final class StartTimeConverter implements ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    try {
      return TimeParser.parsePastTime(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
