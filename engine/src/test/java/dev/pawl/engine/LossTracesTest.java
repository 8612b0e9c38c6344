package dev.pawl.engine;

import static dev.pawl.engine.FakeCatalog.NEXT_STREAM_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.CheckLosses;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.PartitionLoss.Range;
import dev.pawl.protocol.values.PartitionLoss.Stage;
import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One partition, which forwards to itself, while the catalog checks a loss. */
class LossTracesTest {
  private static final String SEND = "send next d append 1";
  private static final PartitionLoss INTACT = PartitionLoss.createChecked(0);

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void createNextStream() {
    fixture.changeCatalog(catalog -> catalog.resetModule(NEXT_STREAM_ID));
  }

  @Test
  void partitionRunsCallbacksAndThenForwardsAsItsCheckProceeds() {
    fixture.replica.historyEpochs =
        new HistoryEpochs(List.of(new HistoryEpochs.Start(7, fixture.replica.log.size() + 1L)));
    fixture.changeCatalog(catalog -> catalog.setLosses(INTACT));
    fixture.restart();
    long requestId = fixture.submit(1, "k", SEND);
    fixture.runFor(100);
    assertThat(fixture.isAnswered(requestId)).isFalse();

    fixture.changeCatalog(
        it -> it.setLosses(new PartitionLoss(7, List.of(), Stage.PARTLY_CHECKED)));
    fixture.runFor(100);
    assertThat(fixture.getOutcome(requestId)).isEqualTo("APPLIED");
    assertThat(hasDestinationInstance()).isFalse();
    assertThat(fixture.getError(new PauseForwarding(1))).isEqualTo(ErrorCode.UNAVAILABLE);

    fixture.changeCatalog(catalog -> catalog.setLosses(PartitionLoss.createChecked(7)));
    fixture.runFor(100);
    assertThat(hasDestinationInstance()).isTrue();
  }

  @Test
  void heldStreamRunsNoCallbackButServesReadsAndErasures() {
    fixture.send(1, "k", "append a; timer 1 1000");
    fixture.send(1, "erased", "append a");
    fixture.changeCatalog(catalog -> catalog.setHeldAfterLoss(1, true));

    fixture.runFor(30_000);
    assertThat(fixture.readOutputs()).isEmpty();
    assertThat(fixture.send(1, "k", "append b")).contains("UNAVAILABLE");
    assertThat(fixture.getState("k")).isEqualTo("a");
    fixture.call(new EraseKey(1, "erased"));
    assertThat(fixture.getError(new GetInstance(1, "m", "erased"))).isEqualTo(ErrorCode.NOT_FOUND);

    fixture.changeCatalog(catalog -> catalog.setHeldAfterLoss(1, false));
    fixture.runFor(30_000);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void delayedMessageFromALostPositionIsRefused() {
    fixture.changeCatalog(catalog -> catalog.setLosses(INTACT, createLoss(5, 20)));

    fixture.forwardFrames.add(ForwardingTest.encodeFrame(2, Sources.NO_SEQUENCE, 10, "append a"));
    fixture.runFor(25);
    assertThat(hasDestinationInstance()).isFalse();

    fixture.forwardFrames.add(ForwardingTest.encodeFrame(2, Sources.NO_SEQUENCE, 20, "append a"));
    fixture.runFor(25);
    assertThat(hasDestinationInstance()).isTrue();
  }

  @Test
  void delayedAnswerFromALostPositionRemovesNoMessage() {
    List<byte[]> answers = new ArrayList<>();
    fixture.isForwardFrameLost =
        frame -> Frames.getType(frame) == ForwardFrames.ANSWER && answers.add(frame);
    fixture.send(1, "k", SEND);
    fixture.runFor(25);
    fixture.changeCatalog(catalog -> catalog.setLosses(createLoss(0, Long.MAX_VALUE)));

    fixture.forwardFrames.add(answers.getFirst());
    fixture.runFor(25);
    assertThat(fixture.getUsage().backlogBytes()).isPositive();

    fixture.changeCatalog(catalog -> catalog.setLosses(INTACT));
    fixture.forwardFrames.add(answers.getFirst());
    fixture.runFor(25);
    assertThat(fixture.getUsage().backlogBytes()).isZero();
  }

  @Test
  void senderWithNoRoomForAReceiptIsBrokenByAnyLoss() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.SOURCE_COUNT, 64);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    PartitionLoss[] losses = new PartitionLoss[128];
    losses[0] = INTACT;
    for (int partition = 2; partition <= losses.length; partition++) {
      losses[partition - 1] = createLoss(100, 200);
      fixture.forwardFrames.add(ForwardingTest.encodeFrame(partition, Sources.NO_SEQUENCE, 10, ""));
    }
    fixture.runFor(25);
    fixture.changeCatalog(catalog -> catalog.setLosses(losses));
    assertThat(fixture.call(new CheckLosses(0)).brokenPipelines()).isEmpty();

    fixture.send(1, "k", SEND);
    fixture.runFor(25);

    assertThat(fixture.call(new CheckLosses(0)).brokenPipelines())
        .containsExactly(new Pipeline(1, 1));
  }

  private static PartitionLoss createLoss(long lastPosition, long nextPosition) {
    return new PartitionLoss(7, List.of(new Range(lastPosition, nextPosition)), Stage.UNCHECKED);
  }

  private boolean hasDestinationInstance() {
    return fixture.call(new GetUsage(NEXT_STREAM_ID)).streams().stream()
        .anyMatch(usage -> usage.instanceCount() > 0);
  }
}
