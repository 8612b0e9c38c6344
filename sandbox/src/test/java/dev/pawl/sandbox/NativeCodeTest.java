package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.code.ImportedFunction;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.code.WasiFunction;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares machine code with the interpreter, under fuel limits and slices that end anywhere.
 * {@link TierFuzzTest} does so for random modules.
 */
@Tag("slow")
class NativeCodeTest {

  private final GuestExecutor interpreter = new WasmRuntime().createExecutor();

  /** The guest runs {@code body} three calls deep, and emits the start of its memory. */
  private static GuestModule loadNested(String body) throws InvalidModuleException {
    String fields =
        """
      (type $unary (func (param i32) (result i32)))
      (table 4 funcref) (elem (i32.const 0) $inner $swap $recurse)
      (data $passive "passive")
      (func $swap (param i32 i64) (result i64 i32) (local.get 1) (local.get 0))
      (func $recurse (type $unary)
        (if (result i32) (local.get 0)
          (then (i32.add (local.get 0) (call $recurse (i32.sub (local.get 0) (i32.const 1)))))
          (else (i32.const 0))))
      (func $fork (param i32)
        (if (local.get 0) (then
          (call $fork (i32.sub (local.get 0) (i32.const 1)))
          (call $fork (i32.sub (local.get 0) (i32.const 1))))))
      (func $recurse_wide (local %s) (call $recurse_wide))
      (func $inner (type $unary) (local i32) %s (local.get 0))
      (func $outer (type $unary)
        (i32.add (local.get 0) (call_indirect (type $unary) (local.get 0) (i32.const 0))))
      (func (export "on_timer") (param i32)
        (i32.store (i32.const 12) (call $outer (i32.const 7)))
        (call $emit (i32.const 0) (i32.const 16)))
      """
            .formatted("i64 ".repeat(300), body);
    return Guests.load(1, fields, "");
  }

  /** Returns the outcome with {@code maxFuel}. */
  private Outcome assertSameOutcomes(GuestModule module, long maxFuel, int seed) {
    Outcome full = Outcome.run(interpreter, module, maxFuel, maxFuel);
    long fuel = full.fuelUsed();
    SplittableRandom random = new SplittableRandom(seed);
    for (Tier tier : Tier.listAvailable()) {
      GuestExecutor executor = tier.createExecutor();
      for (long fuelLimit :
          List.of(maxFuel, fuel, fuel - 1, random.nextLong(fuel), random.nextLong(fuel))) {
        Outcome expected = Outcome.run(interpreter, module, fuelLimit, fuelLimit);
        for (long sliceFuel : List.of(maxFuel, random.nextLong(40), random.nextLong(2_000))) {
          assertThat(Outcome.run(executor, module, fuelLimit, sliceFuel))
              .as("seed %d, %s, fuelLimit %d, sliceFuel %d", seed, tier, fuelLimit, sliceFuel)
              .isEqualTo(expected);
        }
      }
    }
    return full;
  }

