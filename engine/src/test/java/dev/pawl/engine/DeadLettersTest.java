package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.values.ChangeId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadLettersTest {
  private static final ResubmitDeadLetter RESUBMIT_FIRST = new ResubmitDeadLetter(1, 1, false);

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void resubmissionThatTrapsAgainFailsAndNamesTheNewDeadLetter() {
    fixture.send(1, "k", "trap always");

    assertThat(fixture.getOutcome(fixture.await(fixture.submitCall(RESUBMIT_FIRST))))
        .isEqualTo(
            "CALLBACK_TRAPPED: dead letter 1-1 trapped again, and now has id 1-2; the list of dead letters shows the reason");
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::getId).containsExactly("1-2");
  }

  /** A client takes NOT_FOUND to mean that the dead letter is gone. */
  @Test
  void deadLetterOfRemovedModuleIsRefusedAndRemains() {
    fixture.send(1, "k", "trap no");
    fixture.changeCatalog(catalog -> catalog.removeModules(1));

    assertThat(fixture.getError(RESUBMIT_FIRST)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::getId).containsExactly("1-1");
  }

  @Test
  void timerOfVersionWithoutOnTimerBecomesADeadLetterThatALaterVersionRuns() {
    fixture.send(1, "k", "append a; timer 7 10");
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, ScriptedGuests.WITHOUT_ON_TIMER));
    fixture.advanceMillis(10);

    DeadLetter letter = fixture.listDeadLetters().getFirst();
    assertThat(letter.argument()).isEqualTo(7);
    assertThat(letter.reason()).isEqualTo("module version 2 does not export on_timer");
    assertThat(fixture.getError(RESUBMIT_FIRST)).isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();

    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "append b"));
    fixture.call(new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false));
    assertThat(fixture.readOutputs()).containsExactly("timer7");
    assertThat(fixture.listDeadLetters()).isEmpty();
  }

  @Test
  void timerOfResetModuleDoesNotFireOnTheNewModule() {
    fixture.send(1, "k", "timer -1 10");
    fixture.advanceMillis(10);
    fixture.flush();
    fixture.restart();
    fixture.changeCatalog(catalog -> catalog.resetModule(1));

    assertThat(fixture.getError(RESUBMIT_FIRST)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::getId).containsExactly("1-1");
  }

  /** The dead letter is from version 1 of the module with id 1. */
  @ParameterizedTest
  @CsvSource({
    "removed, 1, 0, INVALID_ARGUMENT",
    "removed and then reset, 2, 50, INVALID_ARGUMENT",
    "reset, 2, 1, CALLBACK_TRAPPED"
  })
  void messageRunsAfterAResetButNotInANamesake(
      String change, int firstNumber, int firstId, ErrorCode expectedCode) {
    fixture.send(1, "k", "trap always");
    Version first = new Version(firstNumber, "log x", 0, 0, firstNumber, 0, 0, 0, false);
    fixture.changeCatalog(
        catalog ->
            catalog.setModule(1, new ModuleDefinition(51, "m", List.of(first), null, firstId)));

    assertThat(fixture.getError(RESUBMIT_FIRST)).as(change).isEqualTo(expectedCode);
  }

  @Test
  void messageRunsInAModuleThatWasResetBeforeClusterVersion3() {
    fixture.send(1, "k", "trap always");
    List<Version> deployed = List.of(new Version(1, "log x", 0, 0, 1, 0, 0, 0, false));
    fixture.changeCatalog(catalog -> catalog.setModule(1, new ModuleDefinition(50, "m", deployed)));
    // Such a reset records no first id, so the catalog is the same as if the module was never
    // removed.
    List<Version> versions = List.of(new Version(2, "log x", 0, 0, 2, 0, 0, 0, false));
    fixture.changeCatalog(catalog -> catalog.setModule(1, new ModuleDefinition(51, "m", versions)));

    assertThat(fixture.getError(RESUBMIT_FIRST)).isEqualTo(ErrorCode.CALLBACK_TRAPPED);
  }

  @Test
  void storedResultOfAResubmissionOmitsTheTrapsReason() {
    fixture.send(1, "k", "trap secret");
    ChangeId changeId = fixture.call(new BeginPartitionChange());
    Failure expected = fixture.awaitFailure(fixture.submitChange(RESUBMIT_FIRST, changeId));

    fixture.call(new ResubmitDeadLetter(1, 2, true));
    fixture.flush();
    fixture.restart();

    assertThat(fixture.awaitFailure(fixture.submitChange(RESUBMIT_FIRST, changeId)))
        .isEqualTo(expected);
    assertThat(fixture.replica.rows.values())
        .noneMatch(row -> new String(row, UTF_8).contains("secret"));
  }

  @Test
  void concurrentRequestsRemoveAStoredDeadLetterOnce() {
    fixture.send(1, "k", "trap first");
    fixture.send(1, "k", "trap second");
    fixture.flush();
    fixture.restart();

    ResubmitDeadLetter discard = new ResubmitDeadLetter(1, 1, true);
    ChangeId firstChangeId = fixture.call(new BeginPartitionChange());
    ChangeId secondChangeId = fixture.call(new BeginPartitionChange());
    long firstId = fixture.submitChange(discard, firstChangeId);
    long secondId = fixture.submitChange(discard, secondChangeId);
    fixture.getReply(firstId, discard);

    assertThat(fixture.getOutcome(fixture.await(secondId))).startsWith("UNAVAILABLE");
    assertThat(fixture.getError(discard)).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.getUsage().deadLetterCount()).isOne();
  }
}
