package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.changes.ChangeResults;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.ChangeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Attempts of a change to a partition that arrive twice, late, or at another leader. */
class RepeatedChangeTest {
  private static final ChangeInstance RESET = new ChangeInstance(1, "m", "k", Change.RESET, null);

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private final ChangeId changeId = fixture.call(new BeginPartitionChange());

  @ParameterizedTest
  @CsvSource({"RESET, false", "RESET, true", "DELETE, false", "DELETE, true"})
  void lateCopySucceedsAndKeepsLaterMessages(Change change, boolean isFlushed) {
    ChangeInstance request = new ChangeInstance(1, "m", "k", change, null);
    fixture.send(1, "k", "append a");
    assertThat(attempt(request)).isNull();
    fixture.send(1, "k", "append b");
    if (isFlushed) {
      fixture.flush();
    }
    fixture.restart();

    assertThat(attempt(request)).isNull();
    assertThat(fixture.getState("k")).isEqualTo("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredIdempotencyKeyStartsANewChange(boolean isFlushed) {
    var claim = new ClaimIdempotencyKey(1, Sources.getEphemeralId("nightly"), changeId.nonce());
    fixture.send(1, "k", "append a");
    assertThat(fixture.call(claim).isRepeat()).isFalse();
    assertThat(attempt(RESET)).isNull();
    fixture.send(1, "k", "append b");
    fixture.advanceMillis(Sources.MARK_RETENTION_MILLIS + 60_000);

    assertThat(fixture.call(claim).isRepeat()).isFalse();
    if (isFlushed) {
      fixture.flush();
    }
    fixture.restart();
    assertThat(attempt(RESET)).isNull();
    assertThat(fixture.getState("k")).isEmpty();

    fixture.rewindSource(Sources.NO_SEQUENCE);
    fixture.send(1, "k", "append c");
    assertThat(fixture.call(claim).isRepeat()).isTrue();
    assertThat(attempt(RESET)).isNull();
    assertThat(fixture.getState("k")).isEqualTo("c");
  }

  @Test
  void lateCopyOfARefusedChangeIsRefusedToo() {
    assertThat(attempt(RESET).code()).isEqualTo(ErrorCode.NOT_FOUND);
    fixture.send(1, "k", "append a");

    assertThat(attempt(RESET))
        .returns(ErrorCode.NOT_FOUND, Failure::code)
        .returns(true, Failure::isFinal);
    assertThat(fixture.getState("k")).isEqualTo("a");
  }

  @Test
  void copyThatArrivesWhileTheFirstWaitsDoesNotRun() {
    fixture.send(1, "k", "append a");
    fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
    long firstId = fixture.submitChange(RESET, changeId);

    assertThat(attempt(RESET).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    fixture.changeCatalog(catalog -> catalog.setHeld(1, false));
    assertThat(fixture.awaitFailure(firstId)).isNull();
    assertThat(attempt(RESET)).isNull();
  }

  @Test
  void retryOfAResubmissionThatTrappedDoesNotReportSuccess() {
    fixture.send(1, "k", "trap always");
    ResubmitDeadLetter resubmit = new ResubmitDeadLetter(1, 1, false);

    Failure first = attempt(resubmit);
    fixture.flush();
    fixture.restart();

    assertThat(first.code()).isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    assertThat(attempt(resubmit)).isEqualTo(first);
  }

  @Test
  void changeThatIsOlderThanEveryRememberedResultIsRefused() {
    fixture.send(1, "k", "append a");
    attempt(RESET);
    for (int index = 0; index < ChangeResults.MAX_COUNT; index++) {
      fixture.call(RESET);
    }
    fixture.send(1, "k", "append b");
    fixture.flush();
    fixture.restart();

    assertThat(attempt(RESET))
        .returns(ErrorCode.CHANGE_EXPIRED, Failure::code)
        .returns(false, Failure::isFinal);
    assertThat(fixture.getState("k")).isEqualTo("b");
  }

  /** The revision that the leader lacks may be the one that revokes the sender's token. */
  @Test
  void leaderThatIsBehindItsLogQueuesNoMessage() {
    fixture.changeCatalog(catalog -> catalog.setHeld(2, true));
    fixture.send(1, "k", "append a");
    fixture.engine.setDefinitions(new FakeCatalog());

    assertThat(fixture.getOutcome(fixture.submit(1, "k", "append b"))).startsWith("UNAVAILABLE");
  }

  private Failure attempt(PartitionRequest<?> request) {
    return fixture.awaitFailure(fixture.submitChange(request, changeId));
  }
}
