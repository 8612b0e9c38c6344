package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares scripts' results with Node's. {@code -Dpawl.differential.scale=N} multiplies the seeds.
 */
@Tag("slow")
class ScriptConformanceTest {
  private static final String NODE_MAIN =
      """
      import { readFileSync } from "node:fs";
      for (const testCase of readFileSync(0, "utf8").trim().split("\\n")) {
        for (const result of evaluateCase(testCase)) console.log(quote(result));
      }
      """;

  @TempDir Path directory;

  @Test
  void edgeCasesMatchNode() throws Exception {
    compareWithNode(Guests.readResource("edge-expressions.txt").lines().toList());
  }

  @Test
  void generatedExpressionsMatchNode() throws Exception {
    int seedCount = 1_000 * Integer.getInteger("pawl.differential.scale", 1);
    compareWithNode(IntStream.range(0, seedCount).mapToObj(Integer::toString).toList());
  }

  private void compareWithNode(List<String> testCases) throws Exception {
    String script = Guests.readGeneratorScript("generated-expressions.js");
    Path scriptPath = Files.writeString(directory.resolve("main.mjs"), script + NODE_MAIN);
    ProcessBuilder command =
        new ProcessBuilder("node", scriptPath.toString())
            .redirectInput(Files.write(directory.resolve("cases.txt"), testCases).toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    command.environment().put("TZ", "UTC");
    Process node = Tools.start(command);
    List<String> expectedResults = node.inputReader(UTF_8).lines().toList();
    assertThat(node.waitFor()).isZero();
    assertThat(expectedResults).hasSizeGreaterThanOrEqualTo(testCases.size());

    GuestModule module = new WasmRuntime().load(script.getBytes(UTF_8));
    for (Tier tier : Tier.listAvailable()) {
      if (tier != Tier.PROFILED_NATIVE) {
        assertResults(tier.createExecutor(), module, testCases, expectedResults);
      }
    }
  }

  private static void assertResults(
      GuestExecutor executor,
      GuestModule module,
      List<String> testCases,
      List<String> expectedResults) {
    var host = new RecordingHost();
    for (String testCase : testCases) {
      host.input = testCase.getBytes(UTF_8);
      assertThat(executor.run(module, Callback.MESSAGE, 0, Long.MAX_VALUE, host))
          .as(testCase)
          .isNull();
    }
    assertThat(host.outputs).hasSameSizeAs(expectedResults);
    for (int index = 0; index < expectedResults.size(); index++) {
      assertThat(host.outputs.get(index)).asString(UTF_8).isEqualTo(expectedResults.get(index));
    }
  }
}
