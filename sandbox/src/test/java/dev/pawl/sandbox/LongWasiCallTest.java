package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A WASI call that handles many bytes is suspended like a loop, with the same results. */
class LongWasiCallTest {
  private static final long FUEL_LIMIT = 2_000_000;
  private static final long SLICE_FUEL = 2_000;

  /** Writes 20 entries of 10,001 bytes, then draws 100,003 bytes. Timer 1 has an invalid entry. */
  private static final String MODULE_TEXT =
      """
      (module
        (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 2)
        (func (export "on_message"))
        (func (export "on_timer") (param $id i32) (local $at i32)
          (loop
            (i32.store offset=1024 (local.get $at)
              (i32.add (i32.const 0x0a616161) (i32.and (local.get $at) (i32.const 0x0f0f))))
            (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 4))) (i32.const 10004))))
          (local.set $at (i32.const 0))
          (loop
            (i64.store (local.get $at) (i64.const 0x0000271100000400))
            (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const 160))))
          (if (local.get $id) (then (i32.store (i32.const 80) (i32.const -1))))
          (i32.store (i32.const 516) (call $write (i32.const 2) (i32.const 0) (i32.const 20) (i32.const 512)))
          (i32.store (i32.const 520) (call $random (i32.const 1024) (i32.const 100003)))
          (call $emit (i32.const 512) (i32.const 101000))))
      """;

  private static GuestModule loadModule() throws InvalidModuleException {
    return new WasmRuntime().load(WatCompiler.compile(MODULE_TEXT));
  }

  @ParameterizedTest
  @EnumSource(names = {"INTERPRETER", "NATIVE"})
  void eachSliceHandlesAboutAsManyBytesAsItsFuelBuys(Tier tier) throws InvalidModuleException {
    GuestExecutor executor = tier.createExecutor();
    RecordingHost host = new RecordingHost();
    int previousBytes = 0;

    boolean hasEnded =
        executor.start(loadModule(), Callback.TIMER, 0, FUEL_LIMIT, SLICE_FUEL, host);
    for (; !hasEnded; hasEnded = executor.resume(SLICE_FUEL)) {
      int handledBytes = 4 * host.events.size() + Long.BYTES * host.randomCount;
      assertThat(handledBytes - previousBytes).isLessThan((int) SLICE_FUEL);
      previousBytes = handledBytes;
    }

    assertThat(executor.getTrap()).isNull();
    assertThat(host.events).hasSize(50_001);
  }

  @ParameterizedTest
  @EnumSource
  void slicesChangeNeitherLinesNorMemoryNorTrapNorFuel(Tier tier) throws InvalidModuleException {
    GuestModule module = loadModule();
    GuestExecutor interpreter = Tier.INTERPRETER.createExecutor();
    GuestExecutor executor = tier.createExecutor();
    for (int timerId = 0; timerId <= 1; timerId++) {
      for (long fuelLimit : new long[] {FUEL_LIMIT, 600_000, 200_000}) {
        Outcome expected = Outcome.run(interpreter, module, timerId, fuelLimit, fuelLimit);
        for (long sliceFuel : new long[] {0, 1_001, 125_000}) {
          assertThat(Outcome.run(executor, module, timerId, fuelLimit, sliceFuel))
              .as("timerId %d, fuelLimit %d, sliceFuel %d", timerId, fuelLimit, sliceFuel)
              .isEqualTo(expected);
        }
      }
    }
  }

  /** Replay depends on these values, which are those of release 0.3.0. */
  @ParameterizedTest
  @CsvSource({
    "0, 2000000, 657426, -837129959, 0",
    "1, 2000000, 232778, 648842691, -832428307",
    "0, 200000, 200000, -89667611, -776663316"
  })
  void resultsAreThoseOfEarlierReleases(
      int timerId, long fuelLimit, long expectedFuel, int expectedLineHash, int expectedTrapHash)
      throws InvalidModuleException {
    Outcome outcome =
        Outcome.run(
            Tier.INTERPRETER.createExecutor(), loadModule(), timerId, fuelLimit, SLICE_FUEL);

    assertThat(
            new long[] {
              outcome.fuelUsed(), outcome.events().hashCode(), outcome.trapMessage().hashCode()
            })
        .containsExactly(expectedFuel, expectedLineHash, expectedTrapHash);
  }

  @Test
  void nextCallbackAbandonsASuspendedCall() throws InvalidModuleException {
    GuestModule module = loadModule();
    GuestExecutor executor = Tier.INTERPRETER.createExecutor();
    Outcome expected = Outcome.run(executor, module, FUEL_LIMIT, FUEL_LIMIT);
    RecordingHost host = new RecordingHost();
    executor.start(module, Callback.TIMER, 0, FUEL_LIMIT, SLICE_FUEL, host);
    while (host.events.isEmpty()) {
      executor.resume(SLICE_FUEL);
    }

    assertThat(Outcome.run(executor, module, FUEL_LIMIT, SLICE_FUEL)).isEqualTo(expected);
  }
}
