package dev.pawl.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.cli.terminal.Printer;
import dev.pawl.server.rendering.Row;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The user's shell command, which handles one batch of rows in each run. */
public record BatchCommand(String commandLine) {
  /**
   * Runs the command with {@code rows} as JSON Lines on its input, and throws unless it succeeds.
   */
  public void run(List<Row> rows) throws IOException {
    // With a pipe, a command that outlives this process would take half of a batch for a whole one.
    Path inputFile = Files.createTempFile("pawl-batch-", ".jsonl");
    Process process;
    try {
      try (PrintWriter writer = new PrintWriter(Files.newBufferedWriter(inputFile, UTF_8))) {
        Printer printer = Printer.create(writer, /* printsJson= */ true);
        rows.forEach(printer::printRow);
        printer.flush();
      }
      process =
          new ProcessBuilder("/bin/sh", "-c", commandLine)
              .inheritIO()
              .redirectInput(Redirect.from(inputFile.toFile()))
              .start();
    } finally {
      Files.delete(inputFile);
    }
    try {
      int exitStatus = process.waitFor();
      if (exitStatus != 0) {
        throw new IOException(
            "the command of --exec exited with status %d, so its batch of %d outputs is not committed"
                .formatted(exitStatus, rows.size()));
      }
    } catch (InterruptedException e) {
      process.destroy();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the command of --exec ran");
    }
  }
}
