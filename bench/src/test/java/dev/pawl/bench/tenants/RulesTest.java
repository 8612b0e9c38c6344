package dev.pawl.bench.tenants;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Oracle;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the rules in the sandbox and in their oracles. */
@Tag("slow")
class RulesTest {
  private static final TenantsWorkload WORKLOAD =
      new TenantsWorkload(7, 6_000, 1, TenantsOptions.DEFAULT);

  private final WasmRuntime runtime = new WasmRuntime();
  private final GuestExecutor executor = runtime.createExecutor();

  /** One character for each byte. */
  private record Result(String state, List<String> outputs) {}

  private static int findKey(Rule rule) {
    return IntStream.range(0, WORKLOAD.getKeyCount())
        .filter(key -> WORKLOAD.getVariant(WORKLOAD.getStream(key), 0).rule() == rule)
        .findFirst()
        .orElseThrow();
  }

  private static List<byte[]> createPayloads(int key, int count) {
    byte[] buffer = new byte[WORKLOAD.getMaxPayloadSize()];
    return IntStream.range(0, count)
        .mapToObj(ordinal -> Arrays.copyOf(buffer, WORKLOAD.writePayload(key, ordinal, -5, buffer)))
        .toList();
  }

  private static Result runOracle(Oracle oracle, int key, List<byte[]> payloads)
      throws IOException, InterruptedException {
    List<String> outputs = new ArrayList<>();
    oracle.startInstance(key, 0, output -> outputs.add(new String(output, ISO_8859_1)));
    for (byte[] payload : payloads) {
      oracle.apply(payload, payload.length);
    }
    return new Result(new String(oracle.finishInstance(), ISO_8859_1), outputs);
  }

  private RuleInstance createInstance(byte[] module, int key, ExecutionLevel level)
      throws InvalidModuleException {
    return new RuleInstance(runtime.load(module, level, new byte[0]), Keys.formatName(key));
  }

  @ParameterizedTest
  @EnumSource
  void sandboxAgreesWithOracleAndStateIsFullFromTheStart(Rule rule) throws Exception {
    Oracles.require(rule.getLanguage());
    int key = findKey(rule);
    RuleInstance instance =
        createInstance(
            WORKLOAD.createModule(WORKLOAD.getStream(key), 0), key, ExecutionLevel.CURRENT);
    List<byte[]> payloads = createPayloads(key, 150);
    List<String> outputs = new ArrayList<>();
    List<Integer> stateSizes = new ArrayList<>();
    for (byte[] payload : payloads) {
      instance.runCallback(executor, payload);
      stateSizes.add(instance.getStateSize());
      for (byte[] output : instance.getOutputs()) {
        assertThat(WORKLOAD.getSendTime(output)).isEqualTo(-5);
        outputs.add(new String(output, ISO_8859_1));
      }
    }
    assertThat(outputs).isNotEmpty();
    assertThat(stateSizes).allMatch(size -> size >= 100 && size <= 8 * 1024);
    assertThat(stateSizes.getFirst()).isGreaterThan(Collections.max(stateSizes) * 2 / 3);
    try (Oracle oracle = WORKLOAD.createOracle()) {
      assertThat(new Result(new String(instance.copyState(), ISO_8859_1), outputs))
          .isEqualTo(runOracle(oracle, key, payloads));
    }
  }

  @ParameterizedTest
  @EnumSource
  void stateShowsLostRepeatedOrReorderedMessageLongAfterwards(Rule rule) throws Exception {
    Oracles.require(rule.getLanguage());
    int key = findKey(rule);
    List<byte[]> payloads = createPayloads(key, 400);
    List<byte[]> lost = new ArrayList<>(payloads);
    lost.remove(5);
    List<byte[]> repeated = new ArrayList<>(payloads);
    repeated.add(5, payloads.get(5));
    List<byte[]> reordered = new ArrayList<>(payloads);
    Collections.swap(reordered, 5, 6);
    try (Oracle oracle = WORKLOAD.createOracle()) {
      String state = runOracle(oracle, key, payloads).state;
      assertThat(runOracle(oracle, key, payloads).state).isEqualTo(state);
      for (List<byte[]> wrongPayloads : List.of(lost, repeated, reordered)) {
        assertThat(runOracle(oracle, key, wrongPayloads).state).isNotEqualTo(state);
      }
    }
  }

  /** Every rule of a language gets the same share of its callbacks. */
  @ParameterizedTest
  @CsvSource({
    "JAVASCRIPT, PROFILED, 500000",
    "JAVASCRIPT, NEVER_PROFILED, 500000",
    "RUST, PROFILED, 80000",
    "RUST, NEVER_PROFILED, 80000"
  })
  void rulesAreHeavyOnSecondEngine(Language language, RuleSet ruleSet, double minMeanFuel)
      throws InvalidModuleException {
    List<Long> fuels = new ArrayList<>();
    for (Rule rule : Rule.select(language, ruleSet)) {
      int key = findKey(rule);
      byte[] module = WORKLOAD.createModule(WORKLOAD.getStream(key), 0);
      RuleInstance instance = createInstance(module, key, ExecutionLevel.SECOND_SCRIPT_ENGINE);
      List<byte[]> payloads = createPayloads(key, 41);
      instance.runCallback(executor, payloads.getFirst());
      payloads.stream().skip(1).forEach(bytes -> fuels.add(instance.runCallback(executor, bytes)));
    }
    assertThat(fuels.stream().mapToLong(fuel -> fuel).average().orElseThrow())
        .isGreaterThanOrEqualTo(minMeanFuel);
  }

  @ParameterizedTest
  @EnumSource
  void variantsDiffer(Rule rule) {
    byte[] first = new RuleVariant(rule, 1L << 40).createModule();
    assertThat(Arrays.equals(first, new RuleVariant(rule, 1L << 40).createModule())).isTrue();
    assertThat(Arrays.equals(first, new RuleVariant(rule, 2L << 40).createModule())).isFalse();
  }

  @Test
  void missingToolIsNamed(@TempDir Path emptyDirectory) {
    var programs = new OraclePrograms(emptyDirectory.toString());
    assertThatThrownBy(() -> programs.prepare(List.of(Language.RUST)))
        .hasMessageContaining("the rust rules needs the program cargo, which is not on PATH");
  }
}
