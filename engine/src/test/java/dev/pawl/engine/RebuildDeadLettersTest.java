package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the repair of a deploy that trapped. */
@Tag("slow")
class RebuildDeadLettersTest {
  private static final String CORRECT_SCRIPT = "log correct";

  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);
  private long sinceMillis;

  @BeforeEach
  void deployTrappingVersion() {
    deployVersion(CORRECT_SCRIPT);
    fixture.send(1, "k", "append 1; $version");
    markStartTime();
    deployVersion("trap bug");
  }

  private void deployVersion(String script) {
    module.deployDeclared(script, false, null);
  }

  private void markStartTime() {
    fixture.advanceMillis(10);
    sinceMillis = fixture.epochMillis;
  }

  /** Leaves the state {@code 13} and a dead letter of the input 2, and deploys the fix. */
  private void trapSecondInput() {
    fixture.send(1, "k", "append 2; $version");
    fixture.send(1, "k", "append 3");
    deployVersion(CORRECT_SCRIPT);
  }

  private RebuildInstances createRequest(boolean isDryRun) {
    return new RebuildInstances(1, "m", "k", isDryRun).withSinceMillis(sinceMillis);
  }

  private RebuildResult rebuildInstance() {
    return module.readResults(createRequest(false)).getFirst();
  }

  private long rebuildAndCountRemovals() {
    return ((Rebuilt) rebuildInstance()).removedDeadLetterCount();
  }

  private Failure getRefusal() {
    return ((NotRebuilt) rebuildInstance()).failure();
  }

  private ResubmitDeadLetter selectFirstDeadLetter(boolean isDiscarded) {
    return new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), isDiscarded);
  }

  private void assertNoDeadLetterIsCharged() {
    assertThat(fixture.getUsage().deadLetterCount()).isZero();
    assertThat(fixture.getUsage().deadLetterBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesTrappedInputsInOrderAndRemovesOnlyTheirDeadLetters(boolean isStored) {
    fixture.send(1, "other", "append 2; $version");
    fixture.send(1, "k", "append lost; trap always");
    trapSecondInput();
    if (isStored) {
      fixture.flush();
      fixture.restart();
    }

    Rebuilt dryRun = (Rebuilt) module.readResults(createRequest(true)).getFirst();
    assertThat(dryRun.removedDeadLetterCount()).isOne();
    assertThat(fixture.listDeadLetters()).hasSize(3);
    assertThat((Rebuilt) rebuildInstance())
        .extracting(Rebuilt::inputCount, Rebuilt::skippedCount, Rebuilt::removedDeadLetterCount)
        .containsExactly(2L, 1L, 1L);
    fixture.restart();

    assertThat(fixture.getState("k")).isEqualTo("123");
    assertThat(fixture.listDeadLetters()).map(DeadLetter::reason).containsExactly("bug", "always");
    assertThat(rebuildAndCountRemovals()).isZero();
    assertThat(fixture.getState("k")).isEqualTo("123");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesAResubmittedOrDiscardedInputOnceWhereItArrived(boolean isDiscarded) {
    fixture.send(1, "k", "append 2; $version");
    assertThat(fixture.getError(selectFirstDeadLetter(false)))
        .isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    fixture.send(1, "k", "append 3");
    deployVersion(CORRECT_SCRIPT);
    fixture.call(selectFirstDeadLetter(isDiscarded));

    assertThat(rebuildAndCountRemovals()).isZero();

    assertThat(fixture.getState("k")).isEqualTo("123");
  }

  @Test
  void keepsAnEqualDeadLetterFromBeforeTheStart() {
    fixture.send(1, "k", "append 2; $version");
    markStartTime();
    trapSecondInput();

    assertThat(rebuildAndCountRemovals()).isOne();
    fixture.call(selectFirstDeadLetter(false));
    assertThat(rebuildAndCountRemovals()).isZero();

    assertThat(fixture.getState("k")).isEqualTo("1232");
  }

  @Test
  void refusesAVersionThatTrapsOnAnInputThatAnEarlierRebuildApplied() {
    trapSecondInput();
    rebuildInstance();
    deployVersion("trap again");

    assertThat(getRefusal().code()).isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    assertThat(fixture.getState("k")).isEqualTo("123");
  }

  /** The dead letter is in the store, so both requests read it over several turns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesADeadLetterOnceBesideAConcurrentRequest(boolean isDiscarded) {
    for (int turnCount = 0; turnCount < 12; turnCount++) {
      String expected = fixture.getState("k") + "23";
      markStartTime();
      deployVersion("trap bug");
      trapSecondInput();
      fixture.flush();
      fixture.restart();
      ResubmitDeadLetter resubmission = selectFirstDeadLetter(isDiscarded);
      ChangeId changeId = fixture.call(new BeginPartitionChange());
      RebuildInstances first = createRequest(false);
      RebuildInstances request = first.withPageToken(fixture.call(first).nextPageToken());
      long rebuildId = fixture.submitCall(request);

      fixture.runTurns(turnCount);
      boolean hasSucceeded =
          fixture.awaitFailure(fixture.submitChange(resubmission, changeId)) == null;
      Rebuilt rebuilt = (Rebuilt) fixture.getReply(rebuildId, request).results().getFirst();

      assertThat(rebuilt.removedDeadLetterCount()).isEqualTo(hasSucceeded ? 0 : 1);
      assertThat(fixture.getState("k")).isEqualTo(expected);
      assertNoDeadLetterIsCharged();
    }
  }

  @Test
  void reportsTheDeadLettersThatAnEarlierLeaderHasRemoved() {
    trapSecondInput();
    RebuildInstances first = createRequest(false);
    RebuildInstances request = first.withPageToken(fixture.call(first).nextPageToken());
    fixture.call(request);
    fixture.restart();

    Rebuilt repeated = (Rebuilt) fixture.call(request).results().getFirst();

    assertThat(repeated.removedDeadLetterCount()).isOne();
    assertThat(repeated.after().state()).asString(UTF_8).isEqualTo("123");
  }

  @Test
  void appliesNoDeadLetterBelowClusterVersion6() {
    trapSecondInput();
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(5));

    assertThat(getRefusal().message()).contains("cluster version 6");
    fixture.call(selectFirstDeadLetter(false));
    rebuildInstance();

    assertThat(fixture.getState("k")).isEqualTo("123");
  }

  @Test
  void removesNoDeadLetterForAClientThatCannotReportIt() {
    trapSecondInput();
    RebuildInstances request =
        new RebuildInstances(
            1,
            "m",
            "k",
            /* isDryRun= */ false,
            Bytes.EMPTY,
            ModuleFixture.MODULE_ID,
            RebuildConfig.UNSPECIFIED,
            sinceMillis,
            /* isHistoryCheck= */ false,
            /* reportsDeadLetters= */ false);

    assertThat(module.readResults(request).getFirst())
        .isInstanceOfSatisfying(
            NotRebuilt.class, it -> assertThat(it.failure().message()).contains("release 0.4.0"));
    assertThat(fixture.getState("k")).isEqualTo("13");
    fixture.call(selectFirstDeadLetter(false));
    module.readResults(request);

    assertThat(fixture.getState("k")).isEqualTo("123");
  }

  @Test
  void leavesTheDeadLettersOfAKeyThatGetsNoInstance() {
    fixture.send(1, "stateless", "emit alert; $version");
    deployVersion(CORRECT_SCRIPT);

    assertThat(module.rebuildInstances(sinceMillis)).isEmpty();

    assertThat(fixture.listDeadLetters()).hasSize(1);
  }

  /** Together, the first two keys' dead letters exceed a batch. */
  @Test
  void takesKeysWithManyDeadLettersInSeveralBatchesUpToTheLimit() {
    List<Integer> counts = List.of(65_536, 40_000, 65_537, 1);
    for (int index = 0; index < counts.size(); index++) {
      for (int count = 0; count < counts.get(index); count++) {
        fixture.submit(1, "k" + index, "size 1; log " + count + "; $version");
        fixture.runTurns(count % 500 == 0 ? 5 : 0);
      }
    }
    fixture.send(1, "k3", "size 1");
    deployVersion(CORRECT_SCRIPT);

    assertThat(module.rebuildInstances(sinceMillis))
        .<Object>map(
            result ->
                result instanceof Rebuilt rebuilt
                    ? rebuilt.removedDeadLetterCount()
                    : ((NotRebuilt) result).failure().code())
        .containsExactly(65_536L, 40_000L, ErrorCode.TOO_LARGE, 1L);
    assertThat(fixture.getUsage().deadLetterCount()).isEqualTo(65_537);
  }
}
