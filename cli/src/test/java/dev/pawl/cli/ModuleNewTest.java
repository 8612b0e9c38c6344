package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleNewTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "c, build.sh, pawl/pawl.h",
    "go, go.mod, pawl/pawl.go",
    "rust, Cargo.toml, pawl/src/lib.rs",
    "assemblyscript, module.ts, pawl/index.ts",
    "typescript, tsconfig.json, pawl/pawl.d.ts"
  })
  void projectRefersToItsOwnCopyOfTheSdk(String language, String referringFile, String sdkFile) {
    Path project = directory.resolve("new project");

    createProject(project, language).assertSuccess();

    assertThat(project.resolve(referringFile)).content().contains("./pawl").doesNotContain("../");
    assertThat(project.resolve(sdkFile)).isNotEmptyFile();
    assertThat(project.resolve("messages.jsonl")).isNotEmptyFile();
    assertThat(project.resolve("build.sh")).isExecutable();
  }

  @Test
  void javaScriptProjectRunsWithNoBuild() {
    Path project = directory.resolve("script");
    createProject(project, "javascript").assertSuccess();

    CommandResult result =
        CommandResult.execute(
            "module",
            "run",
            project.resolve("module.js").toString(),
            "--input",
            project.resolve("messages.jsonl").toString(),
            "--advance",
            "1m");

    assertThat(result.out()).contains("{\"message\":2}", "{\"silent\":\"truck-2\"}", "traps: 0");
  }

  @Test
  void neverOverwritesFiles() throws IOException {
    Path file = Files.writeString(directory.resolve("module.c"), "existing");

    createProject(directory, "c").assertFailure("ALREADY_EXISTS", "is not empty");
    createProject(file, "c").assertFailure("ALREADY_EXISTS", "is not a directory");

    assertThat(file).hasContent("existing");
    assertThat(directory.resolve("pawl")).doesNotExist();
  }

  private static CommandResult createProject(Path project, String language) {
    return CommandResult.execute("module", "new", project.toString(), "--language", language);
  }
}