  @Test
  void generatedProgramsHaveTheSameOutcomes() throws Exception {
    for (int seed = 0; seed < 20; seed++) {
      byte[] wasm = WatCompiler.compile(new ProgramGenerator(seed).createModule());
      assertSameOutcomes(new WasmRuntime().load(wasm), Long.MAX_VALUE, seed);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (unreachable)                                                             | unreachable
          (drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))                  | integer overflow
          (drop (i64.rem_u (i64.const 1) (i64.const 0)))                            | integer divide by zero
          (drop (i32.trunc_f64_s (f64.const nan)))                                  | invalid conversion
          (drop (i64.trunc_f32_u (f32.const -1)))                                   | integer overflow
          (drop (i32.load8_u (i32.const 65535))) (drop (i32.load (i32.const 65533))) | out of bounds
          (i64.store offset=8 (i32.const -8) (i64.const 1))                         | out of bounds
          (i64.store offset=0xfffffff8 (i32.const 8) (i64.const 1))                 | out of bounds
          (memory.fill (i32.const 1) (i32.const 0) (i32.const 65536))               | out of bounds
          (call $state_read (i32.const 0) (i32.const 0) (i32.const 1))              | host range
          (drop (call_indirect (type $unary) (i32.const 0) (i32.const 1)))          | indirect call type mismatch
          (drop (call_indirect (type $unary) (i32.const 0) (i32.const 3)))          | uninitialized element
          (drop (call_indirect (type $unary) (i32.const 0) (i32.const -1)))         | undefined element
          (drop (call $recurse (i32.const 1022)))                                   | call stack exhausted: more than
          (call $recurse_wide)                                                      | call stack exhausted: frames
          (call $fork (i32.const 60))                                               | out of fuel
          (loop (memory.fill (i32.const 0) (i32.const 0) (i32.const 65536)) (br 0)) | out of fuel
          """)
  void trapHasTheSameReasonCallStackAndFuel(String body, String reason) throws Exception {
    assertThat(assertSameOutcomes(loadNested(body), 200_000, body.hashCode()).trapMessage())
        .startsWith(reason)
        .contains("; call stack: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(i32.store (i32.const 0) (call $recurse (i32.const 1021)))",
        "(i32.store (i32.const 0) (i32.div_s (local.get 0) (i32.const -1)))",
        "(i32.const 0) (call $swap (local.get 0) (i64.const -2)) (local.set 0) (i64.store)",
        """
        (memory.init $passive (i32.const 1) (i32.const 2) (i32.const 3)) (data.drop $passive)
        (call $send (i32.const 1) (i32.const 1) (i32.const 2) (i32.const 2) (i32.const 0) (local.get 0))
        """,
        // The memory's array is replaced several times, and each store maps two blocks.
        """
        (loop
          (local.set 1 (i32.shl (memory.grow (i32.const 1)) (i32.const 16)))
          (i64.store offset=510 (local.get 1) (i64.const -1))
          (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.load offset=512 (local.get 1))))
          (br_if 0 (i32.lt_u (memory.size) (i32.const 40))))
        """
      })
  void callsAndExitsKeepEveryFrame(String body) throws Exception {
    assertThat(assertSameOutcomes(loadNested(body), 200_000, body.hashCode()).outputs()).hasSize(1);
  }

  @Test
  void jumpTableNeedsNoConstantRegister() throws Exception {
    String constants =
        IntStream.range(1_000, 1_200)
            .mapToObj(value -> "(drop (i32.const " + value + "))")
            .collect(Collectors.joining());
    String table = "(block (block (br_table 1 1 0 (local.get 0))) (local.set 0 (i32.const 5)))";
    assertThat(assertSameOutcomes(loadNested(constants + table), 200_000, 0).outputs()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(loop (br 0))",
        "(loop (br_table 0 0 (i32.const 1)))",
        "(loop (drop (call $random_u64)) (br 0))",
        "(call $fork (i32.const 60))"
      })
  void endlessCallbackIsSuspendedAfterEachSlice(String body) throws Exception {
    GuestModule module = loadNested(body);
    GuestExecutor executor = Tier.NATIVE.createExecutor();
    assertThat(
            executor.start(module, Callback.TIMER, 0, Long.MAX_VALUE, 1_000, new RecordingHost()))
        .isFalse();
    for (long previousFuel = 0; previousFuel < 20_000; ) {
      assertThat(executor.getFuelUsed() - previousFuel).isBetween(1_000L, 1_300L);
      previousFuel = executor.getFuelUsed();
      assertThat(executor.resume(1_000)).isFalse();
    }
  }

  @Test
  void longBlockHasTheSameOutcomes() throws Exception {
    GuestModule module =
        loadNested("(i32.store8 (local.get 0) (i32.load8_u (local.get 1)))".repeat(2_000));
    assertThat(assertSameOutcomes(module, 200_000, 0).outputs()).hasSize(1);
  }

  @Test
  void scriptHasTheSameOutcomes() throws Exception {
    String script =
        """
        export function onMessage() {}
        export function onTimer(id, context) {
          const rows = JSON.parse('[{"a": 1.5e300, "b": "é"}, {"a": -0.1, "b": "x y"}]');
          context.emit(rows.sort((x, y) => x.a - y.a).map((row) => row.b.replace(/ y/, Math.sin(row.a))));
        }
        """;
    GuestModule module = new WasmRuntime().load(script.getBytes(UTF_8));
    assertThat(assertSameOutcomes(module, 100_000_000, 0).outputs()).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"INITIALIZER", "THIRD_SCRIPT_ENGINE"})
  void firstTouchesAcrossBlocksHaveTheSameFuel(ExecutionLevel level) throws Exception {
    List<String> accesses =
        List.of("load offset=508", "load offset=400", "load8_u offset=512", "load offset=1020");
    GuestExecutor executor = Tier.NATIVE.createExecutor();
    Set<Long> fuelAmounts = new HashSet<>();
    for (int order = 0; order < 256; order++) {
      List<Integer> indexes = List.of(order & 3, order >> 2 & 3, order >> 4 & 3, order >> 6);
      String body =
          indexes.stream()
              .map(it -> "(drop (i64." + accesses.get(it) + " (local.get 0)))")
              .collect(Collectors.joining());
      byte[] wasm = Guests.compile(1, "(func (export \"on_timer\") (param i32) " + body + ")", "");
      GuestModule module = new WasmRuntime().load(wasm, level, new byte[0]);
      Outcome expected = Outcome.run(interpreter, module, 1_000, 1_000);
      assertThat(Outcome.run(executor, module, 1_000, 1_000)).as(body).isEqualTo(expected);
      if (Set.copyOf(indexes).size() == accesses.size()) {
        fuelAmounts.add(expected.fuelUsed());
      }
    }
    assertThat(((NativeTestExecutor) executor).getReturnCount()).isEqualTo(256);
    assertThat(fuelAmounts)
        .as("the fuel of all orders of the same accesses")
        .hasSize(level.chargesFirstTouchByStart() ? 1 : 2);
  }

  @Test
  void callbackFindsNoByteOfThePreviousOne() throws Exception {
    String fields =
        """
        (func (export "on_timer") (param i32)
          (if (i32.eqz (local.get 0)) (then (call $emit (i32.const 0) (i32.const 65536)) (return)))
          (memory.fill (i32.const 0) (i32.const 0xAB) (i32.const 512))
          (i64.store (i32.const 511) (i64.const -1))
          (memory.fill (i32.const 4096) (i32.const 0xAB) (i32.const 60000))
          (loop (br_if 0 (i32.eq (local.get 0) (i32.const 2)))))
        """;
    GuestModule module = Guests.load(1, fields, "");
    GuestExecutor executor = Tier.NATIVE.createExecutor();
    // Once the image is cached, nothing is copied to a block of zeros. Timer 2 is abandoned.
    for (int timerId : List.of(1, 2, 1, 1, 2)) {
      executor.start(module, Callback.TIMER, timerId, 1 << 30, 1 << 20, new RecordingHost());
      assertThat(Outcome.run(executor, module, 1 << 20, 1 << 20).outputs())
          .containsExactly(ByteBuffer.allocate(65_536));
    }
  }

  /** Someone who adds an import must teach the compiler its operands. */
  @Test
  void everyImportHasTheSameOutcomes() throws Exception {
    for (ImportedFunction function :
        Stream.<ImportedFunction>concat(
                Stream.of(HostFunction.values()), Stream.of(WasiFunction.values()))
            .toList()) {
      String[] names = function.getImportName().split("\\.", 2);
      List<ValueType> parameters = function.getType().parameters();
      String arguments =
          IntStream.range(0, parameters.size())
              .mapToObj(it -> "(%s.const %d)".formatted(parameters.get(it), it + 1))
              .collect(Collectors.joining());
      String results =
          function.getType().results().stream()
              .map(it -> "(" + it + ".store)")
              .collect(Collectors.joining());
      String text =
          """
          (module
            (import "%s" "%s" (func $tested (param %s) (result %s)))
            (import "pawl" "emit" (func $emit (param i32 i32)))
            (memory (export "memory") 1) (data (i32.const 0) "0123456789") (func (export "on_message"))
            (func (export "on_timer") (param i32) (i32.const 64) (call $tested %s) %s (call $emit (i32.const 0) (i32.const 72)) (return)))
          """
              .formatted(
                  names[0],
                  names[1],
                  formatTypes(parameters),
                  formatTypes(function.getType().results()),
                  arguments,
                  results);
      GuestModule module =
          new WasmRuntime()
              .load(
                  WatCompiler.compile(text),
                  ExecutionLevel.CURRENT,
                  "a configuration".getBytes(UTF_8));
      NativeTestExecutor executor = (NativeTestExecutor) Tier.NATIVE.createExecutor();
      assertThat(Outcome.run(executor, module, 100_000, 100_000))
          .as(text)
          .isEqualTo(Outcome.run(interpreter, module, 100_000, 100_000));
      assertThat(executor.getNeedlessFallbackCount()).as(text).isZero();
    }
  }

  private static String formatTypes(List<ValueType> types) {
    return types.stream().map(ValueType::toString).collect(Collectors.joining(" "));
  }
}
