package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks rebuilds that start from the states at a time. */
class RebuildSinceTest {
  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);

  /** The states that a correct version computes, which is the one that appends a plus. */
  private final Map<String, String> modelStatesByKey = new TreeMap<>();

  private long sinceMillis;

  @BeforeEach
  void deployCorrectVersion() {
    deployVersion("append +");
  }

  private void deployVersion(String script) {
    module.deployDeclared(script, false, null);
  }

  /** Starts the rebuilds here, and drops the history before. */
  private void expireHistory() {
    fixture.flush();
    fixture.send(1, "idle", "append i");
    fixture.replica.historyStartIndex = fixture.replica.log.size();
    fixture.advanceMillis(10);
    sinceMillis = fixture.epochMillis;
  }

  private List<RebuildResult> rebuildSince(String key, Runnable betweenTurns) {
    List<RebuildResult> results = new ArrayList<>();
    RebuildInstances request =
        new RebuildInstances(1, "m", key, false).withSinceMillis(sinceMillis);
    do {
      long requestId = fixture.submitCall(request);
      while (!fixture.isAnswered(requestId)) {
        fixture.runTurns(1);
        betweenTurns.run();
      }
      RebuildPage page = fixture.getReply(requestId, request);
      results.addAll(page.results());
      request = request.withPageToken(page.nextPageToken());
    } while (request.pageToken().length > 0);
    return results;
  }

  private List<RebuildResult> rebuildSince(String key) {
    return rebuildSince(key, () -> {});
  }

  /** Submits a message or a write, and applies it to the model. */
  private void submitRandomInput(SplittableRandom random, boolean mayWrite) {
    String key = "k" + random.nextInt(6);
    String state = modelStatesByKey.getOrDefault(key, "");
    String text = Long.toString(random.nextLong(1L << 60), 36).repeat(random.nextInt(1, 30));
    switch (random.nextInt(mayWrite ? 12 : 11)) {
      case 0, 1, 2 -> {
        fixture.submit(1, key, "prepend " + text + "; $version");
        state = text + state + "+";
      }
      case 3 -> fixture.submit(1, key, "append lost; trap dead");
      case 4 -> {
        fixture.submit(1, key, "size 0; append " + text);
        state = text;
      }
      case 11 -> {
        fixture.send(1, key, "append x");
        fixture.call(
            new PutInstances(1, "m", List.of(new InstanceState(key, text.getBytes(UTF_8))), null));
        state = text;
      }
      default -> {
        fixture.submit(1, key, "append " + text + "; $version");
        state += text + "+";
      }
    }
    if (!state.isEmpty()) {
      modelStatesByKey.put(key, state);
    }
  }

  private void submitRandomInputs(SplittableRandom random, int count) {
    for (int index = 0; index < count; index++) {
      submitRandomInput(random, /* mayWrite= */ true);
      fixture.runTurns(random.nextInt(2));
    }
    fixture.runTurns(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append bug", "size 0", "write 0 !; size 3"})
  void repairsInstancesThatAreOlderThanTheHistoryWhileMessagesArrive(String bug) {
    SplittableRandom random = new SplittableRandom(bug.hashCode());
    submitRandomInputs(random, 60);
    expireHistory();
    deployVersion(bug);
    submitRandomInputs(random, 60);
    deployVersion("append wrongfix");
    rebuildSince(null);
    submitRandomInputs(random, 10);
    deployVersion("append +");

    List<RebuildResult> results =
        rebuildSince(null, () -> submitRandomInput(random, /* mayWrite= */ false));
    fixture.runTurns(5);
    fixture.restart();

    assertThat(results).hasSize(6).allMatch(Rebuilt.class::isInstance);
    modelStatesByKey.forEach((key, state) -> assertThat(fixture.getState(key)).isEqualTo(state));
  }

  @Test
  void restoresAnInstanceThatACallbackDeletedButNoneThatWasDeletedOrErased() {
    List<String> keys = List.of("bug", "deleted", "erased");
    keys.forEach(key -> fixture.send(1, key, "append old; timer 1 60000"));
    expireHistory();
    deployVersion("size 0; cancel 1");
    fixture.send(1, "bug", "$version");
    fixture.send(1, "deleted", "append new");
    fixture.call(new ChangeInstance(1, "m", "deleted", Change.DELETE, null));
    fixture.send(1, "erased", "$version");
    fixture.call(new EraseKey(1, "erased"));
    deployVersion("append wrongfix");
    rebuildSince(null);
    deployVersion("append +");

    assertThat(rebuildSince(null)).hasSize(1);

    assertThat(fixture.getState("bug")).isEqualTo("old+");
    assertThat(fixture.call(new ReplayInstance(1, "m", "bug")).isMatch()).isTrue();
    for (String key : List.of("deleted", "erased")) {
      assertThatThrownBy(() -> rebuildSince(key)).hasMessageContaining("no instance");
      assertThat(fixture.getError(new GetInstance(1, "m", key))).isEqualTo(ErrorCode.NOT_FOUND);
    }
    assertThat(fixture.getUsage().instanceCount()).isEqualTo(2);
    fixture.advanceMillis(61_000);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void keyThatIsErasedDuringTheRebuildStaysErased(int erasureTurn) {
    fixture.send(1, "k", "append old");
    expireHistory();
    deployVersion("size 0");
    fixture.send(1, "k", "$version");
    deployVersion("append +");
    ChangeId changeId = fixture.call(new BeginPartitionChange());
    int[] turn = {0};

    rebuildSince(
        null,
        () -> {
          if (turn[0]++ == erasureTurn) {
            fixture.submitChange(new EraseKey(1, "k"), changeId);
          }
        });
    fixture.runTurns(5);

    assertThat(turn[0]).isGreaterThan(erasureTurn);
    assertThat(fixture.getError(new GetInstance(1, "m", "k"))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void instanceThatAnEarlierLeaderHasRebuiltStillCountsAsChanged() {
    deployVersion("append bug");
    fixture.send(1, "damaged", "$version");
    fixture.send(1, "intact", "append a");
    deployVersion("append +");
    RebuildInstances first = new RebuildInstances(1, "m", null, false);
    RebuildInstances request = first.withPageToken(fixture.call(first).nextPageToken());
    fixture.call(request);
    fixture.restart();

    assertThat(fixture.call(request).results())
        .map(result -> ((Rebuilt) result).isChanged())
        .containsExactly(true, false);
    assertThat(((Rebuilt) module.rebuildInstance("damaged")).isChanged()).isFalse();
  }

  @Test
  void convertsTheStateFromBeforeABadUpgrade() {
    fixture.send(1, "k", "append old");
    expireHistory();
    module.deployDeclared("size 1", true, new StateVersions(2, 1));
    assertThat(fixture.getState("k")).isEqualTo("o");
    module.deployDeclared("append $previous", true, new StateVersions(2, 1));

    rebuildSince(null);
    assertThat(fixture.getState("k")).isEqualTo("oldv1");

    module.migrateInstances();
    module.deployDeclared("log", false, new StateVersions(2, 2));
    assertThat(((NotRebuilt) rebuildSince("k").getFirst()).failure().message())
        .contains("layout 1");
  }

  @Test
  void convertsWithTheRecordedTimeRandomValuesAndConfiguration() {
    fixture.send(1, "k", "append old");
    expireHistory();
    fixture.advanceMillis(5_000);
    module.deployDeclared("append $config; random; timer 1 3000", true, new StateVersions(2, 1));
    module.setConfig("first");
    Instance converted = fixture.getInstance("k");
    module.setConfig("second");
    RebuildInstances request =
        new RebuildInstances(1, "m", "k", false).withSinceMillis(sinceMillis);

    assertThat(((NotRebuilt) module.readResults(request).getFirst()).failure().code())
        .isEqualTo(ErrorCode.CONFIRMATION_REQUIRED);
    assertThat(module.readResults(request.withConfig(RebuildConfig.RECORDED)))
        .singleElement()
        .isInstanceOf(Rebuilt.class);

    assertThat(fixture.getInstance("k").state()).isEqualTo(converted.state());
    assertThat(fixture.getInstance("k").timers()).isEqualTo(converted.timers());
  }

  @Test
  void leavesAnIdleInstanceToConvertLive() {
    fixture.send(1, "k", "append old");
    expireHistory();
    module.deployDeclared("append U; emit converted", true, new StateVersions(2, 1));

    assertThat(((Rebuilt) rebuildSince("k").getFirst()).isChanged()).isFalse();

    assertThat(fixture.getState("k")).isEqualTo("oldU");
    assertThat(fixture.readOutputs()).containsExactly("converted");
  }

  @Test
  void refusesAVersionThatSendsToAMissingStream() {
    fixture.send(1, "k", "append a; $version");
    deployVersion("send nowhere k log");

    assertThat(((NotRebuilt) module.rebuildInstance("k")).failure().toString())
        .contains("CALLBACK_TRAPPED", "nowhere");
  }

  @Test
  void historyCheckChangesNothingAndFailsLikeTheRebuild() {
    long earlierMillis = fixture.epochMillis;
    fixture.advanceMillis(10);
    expireHistory();
    fixture.send(1, "k", "append a; $version");
    deployVersion("append fix");
    RebuildInstances request = new RebuildInstances(1, "m", null, false);

    assertThat(module.readResults(request.withSinceMillis(sinceMillis).createHistoryCheck()))
        .isEmpty();
    assertThatThrownBy(
            () -> module.readResults(request.withSinceMillis(earlierMillis).createHistoryCheck()))
        .hasMessageContaining("history_start");
    assertThat(fixture.getState("k")).isEqualTo("a+");
  }

  @Test
  void refusesATimeThatTheHistoryDoesNotReach() {
    fixture.send(1, "k", "append old");
    long earlierMillis = fixture.epochMillis;
    fixture.advanceMillis(10);
    expireHistory();
    fixture.send(1, "k", "append new");
    sinceMillis = earlierMillis;

    assertThatThrownBy(() -> rebuildSince(null)).hasMessageContaining("history_start");
    assertThat(((NotRebuilt) rebuildSince("k").getFirst()).failure().code())
        .isEqualTo(ErrorCode.HISTORY_EXPIRED);
  }
}
