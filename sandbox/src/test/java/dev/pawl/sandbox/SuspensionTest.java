package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspensionTest {
  private static final String RECURSION =
      """
      (func $recurse (param i32)
        (if (local.get 0) (then
          (call $recurse (i32.sub (local.get 0) (i32.const 1)))
          (call $recurse (i32.sub (local.get 0) (i32.const 1))))))
      """;

  private final GuestExecutor executor = new WasmRuntime().createExecutor();
  private final RecordingHost host = new RecordingHost();

  @Test
  void slicesChangeNeitherEffectsNorTrapNorFuel() throws Exception {
    for (int seed = 0; seed < 30; seed++) {
      GuestModule module =
          new WasmRuntime().load(WatCompiler.compile(new ProgramGenerator(seed).createModule()));
      long fuel = Outcome.run(executor, module, Long.MAX_VALUE, Long.MAX_VALUE).fuelUsed();
      for (long fuelLimit : new long[] {Long.MAX_VALUE, fuel, fuel - 1, fuel / 2}) {
        Outcome expected = Outcome.run(executor, module, fuelLimit, fuelLimit);
        for (long sliceFuel : new long[] {0, 7, 100, 3_000}) {
          assertThat(Outcome.run(executor, module, fuelLimit, sliceFuel))
              .as("seed %d, fuelLimit %d, sliceFuel %d", seed, fuelLimit, sliceFuel)
              .isEqualTo(expected);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(loop (br 0))",
        "(loop (br_table 0 0 (i32.const 1)))",
        "(loop (drop (call $random_u64)) (br 0))",
        "(call $recurse (i32.const 60))"
      })
  void endlessCallbackIsSuspendedAfterEachSliceUntilItsFuelEnds(String body) throws Exception {
    GuestModule module = Guests.load(1, RECURSION, body);
    long previousFuel = 0;
    boolean hasEnded = executor.start(module, Callback.MESSAGE, 0, 100_000, 1_000, host);
    for (; !hasEnded; hasEnded = executor.resume(1_000)) {
      assertThat(executor.getTrap()).isNull();
      assertThat(executor.getFuelUsed() - previousFuel).isBetween(1_000L, 1_200L);
      previousFuel = executor.getFuelUsed();
    }
    assertThat(previousFuel).isBetween(98_800L, 100_000L);
    assertThat(executor.getTrap()).hasMessageContaining("out of fuel");
    assertThatIllegalStateException().isThrownBy(() -> executor.resume(1_000));
  }

  @Test
  void startAbandonsASuspendedCallback() throws Exception {
    GuestModule writer =
        Guests.load(
            1, RECURSION, "(i32.store (i32.const 0) (i32.const 7)) (call $recurse (i32.const 60))");
    assertThat(executor.start(writer, Callback.MESSAGE, 0, 100_000, 1_000, host)).isFalse();

    GuestModule reader = Guests.load(1, "", "(call $emit (i32.const 0) (i32.const 1))");
    assertThat(executor.run(reader, Callback.MESSAGE, 0, 1_000, host)).isNull();
    assertThat(host.outputs).containsExactly(new byte[] {0});
  }
}
