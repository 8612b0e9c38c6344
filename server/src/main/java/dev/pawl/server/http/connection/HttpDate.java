package dev.pawl.server.http.connection;

import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;

/** The value of the header {@code Date} in one second, which is formatted only once. */
public record HttpDate(long epochSecond, String text) {
  private static volatile HttpDate latest = new HttpDate(-1, "");

  public static String formatNow() {
    Instant now = Instant.now();
    HttpDate date = latest;
    if (date.epochSecond != now.getEpochSecond()) {
      date = new HttpDate(now.getEpochSecond(), DateFormatter.format(Date.from(now)));
      latest = date;
    }
    return date.text;
  }
}
