package dev.pawl.engine;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static dev.pawl.protocol.PartitionRequest.STORED_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetSoleBacklog;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import org.junit.jupiter.api.Test;

/** A reader gets every output after its cursor, or {@link ErrorCode#CURSOR_EXPIRED}. */
class OutputsTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void pageNamesTheCursorThatItsStoredCursorStoodFor() {
    emitOutputs(1, 5);
    fixture.call(new CommitCursor(1, "default", 2));

    assertThat(fixture.call(new ReadOutputs(1, "default", STORED_CURSOR, 0)).startCursor())
        .isEqualTo(2);
    assertThat(fixture.call(new ReadOutputs(1, null, STORED_CURSOR, 0)).startCursor()).isEqualTo(2);
  }

  @Test
  void allStreamsCursorExpiresIfItsSubscriptionWasCreatedAgainAfterOutputsWereDropped() {
    fixture.changeCatalog(catalog -> catalog.replaceClusterSubscription("sink"));
    emitOutputs(1, 5);
    OutputPage first = fixture.call(new ReadOutputs(ALL_STREAMS, "sink", STORED_CURSOR, 0));
    emitOutputs(1, 100);
    fixture.changeCatalog(FakeCatalog::removeClusterSubscription);
    fixture.call(new CommitCursor(1, "default", 105));
    fixture.changeCatalog(catalog -> catalog.replaceClusterSubscription("sink"));
    emitOutputs(1, 5);

    assertThat(fixture.getError(readNext("sink", first))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void outputsOfAnUnfinishedRestoreAreWithheldOnlyFromClusterVersion3() {
    emitOutputs(1, 5);
    ReadOutputs read = new ReadOutputs(ALL_STREAMS, null, STORED_CURSOR, 0);
    fixture.changeCatalog(catalog -> catalog.beginRestore(1));
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(2));
    assertThat(fixture.call(read).outputs()).hasSize(5);

    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));

    long requestId = fixture.submitCall(read);
    fixture.advanceMillis(1_000);
    OutputPage page = fixture.getReply(requestId, read);
    assertThat(page.outputs()).isEmpty();
    // A reader that stops at the end must not take this page for it.
    assertThat(page.nextCursor()).isLessThan(page.lastSequence());
  }

  @Test
  void allStreamsReaderPassesOnlyTheOutputsThatWereDroppedBeforeItStarted() {
    emitOutputs(1, 5_000);
    emitOutputs(2, 1);
    fixture.call(new CommitCursor(2, "default", 5_001));

    OutputPage first = fixture.call(new ReadOutputs(ALL_STREAMS, null, STORED_CURSOR, 0));
    fixture.flush();
    fixture.restart();
    fixture.call(new CommitCursor(1, "default", first.nextCursor()));
    OutputPage second = fixture.call(readNext(null, first));
    assertThat(second.outputs().getFirst().sequence()).isEqualTo(first.nextCursor() + 1);

    fixture.call(new CommitCursor(1, "default", second.nextCursor() + 1));
    assertThat(fixture.getError(readNext(null, second))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void usageRequestDropsNoOutputOfAWaitingReader() {
    fixture.changeCatalog(catalog -> catalog.removeSubscriptions(1));
    ReadOutputs poll = new ReadOutputs(1, null, 0, 10_000);
    long pollId = fixture.submitCall(poll);
    fixture.runTurns(1);

    fixture.submit(1, "k", "emit x");
    fixture.submitCall(new GetUsage(1));

    assertThat(fixture.getReply(pollId, poll).outputs())
        .extracting(Output::sequence)
        .containsExactly(1L);
  }

  @Test
  void readThatWaitsForTheStoreNoticesACommitThatOvertakesIt() {
    emitOutputs(1, 100);
    fixture.flush();
    ReadOutputs read = new ReadOutputs(1, null, 0, 0);
    long readId = fixture.submitCall(read);
    fixture.submitCall(new CommitCursor(1, "default", 10));

    assertThat(fixture.getOutcome(fixture.await(readId))).startsWith("CURSOR_EXPIRED");
  }

  @Test
  void soleBacklogIsWhatNoOtherSubscriptionRetains() {
    emitOutputs(1, 3);
    long backlogBytes = fixture.getUsage().backlogBytes();
    assertThat(fixture.call(new GetSoleBacklog(1, "default")).sizeBytes()).isEqualTo(backlogBytes);

    fixture.changeCatalog(catalog -> catalog.replaceClusterSubscription("sink"));
    assertThat(fixture.call(new GetSoleBacklog(1, "default")).sizeBytes()).isZero();
    assertThat(fixture.call(new GetSoleBacklog(ALL_STREAMS, "sink")).sizeBytes()).isZero();

    fixture.changeCatalog(catalog -> catalog.removeSubscriptions(1));
    assertThat(fixture.call(new GetSoleBacklog(ALL_STREAMS, "sink")).sizeBytes())
        .isEqualTo(backlogBytes);
  }

  private void emitOutputs(int streamId, int count) {
    for (int remaining = count; remaining > 0; remaining -= 100) {
      String script = "emit x;".repeat(Math.min(remaining, 100));
      assertThat(fixture.send(streamId, "k", script)).isEqualTo("APPLIED");
    }
  }

  private static ReadOutputs readNext(String subscription, OutputPage previous) {
    return new ReadOutputs(
        ALL_STREAMS, subscription, previous.nextCursor(), 0, previous.checkedPosition());
  }
}
