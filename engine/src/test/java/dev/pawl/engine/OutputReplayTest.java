package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.StepDetails;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks verbose replays, the search for an output's callback, and the logs of dead letters. */
class OutputReplayTest {
  private final PartitionFixture fixture = new PartitionFixture(64 << 20);

  private static ReplayInstance createRequest(long sequence) {
    return new ReplayInstance(1, "m", "", 1, /* isVerbose= */ true, sequence);
  }

  private List<Output> listOutputs(int streamId) {
    return fixture
        .call(new ReadOutputs(streamId, null, PartitionRequest.STORED_CURSOR, 0))
        .outputs();
  }

  @Test
  void findsTheCallbackOfEveryOutputAndDeadLetterThroughNewLeadersAndDeletes() {
    SplittableRandom random = new SplittableRandom(1);
    fixture.replica.lacksInputs = index -> index % 3 == 0;
    for (int step = 0; step < 120; step++) {
      String key = "k" + random.nextInt(3);
      switch (random.nextInt(9)) {
        case 0 -> fixture.send(2, key, "emit other; emit tenant");
        case 1 -> fixture.submit(1, key, "log " + step + "; trap " + step);
        case 2 -> fixture.submit(1, key, "hash; size 0");
        case 3 -> {
          fixture.send(1, key, "append x");
          fixture.call(new ChangeInstance(1, "m", key, Change.DELETE, null));
        }
        case 4 -> {
          fixture.pauseMillis(random.nextInt(3));
          fixture.restart();
        }
        default -> fixture.submit(1, key, "random; emit " + step + "; send s k9 log; hash");
      }
    }
    fixture.runTurns(5);

    assertThat(listOutputs(1)).hasSizeGreaterThan(50);
    for (Output output : listOutputs(1)) {
      Replay replay = fixture.call(createRequest(output.sequence()));
      assertThat(replay.isMatch()).isTrue();
      assertThat(replay.origin().key()).isEqualTo(output.key());
      assertThat(replay.steps().getFirst().details().outputs())
          .anyMatch(it -> Arrays.equals(it.payload(), output.payload()));
    }
    assertThat(fixture.listDeadLetters()).isNotEmpty();
    for (DeadLetter letter : fixture.listDeadLetters()) {
      Replay replay = fixture.call(createRequest(letter.sequence()));
      assertThat(replay.isMatch()).isTrue();
      assertThat(replay.steps().getFirst().trap()).isEqualTo(letter.reason());
    }
    assertThat(listOutputs(2))
        .isNotEmpty()
        .allMatch(it -> fixture.getError(createRequest(it.sequence())) == ErrorCode.NOT_FOUND);
  }

  /** All callbacks have one time, so each replay also applies the checkpoints before its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, -10})
  void showsTheStatesAroundCallbacksThatOverwriteTheWholeState(int growthBytes) {
    fixture.send(1, "k", "append initial");
    fixture.advanceMillis(10);
    List<String> states = new ArrayList<>(List.of("initial"));
    for (int step = 0; step < 4; step++) {
      String state = Character.toString('a' + step).repeat(2_000 + step * growthBytes);
      fixture.send(1, "k", "hash; size %d; write 0 %s".formatted(state.length(), state));
      states.add(state);
    }

    List<Replay> replays =
        listOutputs(1).stream().map(it -> fixture.call(createRequest(it.sequence()))).toList();

    assertThat(replays)
        .map(it -> new String(it.origin().previousState(), UTF_8))
        .isEqualTo(states.subList(0, 4));
    assertThat(replays)
        .map(it -> new String(it.storedState(), UTF_8))
        .isEqualTo(states.subList(1, 5));
    assertThat(replays).allMatch(Replay::isMatch);
  }

  @Test
  void findsNoOutputThatIsErasedExpiredOrYetToCome() {
    fixture.send(1, "expired", "emit a");
    fixture.advanceMillis(10);
    fixture.send(1, "other", "log");
    int historyStartIndex = fixture.replica.log.size();
    fixture.advanceMillis(10);
    fixture.send(1, "erased", "append secret; emit b");
    List<Output> outputs = listOutputs(1);
    assertThat(fixture.call(createRequest(outputs.getLast().sequence())).replayedState())
        .asString(UTF_8)
        .isEqualTo("secret");
    fixture.call(new EraseKey(1, "erased"));
    fixture.send(1, "erased", "append new");
    fixture.replica.historyStartIndex = historyStartIndex;

    assertThat(List.of(outputs.getFirst().sequence(), outputs.getLast().sequence(), 1L << 40))
        .map(sequence -> fixture.getError(createRequest(sequence)))
        .containsExactly(ErrorCode.HISTORY_EXPIRED, ErrorCode.NOT_FOUND, ErrorCode.NOT_FOUND);
  }

  @Test
  void verboseReplayShowsEachStepsStateTimersOutputsAndLogs() {
    fixture.send(1, "k", "append a; log first; emit out; send s other log; timer 1 60000");
    fixture.send(1, "k", "append b; cancel 1");

    List<StepDetails> steps =
        fixture.call(new ReplayInstance(1, "m", "k", 0, /* isVerbose= */ true, 0)).steps().stream()
            .map(PartitionRequest.ReplayStep::details)
            .toList();

    assertThat(steps).map(step -> new String(step.state(), UTF_8)).containsExactly("a", "ab");
    assertThat(steps).map(step -> step.timers().size()).containsExactly(1, 0);
    assertThat(steps).map(StepDetails::logLines).containsExactly(List.of("first"), List.of());
    assertThat(steps.getFirst().outputs())
        .map(output -> new String(output.payload(), UTF_8) + " " + output.destination())
        .containsExactly("out null", "log Destination[stream=s, key=other]");
  }

  @Test
  void deadLetterKeepsItsLastLogLinesFromClusterVersion4() {
    String script =
        IntStream.range(0, 200)
            .mapToObj(index -> "log " + index + "; ")
            .collect(Collectors.joining());
    fixture.send(1, "k", "append a; log earlier");
    fixture.send(1, "k", script + "trap dead");
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));
    fixture.send(1, "k", script + "trap dead");
    fixture.flush();
    fixture.restart();

    assertThat(fixture.listDeadLetters())
        .map(DeadLetter::logLines)
        .containsExactly(IntStream.range(184, 200).mapToObj(Integer::toString).toList(), List.of());
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }
}
