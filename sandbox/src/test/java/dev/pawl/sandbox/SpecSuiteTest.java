package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dylibso.chicory.wabt.Wast2Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.decode.ModuleDecoder;
import dev.pawl.sandbox.decode.ModuleDefinition;
import dev.pawl.sandbox.decode.WorkBudget;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.Interpreter;
import dev.pawl.sandbox.loader.ModuleCompiler;
import dev.pawl.sandbox.loader.ModuleInitializer;
import dev.pawl.sandbox.machine.LinearMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs the WebAssembly core test suite, if it is beside the repository. */
@Tag("slow")
class SpecSuiteTest {
  private static final Path SUITE_DIRECTORY = Path.of("../../shared/data/wasm-spec");

  /** The suite grows memories beyond a guest's limit. */
  private static final int PAGE_LIMIT = 1024;

  private static final long FUEL_LIMIT = 1L << 40;
  private static final Map<String, Integer> COUNTS = new TreeMap<>();

  private record Instance(ModuleDefinition definition, CompiledModule module, Interpreter runner) {}

  @TempDir Path outputDirectory;

  /** Instances by name; the latest is also under "". A skipped module's value is null. */
  private final Map<String, Instance> instances = new HashMap<>();

  private final NativeSpecRunner nativeRunner =
      Tier.listAvailable().contains(Tier.NATIVE) ? new NativeSpecRunner() : null;

  @TestFactory
  Stream<DynamicTest> bothTiersPassEveryScript() throws IOException {

    assumeTrue(Files.isDirectory(SUITE_DIRECTORY), SUITE_DIRECTORY + " is absent");
    List<Path> scripts;
    try (Stream<Path> files = Files.list(SUITE_DIRECTORY)) {
      scripts = files.filter(file -> file.toString().endsWith(".wast")).sorted().toList();
    }
    assertThat(scripts).isNotEmpty();
    return scripts.stream()
        .map(file -> DynamicTest.dynamicTest(file.getFileName().toString(), () -> runScript(file)));
  }

  @AfterAll
  static void printCounts() {
    COUNTS.forEach((outcome, count) -> System.out.printf("wasm-spec %6d %s%n", count, outcome));
  }

  private void runScript(Path script) throws IOException {
    Path json = outputDirectory.resolve(script.getFileName() + ".d").resolve("spec.json");
    Files.createDirectories(json.getParent());
    Wast2Json.builder().withFile(script.toFile()).withOutput(json.toFile()).build().process();
    instances.clear();
    if (nativeRunner != null) {
      nativeRunner.freeCode();
    }
    for (JsonNode command : new ObjectMapper().readTree(json.toFile()).get("commands")) {
      try {
        String outcome = runCommand(command, json.getParent());
        COUNTS.merge(outcome, 1, Integer::sum);
      } catch (AssertionError | InvalidModuleException | RuntimeException e) {
        throw new AssertionError(script.getFileName() + " " + command + ": " + e, e);
      }
    }
  }

  /** Returns the outcome under which the command is counted. */
  private String runCommand(JsonNode command, Path directory)
      throws IOException, InvalidModuleException {
    String type = command.get("type").asText();
    if (type.equals("register")) {
      return "skipped: register (linking between modules)";
    }
    if (command.has("action")) {
      return runAction(type, command);
    }
    if (command.path("module_type").asText().equals("text")) {
      return "skipped: malformed text, which never reaches the loader";
    }
    byte[] wasm = Files.readAllBytes(directory.resolve(command.get("filename").asText()));
    if (!type.equals("module")) {
      assertThatThrownBy(() -> instantiate(wasm)).isInstanceOf(InvalidModuleException.class);
      return "passed: " + type;
    }
    Instance instance = null;
    String outcome = "passed: module";
    try {
      instance = instantiate(wasm);
    } catch (InvalidModuleException e) {
      if (e.getMessage().startsWith("unknown import")) {
        outcome = "skipped: module with imports from the test harness or another module";
      } else if (e.getMessage().startsWith("unsupported feature")) {
        outcome = "skipped: module with " + e.getMessage().replaceAll(" at byte.*", "");
      } else {
        throw e;
      }
    }
    instances.put("", instance);
    instances.put(command.path("name").asText(), instance);
    return outcome;
  }

