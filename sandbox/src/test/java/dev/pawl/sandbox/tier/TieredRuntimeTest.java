package dev.pawl.sandbox.tier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pawl.sandbox.Guests;
import dev.pawl.sandbox.Outcome;
import dev.pawl.sandbox.RecordingHost;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.runner.NativePlatform;
import dev.pawl.sandbox.runner.NativeRunner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TieredRuntimeTest {
  private static final long FUEL_LIMIT = 1_000_000;
  private static final int TENANT_ID = 7;

  /** Emits and logs, takes the path that its argument selects, and traps for an argument of -1. */
  private static final String FIELDS =
      """
      (data (i32.const 4096) "image")
      (func (export "on_timer") (param $path i32) (local $count i32)
        (call $log (i32.const 4096) (i32.const 5))
        (loop (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 2000))))
        (if (i32.eq (local.get $path) (i32.const -1)) (then (unreachable)))
        %s
        (call $emit (i32.const 0) (i32.const 8)))
      """
          .formatted(
              IntStream.range(1, 40)
                  .mapToObj(
                      it ->
                          "(if (i32.eq (local.get $path) (i32.const #)) (then (i32.store (i32.const 0) (i32.const #))))"
                              .replace("#", "" + it))
                  .collect(Collectors.joining()));

  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final GuestExecutor interpreter = new WasmRuntime().createExecutor();
  private long nowNanos;
  private long clockStepNanos;
  private TieredRuntime runtime;
  private GuestExecutor executor;

  @BeforeEach
  void createRuntime() {
    assumeTrue(NativePlatform.findObstacle() == null);
    createRuntime(64 << 20, Set.of());
  }

  private void createRuntime(long capacityBytes, Set<Long> interpretedModuleIds) {
    runtime =
        new TieredRuntime(
            new WasmRuntime(),
            new TierConfig(
                capacityBytes,
                interpretedModuleIds,
                (_, task) -> tasks.add(task),
                () -> nowNanos += clockStepNanos));
    executor = runtime.createExecutor();
  }

  private GuestModule activate(int tenantId, byte[] binary) throws InvalidModuleException {
    GuestModule module = runtime.load(binary);
    runtime.activate(module, tenantId, "module");
    return module;
  }

  private GuestModule activate(int tenantId) throws InvalidModuleException {
    return activate(tenantId, Guests.compile(1, FIELDS, ""));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /**
   * Compares each callback with the interpreter, and returns how many machine code has finished.
   */
  private long runCallbacks(GuestModule module, int argument, int count) {
    return runCallbacks(TENANT_ID, module, argument, count);
  }

  private long runCallbacks(int tenantId, GuestModule module, int argument, int count) {
    Outcome expected =
        Outcome.run(
            interpreter, ((TieredModule) module).compiled, argument, FUEL_LIMIT, FUEL_LIMIT);
    long previousCount = countNativeRuns();
    for (int index = 0; index < count; index++) {
      RecordingHost host = new RecordingHost();
      host.tenantId = tenantId;
      assertThat(Outcome.run(executor, module, argument, FUEL_LIMIT, 3_000, host))
          .isEqualTo(expected);
      runTasks();
    }
    return countNativeRuns() - previousCount;
  }

  private long countNativeRuns() {
    return runtime.getCount(TierEvent.CALLBACKS) + runtime.getCount(TierEvent.COMPARISONS);
  }

  @Test
  void tieredModuleForwardsEveryMethod() {
    assertThat(TieredModule.class.getMethods())
        .noneMatch(it -> it.getDeclaringClass() == GuestModule.class);
  }

  @Test
  void binaryRunsAsMachineCodeAfterItsProfile() throws Exception {
    GuestModule module = activate(TENANT_ID);
    assertThat(runCallbacks(module, 0, 1 + CodeUnit.PROFILED_CALLBACK_COUNT)).isZero();
    assertThat(runCallbacks(module, 0, 100)).isEqualTo(100);
    assertThat(runtime.getCount(TierEvent.FALLBACKS)).isZero();
  }

  @Test
  void shortCallbacksAreNeverCompiled() throws Exception {
    GuestModule module =
        activate(TENANT_ID, Guests.compile(1, "(func (export \"on_timer\") (param i32))", ""));
    assertThat(runCallbacks(module, 0, 100)).isZero();
    assertThat(runtime.getUsedBytes()).isZero();
  }

  @Test
  void newPathsOfAFunctionCauseOneFurtherCompilation() throws Exception {
    GuestModule module = activate(TENANT_ID);
    runCallbacks(module, 0, 20);
    runNewPaths(module, 39);
    assertThat(runtime.getCount(TierEvent.COMPILATIONS)).isEqualTo(2);
    assertThat(runtime.getCount(TierEvent.FALLBACKS)).isEqualTo(CodeUnit.FALLBACKS_PER_COMPILATION);
  }

  @Test
  void newFunctionsFallBackUntilTheyAreCompiledABoundedNumberOfTimes() throws Exception {
    String functions =
        IntStream.range(1, 40)
            .mapToObj(
                it -> "(func $f%d (i32.store (i32.const 0) (i32.const %d)))".formatted(it, it))
            .collect(Collectors.joining());
    String fields =
        FIELDS.replaceAll(
            "\\(i32.store \\(i32.const 0\\) \\(i32.const (\\d+)\\)\\)", "(call \\$f$1)");
    GuestModule module = activate(TENANT_ID, Guests.compile(1, fields + functions, ""));
    runCallbacks(module, 0, 20);
    runNewPaths(module, 39);
    assertThat(runtime.getCount(TierEvent.COMPILATIONS))
        .isEqualTo(CodeUnit.FUNCTION_COMPILATION_COUNT + 2);
    assertThat(runtime.getCount(TierEvent.FALLBACKS))
        .isEqualTo((CodeUnit.FUNCTION_COMPILATION_COUNT + 1) * CodeUnit.FALLBACKS_PER_COMPILATION);
  }

  @Test
  void newPathsOfAnOversizedFunctionAreCompiledABoundedNumberOfTimes() throws Exception {
    String unusedCode = "(i32.store (i32.const 0) (local.get $path))".repeat(70_000);
    String fields = FIELDS.replace("(unreachable)", unusedCode);
    GuestModule module = activate(TENANT_ID, Guests.compile(1, fields, ""));
    runCallbacks(module, 0, 20);
    runCallbacks(module, 1, 1); // One more fallback follows the failed compilation.
    runNewPaths(module, CodeUnit.MAX_WORD_COMPILATION_COUNT - 1);
    assertThat(runCallbacks(module, 39, 2 * CodeUnit.FALLBACKS_PER_COMPILATION)).isZero();
    assertThat(runtime.getCount(TierEvent.OVERSIZED_COMPILATIONS)).isEqualTo(1);
    assertThat(runtime.getCount(TierEvent.COMPILATIONS))
        .isEqualTo(CodeUnit.MAX_WORD_COMPILATION_COUNT);
  }

  /** Asserts that each path from 1 to {@code lastPath} runs as machine code after its fallbacks. */
  private void runNewPaths(GuestModule module, int lastPath) {
    for (int path = 1; path <= lastPath; path++) {
      runCallbacks(module, path, CodeUnit.FALLBACKS_PER_COMPILATION);
      assertThat(runCallbacks(module, path, 5)).isEqualTo(5);
    }
  }

  @Test
  void tenantWhoseCallbacksKeepFallingBackIsInterpretedUntilTheyStop() throws Exception {
    GuestModule module = activate(TENANT_ID);
    GuestModule other = activate(TENANT_ID + 1);
    runCallbacks(module, 0, 20);
    runCallbacks(TENANT_ID + 1, other, 0, 20);
    runCallbacks(module, -1, 2_000);
    long fallbackCount = runtime.getCount(TierEvent.FALLBACKS);
    runCallbacks(module, -1, 900);
    assertThat(runtime.getCount(TierEvent.FALLBACKS) - fallbackCount).isBetween(95L, 105L);
    assertThat(runCallbacks(TENANT_ID + 1, other, 0, 10)).isEqualTo(10);
    assertThat(runCallbacks(module, 0, 100)).isGreaterThan(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {TENANT_ID, TENANT_ID + 1})
  void fallbacksOfASharedBinaryDemoteOnlyTheirOwnTenant(int demotedTenantId) throws Exception {
    int otherTenantId = demotedTenantId == TENANT_ID ? TENANT_ID + 1 : TENANT_ID;
    GuestModule shared = activate(TENANT_ID);
    runtime.activate(shared, TENANT_ID + 1, "shared");
    GuestModule own = activate(otherTenantId);
    runCallbacks(shared, 0, 20);
    runCallbacks(otherTenantId, own, 0, 20);
    runCallbacks(demotedTenantId, shared, -1, 2_000);

    assertThat(runtime.getCount(TierEvent.DEMOTED_CALLBACKS)).isPositive();
    assertThat(runCallbacks(otherTenantId, own, 0, 10)).isEqualTo(10);
    assertThat(runCallbacks(otherTenantId, shared, 0, 10)).isEqualTo(10);
    assertThat(runCallbacks(demotedTenantId, shared, 0, 100)).isGreaterThan(90);
  }

  @Test
  void fuelOfAFallbackNeverDecreasesBetweenSlices() throws Exception {
    GuestModule module = activate(TENANT_ID);
    runCallbacks(module, 0, 20);
    clockStepNanos = 1_000_000;
    long previousFuel = 0;
    int sliceCount = 0;
    for (boolean hasEnded =
            executor.start(module, Callback.TIMER, -1, FUEL_LIMIT, 1_000, new RecordingHost());
        !hasEnded;
        hasEnded = executor.resume(1_000)) {
      assertThat(executor.getFuelUsed()).isBetween(previousFuel, previousFuel + 1_100);
      previousFuel = executor.getFuelUsed();
      sliceCount++;
    }
    assertThat(executor.getElapsedFuel()).isGreaterThan(executor.getFuelUsed() * 3 / 2);
    assertThat(sliceCount).as("the slices of both runs").isBetween(14, 16);
    assertThat(executor.getFuelUsed()).isBetween(previousFuel, previousFuel + 1_100);
  }

  @Test
  void nativeSliceEndsByItsDuration() throws Exception {
    GuestModule module = activate(TENANT_ID);
    runCallbacks(module, 0, 20);
    clockStepNanos = 1_500; // For 1,000 fuel, which take the interpreter 1,600 ns.
    assertThat(executor.start(module, Callback.TIMER, 0, FUEL_LIMIT, 1_000, new RecordingHost()))
        .isFalse();
    assertThat(executor.getFuelUsed()).isBetween(4_000L, 4_200L);
    assertThat(executor.getElapsedFuel()).isEqualTo(3_750);
  }

  @Test
  void replayAndModulesThatCrashedOrAreInactiveAreInterpreted() throws Exception {
    GuestModule module = activate(TENANT_ID);
    runCallbacks(module, 0, 20);
    long nativeCount = countNativeRuns();
    RecordingHost replayHost = new RecordingHost();
    replayHost.isReplay = true;
    assertThat(executor.run(module, Callback.TIMER, 0, FUEL_LIMIT, replayHost)).isNull();
    assertThat(countNativeRuns()).isEqualTo(nativeCount);

    runtime.deactivate(module);
    assertThat(runCallbacks(module, 0, 40)).isZero();
    createRuntime(64 << 20, Set.of(TieredRuntime.computeModuleId("module")));
    assertThat(runCallbacks(activate(TENANT_ID), 0, 40)).isZero();
  }

  @Test
  void differenceBetweenTheTiersKeepsTheInterpretersResultAndRetiresTheCode() throws Exception {
    byte[] binary = Guests.compile(1, FIELDS, "");
    GuestModule module = activate(TENANT_ID, binary);
    runCallbacks(module, 1, 20);
    // Only the interpreter sees this change of a constant.
    long[] code = ((TieredModule) module).compiled.code();
    code[
        IntStream.range(0, code.length).filter(it -> code[it] == 4096).findFirst().orElseThrow()]++;
    Outcome expected =
        Outcome.run(interpreter, ((TieredModule) module).compiled, 1, FUEL_LIMIT, FUEL_LIMIT);

    Outcome outcome = null;
    for (int count = 0; runtime.getCount(TierEvent.DIFFERENCES) == 0; count++) {
      assertThat(count).isLessThanOrEqualTo(2 * TieredExecutor.CALLBACKS_PER_COMPARISON);
      outcome = Outcome.run(executor, module, 1, FUEL_LIMIT, FUEL_LIMIT);
    }
    assertThat(outcome).isEqualTo(expected);
    assertThat(runCallbacks(module, 1, 40)).isZero();
  }

  @Test
  void hostThatChangesBetweenSlicesRetiresNoCode() throws Exception {
    GuestModule module = activate(TENANT_ID);
    runCallbacks(module, 0, 40);
    clockStepNanos = 1_000_000;
    long comparisonCount = runtime.getCount(TierEvent.COMPARISONS);
    while (runtime.getCount(TierEvent.COMPARISONS) < comparisonCount + 2) {
      RecordingHost host = new RecordingHost();
      boolean hasEnded = executor.start(module, Callback.TIMER, 0, FUEL_LIMIT, 1_000, host);
      assertThat(hasEnded).isFalse();
      while (!hasEnded) {
        host.revision++;
        hasEnded = executor.resume(1_000);
      }
    }

    assertThat(runtime.getCount(TierEvent.DIFFERENCES)).isZero();
  }

  @Test
  void recursionOfLongFunctionsIsSuspendedNearTheEndOfItsSlice() throws Exception {
    String fields =
        "(global $x (mut f64) (f64.const 3))"
            + "(func $f (export \"on_timer\") (param $depth i32) (local $v f64)"
            + "(local.set $v (global.get $x))"
            + "(local.set $v (f64.div (local.get $v) (f64.const 1.0000001)))".repeat(500)
            + "(global.set $x (local.get $v))"
            + "(if (local.get $depth)"
            + "  (then (call $f (i32.sub (local.get $depth) (i32.const 1))))"
            + "  (else (call $emit (i32.const 0) (i32.const 1)))))";
    GuestModule module = activate(TENANT_ID, Guests.compile(1, fields, ""));
    assertThat(runCallbacks(module, 3, 40)).isPositive();
    clockStepNanos = 1_000_000;
    RecordingHost host = new RecordingHost();

    assertThat(executor.start(module, Callback.TIMER, 800, 2_000_000, 125_000, host)).isFalse();

    assertThat(host.outputs).as("outputs at the bottom of the recursion").isEmpty();
  }

  @Test
  void suspendedCallbackKeepsCodeThatIsFreedMeanwhile() throws Exception {
    GuestModule module = activate(TENANT_ID);
    GuestModule other = activate(TENANT_ID);
    runCallbacks(module, 0, 40);
    RecordingHost host = new RecordingHost();
    clockStepNanos = 1_000_000;
    assertThat(executor.start(module, Callback.TIMER, 0, FUEL_LIMIT, 1_000, host)).isFalse();
    GuestExecutor suspended = executor;
    executor = runtime.createExecutor();
    runtime.deactivate(module);
    runCallbacks(other, 3, 40); // Its code would take the same pages.
    while (!suspended.resume(1_000)) {
      assertThat(host.outputs).isEmpty();
    }
    assertThat(host.outputs).containsExactly(new byte[8]);
  }

  @Test
  void memoryIsBoundedForEachTenantAndIdleModulesAreEvicted() throws Exception {
    createRuntime(16 * 4096, Set.of());
    List<GuestModule> modules = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      modules.add(activate(TENANT_ID));
      runCallbacks(modules.getLast(), 0, 40);
    }
    assertThat(runCallbacks(modules.getLast(), 0, 10)).isZero();
    assertThat(runCallbacks(activate(TENANT_ID + 1), 0, 40)).isPositive();
    assertThat(runtime.getUsedBytes() - NativeRunner.getResidentBytes(1)).isLessThan(8 * 4096);

    for (int interval = 0; interval < 3; interval++) {
      nowNanos += TierServices.EVICTION_INTERVAL_NANOS;
      runCallbacks(modules.getLast(), 0, 4_200);
    }
    assertThat(runtime.getCount(TierEvent.EVICTIONS)).isPositive();
    assertThat(runCallbacks(modules.getLast(), 0, 10)).isEqualTo(10);
  }

  @Test
  void concurrentLoopsAgreeWithTheInterpreterWhileCodeIsReplacedAndFreed() throws Exception {
    try (ExecutorService compilers = Executors.newFixedThreadPool(2);
        ExecutorService loops = Executors.newFixedThreadPool(3)) {
      // A tenant's share holds few modules, and every refusal evicts.
      AtomicLong clock = new AtomicLong();
      runtime =
          new TieredRuntime(
              new WasmRuntime(),
              new TierConfig(
                  24 * 4096,
                  Set.of(),
                  (_, task) -> compilers.execute(task),
                  () -> clock.addAndGet(TierServices.EVICTION_INTERVAL_NANOS)));
      List<GuestModule> modules = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        modules.add(
            activate(index / 2, Guests.compile(1, FIELDS.replace("image", "img-" + index), "")));
      }
      List<Future<?>> results = new ArrayList<>();
      for (int seed = 0; seed < 3; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        results.add(loops.submit(() -> runRandomCallbacks(modules, random)));
      }
      for (Future<?> result : results) {
        result.get();
      }
      modules.forEach(runtime::deactivate);
    }
    assertThat(runtime.getCount(TierEvent.DIFFERENCES)).isZero();
    assertThat(runtime.getCount(TierEvent.REJECTIONS)).isZero();
  }

  private void runRandomCallbacks(List<GuestModule> modules, SplittableRandom random) {
    GuestExecutor own = runtime.createExecutor();
    GuestExecutor reference = new WasmRuntime().createExecutor();
    for (int count = 0; count < 10_000 || runtime.getCount(TierEvent.CALLBACKS) < 5_000; count++) {
      int index = random.nextInt(modules.size());
      TieredModule module = (TieredModule) modules.get(index);
      int path = random.nextInt(-1, random.nextInt(1, 40));
      assertThat(Outcome.run(own, module, path, FUEL_LIMIT, 3_000))
          .isEqualTo(Outcome.run(reference, module.compiled, path, FUEL_LIMIT, FUEL_LIMIT));
      if (random.nextInt(500) == 0) {
        runtime.deactivate(module);
        runtime.activate(module, index / 2, "module");
      }
    }
  }

  @Test
  void deactivationFreesAllThatNoExecutorHolds() throws Exception {
    GuestModule kept = activate(TENANT_ID);
    runCallbacks(kept, 0, 60);
    long usedBytes = runtime.getUsedBytes();
    GuestModule module = activate(TENANT_ID);
    runCallbacks(module, 0, 60);
    runCallbacks(module, 5, 60);
    assertThat(runtime.getUsedBytes()).isGreaterThan(usedBytes);
    runtime.deactivate(module);
    runCallbacks(kept, 0, 1);
    assertThat(runtime.getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void linearMemoryBeyondTheCapacityIsInterpreted() throws Exception {
    createRuntime(32 << 20, Set.of());
    assertThat(runCallbacks(activate(TENANT_ID, Guests.compile(64, FIELDS, "")), 0, 40))
        .isPositive();
    assertThat(runCallbacks(activate(TENANT_ID, Guests.compile(200, FIELDS, "")), 0, 40)).isZero();
    assertThat(runCallbacks(activate(TENANT_ID), 0, 40)).isPositive();
  }

  @Test
  void moduleBeyondTheCompilersLimitsStaysInterpreted() throws Exception {
    // Each of many blocks has thousands of live locals.
    int localCount = 3_000;
    String sums =
        IntStream.range(1, localCount)
            .mapToObj(it -> "(local.set 1 (i32.add (local.get 1) (local.get " + it + ")))")
            .collect(Collectors.joining());
    String branches =
        "(block (br_if 0 (local.get 0)) (local.set 1 (i32.const 1)))".repeat(localCount);
    String fields =
        "(func (export \"on_timer\") (param i32) (local %s) %s %s)"
            .formatted("i32 ".repeat(localCount), branches, sums);
    GuestModule module = activate(TENANT_ID, Guests.compile(1, fields, ""));
    for (int index = 0; index < 40; index++) {
      assertThat(runCallbacks(module, index % 2, 1)).isZero();
    }
    assertThat(runtime.getCount(TierEvent.OVERSIZED_COMPILATIONS)).isEqualTo(1);
    assertThat(runtime.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"INITIALIZER", "SECOND_SCRIPT_ENGINE", "THIRD_SCRIPT_ENGINE"})
  void scriptsRunAsMachineCodeFromTheirFirstCallback(ExecutionLevel level) throws Exception {
    for (int index = 0; index < 3; index++) {
      String script =
          "export function onMessage() {} export function onTimer(id, context) { context.emit([id, %d, /a+/.exec('caat')]); }"
              .formatted(index);
      GuestModule module = runtime.load(script.getBytes(UTF_8), level, new byte[0]);
      runtime.activate(module, index, script);
      runTasks();
      assertThat(runCallbacks(module, index, 30)).isEqualTo(30);
    }
    assertThat(runtime.getCount(TierEvent.COMPILATIONS)).isEqualTo(1);
  }
}
