package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The partition loses output 2, dead letter 3 and a generation, and continues in a new epoch. */
class HistoryEpochTest {
  private static final long MAX_SAFE_JAVASCRIPT_INTEGER = (1L << 53) - 1;
  private static final long FIRST_EPOCH = 32_000_000;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private int survivingEntryCount;
  private long survivingGeneration;
  private long lostGeneration;

  @BeforeEach
  void loseEndOfLog() {
    fixture.isFlushEnabled = false;
    fixture.send(1, "k", "append a; emit surviving");
    survivingGeneration = fixture.getInstance("k").generation();
    survivingEntryCount = fixture.replica.log.size();
    fixture.send(1, "k", "emit lost");
    fixture.send(1, "k", "trap lost");
    fixture.call(new ChangeInstance(1, "m", "k", Change.RESET, null));
    lostGeneration = fixture.getInstance("k").generation();
    startEpoch(FIRST_EPOCH);
  }

  @Test
  void survivingCursorContinuesAndLostCursorIsRefused() {
    sendAfterLoss("emit new; emit new; emit new");
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(readAfter(1)).hasSize(3);
      assertThat(fixture.getError(new ReadOutputs(1, null, 2, 0)))
          .isEqualTo(ErrorCode.CURSOR_EXPIRED);
      assertThat(fixture.getError(new CommitCursor(1, "default", 2)))
          .isEqualTo(ErrorCode.CURSOR_EXPIRED);
      assertThat(readAfter(0).getFirst().getId()).isEqualTo("1-1");
      fixture.flush();
      fixture.restart();
    }
  }

  @Test
  void lostDeadLetterIdNamesNoLaterOne() {
    sendAfterLoss("emit new");
    sendAfterLoss("trap new");

    assertThat(fixture.getError(new ResubmitDeadLetter(1, 3, true))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::reason).containsExactly("new");
  }

  @Test
  void lostGenerationMatchesNoLaterLifetime() {
    assertThat(fixture.getInstance("k").generation()).isGreaterThan(lostGeneration);
    assertThat(fixture.getError(new ChangeInstance(1, "m", "k", Change.RESET, lostGeneration)))
        .isEqualTo(ErrorCode.GENERATION_MISMATCH);

    fixture.call(new ChangeInstance(1, "m", "k", Change.RESET, survivingGeneration));
    assertThat(fixture.getState("k")).isEmpty();
  }

  @Test
  void epochThatIsLostWholeIsNotReusedAndTheLastEpochSuitsJavaScript() {
    sendAfterLoss("emit second");
    long lostSequence = readAfter(1).getFirst().sequence();
    startEpoch(HistoryEpochs.MAX_EPOCH);
    sendAfterLoss("emit third");

    Output third = readAfter(1).getFirst();
    assertThat(third.sequence()).isBetween(lostSequence + 1, MAX_SAFE_JAVASCRIPT_INTEGER);
    assertThat(third.generation()).isLessThanOrEqualTo(MAX_SAFE_JAVASCRIPT_INTEGER);
    assertThat(fixture.getError(new ReadOutputs(1, null, lostSequence, 0)))
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void unreplicatedEntriesThatSurviveShareNoIdWithTheirLostSuccessors() {
    List<byte[]> log = fixture.replica.log;
    int replicatedCount = log.size();
    sendAfterLoss("emit unreplicated");
    List<byte[]> crashedLeaderLog = List.copyOf(log);
    log.subList(replicatedCount, log.size()).clear();
    fixture.restart();
    fixture.rewindSource(0);
    sendAfterLoss("emit successor");
    long lostSequence = readAfter(1).getFirst().sequence();

    log.clear();
    log.addAll(crashedLeaderLog);
    survivingEntryCount = log.size();
    startEpoch(FIRST_EPOCH + 60);

    assertThat(readAfter(1).getFirst().sequence()).isNotEqualTo(lostSequence);
    assertThat(fixture.getError(new ReadOutputs(1, null, lostSequence, 0)))
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  private void startEpoch(long epoch) {
    fixture.replica.log.subList(survivingEntryCount, fixture.replica.log.size()).clear();
    fixture.replica.historyEpochs =
        new HistoryEpochs(List.of(new HistoryEpochs.Start(epoch, survivingEntryCount + 1L)));
    fixture.restart();
    fixture.rewindSource(0);
  }

  private void sendAfterLoss(String script) {
    assertThat(fixture.send(1, "k", script)).isEqualTo("APPLIED");
  }

  private List<Output> readAfter(long cursor) {
    return fixture.call(new ReadOutputs(1, null, cursor, 0)).outputs();
  }
}