  private Instance instantiate(byte[] wasm) throws InvalidModuleException {
    WorkBudget budget = new WorkBudget(wasm.length);
    ModuleDefinition definition = new ModuleDecoder(budget).decode(wasm);
    CompiledModule module =
        ModuleInitializer.initialize(
            definition,
            ModuleCompiler.compile(
                definition, budget, PAGE_LIMIT, ExecutionLevel.START_FUNCTION, new byte[0]),
            ExecutionLevel.START_FUNCTION);
    Interpreter runner = new Interpreter(Arena.ofAuto());
    runner.reset(module);

    return new Instance(definition, module, runner);
  }

  private String runAction(String type, JsonNode command) {
    JsonNode action = command.get("action");
    Instance instance = instances.get(action.path("module").asText());
    if (instance == null) {
      return "skipped: command on a skipped module";
    }
    if (action.get("type").asText().equals("get")) {
      return "skipped: reading an exported global";
    }
    Interpreter runner = instance.runner();
    long[] arguments = new long[action.get("args").size()];
    Arrays.setAll(arguments, i -> parseValue(action.get("args").get(i)));
    int function = instance.definition().exportedFunctions.get(action.get("field").asText());
    // Starting from a snapshot makes the first touches, and so the fuel, the same on both tiers.
    CompiledModule snapshot = runner.captureInitialState(instance.module());
    runner.reset(snapshot);
    for (int i = 0; i < arguments.length; i++) {
      runner.setArgument(i, arguments[i]);
    }
    Trap trap = runner.invoke(snapshot, snapshot.getFunctionEntry(function), FUEL_LIMIT, null);
    if (nativeRunner != null) {
      COUNTS.merge(compareNativeTier(snapshot, function, arguments, runner), 1, Integer::sum);
    }
    if (command.has("text")) {
      assertThat(trap).hasMessageStartingWith(command.get("text").asText());
    } else {
      assertThat(trap).isNull();
    }
    if (type.equals("assert_return")) {
      for (int i = 0; i < command.get("expected").size(); i++) {
        assertThat(runner.getResult(i)).isEqualTo(parseValue(command.get("expected").get(i)));
      }
    }
    return "passed: " + type;
  }

  /** Returns the outcome under which the comparison with {@code interpreter}'s call is counted. */
  private String compareNativeTier(
      CompiledModule snapshot, int function, long[] arguments, Interpreter interpreter) {
    boolean hasReturned = nativeRunner.invoke(snapshot, function, arguments, FUEL_LIMIT);
    LinearMemory memory = interpreter.getMachine().memory;
    if (memory.getSizeBytes() > GuestRuntime.MAX_MEMORY_BYTES) {
      assertThat(hasReturned).isFalse();
      return "native tier fell back: memory above a guest's limit";
    }
    assertThat(hasReturned).isEqualTo(interpreter.getTrap() == null);
    if (!hasReturned) {
      return "native tier fell back: trap";
    }
    FunctionType type = snapshot.getFunctionType(function);
    for (int i = 0; i < type.results().size(); i++) {
      assertThat(nativeRunner.getResult(type, i)).isEqualTo(interpreter.getResult(i));
    }
    assertThat(nativeRunner.getFuelUsed()).isEqualTo(interpreter.getFuelUsed());
    int comparedBytes = Math.min(memory.getSizeBytes(), 1024);
    memory.map(0, comparedBytes);
    assertThat(nativeRunner.readMemory(comparedBytes))
        .isEqualTo(Arrays.copyOf(memory.getBytes(), comparedBytes));
    return "native tier passed";
  }

  /** Stricter than the suite: wherever it allows several NaNs, only the canonical one passes. */
  private static long parseValue(JsonNode value) {
    String text = value.get("value").asText();
    boolean isNarrow = value.get("type").asText().endsWith("32");
    if (text.startsWith("nan:")) {
      return isNarrow ? 0x7FC0_0000L : 0x7FF8_0000_0000_0000L;
    }
    long bits = text.equals("null") ? ModuleDefinition.ABSENT : Long.parseUnsignedLong(text);
    return isNarrow ? (int) bits : bits;
  }
}
