package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.Sources;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Applies and replays a log that release 0.1.0 wrote with {@link ScriptedGuests}, one entry per
 * line. The expected values are what that release answered.
 */
class Format1LogTest {
  private static final String STATE =
      "-6694205616817026618@1800000000000"
          + "\0".repeat(26)
          + "latev1-5845916307304747310@1800000000020";

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void applyLog() throws IOException {
    fixture.replica.log.clear();
    try (InputStream log = getClass().getResourceAsStream("format-1-log.base64")) {
      new String(log.readAllBytes(), UTF_8)
          .lines()
          .map(Base64.getDecoder()::decode)
          .forEach(fixture.replica.log::add);
    }
    fixture.catalog.replaceModule(1, "append $previous");
    fixture.restart();
  }

  @Test
  void restoresStatesOutputsAndDeadLettersWithTheirGenerations() {
    assertThat(fixture.getState("k")).isEqualTo(STATE);
    assertThat(fixture.getError(new GetInstance(1, "m", "deleted"))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.call(new ReadOutputs(1, null, 0, 0)).outputs())
        .extracting(output -> new String(output.payload(), UTF_8), Output::generation)
        .containsExactly(
            tuple("a", 3L),
            tuple("b", 3L),
            tuple("s", 11L),
            tuple("timer1", 3L),
            tuple("c", 33L),
            tuple("d", 37L));
    assertThat(fixture.listDeadLetters())
        .extracting(letter -> new String(letter.input(), UTF_8), DeadLetter::reason)
        .containsExactly(tuple("random; trap no", "no"), tuple("", "timer"));
    fixture.call(new ChangeInstance(1, "m", "k", Change.DELETE, 33L));
  }

  @Test
  void replaysHistoryThatContinuesInTheCurrentFormat() {
    fixture.await(
        fixture.submit(1, Sources.getEphemeralId(4), fixture.createEpoch(), 0, "k", "random"));
    fixture.restart();

    Replay replay = fixture.call(new ReplayInstance(1, "m", "k"));

    assertThat(replay.steps()).hasSize(10).allMatch(ReplayStep::isMatch);
    assertThat(replay.isFromCreation() && replay.isMatch()).isTrue();
    assertThat(replay.replayedState()).asString(UTF_8).startsWith(STATE).isNotEqualTo(STATE);
  }
}
