package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which dead letters of timers may run again. Timer 100 emits a T. */
class TimerResubmissionTest {
  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);

  private void trapTimers(List<String> keys) {
    module.deployDeclared(ScriptedGuests.WITHOUT_ON_TIMER, false, null);
    keys.forEach(key -> fixture.send(1, key, "append a; timer 1 900000; timer 100 10"));
    fixture.runFor(2_000);
    module.deployDeclared("log fixed", false, null);
  }

  private Failure resubmitDeadLetter(DeadLetter letter) {
    return fixture.awaitFailure(
        fixture.submitCall(new ResubmitDeadLetter(1, letter.sequence(), false)));
  }

  private void changeInstance(String change) {
    switch (change) {
      case "reset" -> fixture.call(new ChangeInstance(1, "m", "k", Change.RESET, null));
      case "delete" -> fixture.call(new ChangeInstance(1, "m", "k", Change.DELETE, null));
      case "put" ->
          fixture.call(
              new PutInstances(1, "m", List.of(new InstanceState("k", "p".getBytes(UTF_8))), null));
      default -> List.of(change.split(" / ", -1)).forEach(script -> fixture.send(1, "k", script));
    }
    fixture.runFor(100);
  }

  /** The first dead letter's scan covers that of {@code k}, before or after the change. */
  @ParameterizedTest
  @CsvSource({
    "timer 100 3600000, true",
    "timer 100 10, true",
    "timer 100 3600000 / cancel 100, true",
    "cancel 1; timer 100 3600000 / cancel 100; timer 2 3600000, true",
    "reset, true",
    "delete, true",
    "put, false",
    "append b; timer 1 800000; timer 2 10 / cancel 1, false"
  })
  void refusesOnlyATimerThatIsSuperseded(String change, boolean isRefused) {
    trapTimers(List.of("first", "k"));
    List<DeadLetter> letters = fixture.listDeadLetters();
    assertThat(resubmitDeadLetter(letters.getFirst())).isNull();
    changeInstance(change);
    List<String> outputs = fixture.readOutputs();

    if (isRefused) {
      assertThat(resubmitDeadLetter(letters.getLast()).message())
          .contains("timer 100 was set again");
    }
    fixture.flush();
    fixture.restart();

    assertThat(resubmitDeadLetter(letters.getLast()) != null).isEqualTo(isRefused);
    assertThat(fixture.readOutputs()).hasSize(outputs.size() + (isRefused ? 0 : 1));
    assertThat(fixture.listDeadLetters()).hasSize(isRefused ? 1 : 0);
  }

  @Test
  void runsOnlyTheLastOfTwoDeadLettersOfATimer() {
    trapTimers(List.of("k"));
    trapTimers(List.of("k"));

    assertThat(fixture.listDeadLetters())
        .map(letter -> resubmitDeadLetter(letter) == null)
        .containsExactly(false, true);
  }

  @Test
  void refusesAPendingTimerWithoutAHistory() {
    trapTimers(List.of("k", "silent"));
    fixture.send(1, "k", "timer 100 3600000");
    fixture.send(1, "other", "append a");
    fixture.replica.historyStartIndex = fixture.replica.log.size();

    assertThat(fixture.listDeadLetters())
        .map(letter -> resubmitDeadLetter(letter) == null)
        .containsExactly(false, true);
  }

  @Test
  @ExpectedFailure(value = "expired-supersession", message = "the refusal")
  void refusesATimerThatWasSetAgainBeforeTheHistoryStarts() {
    trapTimers(List.of("k"));
    changeInstance("timer 100 10");
    fixture.send(1, "other", "append a");
    fixture.replica.historyStartIndex = fixture.replica.log.size();

    assertThat(resubmitDeadLetter(fixture.listDeadLetters().getFirst()))
        .as("the refusal")
        .isNotNull();
  }

  @Test
  void readsTheOlderHistoryOnceForManyDeadLetters() {
    trapTimers(IntStream.range(0, 200).mapToObj(index -> "k" + index).toList());
    fixture.send(1, "other", "append a");
    long oldIndex = fixture.replica.log.size();
    fixture.send(1, "other", "append a");
    AtomicInteger readCount = new AtomicInteger();
    fixture.replica.lacksInputs = index -> index == oldIndex && readCount.incrementAndGet() < 0;

    assertThat(fixture.listDeadLetters())
        .hasSize(200)
        .allMatch(it -> resubmitDeadLetter(it) == null);

    assertThat(readCount).hasValue(1);
  }
}
