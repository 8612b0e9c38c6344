package dev.pawl.bench.tenants;

import dev.pawl.bench.support.Programs;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.IoUtil;

/**
 * Builds each language's oracle from the rules' sources, once, in a temporary directory that is
 * deleted when the JVM exits. Thread-safe.
 */
final class OraclePrograms {
  static final OraclePrograms SHARED =
      new OraclePrograms(Objects.requireNonNullElse(System.getenv("PATH"), ""));

  private final Map<Language, List<String>> commands = new EnumMap<>(Language.class);
  private final String searchPath;

  /** Creates programs with the tools in {@code searchPath}, which has the form of {@code PATH}. */
  OraclePrograms(String searchPath) {
    this.searchPath = searchPath;
  }

  /** Builds the oracles. It first checks that every tool is installed, because a build is slow. */
  void prepare(List<Language> languages) throws IOException, InterruptedException {
    for (Language language : languages) {
      findTool(language);
    }
    for (Language language : languages) {
      getCommand(language);
    }
  }

  /** Returns the command that starts an oracle; {@link ProcessOracle} describes its protocol. */
  synchronized List<String> getCommand(Language language) throws IOException, InterruptedException {
    List<String> command = commands.get(language);
    if (command == null) {
      command = build(language);
      commands.put(language, command);
    }
    return command;
  }

  private String findTool(Language language) {
    String name =
        switch (language) {
          case JAVASCRIPT -> "node";
          case RUST -> "cargo";
          case GO -> "go";
        };
    return Arrays.stream(searchPath.split(File.pathSeparator))
        .map(directory -> Path.of(directory, name).toAbsolutePath())
        .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
        .findFirst()
        .orElseThrow(
            () ->
                new PawlException(
                    ErrorCode.INVALID_ARGUMENT,
                    "verifying the %s rules needs the program %s, which is not on PATH; install it, or pass another --language"
                        .formatted(language, name)))
        .toString();
  }

  private List<String> build(Language language) throws IOException, InterruptedException {
    String tool = findTool(language);
    Path directory = Files.createTempDirectory("pawl-oracle-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> IoUtil.delete(directory.toFile(), true)));
    return switch (language) {
      case JAVASCRIPT -> {
        extractSources(directory, List.of(), "oracle/oracle.cjs");
        yield List.of(tool, directory.resolve("oracle/oracle.cjs").toString());
      }
      case RUST -> {
        extractSources(
            directory, Rule.select(language, null), "Cargo.toml", "library.rs", "oracle/oracle.rs");
        Programs.run(
            directory, List.of(tool, "build", "--release", "--quiet", "--target-dir", "target"));
        yield List.of(directory.resolve("target/release/oracle").toString());
      }
      case GO -> {
        extractSources(directory, Rule.select(language, null), "go.mod", "oracle/oracle.go");
        Programs.run(
            directory, List.of(tool, "build", "-buildvcs=false", "-o", "program", "./oracle"));
        yield List.of(directory.resolve("program").toString());
      }
    };
  }

  private static void extractSources(Path directory, List<Rule> rules, String... otherPaths)
      throws IOException {
    List<String> paths = new ArrayList<>(List.of(otherPaths));
    rules.forEach(rule -> paths.add(rule.getSourcePath()));
    for (String path : paths) {
      Files.createDirectories(Objects.requireNonNull(directory.resolve(path).getParent()));
      Files.write(directory.resolve(path), RuleFiles.readBytes(path));
    }
  }
}
