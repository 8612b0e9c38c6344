package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs random operations on states that embed their layout: every callback appends its binary, its
 * argument and its configuration. No callback may see a foreign layout, a conversion must be one of
 * the binary and configuration that its key runs, and a deploy must be refused exactly if it would
 * leave an instance behind. Half of the runs start with versions of release 0.2.0.
 */
@Tag("slow")
class VersionPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("pawl.versionSeedCount", 40);
  private static final int STEP_COUNT = 300;
  private static final int KEY_COUNT = 12;

  private final Map<String, Integer> countsByOutcome = new TreeMap<>();

  @Test
  void noCallbackSeesAForeignLayoutOrConvertsWithAnOldConfiguration() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new Scenario(seed).runSteps();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(countsByOutcome)
        .containsKeys(
            "deployed",
            "deploy refused",
            "converted",
            "converted by an inferred version",
            "left behind",
            "migrated",
            "put",
            "put refused",
            "rebuilt",
            "replayed");
  }

  /** One that {@code isInferred} has followed the manual of release 0.2.0. */
  private record Binary(
      int id, int layout, int oldestLayout, boolean isDeclared, boolean traps, boolean isInferred) {
    String getScript() {
      return "append ,%d/$previous/$config%s".formatted(id, traps ? "; $trap no" : "");
    }

    boolean acceptsLayout(int stateLayout) {
      return oldestLayout <= stateLayout && stateLayout <= layout;
    }
  }

  /** What one callback has appended. {@code argument} is null unless it is a conversion. */
  private record Entry(Binary binary, Integer argument, String config) {}

  private final class Scenario {
    private final PartitionFixture fixture = new PartitionFixture(1 << 20);
    private final ModuleFixture module = new ModuleFixture(fixture);
    private final List<Binary> binaries = new ArrayList<>();
    private final Map<Integer, Binary> binariesByVersion = new HashMap<>();
    private final Map<String, List<Entry>> entriesByKey = new TreeMap<>();
    private final Random random;

    Scenario(int seed) {
      random = new Random(seed);
      fixture.catalog.setQuotas(
          Quotas.DEFAULT.withLimits(
              List.of(new Quotas.Limit(Quotas.Kind.FUEL_PER_SECOND, 1L << 40))));
    }

    void runSteps() {
      if (random.nextBoolean()) {
        runEarlierRelease();
      } else {
        deployBinary(addBinary(1, 1, false, false, false));
      }
      for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
        // The last keys stay idle for many versions.
        String key = "key-" + random.nextInt(1 + random.nextInt(KEY_COUNT));
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3, 4, 5 -> changeModule();
          case 6, 7, 8, 9, 10 -> sendMessage(key);
          case 11, 12 -> readInstance(key);
          case 13, 14 -> putState(key);
          case 15 -> rebuildInstance(key);
          case 16 -> replayInstance(key);
          case 17 -> migrateInstances();
          case 18 -> {
            if (module.getDefinition().findRunningRollout() == null) {
              module.collectVersions();
            }
          }
          default -> {
            if (random.nextBoolean()) {
              fixture.flush();
            }
            fixture.restart();
          }
        }
      }
      List.copyOf(entriesByKey.keySet()).forEach(this::readInstance);
    }

    private void runEarlierRelease() {
      for (int number = 1; number <= 6; number++) {
        boolean startsLayout = number == 1 || random.nextBoolean();
        int layout = startsLayout ? number : getCurrentBinary().layout();
        Binary binary = addBinary(layout, layout, false, false, true);
        module.deployBinary(binary.getScript(), startsLayout);
        binariesByVersion.put(number, binary);
        sendMessage("key-" + (KEY_COUNT - number));
      }
    }

    private void countOutcome(String outcome) {
      countsByOutcome.merge(outcome, 1, Integer::sum);
    }

    private int getCurrentNumber() {
      return module.getDefinition().getCurrentVersion().number();
    }

    private Binary getCurrentBinary() {
      return binariesByVersion.get(getCurrentNumber());
    }

    private Version getTargetVersion(String key) {
      return module.getDefinition().getVersion(module.getDefinition().getTargetVersion(key));
    }

    private Binary getTargetBinary(String key) {
      return binariesByVersion.get(getTargetVersion(key).number());
    }

    private int getLayout(String key) {
      return entriesByKey.get(key).getLast().binary().layout();
    }

    private Binary addBinary(
        int layout, int oldestLayout, boolean isDeclared, boolean traps, boolean isInferred) {
      binaries.add(
          new Binary(binaries.size(), layout, oldestLayout, isDeclared, traps, isInferred));
      return binaries.getLast();
    }

    private Binary createBinary() {
      int current = getCurrentBinary().layout();
      if (random.nextInt(3) == 0) {
        return addBinary(current, current, false, false, false);
      }
      int layout = Math.max(2, current + random.nextInt(3));
      int oldestLayout = random.nextBoolean() ? 1 : layout - 1;
      return addBinary(layout, oldestLayout, true, random.nextInt(5) == 0, false);
    }

    private void changeModule() {
      int current = getCurrentNumber();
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
        case 1 -> {
          Binary earlier = binariesByVersion.get(random.nextInt(1, current + 1));
          if (!earlier.isInferred() && !earlier.equals(getCurrentBinary())) {
            deployBinary(earlier);
          }
        }
        case 2, 3 -> changeConfig();
        case 4 -> {
          int previousLayout = getCurrentBinary().layout();
          Binary binary = createBinary();
          if (deployBinary(binary) && binary.acceptsLayout(previousLayout)) {
            module.setRollout(new Rollout(current + 1, current, 35, Rollout.State.RUNNING, null));
          }
        }
        default -> deployBinary(createBinary());
      }
    }

    private boolean deployBinary(Binary binary) {
      boolean isAcceptable =
          entriesByKey.keySet().stream().allMatch(key -> binary.acceptsLayout(getLayout(key)))
              && (binary.isDeclared()
                  || binariesByVersion.isEmpty()
                  || binary.layout() == getCurrentBinary().layout());
      var declared = new StateVersions(binary.layout(), binary.oldestLayout());
      try {
        module.deployDeclared(
            binary.getScript(), binary.isDeclared(), binary.isDeclared() ? declared : null);
      } catch (PawlException e) {
        assertThat(isAcceptable && !reusesInferredLayout(binary)).as("%s", e).isFalse();
        countOutcome("deploy refused");
        return false;
      }
      assertThat(isAcceptable).as("whether %s takes every instance", binary).isTrue();
      binariesByVersion.put(getCurrentNumber(), binary);
      countOutcome("deployed");
      return true;
    }

    private boolean reusesInferredLayout(Binary binary) {
      List<Binary> owners =
          binariesByVersion.values().stream().filter(it -> it.layout() == binary.layout()).toList();
      return binary.isDeclared()
          && !owners.isEmpty()
          && owners.stream().noneMatch(Binary::isDeclared);
    }

    private void changeConfig() {
      Binary binary = getCurrentBinary();
      try {
        module.setConfig("config-" + getCurrentNumber());
        binariesByVersion.put(getCurrentNumber(), binary);
      } catch (PawlException e) {
        assertThat(binary.isInferred()).as("%s", e).isTrue();
        assertThat(entriesByKey.keySet()).anyMatch(key -> getLayout(key) < binary.layout());
      }
    }

    private void restoreVersion(int number) {
      if (module.restoreVersion(number, false)) {
        binariesByVersion.put(getCurrentNumber(), binariesByVersion.get(number));
      }
    }

    /** Parses a state, and checks that each callback understood what the one before it wrote. */
    private List<Entry> parseState(byte[] state) {
      String text = new String(state, UTF_8);
      List<Entry> entries =
          Arrays.stream(text.split(",", -1))
              .skip(1)
              .map(entry -> parseEntry(entry.split("/", -1)))
              .toList();
      for (int index = 1; index < entries.size(); index++) {
        Entry entry = entries.get(index);
        int stateLayout = entries.get(index - 1).binary().layout();
        if (entry.argument() == null) {
          assertThat(entry.binary().layout())
              .as("layout of callback %d of %s", index, text)
              .isEqualTo(stateLayout);
        } else {
          assertThat(entry.binary().layout())
              .as("layout of conversion %d of %s", index, text)
              .isGreaterThan(stateLayout);
          if (!entry.binary().isInferred()) {
            assertThat(entry.argument())
                .isEqualTo(stateLayout)
                .matches(entry.binary()::acceptsLayout);
          }
        }
      }
      return entries;
    }

    private Entry parseEntry(String[] fields) {
      Integer argument = fields[1].startsWith("v") ? Integer.valueOf(fields[1].substring(1)) : null;
      return new Entry(binaries.get(Integer.parseInt(fields[0])), argument, fields[2]);
    }

    private void readInstance(String key) {
      if (!entriesByKey.containsKey(key)) {
        return;
      }
      List<Entry> entries = parseState(fixture.getInstance(key).state());
      List<Entry> earlier = entriesByKey.put(key, entries);
      assertThat(entries.subList(0, earlier.size())).isEqualTo(earlier);
      Binary target = getTargetBinary(key);
      for (Entry entry : entries.subList(earlier.size(), entries.size())) {
        if (entry.argument() != null && target.isInferred()) {
          countOutcome("converted by an inferred version");
        } else if (entry.argument() != null || entry.binary().layout() == target.layout()) {
          assertThat(entry.config())
              .as("configuration of %s", entry)
              .isEqualTo(getTargetVersion(key).configSha256());
          assertThat(entry.binary()).isEqualTo(target);
          countOutcome(entry.argument() == null ? "ran" : "converted");
        }
      }
      if (getLayout(key) != target.layout()) {
        assertThat(target.traps() || !target.acceptsLayout(getLayout(key)))
            .as("whether %s may leave layout %d", target, getLayout(key))
            .isTrue();
        countOutcome("left behind");
      }
    }

    private void sendMessage(String key) {
      int entryCount = entriesByKey.computeIfAbsent(key, _ -> List.of()).size();
      assertThat(fixture.send(1, key, "$version")).isEqualTo("APPLIED");
      readInstance(key);
      assertThat(entriesByKey.get(key)).hasSizeGreaterThan(entryCount);
      assertThat(entriesByKey.get(key).getLast().argument()).isNull();
    }

    private long countOutdated() {
      return entriesByKey.keySet().stream()
          .filter(key -> getLayout(key) != getTargetBinary(key).layout())
          .count();
    }

    private void migrateInstances() {
      long outdatedCount = countOutdated();
      MigrationCounts counts = module.migrateInstances();
      List.copyOf(entriesByKey.keySet()).forEach(this::readInstance);
      assertThat(counts.convertedCount()).isEqualTo(outdatedCount - countOutdated());
      if (module.getDefinition().findRunningRollout() == null) {
        assertThat(counts.failedCount() + counts.leftBehindCount())
            .isEqualTo(countOutdated())
            .isEqualTo(fixture.getUsage().failedUpgradeCount());
      }
      countOutcome(counts.convertedCount() > 0 ? "migrated" : "nothing migrated");
    }

    /** The bytes come from an export of a recent version. */
    private void putState(String key) {
      int version = Math.max(1, getCurrentNumber() - random.nextInt(4));
      Binary binary = binariesByVersion.get(version);
      byte[] state = ",%d/put/".formatted(binary.id()).getBytes(UTF_8);
      var request = new PutInstances(1, "m", List.of(new InstanceState(key, state, version)), null);
      boolean isApplied = fixture.awaitFailure(fixture.submitCall(request)) == null;
      assertThat(isApplied).isEqualTo(binary.layout() == getTargetBinary(key).layout());
      if (isApplied) {
        entriesByKey.put(key, parseState(state));
      }
      countOutcome(isApplied ? "put" : "put refused");
    }

    private void rebuildInstance(String key) {
      if (entriesByKey.containsKey(key) && module.rebuildInstance(key) instanceof Rebuilt rebuilt) {
        entriesByKey.put(key, parseState(rebuilt.after().state()));
        if (rebuilt.inputCount() > 0) {
          assertThat(getLayout(key)).isEqualTo(getTargetBinary(key).layout());
        }
        // A state without a callback converts when it is read.
        readInstance(key);
        countOutcome("rebuilt");
      }
    }

    private void replayInstance(String key) {
      try {
        assertThat(fixture.call(new ReplayInstance(1, "m", key)).isMatch()).isTrue();
        countOutcome("replayed");
      } catch (PawlException e) {
        assertThat(e.getCode())
            .isEqualTo(
                entriesByKey.containsKey(key) ? ErrorCode.HISTORY_EXPIRED : ErrorCode.NOT_FOUND);
      }
    }
  }
}
