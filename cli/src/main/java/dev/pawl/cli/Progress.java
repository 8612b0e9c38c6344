package dev.pawl.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Console;
import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports the progress of a long command on standard error, from its own thread: as one line that
 * is rewritten on a terminal, and otherwise as an occasional new line. A short command shows none.
 */
public final class Progress implements AutoCloseable {
  private static final int TERMINAL_INTERVAL_MILLIS = 500;
  private static final int LOG_INTERVAL_MILLIS = 5000;
  private static final String CLEAR_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean rewritesLine;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  @SuppressWarnings("FutureReturnValueIgnored")
  private Progress(PrintWriter err, boolean rewritesLine, @Nullable Supplier<String> status) {
    this.err = err;
    this.rewritesLine = rewritesLine;
    int intervalMillis = rewritesLine ? TERMINAL_INTERVAL_MILLIS : LOG_INTERVAL_MILLIS;
    if (status != null) {
      timer.scheduleWithFixedDelay(
          () -> printStatus(status.get()), intervalMillis, intervalMillis, MILLISECONDS);
    }
  }

  public static Progress start(PrintWriter err, Supplier<String> status) {
    return new Progress(err, isTerminal(), status);
  }

  /** For a command that prints rows meanwhile. On a terminal, those rows are its progress. */
  static Progress startBesideRows(PrintWriter err, Supplier<String> status) {
    return new Progress(err, false, isTerminal() ? null : status);
  }

  @Override
  public void close() {
    timer.close();
    if (rewritesLine) {
      err.append(CLEAR_LINE).flush();
    }
  }

  private void printStatus(String status) {
    err.append(rewritesLine ? CLEAR_LINE + status : status + "\n").flush();
  }

  @SuppressWarnings("SystemConsoleNull") // It is null again in JDK 25, when output is redirected.
  static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }
}
