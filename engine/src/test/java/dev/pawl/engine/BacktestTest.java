package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.NewTrap;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.SkippedInstance;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the comparison of code that is not deployed with a module's history. */
class BacktestTest {
  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);
  private long sinceMillis;
  private long lastCodeId;

  /** A client's backtest, whose requests a test can interleave with other events. */
  private final class BacktestClient {
    final List<String> findings = new ArrayList<>();
    final CandidateCode code;
    BacktestCounts counts = BacktestCounts.ZERO;
    BacktestModule request =
        new BacktestModule(
            1, "m", PartitionRequest.UNCHECKED, sinceMillis, ++lastCodeId, null, Bytes.EMPTY);

    BacktestClient(String script, byte... layouts) {
      code = new CandidateCode(script.getBytes(UTF_8), layouts);
    }

    /** Returns whether there is another page. */
    boolean readPage() {
      long requestId = fixture.submitCall(request);
      while (!fixture.isAnswered(requestId)) {
        fixture.pauseMillis(1);
      }
      BacktestPage page = fixture.getReply(requestId, request);
      page.findings().forEach(finding -> findings.add(formatFinding(finding)));
      counts = counts.add(page.counts());
      request = request.createNext(page, code);
      return page.nextPageToken().length > 0;
    }

    BacktestClient readAllPages() {
      while (readPage()) {
        fixture.runTurns(1);
      }
      return this;
    }
  }

  private static String formatFinding(BacktestFinding finding) {
    return finding.key()
        + switch (finding) {
          case OutputDifference it ->
              (it.isAdded() ? " +" : " -")
                  + new String(it.payload(), UTF_8)
                  + (it.destination() == null
                      ? ""
                      : " to " + it.destination().stream() + "/" + it.destination().key());
          case NewTrap it -> " traps: " + it.reason();
          case SkippedInstance it -> " skipped: " + it.failure().code();
        };
  }

  @BeforeEach
  void deployModule() {
    module.deployDeclared("log deployed", false, null);
    markStartTime();
  }

  private void markStartTime() {
    fixture.advanceMillis(10);
    sinceMillis = fixture.epochMillis;
  }

  private BacktestClient runBacktest(String script, byte... layouts) {
    return new BacktestClient(script, layouts).readAllPages();
  }

  private void putState(String key, String state) {
    fixture.call(
        new PutInstances(1, "m", List.of(new InstanceState(key, state.getBytes(UTF_8))), null));
  }

  private static String createText(SplittableRandom random, int length) {
    return random
        .ints(length, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  /** Every message emits a hash of the state, so a wrong starting state is a difference. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void deployedCodeFindsNoDifferenceFromAnyTime(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    fixture.replica.lacksInputs = index -> index % 3 == 0;
    List<Long> startTimes = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      String key = "k" + random.nextInt(4);
      switch (random.nextInt(14)) {
        case 0 -> putState(key, createText(random, random.nextInt(1, 400)));
        case 1, 2 -> {
          fixture.send(1, key, "append x");
          Change change = random.nextBoolean() ? Change.RESET : Change.DELETE;
          fixture.call(new ChangeInstance(1, "m", key, change, null));
        }
        case 3 -> fixture.send(1, key, "hash; size 1500; write 0 " + createText(random, 1500));
        case 4 -> fixture.send(1, key, "hash; size " + random.nextInt(2) * random.nextInt(600));
        case 5 -> fixture.send(1, key, "timer 100 " + random.nextInt(40) + "; timer -1 5; hash");
        case 6 -> fixture.send(1, key, "append lost; trap dead");
        case 7 -> fixture.send(1, key, "random; hash; send s other hash");
        case 8 -> {
          fixture.send(1, key, "append x");
          module.rebuildInstance(key);
        }
        case 9, 10 -> fixture.send(1, key, "prepend " + createText(random, 300) + "; hash");
        default -> {
          fixture.send(1, key, "append 1234");
          IntStream.range(0, 3).forEach(index -> fixture.submit(1, key, "write 0 " + index));
          fixture.send(1, key, "hash");
        }
      }
      if (step % 25 == 0) {
        markStartTime();
        startTimes.add(sinceMillis);
      }
    }
    fixture.flush();
    fixture.restart();

    for (long startMillis : startTimes) {
      sinceMillis = startMillis;
      BacktestClient backtest = runBacktest("log deployed");
      assertThat(backtest.findings).isEmpty();
      assertThat(backtest.counts.unchangedOutputCount()).isPositive();
      assertThat(backtest.counts.trapCount()).isEqualTo(backtest.counts.recordedTrapCount());
    }
  }

  @Test
  void listsEachDifferenceSinceTheTimeAndChangesNothing() {
    module.deployDeclared("emit alert; send s b log", false, null);
    fixture.send(1, "idle", "$version; append old");
    fixture.send(1, "a", "append old");
    markStartTime();
    fixture.send(1, "a", "emit same; $version");
    fixture.send(1, "stateless", "$version");
    fixture.advanceMillis(100);
    List<String> outputs = fixture.readOutputs();

    BacktestClient backtest = runBacktest("append new; emit changed; send s c log");

    assertThat(backtest.findings)
        .containsExactly(
            "a -alert",
            "a -log to s/b",
            "a +changed",
            "a +log to s/c",
            "stateless -alert",
            "stateless -log to s/b",
            "stateless +changed",
            "stateless +log to s/c");
    assertThat(backtest.counts)
        .extracting(
            BacktestCounts::addedOutputCount,
            BacktestCounts::removedOutputCount,
            BacktestCounts::unchangedOutputCount)
        .containsExactly(4L, 4L, 1L);
    fixture.advanceMillis(100);
    assertThat(fixture.readOutputs()).isEqualTo(outputs);
    assertThat(fixture.getState("a")).isEqualTo("old");
  }

  @Test
  void reportsNewTrapsAndAppliesAResubmittedInputOnce() {
    module.deployDeclared("trap bug", false, null);
    fixture.send(1, "k", "$version; emit once");
    module.deployDeclared("log fixed", false, null);
    fixture.call(new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false));

    assertThat(runBacktest("log fixed").findings).containsExactly("k +once", "k -once");
    BacktestClient trapping = runBacktest("send nowhere k log");
    assertThat(trapping.findings).hasSize(2).first().asString().contains("traps", "nowhere");
    assertThat(trapping.counts)
        .extracting(BacktestCounts::trapCount, BacktestCounts::recordedTrapCount)
        .containsExactly(2L, 1L);
  }

  @Test
  void firesTheTimersOfTheTestedCodeUntilTheEnd() {
    module.deployDeclared("timer 1 100", false, null);
    fixture.send(1, "k", "timer 7 500");
    markStartTime();
    fixture.send(1, "k", "$version");
    fixture.advanceMillis(3_000);

    assertThat(runBacktest("timer 2 2000; timer 3 60000").findings)
        .containsExactly("k -timer1", "k +timer2");
    assertThat(runBacktest("cancel 7; timer 1 100").findings).containsExactly("k -timer7");
  }

  @Test
  void convertsTheLayoutsThatTheCodeTakesAndReportsTheOthers() {
    fixture.send(1, "k", "append a");
    markStartTime();
    module.deployDeclared("append $previous; hash", true, new StateVersions(2, 1));
    fixture.send(1, "k", "hash");

    assertThat(runBacktest("append $previous; hash", (byte) 2, (byte) 1).findings).isEmpty();
    assertThat(runBacktest("append other; hash", (byte) 3, (byte) 1).findings).hasSize(4);
    assertThat(runBacktest("$trap bug", (byte) 2, (byte) 1).findings)
        .endsWith("k skipped: CALLBACK_TRAPPED");
    BacktestClient refusing = runBacktest("log", (byte) 3, (byte) 2);
    assertThat(refusing.findings).containsExactly("k skipped: GENERATION_MISMATCH");
    assertThat(refusing.counts)
        .extracting(BacktestCounts::instanceCount, BacktestCounts::skippedInstanceCount)
        .containsExactly(0L, 1L);
  }

  @Test
  void givesAnEarlierFileTheLayoutThatItHad() {
    fixture.send(1, "k", "append a; hash");
    module.deployDeclared("append U", true, new StateVersions(2, 1));
    fixture.send(1, "k", "append b");
    markStartTime();
    fixture.send(1, "k", "hash");

    assertThat(runBacktest("log deployed").findings)
        .containsExactly("k skipped: GENERATION_MISMATCH");
    assertThat(runBacktest("log new").findings).isEmpty();
  }

  @Test
  void givesAnUndeclaredFileTheLayoutFromBeforeARunningRollout() {
    fixture.send(1, "k", "append a");
    markStartTime();
    fixture.send(1, "k", "hash");
    module.deployDeclared("append U", true, new StateVersions(2, 1));
    module.setRollout(new Rollout(2, 1, 1, Rollout.State.RUNNING, null));

    assertThat(runBacktest("log new").findings).isEmpty();
  }

  @Test
  void findsNoDifferenceAfterADestinationIsRemovedOrCreatedAgain() {
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.NEXT_STREAM_ID));
    module.deployDeclared("send next a log", false, null);
    fixture.send(1, "k", "append a; $version");
    fixture.runTurns(10);
    fixture.changeCatalog(catalog -> catalog.removeStream(FakeCatalog.NEXT_STREAM_ID));

    assertThat(runBacktest("send next a log").findings).isEmpty();
    assertThat(module.rebuildInstance("k")).isInstanceOf(Rebuilt.class);
    // The name of the removed stream is not known, so any other may be the same one.
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.LAST_STREAM_ID));
    assertThat(runBacktest("send last a log").findings).isEmpty();
    assertThat(runBacktest("send last b log").findings).hasSize(2);
  }

  @Test
  void reportsASkippedInstanceOnceThroughNewLeaders() {
    List.of("a", "b").forEach(key -> fixture.send(1, key, "append a"));
    markStartTime();
    fixture.call(new ChangeInstance(1, "m", "b", Change.DELETE, null));
    fixture.send(1, "a", "append a");
    IntStream.range(0, 6).forEach(_ -> fixture.send(1, "b", "$version"));
    BacktestClient backtest = new BacktestClient("$trap bug; burn 90000000", (byte) 2, (byte) 1);
    while (backtest.findings.isEmpty()) {
      assertThat(backtest.readPage()).isTrue();
    }

    fixture.restart();

    assertThat(backtest.readAllPages().findings).containsOnlyOnce("a skipped: CALLBACK_TRAPPED");
    assertThat(backtest.counts.skippedInstanceCount()).isOne();
  }

  @Test
  void reportsEachInstanceThatCannotBeUndone() {
    SplittableRandom random = new SplittableRandom(1);
    List.of("whole", "plain", "put", "input")
        .forEach(key -> fixture.send(1, key, "size 1500; write 0 " + createText(random, 1500)));
    fixture.send(1, "plain", "append a");
    fixture.replica.historyStartIndex = fixture.replica.log.size();
    markStartTime();
    fixture.send(1, "whole", "write 0 " + createText(random, 1500));
    fixture.send(1, "plain", "hash");
    fixture.send(1, "input", "hash");
    long lostIndex = fixture.replica.log.size();
    fixture.replica.lacksInputs = index -> index == lostIndex;
    fixture.replica.lostInputsIndex = lostIndex;
    fixture.send(1, "put", "hash");
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));
    putState("put", "new");
    assertThatThrownBy(() -> runBacktest("log")).hasMessageContaining("cluster version 4");
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(4));

    BacktestClient backtest = runBacktest("log deployed");

    assertThat(backtest.findings)
        .containsExactly(
            "input skipped: HISTORY_EXPIRED",
            "put skipped: HISTORY_EXPIRED",
            "whole skipped: HISTORY_EXPIRED");
    assertThat(backtest.counts)
        .extracting(BacktestCounts::instanceCount, BacktestCounts::skippedInstanceCount)
        .containsExactly(1L, 3L);
  }

  @Test
  void refusesATimeBeforeARestore() {
    fixture.advanceMillis(5_000);
    fixture.changeCatalog(catalog -> catalog.finishRestore(1, fixture.epochMillis));
    fixture.advanceMillis(1_000);

    assertThatThrownBy(() -> runBacktest("log")).hasMessageContaining("restored from a backup");
    assertThatThrownBy(
            () ->
                fixture.call(new RebuildInstances(1, "m", null, true).withSinceMillis(sinceMillis)))
        .hasMessageContaining("restored from a backup");
    markStartTime();
    fixture.send(1, "k", "append a");
    assertThat(runBacktest("log").counts.inputCount()).isOne();
  }

  /** A reset continues the version numbers, and a deploy after a removal starts them again. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesATimeAtWhichTheModuleHadAnotherId(int firstNumber) {
    fixture.send(1, "k", "emit alert");
    fixture.advanceMillis(10);
    deployWithNewId("m", ModuleFixture.MODULE_ID + 1, firstNumber);
    fixture.send(1, "k", "emit alert");

    assertThatThrownBy(() -> runBacktest("log")).hasMessageContaining("an earlier module");
    assertThatThrownBy(() -> fixture.call(new ReplayInstance(1, "m", "", 1, true, 1)))
        .hasMessageContaining("reset of its states");
    markStartTime();
    fixture.send(1, "k", "append a");
    assertThat(runBacktest("log").counts.inputCount()).isOne();
  }

  @Test
  void takesATimeBeforeANewModuleWhoseSiblingWasRemoved() {
    fixture.changeCatalog(catalog -> catalog.removeModules(1));
    deployWithNewId("sibling", ModuleFixture.MODULE_ID + 1, 1);
    fixture.send(1, "k", "append a");
    fixture.advanceMillis(10);
    ModuleDefinition added = deployWithNewId("m", ModuleFixture.MODULE_ID + 2, 1);
    fixture.send(1, "k", "append b");
    fixture.send(1, "k", "append c");
    fixture.changeCatalog(
        catalog -> {
          catalog.removeModules(1);
          catalog.setModule(1, added);
        });

    assertThat(runBacktest("log").counts.inputCount()).isEqualTo(2);
  }

  private ModuleDefinition deployWithNewId(String name, int moduleId, int firstNumber) {
    var version =
        new ModuleDefinition.Version(firstNumber, "log", 0, fixture.epochMillis, 1, 0, 0, 0, false);
    ModuleDefinition definition = new ModuleDefinition(moduleId, name, List.of(version));
    fixture.changeCatalog(catalog -> catalog.setModule(1, definition));
    return definition;
  }

  @Test
  void refusesATimeThatTheHistoryDoesNotReach() {
    fixture.send(1, "unknown", "emit alert");
    fixture.advanceMillis(10);
    fixture.send(1, "k", "emit alert");
    fixture.replica.historyStartIndex = fixture.replica.log.size();

    assertThatThrownBy(() -> runBacktest("log")).hasMessageContaining("history_start");
    fixture.replica.historyStartIndex = 1;
    fixture.replica.damagedIndex = fixture.replica.log.size() - 1L;
    assertThatThrownBy(() -> runBacktest("log")).hasMessageContaining("damaged");
  }

  @Test
  void showsNothingOfAKeyFromBeforeItsErasure() {
    module.deployDeclared("emit secret", false, null);
    for (String key : List.of("deleted", "existing", "returning", "stateless")) {
      fixture.send(1, key, key.equals("stateless") ? "$version" : "append a; $version");
      if (key.equals("deleted")) {
        fixture.call(new ChangeInstance(1, "m", key, Change.DELETE, null));
      }
      fixture.call(new EraseKey(1, key));
    }
    fixture.send(1, "returning", "hash; $version");

    BacktestClient backtest = runBacktest("log");

    assertThat(backtest.findings).containsExactly("returning -secret");
    assertThat(backtest.counts.instanceCount()).isOne();
  }

  @Test
  void dropsAKeyThatIsErasedDuringTheBacktest() {
    fixture.send(1, "a", "$version");
    fixture.send(1, "z", "$version");
    BacktestClient backtest = new BacktestClient("zeros 200000; emit last");
    while (backtest.findings.isEmpty()) {
      backtest.readPage();
    }

    fixture.call(new EraseKey(1, "z"));

    assertThat(backtest.readAllPages().findings).hasSize(2).endsWith("a +last");
  }

  /** The findings exceed a batch, as does the first key's alone. */
  @Test
  void namesEveryDifferenceOnceThroughLostPagesAndNewLeaders() {
    List<String> expected = new ArrayList<>();
    String padding = "x".repeat(60_000);
    for (int index = 0; index < 260; index++) {
      String key = index % 2 == 0 ? "a" : "k" + index % 7;
      fixture.send(1, key, "append " + index + "; $version " + index);
      expected.add(key + " +" + index);
    }
    BacktestClient backtest = new BacktestClient("emit " + padding + "; emit");

    for (int pageCount = 0; backtest.readPage(); pageCount++) {
      if (pageCount % 20 == 5) {
        fixture.restart();
        fixture.send(1, "late", "$version");
      } else if (pageCount % 20 == 15) {
        fixture.call(backtest.request);
      }
    }

    expected.sort((left, right) -> left.substring(0, 2).compareTo(right.substring(0, 2)));
    assertThat(backtest.findings.stream().filter(it -> !it.endsWith(padding))).isEqualTo(expected);
    assertThat(backtest.findings).hasSize(2 * 260);
    assertThat(backtest.counts)
        .extracting(BacktestCounts::instanceCount, BacktestCounts::addedOutputCount)
        .containsExactly(8L, 2 * 260L);
  }

  @Test
  void takesStatesThatExceedABatchInSeveral() {
    IntStream.range(0, 120).forEach(index -> fixture.send(1, "k" + index, "size 65000; append a"));
    markStartTime();
    IntStream.range(0, 120).forEach(index -> fixture.send(1, "k" + index, "hash; size 0"));

    BacktestClient backtest = runBacktest("log deployed");

    assertThat(backtest.findings).isEmpty();
    assertThat(backtest.counts.unchangedOutputCount()).isEqualTo(120);
  }
}
