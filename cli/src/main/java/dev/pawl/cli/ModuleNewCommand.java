package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies an example of {@code sdk/examples} and its SDK, which the build puts in this jar. */
@Command(name = "new", description = "Creates a self-contained module project.")
@SuppressWarnings("NullAway.Init")
final class ModuleNewCommand implements Callable<Integer> {
  private static final String SDK_DIRECTORY = "pawl";

  enum Language {
    C,
    RUST,
    ASSEMBLYSCRIPT,
    GO,
    JAVASCRIPT,
    TYPESCRIPT;

    String getSdkName() {
      return (this == TYPESCRIPT ? JAVASCRIPT : this).name().toLowerCase(Locale.ROOT);
    }

    String getRunCommands() {
      return switch (this) {
        case JAVASCRIPT -> "pawl module run module.js";
        case TYPESCRIPT -> "./build.sh\n  pawl module run module.js";
        default -> "./build.sh\n  pawl module run module.wasm";
      };
    }

    List<String> getSdkFiles() {
      return switch (this) {
        case C -> List.of("pawl.h", "pawl-cc");
        case RUST ->
            List.of(
                "Cargo.toml", "src/event_time.rs", "src/lib.rs", "src/schema.rs", "src/state.rs");
        case ASSEMBLYSCRIPT -> List.of("host.ts", "index.ts");
        case GO -> List.of("go.mod", "host.go", "pawl.go", "runtime.go");
        case JAVASCRIPT, TYPESCRIPT -> List.of("pawl.d.ts");
      };
    }

    List<String> getExampleFiles() {
      return switch (this) {
        case C -> List.of("build.sh", "module.c");
        case RUST -> List.of("build.sh", "Cargo.toml", "src/lib.rs");
        case ASSEMBLYSCRIPT -> List.of("build.sh", "package.json", "module.ts");
        case GO -> List.of("build.sh", "go.mod", "main.go");
        case JAVASCRIPT -> List.of("jsconfig.json", "module.js");
        case TYPESCRIPT ->
            List.of(
                "build.sh",
                "globals.ts",
                "module.test.ts",
                "module.ts",
                "package.json",
                "tsconfig.json");
      };
    }
  }

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "A new or empty directory.")
  private Path directory;

  @Option(
      names = "--language",
      required = true,
      paramLabel = "c|rust|assemblyscript|go|javascript|typescript",
      description = "The module's language.")
  private Language language;

  @Override
  public Integer call() throws IOException {
    checkDirectoryIsUnused();
    String name = language.name().toLowerCase(Locale.ROOT);
    for (String file : language.getSdkFiles()) {
      writeFile(SDK_DIRECTORY + "/" + file, readResource(language.getSdkName() + "/" + file));
    }
    for (String file : language.getExampleFiles()) {
      String text = readResource("examples/" + name + "/" + file);
      writeFile(file, text.replace("../../" + language.getSdkName(), "./" + SDK_DIRECTORY));
    }
    writeFile("messages.jsonl", readResource("examples/messages.jsonl"));
    spec.commandLine()
        .getOut()
        .printf(
            """
            Created a project in %s. In that directory, run:
              %s --input messages.jsonl --advance 1m
            """,
            TerminalText.escape(directory.toString()), language.getRunCommands())
        .flush();
    return ExitCode.OK;
  }

  private void checkDirectoryIsUnused() throws IOException {
    if (Files.isDirectory(directory)) {
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.findAny().isPresent()) {
          throw new PawlException(ErrorCode.ALREADY_EXISTS, directory + " is not empty");
        }
      }
    } else if (Files.exists(directory)) {
      throw new PawlException(ErrorCode.ALREADY_EXISTS, directory + " is not a directory");
    }
  }

  private void writeFile(String relativePath, String text) throws IOException {
    Path file = directory.resolve(relativePath);
    Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    Files.writeString(file, text, StandardOpenOption.CREATE_NEW);
    if (text.startsWith("#!") && !file.toFile().setExecutable(true, false)) {
      throw new IOException("cannot make " + file + " executable");
    }
  }

  private static String readResource(String relativePath) throws IOException {
    try (InputStream input = ModuleNewCommand.class.getResourceAsStream("sdk/" + relativePath)) {
      return new String(requireNonNull(input, relativePath).readAllBytes(), UTF_8);
    }
  }
}
