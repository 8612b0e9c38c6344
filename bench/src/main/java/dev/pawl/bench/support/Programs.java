package dev.pawl.bench.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs other programs. */
public final class Programs {
  private Programs() {}

  /** Runs {@code command} in {@code directory}. If it fails, the exception has its output. */
  public static void run(Path directory, List<String> command)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "'%s' exited with code %d%n%s"
              .formatted(String.join(" ", command), process.exitValue(), output.strip()));
    }
  }
}
