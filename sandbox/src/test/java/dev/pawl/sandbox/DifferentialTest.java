package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.SourceGenerator.Language;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares random programs with V8. {@code -Dpawl.differential.scale=N} runs N times as many seeds.
 */
@Tag("slow")
class DifferentialTest {
  private static final int SCALE = Integer.getInteger("pawl.differential.scale", 1);
  private static final List<String> OPTIMIZATION_LEVELS = List.of("2", "s", "1", "0");

  @TempDir Path directory;

  @Test
  void generatedWebAssemblyMatchesV8() throws Exception {
    try (V8Oracle oracle = new V8Oracle()) {
      for (int seed = 0; seed < 60 * SCALE; seed++) {
        byte[] wasm = WatCompiler.compile(new ProgramGenerator(seed).createModule());
        String name = "seed " + seed;
        oracle.assertSameResults(new V8Oracle.Guest(wasm, wasm, 1, false), _ -> name);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void generatedSourceMatchesV8(Language language) throws Exception {
    try (V8Oracle oracle = new V8Oracle()) {
      for (int seed = 0; seed < OPTIMIZATION_LEVELS.size() * SCALE; seed++) {
        String source = new SourceGenerator(language, seed).createProgram();
        byte[] wasm =
            compile(language, source, OPTIMIZATION_LEVELS.get(seed % OPTIMIZATION_LEVELS.size()));
        String name = "seed " + seed + ", function f";
        oracle.assertSameResults(
            new V8Oracle.Guest(wasm, wasm, SourceGenerator.CALLBACK_COUNT, false),
            id -> name + id % SourceGenerator.FUNCTION_COUNT + ", id " + id);
      }
    }
  }

  private byte[] compile(Language language, String source, String optimizationLevel)
      throws Exception {
    String command =
        switch (language) {
          // Clang may call a library routine, such as __multi3. It then traps in both engines.
          case C ->
              "clang-19 --target=wasm32 -nostdlib -w -x c"
                  + " -Wl,--no-entry,--unresolved-symbols=ignore-all -O";
          case RUST ->
              "rustc --target wasm32-unknown-unknown --crate-type cdylib --edition 2021"
                  + " -C overflow-checks=off -C strip=symbols -C opt-level=";
        };
    Files.writeString(directory.resolve("source"), source);
    String[] arguments = (command + optimizationLevel + " -o module.wasm source").split(" ", -1);
    Process compiler =
        Tools.start(
            new ProcessBuilder(arguments).directory(directory.toFile()).redirectErrorStream(true));
    String diagnostics = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    assertThat(compiler.waitFor()).withFailMessage(diagnostics).isZero();
    return Files.readAllBytes(directory.resolve("module.wasm"));
  }
}
