package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.Chain.LeafKind;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestModule;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares every well-typed sequence of a few instructions with V8, to find wrong fusions.
 *
 * <p>{@code -Dpawl.differential.scale=N} repeats each sequence with N times as many operands.
 */
@Tag("slow")
class InstructionChainTest {
  private static final int CHAINS_PER_MODULE = 20_000;
  private static final int SCALE = Integer.getInteger("pawl.differential.scale", 1);

  private static final List<Operator> ALL = Operator.ALL;

  /** A store ends a chain: the instructions that read its effect leave nothing to fuse with. */
  private static final List<Operator> PRODUCERS = select(operator -> !operator.isStore());

  /** These compile to no instruction, so their neighbors can fuse across a change of type. */
  private static final List<Operator> CASTS =
      select(operator -> operator.name().matches(".*(reinterpret.*|extend_i32_s)"));

  private final SplittableRandom random = new SplittableRandom(1);

  private static List<Operator> select(Predicate<Operator> predicate) {
    return ALL.stream().filter(predicate).toList();
  }

  @Test
  void everyPairMatchesV8() throws Exception {
    List<LeafKind> leafKinds = new ArrayList<>(List.of(LeafKind.values()));
    leafKinds.addAll(List.of(LeafKind.CONSTANT, LeafKind.MIXED, LeafKind.MIXED));
    compareChains(List.of(PRODUCERS, ALL), leafKinds, 32);
  }

  @Test
  void everyPairAroundCastsMatchesV8() throws Exception {
    compareChains(List.of(PRODUCERS, CASTS, ALL), List.of(LeafKind.values()), 16);
    compareChains(List.of(PRODUCERS, CASTS, CASTS, ALL), List.of(LeafKind.values()), 8);
  }

  @Test
  void everyTripleMatchesV8() throws Exception {
    compareChains(List.of(PRODUCERS, PRODUCERS, ALL), List.of(LeafKind.MIXED), 4);
  }

  private void compareChains(List<List<Operator>> choices, List<LeafKind> leafKinds, int runCount)
      throws Exception {
    List<Chain> chains = new ArrayList<>();
    Chain.enumerate(choices, chains::add);
    // Only the modules with stores make V8 restore its memory, which is slow.
    chains.sort(
        (left, right) -> Boolean.compare(left.operator().isStore(), right.operator().isStore()));
    try (V8Oracle oracle = new V8Oracle()) {
      for (int round = 0; round < SCALE * leafKinds.size(); round++) {
        LeafKind leafKind = leafKinds.get(round % leafKinds.size());
        for (int first = 0; first < chains.size(); first += CHAINS_PER_MODULE) {
          List<Chain> batch =
              chains.subList(first, Math.min(first + CHAINS_PER_MODULE, chains.size()));
          ChainModule module = new ChainModule(batch, leafKind, runCount, random);
          oracle.assertSameResults(
              module.createGuest(), id -> leafKind + " " + module.describeCase(id));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (i64.or (i64.extend_i32_s (i32.shl (i32.const 1) (i32.const 0))) (i64.const 0x700000000))      | 0x700000001
          (i64.or (i64.extend_i32_s (i32.shl (i32.const 1) (i32.const 0))) (i64.const 0x80000000))       | 0x80000001
          (i64.and (i64.extend_i32_s (i32.shr_u (i32.const -1) (i32.const 0))) (i64.const 0x700000000))  | 0x700000000
          (i64.reinterpret_f64 (f64.abs (f64.reinterpret_i64 (i64.extend_i32_s (i32.shr_u (i32.const -1) (i32.const 0)))))) | 0x7fffffffffffffff
          """)
  void shiftFusedWithWiderOperandKeepsAllBits(String expression, long expected) throws Exception {
    String body =
        "(i64.store (i32.const 0) %s) (call $emit (i32.const 0) (i32.const 8))"
            .formatted(expression);
    GuestModule module = Guests.load(1, "", body);
    RecordingHost host = new RecordingHost();
    assertThat(new WasmRuntime().createExecutor().run(module, Callback.MESSAGE, 0, 1_000, host))
        .isNull();
    assertThat(ByteBuffer.wrap(host.outputs.getFirst()).order(ByteOrder.LITTLE_ENDIAN).getLong())
        .isEqualTo(expected);
  }
}
