package dev.pawl.cli.terminal;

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
  private static final int BAR_WIDTH = 20;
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
  public static Progress startBesideRows(PrintWriter err, Supplier<String> status) {
    return new Progress(err, false, isTerminal() ? null : status);
  }

  /** Returns a status with a bar. {@code totalCount} may be an estimate. */
  public static String formatBar(long doneCount, long totalCount, String label) {
    long maxCount = Math.max(doneCount, totalCount);
    int filledWidth = (int) (BAR_WIDTH * doneCount / Math.max(1, maxCount));
    return "[%s%s] %,d of %,d %s"
        .formatted(
            "#".repeat(filledWidth),
            "-".repeat(BAR_WIDTH - filledWidth),
            doneCount,
            maxCount,
            label);
  }

  @Override
  public void close() {
    timer.close();
    if (rewritesLine) {
      err.append(CLEAR_LINE).flush();
    }
  }

  /** Prints a line that the next status does not overwrite. */
  public void printLine(String line) {
    err.append((rewritesLine ? CLEAR_LINE : "") + line + "\n").flush();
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
