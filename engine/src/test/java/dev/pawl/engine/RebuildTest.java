package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Quotas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the recomputation of states from their inputs. */
@Tag("slow")
class RebuildTest {
  private PartitionFixture fixture = new PartitionFixture(64 << 20);

  /** A client's rebuild, whose requests a test can interleave with other events. */
  private final class RebuildClient {
    final List<RebuildResult> results = new ArrayList<>();
    RebuildInstances request;
    long requestId;

    RebuildClient(String key, boolean isDryRun) {
      request = new RebuildInstances(1, "m", key, isDryRun);
      requestId = fixture.submitCall(request);
      readPage();
    }

    /** Waits for a page, submits the request for the next, and returns whether there is one. */
    boolean readPage() {
      RebuildPage page = fixture.getReply(requestId, request);
      results.addAll(page.results());
      if (page.nextPageToken().length > 0) {
        request = request.withPageToken(page.nextPageToken());
        requestId = fixture.submitCall(request);
      }
      return page.nextPageToken().length > 0;
    }

    List<RebuildResult> readAllPages() {
      while (readPage()) {
        fixture.pauseMillis(100);
      }
      return results;
    }
  }

  private Rebuilt rebuildInstance(String key) {
    return (Rebuilt) new RebuildClient(key, false).readAllPages().getFirst();
  }

  private static Failure awaitFailure(RebuildClient client) {
    return ((NotRebuilt) client.readAllPages().getFirst()).failure();
  }

  private ErrorCode getRefusal(String key) {
    return awaitFailure(new RebuildClient(key, false)).code();
  }

  /** Returns a rebuild that has searched the history, and has not yet read it forward. */
  private RebuildClient startRebuild(String key) {
    RebuildClient client = new RebuildClient(key, false);
    fixture.runTurns(1);
    return client;
  }

