package dev.pawl.engine;

import static dev.pawl.engine.FakeCatalog.NEXT_STREAM_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.ReadLogs;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Limits;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
  private static final String KEY = "secret-key";

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void createNextStream() {
    fixture.changeCatalog(catalog -> catalog.resetModule(NEXT_STREAM_ID));
  }

  @Test
  void forwardedMessagesThatWaitForTheirTurnDoNotBringTheKeyBack() {
    Quotas.Limit rate = new Quotas.Limit(Quotas.Kind.MESSAGES_PER_SECOND, 30);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(rate))));
    fixture.send(
        NEXT_STREAM_ID, "sender", ("send s " + KEY + " append x;").repeat(250) + "log sent");
    fixture.runFor(100);

    // A client erases in each sending partition, and then in the key's own.
    for (int round = 0; round < 2; round++) {
      long erasure = fixture.submitCall(new EraseKey(1, KEY));
      while (!fixture.isAnswered(erasure)) {
        fixture.runFor(25);
      }
    }
    fixture.runFor(10_000);

    assertThat(fixture.getError(new GetInstance(1, "m", KEY))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyLeavesEveryInterfaceAndRow(boolean isStored) {
    fixture.changeCatalog(catalog -> catalog.addModule(1, "second"));
    assertThat(fixture.getError(new ChangeInstance(1, "m", KEY, Change.RESET, null)))
        .isEqualTo(ErrorCode.NOT_FOUND);
    fixture.sendSequenced(
        KEY, 7, "size 9000; append secret; timer 1 5000; emit secret; log secret");
    fixture.send(1, KEY, "trap secret");
    fixture.send(1, "other", "append a; emit b; log c");
    fixture.send(1, "other", "trap d");
    if (isStored) {
      fixture.call(new ChangeInstance(1, "m", KEY, Change.EVICT, null));
      fixture.flush();
    }
    long erasedMillis = fixture.epochMillis;

    fixture.call(new EraseKey(1, KEY));
    fixture.advanceMillis(6_000);

    assertThat(fixture.getError(new GetInstance(1, "second", KEY))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.getError(new ReplayInstance(1, "m", KEY))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.readOutputs()).containsExactly("b", "b");
    assertThat(fixture.listDeadLetters())
        .extracting(DeadLetter::key)
        .containsExactly("other", "other");
    assertThat(fixture.call(new ReadLogs(1)).lines())
        .extracting(LogLine::text)
        .containsExactly("c", "c");
    assertThat(fixture.getUsage().deadLetterCount()).isEqualTo(2);
    assertThat(fixture.getUsage().timerCount()).isZero();
    assertThat(fixture.sendSequenced(KEY, 7, "append again")).isEqualTo("DUPLICATE");
    assertThat(flushAndCheckRows()).isEqualTo(erasedMillis);
  }

  @Test
  void pendingErasureHidesOnlyEarlierDataAndOutlastsItsLeader() {
    for (int count = 0; count < 300; count++) {
      fixture.send(1, "other", "zeros 60000");
    }
    long cursor = fixture.call(new ReadOutputs(1, null, 0, 0)).lastSequence();
    fixture.send(1, KEY, "append secret; emit secret");
    fixture.flush();

    fixture.call(new EraseKey(1, KEY));
    fixture.send(1, KEY, "append new; emit new");
    fixture.flush();
    fixture.restart();

    assertThat(readOutputsAfter(cursor)).containsExactly("new");
    assertThat(fixture.call(new ReplayInstance(1, "m", KEY)).stepCount()).isEqualTo(1);
    long pendingBacklogBytes = fixture.getUsage().backlogBytes();
    fixture.runTurns(200);
    assertThat(fixture.getUsage().backlogBytes()).isLessThan(pendingBacklogBytes);
    assertThat(readOutputsAfter(cursor)).containsExactly("new");
  }

  @Test
  void deadLetterThatIsBeingResubmittedIsErasedOnce() {
    fixture.send(1, KEY, "trap secret");
    ResubmitDeadLetter resubmit =
        new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false);
    ChangeId erasureId = fixture.call(new BeginPartitionChange());
    ChangeId resubmissionId = fixture.call(new BeginPartitionChange());

    fixture.submitChange(new EraseKey(1, KEY), erasureId);
    long resubmission = fixture.submitChange(resubmit, resubmissionId);

    assertThat(fixture.awaitFailure(resubmission).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(fixture.getError(resubmit)).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.getUsage().deadLetterCount()).isZero();
  }

  @Test
  void lateCopyOfTheRequestErasesNothing() {
    ChangeId changeId = fixture.call(new BeginPartitionChange());
    fixture.await(fixture.submitChange(new EraseKey(1, KEY), changeId));
    fixture.send(1, KEY, "append new");

    assertThat(fixture.awaitFailure(fixture.submitChange(new EraseKey(1, KEY), changeId))).isNull();
    assertThat(fixture.getState(KEY)).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outboxLosesMessagesFromAndToTheKeyAndDeliversTheOthers(boolean restarts) {
    fixture.isForwardFrameLost = _ -> true;
    for (int index = 0; index < 6; index++) {
      fixture.send(1, KEY, "send next d emit secret");
      fixture.send(1, "other", "send next d emit " + index);
      fixture.send(1, "other", "send s " + KEY + " emit secret");
      fixture.send(1, KEY, "send next d emit secret");
      if (index == 2) {
        fixture.flush();
      }
    }

    fixture.call(new EraseKey(1, KEY));
    fixture.runTurns(20);
    if (restarts) {
      fixture.restart();
      flushAndCheckRows();
    }
    fixture.isForwardFrameLost = _ -> false;
    fixture.advanceMillis(5_000);

    assertThat(fixture.call(new ReadOutputs(PartitionRequest.ALL_STREAMS, null, 0, 0)).outputs())
        .map(output -> new String(output.payload(), UTF_8))
        .containsExactly("0", "1", "2", "3", "4", "5");
    assertThat(fixture.getUsage().backlogBytes()).isZero();
  }

  @Test
  void erasureThatNeverCommitsLosesNoForwardedMessage() {
    fixture.isForwardFrameLost = _ -> true;
    fixture.send(1, KEY, "send next d append a");
    fixture.send(1, "other", "send next d append b");
    ChangeId changeId = fixture.call(new BeginPartitionChange());
    fixture.replica.canCommit = false;
    fixture.submitChange(new EraseKey(1, KEY), changeId);
    List<String> frames = new ArrayList<>();
    fixture.isForwardFrameLost = frame -> frames.add(new String(frame, UTF_8));

    fixture.advanceMillis(5_000);

    assertThat(frames).isNotEmpty().allMatch(frame -> frame.contains("append a"));
  }

  @Test
  void deliveryOfAStoredMessageRequestsAPurgeThatKeepsHistory() {
    fixture.isForwardFrameLost = _ -> true;
    fixture.send(1, "other", "send next d log secret");
    fixture.flush();
    long storedMillis = fixture.epochMillis;
    fixture.isFlushEnabled = false;
    fixture.isForwardFrameLost = _ -> false;
    fixture.runFor(5_000);

    WriteBatch batch = fixture.beginFlush();

    assertThat(batch.getRowPurgeMillis()).isBetween(storedMillis, fixture.epochMillis);
    assertThat(batch.getPurgeMillis()).isEqualTo(WriteBatch.NO_PURGE);
  }

  @Test
  void removalOfAStreamRequestsAPurge() {
    fixture.send(1, KEY, "size 9000; append secret; timer 1 50000; emit secret");
    fixture.flush();
    long removedMillis = fixture.epochMillis;
    fixture.isFlushEnabled = false;
    fixture.changeCatalog(catalog -> catalog.removeStream(1));
    fixture.advanceMillis(2_000);

    assertThat(flushAndCheckRows()).isBetween(removedMillis, fixture.epochMillis);
  }

  @Test
  void erasureNeedsAnAdministratorOfTheTenantAndAValidKey() {
    assertThat(fixture.getError(new EraseKey(1, "k".repeat(Limits.MAX_KEY_BYTES + 1))))
        .isEqualTo(ErrorCode.TOO_LARGE);
    fixture.principal = new Principal(2, Principal.Role.ADMIN);
    assertThat(fixture.getError(new EraseKey(1, KEY))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  private List<String> readOutputsAfter(long cursor) {
    return fixture.call(new ReadOutputs(1, null, cursor, 0)).outputs().stream()
        .map(output -> new String(output.payload(), UTF_8))
        .toList();
  }

  /** Checks that no row has an erased text, and returns the time of the flush's purge. */
  private long flushAndCheckRows() {
    WriteBatch batch = fixture.beginFlush();
    fixture.finishFlush(batch);
    fixture.replica.rows.forEach(
        (key, value) ->
            assertThat(new String(key, UTF_8) + new String(value, UTF_8)).doesNotContain("secret"));
    return batch.getPurgeMillis();
  }
}
