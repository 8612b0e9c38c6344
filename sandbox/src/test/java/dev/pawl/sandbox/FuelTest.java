package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.interpreter.CodePrefetcher;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** History must replay with its original fuel. The expected values are from release 0.1.0. */
class FuelTest {
  private static final String FUNCTIONS =
      """
      (type $unary (func (param i32) (result i32)))
      (table funcref (elem $increment $swap $recurse_indirectly))
      (func $increment (type $unary) (i32.add (local.get 0) (i32.const 1)))
      (func $swap (param i32 i32) (result i32 i32) (local.get 1) (local.get 0))
      (func $wide (param i32 i32 i32 i32 i32) (local i64 i64 i64 i64 i64 i64 i64))
      (func $recurse (call $recurse))
      (func $recurse_indirectly (call_indirect (i32.const 2)))
      """;

  /** Makes the module large enough for {@link CodePrefetcher} to sample its first callback. */
  private static final String UNUSED_FUNCTION = "(func " + "(call $recurse)".repeat(1_000) + ")";

  @ParameterizedTest
  @CsvSource({
    "START_FUNCTION, 65536, 2000000",
    "INITIALIZER, 2000, 2000000",
    "INITIALIZER, 65536, 65536000",
    "INITIALIZER, 1114112, 100000000"
  })
  void limitGrowsWithTheDataExceptInTheFirstRelease(
      ExecutionLevel level, int dataBytes, long expectedLimit) throws Exception {
    GuestModule module = new WasmRuntime().load(Guests.compile(1, "", ""), level, new byte[0]);

    assertThat(module.getFuelLimit(dataBytes)).isEqualTo(expectedLimit);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | nop
          16 | (drop (call $increment (i32.const 1)))
          20 | (call $swap (i32.const 1) (i32.const 2)) drop drop
          26 | (call $wide (i32.const 1) (i32.const 2) (i32.const 3) (i32.const 4) (i32.const 5))
          16 | (drop (call_indirect (type $unary) (i32.const 1) (i32.const 0)))
          2 | (drop (call_indirect (type $unary) (i32.const 1) (i32.const 1)))
          10242 | (call $recurse)
          10242 | (call $recurse_indirectly)
          6 | (block (block (br_table 0 1 0 (i32.const 1))) unreachable)
          102 | (i32.store (i32.const 510) (i32.load (i32.const 4000)))
          296 | (memory.copy (i32.const 0) (i32.const 2000) (i32.const 1000))
          110 | (call $emit (i32.const 0) (i32.const 100))
          """)
  void fuelIsThatOfTheFirstRelease(long expectedFuel, String body) throws Exception {
    GuestExecutor executor = new WasmRuntime().createExecutor();
    for (String fields : new String[] {FUNCTIONS + UNUSED_FUNCTION, FUNCTIONS}) {
      for (ExecutionLevel level : ExecutionLevel.values()) {
        GuestModule module =
            new WasmRuntime().load(Guests.compile(1, fields, body), level, new byte[0]);
        // The later rule spares a store across two blocks the 32 fuel of the second.
        long savedFuel =
            level.chargesFirstTouchByStart() && body.contains("(i32.const 510)") ? 32 : 0;
        for (int runIndex = 0; runIndex < 2; runIndex++) {
          executor.run(
              module, Callback.MESSAGE, 0, GuestExecutor.DEFAULT_FUEL_LIMIT, new RecordingHost());
          assertThat(executor.getFuelUsed()).isEqualTo(expectedFuel - savedFuel);
        }
      }
    }
  }
}
