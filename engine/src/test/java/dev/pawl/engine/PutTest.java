package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EvictInstances;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.StateCondition;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the replacement of states. */
class PutTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  private static PutInstances createPut(Long ifGeneration, String... keysAndStates) {
    List<InstanceState> instances = new ArrayList<>();
    for (int index = 0; index < keysAndStates.length; index += 2) {
      instances.add(
          new InstanceState(keysAndStates[index], keysAndStates[index + 1].getBytes(UTF_8)));
    }
    return new PutInstances(1, "m", instances, ifGeneration);
  }

  @Test
  void startsALifetimeThatKeepsItsTimersAndThroughWhichAReplayContinues() {
    fixture.send(1, "k", "append damaged; timer 7 1000");
    long oldGeneration = fixture.getInstance("k").generation();
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "append U"));
    fixture.call(createPut(null, "k", "ok"));
    fixture.send(1, "k", "append +");
    fixture.advanceMillis(3_000);

    assertThat(fixture.getState("k")).isEqualTo("ok+");
    assertThat(fixture.getInstance("k").moduleVersion()).isEqualTo(2);
    assertThat(fixture.readOutputs()).containsExactly("timer7");
    Replay replay = fixture.call(new ReplayInstance(1, "m", "k"));
    assertThat(replay)
        .extracting(Replay::isMatch, Replay::isFromCreation, Replay::stepCount)
        .containsExactly(true, true, 3L);
    assertThat(fixture.getError(createPut(oldGeneration, "k", "late")))
        .isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getError(createPut(oldGeneration, "new", "x")))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conditionFailsIfTheLayoutHasChangedSinceTheRead(boolean isRollback) {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("append 1", false);
    module.deployBinary("append 2", true);
    fixture.send(1, "k", "append a");
    long generation = fixture.getInstance("k").generation();
    module.changeConfig(1);
    fixture.call(createPut(generation, "k", "b"));
    generation = fixture.getInstance("k").generation();

    if (isRollback) {
      module.restoreVersion(1, false);
    } else {
      module.deployBinary("append U", true);
    }

    assertThat(fixture.getError(createPut(generation, "k", "c")))
        .isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getState("k")).isEqualTo(isRollback ? "b" : "bU");
  }

  @Test
  void stateConditionKeepsAMessageThatArrivedSinceTheRead() {
    fixture.send(1, "k", "append a");
    PutInstances stale = createStateConditionalPut(fixture.getInstance("k"));
    fixture.send(1, "k", "append b");

    assertThat(fixture.getError(stale)).isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getState("k")).isEqualTo("ab");
    fixture.call(createStateConditionalPut(fixture.getInstance("k")));
    assertThat(fixture.getState("k")).isEqualTo("edited");
  }

  private static PutInstances createStateConditionalPut(Instance read) {
    var condition = new StateCondition(read.generation(), Sha256.computeHex(read.state()));
    return new PutInstances(
        1, "m", createPut(null, "k", "edited").instances(), 0L, 0, 0, condition);
  }

  @Test
  void requestsForARemovedModuleLeaveItsNamesakeAlone() {
    int oldId = fixture.catalog.findStream(1).modules().getFirst().id();
    fixture.changeCatalog(catalog -> catalog.resetModule(1));
    fixture.send(1, "k", "append a");
    Instance expected = fixture.getInstance("k");

    assertThat(
            List.<PartitionRequest<?>>of(
                new PutInstances(
                    1, "m", createPut(null, "k", "b").instances(), null, oldId, 1, null),
                new ChangeInstance(1, "m", "k", Change.DELETE, null, oldId),
                new EvictInstances(1, "m", Bytes.EMPTY, oldId),
                new RebuildInstances(
                    1, "m", null, false, Bytes.EMPTY, oldId, RebuildConfig.CURRENT)))
        .map(fixture::getError)
        .containsOnly(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getInstance("k")).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void emptyInstanceStaysWhileTheNextModuleHandlesTheSameMessages() {
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "log ignored"));
    fixture.changeCatalog(catalog -> catalog.addModule(1, "next"));
    fixture.send(1, "k", "append a");
    fixture.call(createPut(null, "k", ""));

    fixture.submit(1, "k", "$version");
    fixture.submit(1, "k", "trap invalid");
    fixture.send(1, "k", "$version; burn 5000000");
    fixture.restart();

    assertThat(fixture.getState("k")).isEmpty();
    assertThat(fixture.readOutputs()).containsExactly("upgraded", "upgraded");
    assertThat(fixture.call(new ReplayInstance(1, "next", "k")))
        .extracting(Replay::isMatch, Replay::stepCount)
        .containsExactly(true, 4L);
  }

  @Test
  void repeatAfterAFailoverDoesNotUndoALaterMessage() {
    ChangeId changeId = fixture.call(new BeginPartitionChange());
    assertThat(fixture.awaitFailure(fixture.submitChange(createPut(null, "k", "a"), changeId)))
        .isNull();
    fixture.send(1, "k", "append b");
    fixture.restart();

    assertThat(fixture.awaitFailure(fixture.submitChange(createPut(null, "k", "a"), changeId)))
        .isNull();
    assertThat(fixture.getState("k")).isEqualTo("ab");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 20})
  void statesOfAnySizeSurviveEvictionsFlushesAndRestarts(long memoryBudgetBytes) {
    PartitionFixture partition = new PartitionFixture(memoryBudgetBytes);
    Random random = new Random(1);
    Map<String, String> expected = new TreeMap<>();
    for (int step = 0; step < 200; step++) {
      String[] keysAndStates = new String[2 * (1 + random.nextInt(8))];
      for (int index = 0; index < keysAndStates.length; index += 2) {
        keysAndStates[index] = "k" + random.nextInt(12);
        keysAndStates[index + 1] =
            Character.toString('a' + step % 26).repeat(random.nextInt(1 << random.nextInt(17)));
        expected.put(keysAndStates[index], keysAndStates[index + 1]);
      }
      partition.call(createPut(null, keysAndStates));
      if (random.nextInt(5) == 0) {
        partition.flush();
      } else if (random.nextInt(5) == 0) {
        partition.restart();
        expected.forEach((key, state) -> assertThat(partition.getState(key)).isEqualTo(state));
      }
    }
    assertThat(partition.getUsage().instanceCount()).isEqualTo(expected.size());
    assertThat(partition.getUsage().stateBytes())
        .isEqualTo(expected.values().stream().mapToLong(String::length).sum());
  }

  @Test
  void refusalLeavesEveryInstanceOfTheRequestAlone() {
    fixture.call(createPut(null, "k", "full"));
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.STATE_BYTES, 4);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));

    assertThat(fixture.getError(createPut(null, "k", "x", "other", "y")))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(fixture.getError(createPut(null, "k", "x", "other", "y".repeat(65_537))))
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(fixture.getState("k")).isEqualTo("full");
    fixture.call(createPut(null, "k", "x"));
    assertThat(fixture.getState("k")).isEqualTo("x");
  }
}
