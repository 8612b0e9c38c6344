package dev.pawl.server.config;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Parses the times of options and query parameters, or throws {@link IllegalArgumentException}. */
public final class TimeParser {
  private TimeParser() {}

  public static Duration parseDuration(String text) {
    try {
      return Duration.parse(text.matches("[0-9]+d") ? "P" + text : "PT" + text);
    } catch (DateTimeParseException _) {
      throw new IllegalArgumentException("'" + text + "' is not a duration such as 60s, 10m or 1h");
    }
  }

  /** Takes an instant, its epoch milliseconds, or a duration before now. */
  public static Instant parsePastTime(String text) {
    Instant now = Instant.now();
    Instant time = parseTime(text, now);
    if (time.isAfter(now)) {
      throw new IllegalArgumentException("'" + text + "' is in the future; it is now " + now);
    }
    return time;
  }

  private static Instant parseTime(String text, Instant now) {
    try {
      if (text.matches("[0-9]{12,15}")) {
        return Instant.ofEpochMilli(Long.parseLong(text));
      }
      return text.contains(":") ? Instant.parse(text) : now.minus(parseDuration(text));
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
      throw new IllegalArgumentException(
          "'%s' is not an instant such as 2026-01-01T08:00:00Z, epoch milliseconds, or a duration such as 1h"
              .formatted(text));
    }
  }
}
