package dev.pawl.engine.guest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.runner.NativePlatform;
import dev.pawl.sandbox.tier.TierConfig;
import dev.pawl.sandbox.tier.TierEvent;
import dev.pawl.sandbox.tier.TieredRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A callback that falls back, or runs on both tiers, must have the effects of one run. */
class CallbackRestartTest {
  /** Has every kind of effect, and then takes a path that its first random value selects. */
  private static final String GUEST =
      """
      (module
        (import "pawl" "random_u64" (func $random (result i64)))
        (import "pawl" "log" (func $log (param i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (memory (export "memory") 1) (data (i32.const 100) "firstsecond")
        (func (export "on_message") (local $count i32)
          (i64.store (i32.const 0) (call $random))
          (call $log (i32.const 100) (i32.const 5))
          (call $emit (i32.const 0) (i32.const 8))
          (call $state_resize (i32.add (call $state_size) (i32.const 8)))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))
          (call $timer_set (i32.load8_u (i32.const 1)) (call $random))
          (loop (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 1000))))
          (if (i32.eqz (i32.load8_u (i32.const 0))) (then (call $emit (i32.const 1) (i32.const 1))))
          (if (i32.lt_u (i32.load8_u (i32.const 2)) (i32.const 8)) (then (unreachable)))
          (call $log (i32.const 105) (i32.const 6))))
      """;

  @Test
  void tiersHaveTheSameEffectsLogsSeedsAndFuel() throws Exception {
    assumeTrue(NativePlatform.findObstacle() == null);
    var tiered =
        new TieredRuntime(
            new WasmRuntime(), new TierConfig(1 << 24, Set.of(), (_, task) -> task.run(), () -> 0));

    assertThat(runCallbacks(tiered)).isEqualTo(runCallbacks(new WasmRuntime()));
    assertThat(tiered.getCount(TierEvent.CALLBACKS)).isGreaterThan(9_000);
    assertThat(tiered.getCount(TierEvent.FALLBACKS)).isGreaterThan(100);
    assertThat(tiered.getCount(TierEvent.DIFFERENCES)).isZero();
  }

  private static List<String> runCallbacks(GuestRuntime runtime) throws Exception {
    GuestModule module = runtime.load(WatCompiler.compile(GUEST));
    runtime.activate(module, 1, "guest");
    CallbackContext context = new CallbackContext(runtime.createExecutor());
    SplittableRandom seeds = new SplittableRandom(1);
    Slice key = new Slice().wrap("key".getBytes(UTF_8), 0, 3);
    List<String> events = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      Invocation invocation = new Invocation().setMessage(key, key).setNewValues(1, index, seeds);
      assertThat(
              context.start(
                  module, invocation, new byte[4], 0, 4, 4, line -> events.add(line.decodeText())))
          .isTrue();
      events.add(context.hashEffects() + " " + context.getFuelUsed() + " " + context.getTrap());
    }
    return events;
  }
}
