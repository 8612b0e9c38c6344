package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.InferredVersionModel.Binary;
import dev.pawl.engine.InferredVersionModel.State;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs random operations on versions that release 0.2.0 added against a {@link
 * InferredVersionModel}. Every callback appends its binary and its argument to the state, so a
 * repeated, missing or misdirected one makes the states differ.
 */
class InferredVersionPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("pawl.versionSeedCount", 40);
  private static final int STEP_COUNT = 300;
  private static final int KEY_COUNT = 12;

  private final Map<String, Integer> countsByOutcome = new TreeMap<>();

  @Test
  void statesMatchAModelThatForgetsNothing() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new Scenario(seed).runSteps();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(countsByOutcome)
        .containsKeys(
            "dropped binary deployed",
            "deploy refused",
            "put",
            "put refused",
            "rebuilt",
            "rebuild refused",
            "replayed",
            "resubmitted");
  }

  /** An instance of the model, with the inputs that it has had since {@code start}. */
  private static final class ExpectedInstance {
    final State start;

    /** In order of arrival. The value is false while the input is a dead letter. */
    final Map<String, Boolean> isAppliedByInput = new LinkedHashMap<>();

    State state;

    ExpectedInstance(State start) {
      this.start = start;
      state = start;
    }
  }

  private final class Scenario {
    private final PartitionFixture fixture = new PartitionFixture(1 << 20);
    private final ModuleFixture module = new ModuleFixture(fixture);
    private final InferredVersionModel model = new InferredVersionModel();
    private final Map<String, ExpectedInstance> instancesByKey = new TreeMap<>();
    private final Map<String, Instance> lastReadsByKey = new HashMap<>();
    private final Random random;
    private int stepIndex;

    Scenario(int seed) {
      random = new Random(seed);
      fixture.catalog.setQuotas(
          Quotas.DEFAULT.withLimits(
              List.of(new Quotas.Limit(Quotas.Kind.FUEL_PER_SECOND, 1L << 40))));
    }

    void runSteps() {
      deployBinary(createBinary());
      for (stepIndex = 1; stepIndex <= STEP_COUNT; stepIndex++) {
        // The last keys stay idle for many versions.
        String key = "key-" + random.nextInt(1 + random.nextInt(KEY_COUNT));
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3, 4, 5 -> changeModule();
          case 6, 7, 8, 9, 10 -> sendMessage(key);
          case 11, 12 -> checkInstance(key);
          case 13, 14 -> putState(key);
          case 15 -> rebuildInstance(key);
          case 16 -> replayInstance(key);
          case 17 -> resubmitDeadLetter();
          case 18 -> collectVersions();
          default -> {
            if (random.nextBoolean()) {
              fixture.flush();
            }
            fixture.restart();
          }
        }
      }
      instancesByKey.keySet().forEach(this::checkInstance);
    }

    private void countOutcome(String outcome) {
      countsByOutcome.merge(outcome, 1, Integer::sum);
    }

    private Binary createBinary() {
      String command = List.of("trap", "log", "append").get(Math.min(2, random.nextInt(7)));
      return new Binary(command + " ,b" + stepIndex + "$previous", random.nextInt(3) == 0);
    }

    private void changeModule() {
      int current = model.getCurrentNumber();
      Rollout rollout = module.getDefinition().findRunningRollout();
      if (rollout != null) {
        if (random.nextInt(3) == 0) {
          module.setRollout(rollout.toRolledBack(null));
          restoreVersion(current - 1);
        } else {
          module.setRollout(rollout.withPercent(Math.min(100, rollout.percent() + 35)));
        }
        return;
      }
      switch (random.nextInt(7)) {
        case 0 -> restoreVersion(random.nextInt(Math.max(1, current - 7), current + 1));
        case 1 -> deployBinary(model.getBinary(random.nextInt(1, current + 1)));
        case 2, 3 -> {
          for (int count = random.nextInt(1, 6); count > 0; count--) {
            module.changeConfig(1);
            model.addVersion(model.getBinary(current), false);
          }
        }
        case 4 -> {
          deployBinary(createBinary());
          module.setRollout(new Rollout(current + 1, current, 35, Rollout.State.RUNNING, null));
        }
        default -> deployBinary(createBinary());
      }
    }

    private void deployBinary(Binary binary) {
      int current = model.getCurrentNumber();
      boolean wasDropped =
          IntStream.rangeClosed(1, current).mapToObj(model::getBinary).anyMatch(binary::equals)
              && module.getDefinition().versions().stream()
                  .noneMatch(version -> version.listBinaryHashes().contains(binary.script()));
      try {
        module.deployBinary(binary.script(), binary.exportsUpgrade());
        model.addVersion(binary, false);
        countOutcome(wasDropped ? "dropped binary deployed" : "deployed");
      } catch (PawlException e) {
        assertThat(wasDropped).as("%s", e).isTrue();
        assertThat(IntStream.rangeClosed(current - 7, current).map(model::getLayout))
            .doesNotContain(model.computeLineage(binary).last());
        countOutcome("deploy refused");
      }
    }

    private void restoreVersion(int number) {
      boolean isForced = random.nextInt(3) == 0;
      if (module.restoreVersion(number, isForced)) {
        model.addVersion(model.getBinary(number), isForced);
      }
    }

    private void collectVersions() {
      if (module.getDefinition().findRunningRollout() == null) {
        module.collectVersions();
      }
    }

    private int getTargetNumber(String key) {
      return module.getDefinition().getTargetVersion(key);
    }

    /** Converts the key's instance in the model, and returns the version that it then runs. */
    private int convertInstance(String key) {
      ExpectedInstance instance = instancesByKey.get(key);
      if (instance == null) {
        return getTargetNumber(key);
      }
      instance.state = model.convertState(instance.state, getTargetNumber(key));
      return model.findLastVersion(instance.state.layout(), getTargetNumber(key));
    }

    private void checkInstance(String key) {
      if (!instancesByKey.containsKey(key)) {
        assertThat(fixture.getError(new GetInstance(1, "m", key))).isEqualTo(ErrorCode.NOT_FOUND);
        return;
      }
      int expectedVersion = convertInstance(key);
      Instance actual = fixture.getInstance(key);
      assertThat(actual.state()).asString(UTF_8).isEqualTo(instancesByKey.get(key).state.text());
      assertThat(actual.moduleVersion()).isEqualTo(expectedVersion);
      lastReadsByKey.put(key, actual);
    }

    private void sendMessage(String key) {
      assertThat(fixture.send(1, key, "$version#" + stepIndex)).isEqualTo("APPLIED");
      applyInput(key, "#" + stepIndex);
    }

    /** Returns false if the callback traps. */
    private boolean applyInput(String key, String input) {
      int version = convertInstance(key);
      String suffix = model.getBinary(version).computeSuffix("$previous", input);
      if (suffix != null && (!suffix.isEmpty() || instancesByKey.containsKey(key))) {
        int layout = model.getLayout(version);
        ExpectedInstance instance =
            instancesByKey.computeIfAbsent(key, _ -> new ExpectedInstance(new State("", layout)));
        instance.state = new State(instance.state.text() + suffix, layout);
        instance.isAppliedByInput.put(input, true);
      } else if (instancesByKey.containsKey(key)) {
        instancesByKey.get(key).isAppliedByInput.put(input, false);
      }
      return suffix != null;
    }

    private void resubmitDeadLetter() {
      List<DeadLetter> letters =
          fixture.listDeadLetters().stream()
              .filter(letter -> letter.callback().equals("message"))
              .toList();
      if (!letters.isEmpty()) {
        DeadLetter letter = letters.get(random.nextInt(letters.size()));
        boolean isApplied = tryCall(new ResubmitDeadLetter(1, letter.sequence(), false));
        String input = new String(letter.input(), UTF_8).replace("$version", "");
        assertThat(isApplied).isEqualTo(applyInput(letter.key(), input));
        countOutcome("resubmitted");
      }
    }

    /**
     * The bytes come from an earlier read, from an export, or from a command that began earlier.
     */
    private void putState(String key) {
      Instance read = random.nextBoolean() ? lastReadsByKey.get(key) : null;
      int version =
          read != null
              ? read.moduleVersion()
              : Math.max(1, model.getCurrentNumber() - random.nextInt(4));
      State state = new State("put" + stepIndex, model.getLayout(version));
      boolean namesVersion = read == null && random.nextBoolean();
      boolean isApplied =
          tryCall(
              new PutInstances(
                  1,
                  "m",
                  List.of(
                      new InstanceState(
                          key, state.text().getBytes(UTF_8), namesVersion ? version : 0)),
                  read == null ? null : read.generation(),
                  ModuleFixture.MODULE_ID,
                  model.getLayout(
                      read != null || namesVersion ? model.getCurrentNumber() : version),
                  null));
      if (read == null || isApplied) {
        assertThat(isApplied).isEqualTo(state.layout() == model.getLayout(getTargetNumber(key)));
      }
      if (isApplied) {
        instancesByKey.put(key, new ExpectedInstance(state));
      }
      countOutcome(isApplied ? "put" : "put refused");
    }

    private boolean tryCall(PartitionRequest<?> request) {
      return fixture.awaitFailure(fixture.submitCall(request)) == null;
    }

    private void rebuildInstance(String key) {
      ExpectedInstance instance = instancesByKey.get(key);
      if (instance == null) {
        return;
      }
      int target = getTargetNumber(key);
      int layout = model.getLayout(target);
      List<String> suffixes =
          instance.isAppliedByInput.keySet().stream()
              .map(input -> model.getBinary(target).computeSuffix("$previous", input))
              .filter(Objects::nonNull)
              .toList();
      boolean isTrapping = suffixes.size() < instance.isAppliedByInput.size();
      boolean wouldLoseInput = isTrapping && instance.isAppliedByInput.containsValue(true);
      if (module.rebuildInstance(key) instanceof Rebuilt rebuilt) {
        assertThat(wouldLoseInput).isFalse();
        State start = model.convertState(instance.start, target);
        instance.state = new State(start.text() + String.join("", suffixes), start.layout());
        if (instance.isAppliedByInput.isEmpty()) {
          // Without a callback, the state converts when it is read.
          assertThat(fixture.getState(key)).isEqualTo(instance.state.text());
        } else {
          assertThat(start.layout()).isEqualTo(layout);
          assertThat(rebuilt.after().state()).asString(UTF_8).isEqualTo(instance.state.text());
        }
        assertThat(rebuilt.inputCount()).isEqualTo(suffixes.size());
        instance.isAppliedByInput.replaceAll((_, _) -> !isTrapping);
        countOutcome("rebuilt");
      } else {
        boolean needsConversion =
            !instance.start.text().isEmpty() && instance.start.layout() != layout;
        assertThat(needsConversion || wouldLoseInput).isTrue();
        countOutcome("rebuild refused");
      }
    }

    private void replayInstance(String key) {
      var usage = new GetModuleUsage(List.of(new ModuleId(1, ModuleFixture.MODULE_ID)));
      var usageBefore = fixture.call(usage);
      try {
        assertThat(fixture.call(new ReplayInstance(1, "m", key)).isMatch()).isTrue();
        countOutcome("replayed");
      } catch (PawlException e) {
        assertThat(e.getCode())
            .isEqualTo(
                instancesByKey.containsKey(key) ? ErrorCode.HISTORY_EXPIRED : ErrorCode.NOT_FOUND);
      }
      assertThat(fixture.call(usage)).isEqualTo(usageBefore);
    }
  }
}