  private void deployVersion(String script) {
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, script));
  }

  private void setQuota(Quotas.Kind kind, long value) {
    Quotas.Limit limit = new Quotas.Limit(kind, value);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
  }

  private void putState(String key, String state) {
    fixture.call(
        new PutInstances(1, "m", List.of(new InstanceState(key, state.getBytes(UTF_8))), null));
  }

  @Test
  void runsTheInputsThroughTheCurrentVersionAndEmitsAndForwardsNothing() {
    deployVersion("append bug");
    fixture.send(1, "k", "$version; emit out; send s other append sent");
    fixture.advanceMillis(50);
    fixture.send(1, "k", "random");
    fixture.send(1, "k", "append lost; trap dead");
    fixture.advanceMillis(50);
    Instance damaged = fixture.getInstance("k");
    String expected = fixture.getState("k").replace("bug", "fix");
    deployVersion("append fix");

    Rebuilt dryRun = (Rebuilt) new RebuildClient("k", true).readAllPages().getFirst();
    Rebuilt rebuilt = rebuildInstance("k");

    assertThat(dryRun.after().state()).asString(UTF_8).isEqualTo(expected);
    assertThat(rebuilt.before()).usingRecursiveComparison().isEqualTo(damaged);
    assertThat(rebuilt.after()).usingRecursiveComparison().isEqualTo(fixture.getInstance("k"));
    assertThat(rebuilt.after().generation()).isGreaterThan(damaged.generation());
    assertThat(rebuilt)
        .extracting(Rebuilt::isChanged, Rebuilt::inputCount, Rebuilt::skippedCount)
        .containsExactly(true, 2L, 1L);
    fixture.restart();
    fixture.advanceMillis(2_000);
    assertThat(fixture.getState("k")).isEqualTo(expected);
    assertThat(fixture.getState("other")).containsOnlyOnce("sent");
    assertThat(fixture.readOutputs()).containsExactly("out");
    assertThat(fixture.listDeadLetters()).hasSize(1);
  }

  @Test
  void replayTakesTheResultOfARebuildButTheNextRebuildDoesNot() {
    deployVersion("append a");
    fixture.send(1, "k", "$version");
    deployVersion("append b");
    rebuildInstance("k");
    fixture.send(1, "k", "$version");

    assertThat(fixture.call(new ReplayInstance(1, "m", "k")))
        .extracting(Replay::isMatch, Replay::isFromCreation, Replay::stepCount)
        .containsExactly(true, true, 2L);
    deployVersion("append c");
    assertThat(fixture.getState("k")).isEqualTo("bbc");
    assertThat(rebuildInstance("k").after().state()).asString(UTF_8).isEqualTo("cc");
  }

  @Test
  void startsAtTheLastResetOrPutAndConvertsAPutState() {
    fixture.send(1, "reset", "append old");
    fixture.call(new ChangeInstance(1, "m", "reset", Change.RESET, null));
    fixture.send(1, "reset", "append new");
    fixture.send(1, "put", "append old");
    putState("put", "P");
    fixture.send(1, "put", "append new");
    fixture.submit(1, "recreated", "append old; $version");
    fixture.submit(1, "recreated", "size 0");
    fixture.send(1, "recreated", "append new");
    deployVersion("append $previous");
    deployVersion("append $previous");

    assertThat(new RebuildClient(null, false).readAllPages())
        .map(result -> ((Rebuilt) result).inputCount())
        .containsExactly(1L, 1L, 1L);

    assertThat(List.of("reset", "put", "recreated"))
        .map(fixture::getState)
        .containsExactly("new", "Pv1v2new", "new");
  }

  @Test
  void firesNoTimerAgainAndTakesTheCurrentVersionsPendingTimers() {
    deployVersion("timer 2 60000");
    fixture.send(1, "k", "append a; timer 1 100; timer -1 200; $version");
    fixture.advanceMillis(3_000);
    deployVersion("timer 3 10000");

    assertThat(rebuildInstance("k").isChanged()).isTrue();
    fixture.flush();
    fixture.restart();
    fixture.advanceMillis(70_000);

    assertThat(fixture.readOutputs()).containsExactly("timer1", "timer3");
    assertThat(fixture.listDeadLetters()).hasSize(1);
  }

  /** The messages are at 0 and 10 s, and the rebuild at 20 s. The timer appends a T. */
  @ParameterizedTest
  @CsvSource({
    "5000, 5000, aTbT, 0",
    "5000, 7000, aTbT, 0",
    "5000, 3000, aTbT, 0",
    "5000, 60000, ab, 1",
    "60000, 5000, aTbT, 0"
  })
  void firesTimersAtTheCurrentVersionsDeadlines(
      int oldDelayMillis, int newDelayMillis, String expectedState, int expectedTimerCount) {
    deployVersion("timer 100 " + oldDelayMillis);
    for (String letter : List.of("a", "b")) {
      fixture.send(1, "k", "append " + letter + "; $version");
      fixture.advanceMillis(10_000);
    }
    List<String> outputs = fixture.readOutputs();
    deployVersion("timer 100 " + newDelayMillis);

    assertThat(rebuildInstance("k").after().timers()).hasSize(expectedTimerCount);
    fixture.advanceMillis(1_000);

    assertThat(fixture.getState("k")).isEqualTo(expectedState);
    assertThat(fixture.readOutputs()).isEqualTo(outputs);
    fixture.advanceMillis(60_000);
    assertThat(rebuildInstance("k").isChanged()).isFalse();
  }

  @Test
  void refusesAVersionWhoseTimerRepeatsEveryMillisecondOfALongHistory() {
    fixture.send(1, "k", "append a; $version");
    setQuota(Quotas.Kind.FUEL_PER_SECOND, 1L << 40);
    fixture.advanceMillis(1_100_000);
    deployVersion("timer 101 0");

    assertThat(getRefusal("k")).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void givesUpIfMessagesArriveAsFastAsItRunsThem() {
    setQuota(Quotas.Kind.FUEL_PER_SECOND, 1L << 40);
    fixture.send(1, "k", "append a");
    RebuildClient client = startRebuild("k");

    for (int turn = 0;
        turn < 100_000 && fixture.getOutcome(client.requestId).equals("PENDING");
        turn++) {
      for (int index = 0; index < 30; index++) {
        fixture.submit(1, "k", "burn 100000");
      }
      fixture.runTurns(1);
    }

    assertThat(fixture.getOutcome(client.requestId)).contains("QUOTA_EXCEEDED", "cannot catch up");
  }

  @Test
  void includesAResubmittedDeadLetterOnce() {
    deployVersion("trap bug");
    fixture.send(1, "k", "append a");
    fixture.send(1, "k", "append b; $version");
    fixture.send(1, "k", "append c");
    deployVersion("log fixed");
    fixture.call(new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false));

    assertThat(rebuildInstance("k").after().state()).asString(UTF_8).isEqualTo("abc");
  }

  /** The timer appends a T, and traps at 5 s. A message at 4 s leaves it as it is. */
  @ParameterizedTest
  @CsvSource({
    "3000, true, aTb",
    "3000, false, aTb",
    "5000, true, abT",
    "5000, false, abT",
    "7000, true, abT",
    "7000, false, abT",
    "60000, true, abT",
    "60000, false, abT"
  })
  void trappedTimerRunsOnceAtTheCurrentVersionsDeadline(
      int newDelayMillis, boolean isResubmittedFirst, String expectedState) {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("timer 100 5000", false);
    fixture.send(1, "k", "append a; $version; timer 1 900000");
    module.deployBinary(ScriptedGuests.WITHOUT_ON_TIMER, false);
    fixture.advanceMillis(4_000);
    fixture.send(1, "k", "append b");
    fixture.advanceMillis(6_000);
    module.deployBinary("timer 100 " + newDelayMillis, false);
    var resubmission =
        new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false);

    if (isResubmittedFirst) {
      fixture.call(resubmission);
    }
    rebuildInstance("k");
    assertThat(fixture.listDeadLetters()).isEmpty();
    rebuildInstance("k");
    fixture.advanceMillis(60_000);

    assertThat(fixture.getState("k")).isEqualTo(expectedState);
  }

  @Test
  void trappedTimerThatAnotherTimerSetRunsOnce() {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("timer 199 5000", false);
    fixture.send(1, "k", "append a; $version");
    fixture.runFor(5_100);
    module.deployBinary(ScriptedGuests.WITHOUT_ON_TIMER, false);
    fixture.advanceMillis(6_000);
    module.deployBinary("timer 199 2000", false);
    fixture.call(new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false));

    assertThat(rebuildInstance("k").after().state()).asString(UTF_8).isEqualTo("aT");
  }

  @Test
  void firesAnEarlierTimerWithTheIdOfOneThatTrapped() {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("timer 100 5000", false);
    fixture.send(1, "k", "append a; $version");
    fixture.advanceMillis(4_000);
    fixture.send(1, "k", "append b; $version");
    module.deployBinary(ScriptedGuests.WITHOUT_ON_TIMER, false);
    fixture.advanceMillis(6_000);
    module.deployBinary("timer 100 3000", false);

    assertThat(rebuildInstance("k").after().state()).asString(UTF_8).isEqualTo("aTbT");
  }

  @Test
  void removesTheDeadLetterOfATimerThatTheCopyHasFiredAndThatTrapsMeanwhile() {
    ModuleFixture module = new ModuleFixture(fixture);
    module.deployBinary("size 65536; timer 100 5000", false);
    fixture.send(1, "k", "append a; $version");
    fixture.advanceMillis(4_000);
    module.deployBinary("timer 100 3000", false);
    fixture.replica.isHistoryPaused = true;
    RebuildClient client = startRebuild("k");

    fixture.advanceMillis(2_000);
    fixture.replica.isHistoryPaused = false;

    Rebuilt rebuilt = (Rebuilt) client.readAllPages().getFirst();
    assertThat(rebuilt.removedDeadLetterCount()).isOne();
    assertThat(rebuilt.after().state()).asString(UTF_8).isEqualTo("aT");
    assertThat(fixture.listDeadLetters()).isEmpty();
  }

  @Test
  void skipsAnyNumberOfTimersThatStillTrap() {
    Map<String, Integer> roundCountsByKey = Map.of("a", 1_100, "b", 1_100, "c", 2_100, "d", 1);
    String script =
        IntStream.rangeClosed(1, 16)
            .mapToObj(id -> "; timer -" + id + " 1")
            .collect(joining("", "size 1", ""));
    for (int round = 0; round < 2_100; round++) {
      for (String key : List.of("a", "b", "c", "d")) {
        if (round < roundCountsByKey.get(key)) {
          fixture.send(1, key, script);
        }
      }
      while (fixture.getUsage().timerCount() > 0) {
        fixture.advanceMillis(5);
      }
    }

    assertThat(new RebuildClient(null, true).readAllPages())
        .<Object>map(
            result ->
                result instanceof Rebuilt rebuilt
                    ? rebuilt.skippedCount()
                    : ((NotRebuilt) result).failure().code())
        .containsExactly(17_600L, 17_600L, 33_600L, 16L);
  }

  @Test
  void derivesDistinctAndRepeatableRandomValuesWhereNoneWereRecorded() {
    fixture.send(1, "k", "append ,; $version");
    fixture.send(1, "k", "append ,; $version");
    deployVersion("random");

    rebuildInstance("k");

    assertThat(fixture.getState("k").split(",", -1)).hasSize(3).doesNotHaveDuplicates();
    assertThat(rebuildInstance("k").isChanged()).isFalse();
  }

  @Test
  void keepsAMessageThatRunsInTheTurnOfTheReplacement() {
    for (int turnCount = 0; turnCount < 6; turnCount++) {
      String key = "k" + turnCount;
      fixture.send(1, key, "append a");
      RebuildClient client = new RebuildClient(key, false);
      fixture.runTurns(turnCount);

      fixture.send(1, key, "append b");

      assertThat(client.readAllPages()).singleElement().isInstanceOf(Rebuilt.class);
      assertThat(fixture.getState(key)).isEqualTo("ab");
    }
  }

  /** The larger count overflows the buffer of new entries. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6_000})
  void keepsTheMessagesThatArriveMeanwhile(int messageCount) {
    deployVersion("append x");
    fixture.send(1, "k", "$version; burn 1000000");
    deployVersion("append y");
    RebuildClient client = startRebuild("k");

    for (int index = 0; index < messageCount; index++) {
      fixture.submit(1, "k", "$version");
    }
    Rebuilt rebuilt = (Rebuilt) client.readAllPages().getFirst();
    fixture.send(1, "k", "append .");

    assertThat(rebuilt.inputCount()).isEqualTo(1 + messageCount);
    assertThat(fixture.getState("k")).isEqualTo("y".repeat(1 + messageCount) + ".");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reset", "delete", "recreate", "put"})
  void abortsIfTheInstanceIsReplacedMeanwhile(String change) {
    fixture.send(1, "k", "append old");
    fixture.replica.isHistoryPaused = true;
    RebuildClient client = startRebuild("k");

    if (change.equals("put")) {
      putState("k", "");
    } else {
      fixture.call(
          new ChangeInstance(
              1, "m", "k", change.equals("reset") ? Change.RESET : Change.DELETE, null));
    }
    if (change.equals("recreate")) {
      fixture.send(1, "k", "timer 1 60000");
    }
    fixture.replica.isHistoryPaused = false;

    assertThat(awaitFailure(client).code()).isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getUsage().stateBytes()).isZero();
  }

  @Test
  void usesNoInputFromBeforeAnErasure() {
    fixture.send(1, "k", "append secret");
    fixture.replica.isHistoryPaused = true;
    RebuildClient client = startRebuild("k");

    fixture.call(new EraseKey(1, "k"));
    fixture.send(1, "k", "append new");
    fixture.replica.isHistoryPaused = false;

    assertThat(awaitFailure(client).code()).isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(rebuildInstance("k").after().state()).asString(UTF_8).isEqualTo("new");
  }

  @Test
  void abortsIfTheModuleIsReplacedMeanwhile() {
    fixture.send(1, "k", "append a");
    RebuildClient client = startRebuild("k");

    deployVersion("append U");

    assertThat(fixture.awaitFailure(client.requestId).code())
        .isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getState("k")).isEqualTo("aU");
  }

  @Test
  void refusesIfTheCurrentVersionTrapsOrTheStateExceedsItsQuota() {
    fixture.send(1, "k", "append a; $version");
    deployVersion("trap unparsable");
    assertThat(awaitFailure(new RebuildClient("k", false)).toString())
        .contains("CALLBACK_TRAPPED", "version 2", "unparsable");

    deployVersion("append larger");
    setQuota(Quotas.Kind.STATE_BYTES, 1);

    assertThat(getRefusal("k")).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThat(fixture.getUsage().stateBytes()).isEqualTo(1);
    assertThat(fixture.awaitFailure(new RebuildClient("absent", false).requestId).code())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "expired-meanwhile", "damaged", "lost-inputs"})
  void refusesOnlyTheInstancesWithAGap(String gap) {
    fixture.send(1, "a", "append 1");
    fixture.send(1, "a", "append 2");
    long gapIndex = fixture.replica.getAppliedIndex();
    fixture.send(1, "a", "append 3");
    fixture.send(1, "b", "append 4");
    fixture.flush();
    fixture.replica.lacksInputs = _ -> true;
    RebuildClient client =
        gap.equals("expired-meanwhile") ? startRebuild(null) : new RebuildClient(null, false);

    switch (gap) {
      case "damaged" -> fixture.replica.damagedIndex = gapIndex;
      case "lost-inputs" -> fixture.replica.lostInputsIndex = gapIndex;
      default -> fixture.replica.historyStartIndex = gapIndex;
    }

    assertThat(awaitFailure(client).code())
        .isEqualTo(gap.equals("damaged") ? ErrorCode.HISTORY_DAMAGED : ErrorCode.HISTORY_EXPIRED);
    assertThat(client.results.getLast()).isInstanceOf(Rebuilt.class);
    assertThat(List.of("a", "b")).map(fixture::getState).containsExactly("123", "4");
  }

  @Test
  void refusalAfterAFailoverDoesNotDenyAnEarlierLeadersRebuild() {
    fixture.send(1, "k", "append a");
    RebuildClient client = new RebuildClient("k", false);
    fixture.await(client.requestId);
    fixture.restart();
    fixture.replica.historyStartIndex = fixture.replica.getAppliedIndex();

    client.requestId = fixture.submitCall(client.request);

    assertThat(awaitFailure(client).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  /** The states outgrow a batch. A page is lost, and later the leader changes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 64 << 20})
  void rebuildsEveryInstanceOnceAcrossBatchesRetriesAndFailovers(long memoryBudgetBytes) {
    fixture = new PartitionFixture(memoryBudgetBytes);
    List<String> keys = IntStream.range(100, 400).mapToObj(String::valueOf).toList();
    keys.forEach(key -> fixture.send(1, key, "append " + key + "; $version"));
    fixture.replica.lacksInputs = index -> index % 3 == 0;
    deployVersion("size 60000");

    RebuildClient client = new RebuildClient(null, false);
    fixture.await(client.requestId);
    client.requestId = fixture.submitCall(client.request);
    client.readPage();
    fixture.restart();
    client.requestId = fixture.submitCall(client.request);

    assertThat(client.readAllPages())
        .map(Rebuilt.class::cast)
        .allMatch(Rebuilt::isChanged)
        .map(rebuilt -> rebuilt.after().key())
        .isEqualTo(keys);
    keys.forEach(key -> assertThat(fixture.getState(key)).startsWith(key).hasSize(60_000));
  }

  @Test
  void tenantWaitsForItsShareOfMemoryUntilAnAbandonedRebuildExpires() {
    List.of("a", "b", "c").forEach(key -> fixture.send(1, key, "size 60000"));
    fixture.await(new RebuildClient(null, true).requestId);

    RebuildClient waiting = startRebuild("a");
    fixture.advanceMillis(1_000);
    assertThat(waiting.readPage()).isTrue();
    assertThat(waiting.results).isEmpty();

    fixture.advanceMillis(30_000);
    assertThat(waiting.readAllPages()).singleElement().isInstanceOf(Rebuilt.class);
  }
}
