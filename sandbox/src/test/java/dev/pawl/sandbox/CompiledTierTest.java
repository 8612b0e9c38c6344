package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CompiledTierTest {
  private static final String SCRIPT =
      "export const onMessage = (_, context) => context.emit(6 * 7)";

  private final Queue<Runnable> translationTasks = new ArrayDeque<>();
  private long nowNanos;
  private final CompiledTier tier = new CompiledTier(translationTasks::add, () -> nowNanos);
  private final WasmRuntime runtime = new WasmRuntime(tier);
  private final GuestExecutor executor = runtime.createExecutor();
  private final CompiledModule script;

  CompiledTierTest() throws InvalidModuleException {
    script = (CompiledModule) runtime.load(SCRIPT.getBytes(UTF_8));
  }

  private void addSamples(int pc) {
    BitSet words = new BitSet();
    words.set(pc);
    for (int index = 0; index < CompiledTier.SAMPLES_PER_DECISION; index++) {
      tier.addSample(script, words);
    }
  }

  private void addTimings(long candidateNanos, long activeNanos) {
    for (int index = 0; index < CompiledTier.TIMINGS_PER_DECISION / 2; index++) {
      tier.addTiming(/* isCandidate= */ true, candidateNanos, 1);
      tier.addTiming(/* isCandidate= */ false, activeNanos, 1);
    }
  }

  @Test
  void scriptOfAnotherEngineDoesNotRunTheTranslation() throws InvalidModuleException {
    var oldScript =
        (CompiledModule)
            runtime.load(SCRIPT.getBytes(UTF_8), ExecutionLevel.INITIALIZER, new byte[0]);
    addSamples(script.messageEntry());
    translationTasks.remove().run();
    addTimings(1, 2);

    assertThat(new TierSelector(tier).selectTranslation(script)).isNotNull();
    assertThat(new TierSelector(tier).selectTranslation(oldScript)).isNull();
  }

  @Test
  void scriptsAndBinariesKeepTheirResultsAndFuelThroughEveryStage() throws Exception {
    GuestModule binary = Guests.load(1, "", "(call $emit (i32.const 0) (i32.const 1))");
    RecordingHost host = new RecordingHost();
    assertThat(executor.run(script, Callback.MESSAGE, 0, Long.MAX_VALUE, host)).isNull();
    long expectedFuel = executor.getFuelUsed();
    Runnable runBoth =
        () -> {
          assertThat(executor.run(script, Callback.MESSAGE, 0, Long.MAX_VALUE, host)).isNull();
          assertThat(host.outputs.removeLast()).asString(UTF_8).isEqualTo("42");
          assertThat(executor.getFuelUsed()).isEqualTo(expectedFuel);
          assertThat(executor.run(binary, Callback.MESSAGE, 0, Long.MAX_VALUE, host)).isNull();
          assertThat(host.outputs.removeLast()).containsExactly(0);
        };

    for (int index = 0; index < 4_000; index++) {
      runBoth.run();
    }
    assertThat(translationTasks).hasSize(1);
    translationTasks.remove().run();
    for (int index = 0; index < 100; index++) {
      runBoth.run();
    }
    addTimings(1, 1_000);
    assertThat(tier.getActive().methodIndexes()[script.findFunction(script.messageEntry())])
        .isNotNegative();
    runBoth.run();
  }

  @Test
  void candidateTakesOverOnlyWhenItIsFaster() {
    addSamples(0);
    translationTasks.remove().run();
    Translation candidate = tier.getCandidate();

    addTimings(3, 2);
    assertThat(tier.getActive()).isNull();
    addTimings(1, 2);
    assertThat(tier.getActive()).isNotNull().isSameAs(candidate);
    assertThat(tier.getCandidate()).isNull();
  }

  @Test
  void candidateThatStaysSlowerIsDiscarded() {
    addSamples(0);
    translationTasks.remove().run();
    for (int index = 0; index < CompiledTier.MAX_DECISIONS_PER_CANDIDATE; index++) {
      assertThat(tier.getCandidate()).isNotNull();
      addTimings(3, 2);
    }
    assertThat(tier.getCandidate()).isNull();
    assertThat(tier.getActive()).isNull();
  }

  @Test
  void onlyNewCodeIsTranslatedAgainAndAtMostOncePerInterval() {
    addSamples(0);
    addSamples(1);
    assertThat(translationTasks).hasSize(1);
    nowNanos += CompiledTier.MIN_TRANSLATION_INTERVAL_NANOS;
    addSamples(1);
    assertThat(translationTasks).hasSize(2);
    nowNanos += CompiledTier.MIN_TRANSLATION_INTERVAL_NANOS;
    addSamples(1);
    assertThat(translationTasks).hasSize(2);
  }
}
