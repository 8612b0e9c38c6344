package dev.pawl.peer;

import dev.pawl.bench.support.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Installs workerd from its makers' npm package, into the user's cache directory. */
final class WorkerdInstallation {
  static final String COMPATIBILITY_DATE = "2027-01-01";

  private static final String PACKAGE = "workerd@1.20270101.1";

  private WorkerdInstallation() {}

  /** Returns the native program, and not npm's wrapper, whose CPU time would not be workerd's. */
  static Path install() throws IOException, InterruptedException {
    String cache =
        Objects.requireNonNullElse(
            System.getenv("XDG_CACHE_HOME"), System.getProperty("user.home") + "/.cache");
    Path directory = Files.createDirectories(Path.of(cache, "pawl", PACKAGE));
    Path program = directory.resolve("workerd");
    if (!Files.isExecutable(program)) {
      Programs.run(
          directory, List.of("npm", "install", "--prefix", ".", "--ignore-scripts", PACKAGE));
      Programs.run(
          directory,
          List.of("node", "-e", "fs.symlinkSync(require('workerd').default, 'workerd')"));
    }
    return program;
  }
}
