package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.Trap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Compares the current script engine with the second, which has none of its fast paths. {@code
 * -Dpawl.differential.scale=N} multiplies the seeds.
 */
@Tag("slow")
class ScriptFastPathTest {
  private static final long FUEL_LIMIT = 2_000_000_000;

  private record Result(@Nullable Trap trap, List<String> outputs) {}

  private final WasmRuntime runtime = new WasmRuntime();
  private final GuestExecutor executor = runtime.createExecutor();

  @Test
  void registerCodeMatchesBytecode() throws Exception {
    compareEngines(readTracedScript("generated-programs.js"), 250);
  }

  @Test
  void builtInFunctionsMatch() throws Exception {
    compareEngines(readTracedScript("generated-calls.js"), 300);
  }

  @Test
  void decimalConversionsMatch() throws Exception {
    compareEngines(Guests.readGeneratorScript("generated-decimals.js"), 300);
  }

  @Test
  void functionsBeyondTheLimitsOfRegisterCodeMatch() throws Exception {
    compareEngines(Guests.readResource("large-functions.js"), 1);
  }

  private static String readTracedScript(String name) throws Exception {
    return Guests.readGeneratorScript("traced-values.js") + Guests.readResource(name);
  }

  private void compareEngines(String script, int seedCount) throws Exception {
    byte[] source = script.getBytes(UTF_8);
    GuestModule reference = runtime.load(source, ExecutionLevel.SECOND_SCRIPT_ENGINE, new byte[0]);
    GuestModule current = runtime.load(source);
    int totalCount = seedCount * Integer.getInteger("pawl.differential.scale", 1);
    int skippedCount = 0;
    for (int seed = 0; seed < totalCount; seed++) {
      Result expected = runSeed(reference, seed);
      if (expected.trap() == null) {
        assertThat(runSeed(current, seed)).as("seed %d", seed).isEqualTo(expected);
      } else {
        skippedCount++; // Such as one that gives an array a length of billions, and iterates it.
      }
    }
    assertThat(skippedCount).isLessThanOrEqualTo(totalCount / 200);
  }

  private Result runSeed(GuestModule module, int seed) {
    var host = new RecordingHost();
    host.input = Integer.toString(seed).getBytes(UTF_8);
    Trap trap = executor.run(module, Callback.MESSAGE, 0, FUEL_LIMIT, host);
    return new Result(
        trap, host.outputs.stream().map(output -> new String(output, UTF_8)).toList());
  }
}
