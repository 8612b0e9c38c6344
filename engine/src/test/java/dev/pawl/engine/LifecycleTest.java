package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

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
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.storage.WriteBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class LifecycleTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void emptyDeletedAndResetStatesSurviveRestart() {
    List.of("emptied", "deleted", "reset")
        .forEach(key -> fixture.send(1, key, "size 5000; write 4000 a"));
    fixture.flush();
    fixture.send(1, "emptied", "size 0");
    change("deleted", Change.DELETE, null);
    change("reset", Change.RESET, null);
    for (int round = 0; round < 2; round++) {
      fixture.restart();
      assertThat(fixture.getError(new GetInstance(1, "m", "emptied")))
          .isEqualTo(ErrorCode.NOT_FOUND);
      assertThat(fixture.getError(new GetInstance(1, "m", "deleted")))
          .isEqualTo(ErrorCode.NOT_FOUND);
      assertThat(fixture.getState("reset")).isEmpty();
      assertThat(fixture.getUsage()).isEqualTo(new StreamUsage(1, 1, 0, 0, 0, 0, 0));
      fixture.flush();
    }
  }

  @Test
  void ifGenerationSurvivesEvictionAndFailoverButNotReset() {
    fixture.send(1, "k", "append a");
    long first = fixture.getInstance("k").generation();
    change("k", Change.EVICT, first);
    long evicted = fixture.getInstance("k").generation();
    fixture.restart();
    assertThat(List.of(first, evicted, fixture.getInstance("k").generation()))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(fixture.getState("k")).isEqualTo("a");

    change("k", Change.RESET, first);
    assertThat(fixture.getError(new ChangeInstance(1, "m", "k", Change.RESET, first)))
        .isEqualTo(ErrorCode.GENERATION_MISMATCH);
  }

  @Test
  void keyWhoseFlushIsInFlightIsNotReadFromTheStore() {
    PartitionFixture small = new PartitionFixture(0);
    List.of("changed", "deleted", "other").forEach(key -> small.send(1, key, "append a"));
    small.runTurns(20);
    small.send(1, "changed", "append b");
    small.submit(1, "deleted", "size 0");
    small.engine.endTurn();
    small.replica.runStoreCallbacks();
    small.engine.endTurn();

    WriteBatch inFlight = small.beginFlush();
    small.send(1, "deleted", "emit stateless");
    small.send(1, "deleted", "append c");
    small.send(1, "changed", "append c");
    small.finishFlush(inFlight);
    small.runTurns(20);

    assertThat(small.engine.getMetrics().getInstanceMemoryBytes().get()).isZero();
    assertThat(small.getState("changed")).isEqualTo("abc");
    assertThat(small.getState("deleted")).isEqualTo("c");
  }

  @Test
  void smallChangeToLargeStateCostsLittleInLogAndStore() {
    fixture.send(1, "k", "size 65536");
    fixture.flush();
    long writtenBefore = fixture.replica.writtenBytes;
    fixture.send(1, "k", "write 40000 0123456789abcdef");
    fixture.flush();
    assertThat(fixture.replica.log.getLast()).hasSizeLessThan(110);
    assertThat(fixture.replica.writtenBytes - writtenBefore).isLessThan(1_200);
  }

  @Test
  void timersThatFellDueDuringOutageFireOnceAndNeverEarly() {
    fixture.send(1, "k", "timer 1 100; timer 2 200; timer 3 300; timer -1 50; timer 4 100");
    fixture.send(1, "k", "timer 1 5000; cancel 4");
    change("k", Change.EVICT, null);
    fixture.advanceMillis(199);
    assertThat(fixture.readOutputs()).isEmpty();
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::callback).containsExactly("timer");

    fixture.epochMillis += 60_000;
    for (int round = 0; round < 5; round++) {
      fixture.restart();
      fixture.advanceMillis(10_001);
    }
    assertThat(fixture.readOutputs()).containsExactly("timer2", "timer3", "timer1");
    assertThat(fixture.getUsage().instanceCount()).isZero();
  }

  @Test
  void callbackTimeDoesNotFollowClockBackward() {
    fixture.send(1, "k", "emit a");
    fixture.epochMillis -= 1_000;
    fixture.restart();
    fixture.send(1, "k", "emit b");
    assertThat(fixture.call(new ReadOutputs(1, null, 0, 0)).outputs())
        .extracting(Output::timeMillis)
        .hasSize(2)
        .isSorted();
  }

  @Test
  void coldInstanceConvertsLikeHotOneAndTrappedUpgradeKeepsOldVersion() {
    List.of("hot", "cold").forEach(key -> fixture.send(1, key, "append a"));
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "append $previous"));
    fixture.getInstance("hot");
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "append x; trap no"));
    assertThat(fixture.getInstance("hot").moduleVersion()).isEqualTo(2);
    assertThat(fixture.getUsage().failedUpgradeCount()).isOne();
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "append $previous"));

    assertThat(List.of("hot", "cold")).extracting(fixture::getState).containsOnly("av1v2");
    assertThat(fixture.getInstance("cold").moduleVersion()).isEqualTo(4);
    assertThat(fixture.getUsage().failedUpgradeCount()).isZero();
    assertThat(fixture.listDeadLetters())
        .extracting(DeadLetter::callback)
        .containsExactly("upgrade", "upgrade");
  }

  @Test
  void heldStreamWaitsForDecisionWhileOthersGoOn() {
    fixture.send(1, "k", "append a; timer 1 10");
    fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
    long held = fixture.submit(1, "k", "append b");
    fixture.advanceMillis(100);
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");
    assertThat(fixture.getOutcome(held)).isEqualTo("PENDING");

    fixture.changeCatalog(catalog -> catalog.resetModule(1));
    fixture.advanceMillis(100);
    assertThat(fixture.getState("k")).isEqualTo("b");
    assertThat(fixture.readOutputs()).isEmpty();
  }

  @Test
  void removedStreamLeavesNoRows() {
    fixture.flush();
    // The tenant's totals and the partition's notes of removals outlive the stream, in a row each.
    int rowCount = fixture.replica.rows.size() + 2;
    fixture.send(1, "k", "size 5000; timer 1 99999; emit x");
    fixture.send(1, "k", "trap no");
    fixture.flush();
    fixture.changeCatalog(catalog -> catalog.removeStream(1));
    fixture.advanceMillis(2_000);
    assertThat(fixture.replica.rows.values().stream().filter(row -> row.length > 0))
        .hasSize(rowCount);
    assertThat(fixture.engine.getMetrics().getInstanceMemoryBytes().get()).isZero();
  }

  @Test
  void replayMatchesFromCreationAndFromOldestRetainedState() {
    fixture.send(1, "k", "random; timer 1 5");
    fixture.advanceMillis(10);
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "size 3; random"));
    int trimmedEntryCount = fixture.replica.log.size();
    fixture.send(1, "k", "random; emit x");
    fixture.send(1, "k", "random; trap no");
    fixture.restart();

    Replay whole = fixture.call(new ReplayInstance(1, "m", "k"));
    assertThat(whole.steps())
        .extracting(ReplayStep::callback)
        .containsExactly("message", "timer", "upgrade", "message", "message");
    assertThat(whole.isFromCreation() && whole.isMatch()).isTrue();

    fixture.replica.historyStartIndex = trimmedEntryCount + 1L;
    Replay partial = fixture.call(new ReplayInstance(1, "m", "k"));
    assertThat(partial.stepCount()).isEqualTo(3);
    assertThat(!partial.isFromCreation() && partial.isMatch()).isTrue();
    assertThat(partial.replayedState()).isEqualTo(fixture.getInstance("k").state());
  }

  @Test
  void replayFetchesTheInputsThatItsReplicaLacks() {
    fixture.replica.lacksInputs = index -> index % 3 != 0;
    for (int i = 0; i < 7; i++) {
      fixture.send(1, "k", "random; append " + i);
    }

    Replay replay = fixture.call(new ReplayInstance(1, "m", "k"));

    assertThat(replay.stepCount()).isEqualTo(7);
    assertThat(replay.skippedCount()).isZero();
    assertThat(replay.isFromCreation() && replay.isMatch()).isTrue();
  }

  @Test
  void replayStartsAfterLostInputsAndReportsTheGap() {
    fixture.replica.lacksInputs = _ -> true;
    fixture.send(1, "k", "append a");
    fixture.send(1, "k", "append b");
    fixture.replica.lostInputsIndex = fixture.replica.log.size();
    assertThat(fixture.getError(new ReplayInstance(1, "m", "k")))
        .isEqualTo(ErrorCode.HISTORY_EXPIRED);
    fixture.send(1, "k", "append c");

    Replay replay = fixture.call(new ReplayInstance(1, "m", "k"));

    assertThat(replay.stepCount()).isEqualTo(1);
    assertThat(replay.skippedCount()).isEqualTo(2);
    assertThat(!replay.isFromCreation() && replay.isMatch()).isTrue();
  }

  @Test
  void replayOfDamagedHistoryFailsInsteadOfCoveringLess() {
    fixture.send(1, "k", "append a");
    fixture.replica.damagedIndex = fixture.replica.log.size();
    fixture.send(1, "k", "append b");

    assertThat(fixture.getError(new ReplayInstance(1, "m", "k")))
        .isEqualTo(ErrorCode.HISTORY_DAMAGED);
  }

  @Test
  void replayFailsWithoutRetainedCallbackUnlessTheResetIsRetained() {
    fixture.send(1, "k", "append a");
    fixture.replica.historyStartIndex = fixture.replica.log.size() + 1L;
    assertThat(fixture.getError(new ReplayInstance(1, "m", "k")))
        .isEqualTo(ErrorCode.HISTORY_EXPIRED);

    change("k", Change.RESET, null);
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @Test
  void replayReportsHistoryThatWasAltered() {
    fixture.send(1, "k", "append abc");
    byte[] entry = fixture.replica.log.getLast();
    entry[new String(entry, ISO_8859_1).indexOf("abc")] = 'x';
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isFalse();
  }

  private void change(String key, Change change, Long ifGeneration) {
    fixture.call(new ChangeInstance(1, "m", key, change, ifGeneration));
  }
}
