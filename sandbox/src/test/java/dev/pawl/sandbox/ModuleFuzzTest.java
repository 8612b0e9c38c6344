package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any bytes are refused cleanly, or run the same on two executors with different histories.
 *
 * <p>With {@code JAZZER_FUZZ=1} Jazzer explores from the seeds; otherwise it only replays them.
 */
@Tag("slow")
class ModuleFuzzTest {
  private static final long FUEL_LIMIT = 20_000;
  private static final WasmRuntime RUNTIME = new WasmRuntime();

  /** Sees every input, so its memory and registers hold the leftovers of other modules. */
  private static final GuestExecutor SHARED_EXECUTOR = RUNTIME.createExecutor();

  static List<byte[]> createSeeds() throws InvalidModuleException {
    String fields =
        """
        (type $pair (func (param i32 i64) (result i64 i32)))
        (table 3 funcref) (elem (i32.const 0) $swap $emit) (global $g (mut f64) (f64.const 2))
        (data $d "passive") (data (i32.const 510) "active")
        (func $swap (type $pair) (local.get 1) (local.get 0))
        """;
    String emit = "(call $emit (i32.const 500) (i32.const 40))";
    List<byte[]> seeds = new ArrayList<>();
    for (String body :
        List.of(
            """
            (i32.const 504) (i32.const 1) (i64.const 2) (call_indirect (type $pair) (i32.const 0))
            (i64.const 3) (loop (type $pair) (br_if 0 (call $state_size)) (call $swap))
            (drop) (i64.add) (i64.store)
            """,
            """
            (memory.init $d (i32.const 520) (i32.const 1) (i32.const 4)) (data.drop $d)
            (memory.copy (i32.const 501) (i32.const 511) (i32.const 9))
            (memory.fill (i32.const 530) (memory.grow (i32.const 1)) (memory.size))
            (call $input_read (i32.const 509) (i32.const 0) (call $input_size))
            """,
            """
            (local i32 f64)
            (i32.store offset=500 (local.get 0)
              (block (result i32) (block (result i32)
                (br_table 0 1 (local.tee 0 (i32.const 9)) (i32.load offset=65536 (i32.const 4))))))
            (if (f64.lt (global.get $g) (local.get 1)) (then (return))
              (else (f64.store (i32.const 512) (select (local.get 1) (global.get $g) (local.get 0)))))
            """)) {
      seeds.add(Guests.compile(2, fields, body + emit));
    }
    String start = "(start $s) (func $s (i64.store (i32.const 508) (i64.const -1)))";
    seeds.add(Guests.compile(1, start, emit));
    return seeds;
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "4m")
  void loadsAndRunsDeterministically(byte[] wasm) {
    checkModule(wasm);
  }

  @Test
  void survivesSeededMutations() throws InvalidModuleException {
    SplittableRandom random = new SplittableRandom(1);
    int loadedCount = 0;
    for (byte[] seed : createSeeds()) {
      for (int i = 0; i < 5000; i++) {
        byte[] wasm = seed.clone();
        for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
          wasm[random.nextInt(wasm.length)] = (byte) random.nextInt(256);
        }
        loadedCount += checkModule(wasm) ? 1 : 0;
      }
    }
    assertThat(loadedCount).isPositive();
  }

  /** Returns whether the module loaded. */
  private static boolean checkModule(byte[] wasm) {
    GuestModule module;
    try {
      module = RUNTIME.load(wasm);
    } catch (InvalidModuleException e) {
      assertThat(e.getMessage()).isNotBlank().hasSizeLessThan(2000);
      return false;
    }
    assertThat(recordEffects(SHARED_EXECUTOR, module))
        .isEqualTo(recordEffects(RUNTIME.createExecutor(), module));
    return true;
  }

  private static List<Object> recordEffects(GuestExecutor executor, GuestModule module) {
    RecordingHost host = new RecordingHost();
    List<Object> effects = new ArrayList<>();
    for (Callback callback : Callback.values()) {
      effects.add(String.valueOf(executor.run(module, callback, 1, FUEL_LIMIT, host)));
      assertThat(executor.getFuelUsed()).isBetween(0L, FUEL_LIMIT);
      effects.add(executor.getFuelUsed());
    }
    effects.add(host.events);
    effects.add(Arrays.hashCode(host.state));
    host.outputs.forEach(output -> effects.add(Arrays.hashCode(output)));
    return effects;
  }
}
