package dev.pawl.engine;

import static dev.pawl.engine.FakeCatalog.NEXT_STREAM_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.guest.SendTraps;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.state.Outboxes;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks {@code send} in one partition, which forwards to itself. */
class ForwardingTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void createNextStream() {
    fixture.changeCatalog(catalog -> catalog.resetModule(NEXT_STREAM_ID));
  }

  private String getNextState(String key) {
    return new String(fixture.call(new GetInstance(NEXT_STREAM_ID, "m", key)).state(), UTF_8);
  }

  private void setBacklogQuota(long sizeBytes) {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, sizeBytes);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
  }

  @Test
  void nothingLeavesBeforeItsCommitOrAfterATrap() {
    fixture.send(1, "k", "send next d append x; trap after");
    fixture.submit(1, "k", "append a; send next d append 1; send next d append 2");
    fixture.engine.endTurn();
    fixture.engine.endTurn();
    assertThat(fixture.forwardFrames).isEmpty();

    fixture.runFor(25);
    assertThat(getNextState("d")).isEqualTo("12");
    assertThat(fixture.getUsage().backlogBytes()).isZero();
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {ForwardFrames.MESSAGES, ForwardFrames.ANSWER})
  void storedBacklogAppliesOnceInOrderAfterARestart(int lostFrameType) {
    fixture.isForwardFrameLost = frame -> Frames.getType(frame) == lostFrameType;
    StringBuilder expected = new StringBuilder();
    for (int index = 0; index < 3_000; index++) {
      fixture.send(1, "k", "send next d append " + index + "_");
      expected.append(index).append('_');
      if (index % 700 == 0) {
        fixture.flush();
      }
    }
    fixture.restart();
    fixture.isForwardFrameLost = _ -> false;
    fixture.runFor(2_000);

    assertThat(getNextState("d")).isEqualTo(expected.toString());
    fixture.flush();
    assertThat(fixture.replica.rows.keySet())
        .noneMatch(rowKey -> rowKey[0] == 'f' || rowKey[0] == 'q');
  }

  @Test
  void missingStreamIsADeadLetterThatReplaysAndResubmits() {
    fixture.changeCatalog(catalog -> catalog.removeStream(NEXT_STREAM_ID));
    fixture.send(1, "k", "append a");
    fixture.submit(1, "k", "send s other append b; send next d append 1");
    fixture.runFor(600);
    DeadLetter letter = fixture.listDeadLetters().getFirst();
    assertThat(letter.reason()).isEqualTo("send: the tenant has no stream named 'next'");

    createNextStream();
    fixture.call(new ResubmitDeadLetter(1, letter.sequence(), false));
    fixture.runFor(25);
    assertThat(fixture.getState("other") + getNextState("d")).isEqualTo("b1");
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"burn 100", "burn 400000"})
  void messageWaitsForAStreamThatTheCatalogIsAboutToHave(String firstCommand) {
    fixture.changeCatalog(catalog -> catalog.removeStream(NEXT_STREAM_ID));
    long waiting = fixture.submit(1, "k", firstCommand + "; append a; send next d append 1");
    fixture.submit(1, "k", "append b");
    fixture.runFor(200);
    assertThat(fixture.getOutcome(waiting)).isEqualTo("PENDING");
    assertThat(fixture.send(2, "k", "append c")).isEqualTo("APPLIED");

    createNextStream();
    fixture.runFor(100);
    assertThat(fixture.getState("k") + getNextState("d")).isEqualTo("ab1");
    assertThat(fixture.listDeadLetters()).isEmpty();
  }

  @Test
  void anotherTenantsStreamDoesNotExist() {
    fixture.submit(2, "k", "send next d append 1");
    fixture.runFor(600);
    assertThat(fixture.call(new PartitionRequest.ListDeadLetters(2, 0)).deadLetters())
        .extracting(DeadLetter::reason)
        .containsExactly("send: the tenant has no stream named 'next'");
  }

  @Test
  void hopLimitEndsAChain() {
    fixture.send(1, "reached", "send s reached ".repeat(Limits.MAX_HOP_COUNT) + "append 1");
    fixture.send(1, "ended", "send s ended ".repeat(Limits.MAX_HOP_COUNT + 1) + "append 1");
    fixture.runFor(1_000);

    assertThat(fixture.getState("reached")).isEqualTo("1");
    assertThat(fixture.listDeadLetters())
        .extracting(DeadLetter::key, DeadLetter::reason)
        .containsExactly(tuple("ended", SendTraps.HOP_LIMIT));
  }

  @Test
  void waitingMessagesRefuseClientsUntilTheirStreamTakesThemOrIsRemoved() {
    setBacklogQuota(200);
    fixture.changeCatalog(catalog -> catalog.removeModules(NEXT_STREAM_ID));
    for (int index = 0; index < 3; index++) {
      assertThat(fixture.send(1, "k", "send next d append " + index)).isEqualTo("APPLIED");
    }
    fixture.runFor(10_000);
    assertThat(fixture.send(1, "k", "append a"))
        .startsWith("QUOTA_EXCEEDED")
        .contains("forwarded messages");
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");

    createNextStream();
    fixture.runFor(1_000);
    assertThat(getNextState("d")).isEqualTo("012");

    fixture.changeCatalog(catalog -> catalog.removeModules(NEXT_STREAM_ID));
    fixture.send(1, "k", "send next d append 3");
    fixture.changeCatalog(catalog -> catalog.removeStream(NEXT_STREAM_ID));
    fixture.runFor(2_000);
    assertThat(fixture.getUsage().backlogBytes()).isZero();
  }

  @Test
  void manyRefusedQueuesShareOneRateOfRetries() {
    fixture.changeCatalog(catalog -> catalog.addStreamsWithoutModules(3_000));
    for (int index = 0; index < 3_000; index++) {
      assertThat(fixture.send(1, "k", "send empty-" + index + " d append x")).isEqualTo("APPLIED");
    }
    fixture.runFor(10_000);
    AtomicInteger retryCount = new AtomicInteger();
    fixture.isForwardFrameLost =
        frame -> {
          MessageCursor message =
              new MessageCursor().wrap(frame, Frames.HEADER_BYTES, frame.length);
          while (Frames.getType(frame) == ForwardFrames.MESSAGES && message.advance()) {
            retryCount.incrementAndGet();
          }
          return false;
        };

    fixture.runFor(10_000);

    assertThat(retryCount).hasValueBetween(3_000, 12_000);
  }

  private static PartitionFixture createFixtureWithFewQueues() {
    PartitionFixture small =
        new PartitionFixture(
            () ->
                new EngineConfig(
                    1 << 20,
                    1 << 18,
                    1,
                    new NodeMemory(
                        new NodeMemory.Capacities(
                            Long.MAX_VALUE,
                            1L << 30,
                            1L << 30,
                            300L * Outboxes.QUEUE_BYTES,
                            1L << 30,
                            1),
                        () -> 0)));
    small.catalog.resetModule(NEXT_STREAM_ID);
    small.changeCatalog(catalog -> catalog.addStreamsWithoutModules(200));
    return small;
  }

  @Test
  void forwardedMessagesDrainWhileTheQueuesArePastEveryLimit() {
    PartitionFixture small = createFixtureWithFewQueues();
    StringBuilder script = new StringBuilder("send next d send s last append x");
    IntStream.range(0, 60).forEach(index -> script.append("; send empty-" + index + " d x"));
    assertThat(small.send(1, "k", script.toString())).isEqualTo("APPLIED");

    small.runFor(3_000);

    assertThat(small.getState("last")).isEqualTo("x");
    assertThat(small.send(1, "k", "send empty-199 d x")).startsWith("UNAVAILABLE");
  }

  @Test
  void queuesStayWithinTheirMemoryWhileOtherMessagesApply() {
    PartitionFixture small = createFixtureWithFewQueues();
    small.isForwardFrameLost = _ -> true;
    small.send(1, "k", "send next d send s last append x");

    List<String> outcomes =
        IntStream.range(0, 200)
            .mapToObj(index -> small.send(1, "k", "send empty-" + index + " d append x"))
            .toList();
    small.isForwardFrameLost = _ -> false;
    small.runFor(3_000);

    assertThat(outcomes.lastIndexOf("APPLIED")).isBetween(10, 100);
    assertThat(outcomes.getLast()).startsWith("UNAVAILABLE").contains("queues");
    assertThat(small.getState("last")).isEqualTo("x");
    assertThat(small.send(1, "k", "append a")).isEqualTo("APPLIED");
    assertThat(small.send(2, "k", "send s d append a")).isEqualTo("APPLIED");
  }

  @Test
  void fullCycleEndsOnlyTheMessagesThatWouldAddToIt() {
    setBacklogQuota(500);
    fixture.send(1, "k", "send s d append x;".repeat(20) + "send s k send s d append y");
    fixture.runFor(2_000);
    assertThat(fixture.getState("d")).startsWith("x".repeat(20));
    assertThat(fixture.listDeadLetters())
        .singleElement()
        .extracting(DeadLetter::reason)
        .isEqualTo(SendTraps.FULL_CYCLE);
    assertThat(fixture.getUsage().backlogBytes()).isZero();
  }

  /** After an accepted loss at the origin, a message's previous one can be below the mark. */
  @Test
  void messageAppliesAboveTheMarkIfItsPreviousOneIsNotAboveIt() {
    forwardDirectly(Sources.NO_SEQUENCE, 10, "append a");
    forwardDirectly(20, 30, "append x");
    forwardDirectly(5, 10, "append x");
    forwardDirectly(5, 40, "append b");
    assertThat(getNextState("d")).isEqualTo("ab");
  }

  @Test
  void marksLeaveWithTheSendingStreamWhoseLateMessagesAreRefused() {
    forwardDirectly(Sources.NO_SEQUENCE, 10, "append a");
    fixture.changeCatalog(catalog -> catalog.removeStream(1));
    fixture.runFor(2_000);
    forwardDirectly(Sources.NO_SEQUENCE, 10, "append a");
    fixture.flush();

    assertThat(getNextState("d")).isEqualTo("a");
    assertThat(fixture.replica.rows)
        .allSatisfy((rowKey, row) -> assertThat(rowKey[0] == 'm' && row.length > 0).isFalse());
  }

  @Test
  void marksOfOutboxesAreBounded() {
    Quotas.Limit limit =
        new Quotas.Limit(Quotas.Kind.SOURCE_COUNT, 70); // For marks, and again for receipts.
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    for (int partition = 2; partition < 200; partition++) {
      fixture.forwardFrames.add(encodeFrame(partition, Sources.NO_SEQUENCE, 10, "append a"));
    }
    fixture.runFor(25);
    assertThat(getNextState("d")).hasSize(140);
  }

  private void forwardDirectly(long previousSequence, long sequence, String script) {
    fixture.forwardFrames.add(encodeFrame(2, previousSequence, sequence, script));
    fixture.runFor(25);
  }

  static byte[] encodeFrame(int partition, long previousSequence, long sequence, String script) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), ForwardFrames.MESSAGES, partition, 1);
    long outboxId = OutboxIds.getOutboxId(1, partition);
    MessageCursor.writeHeader(frame, NEXT_STREAM_ID, outboxId, 1, previousSequence, sequence, 0);
    return frame.writeString("d").writeString(script).toByteArray();
  }

  @Test
  void clientCannotPassAsAnOutbox() {
    fixture.engine.onClientFrame(fixture, encodeFrame(2, Sources.NO_SEQUENCE, 10, "append x"));
    assertThat(fixture.getOutcome(2)).startsWith("INVALID_ARGUMENT");
  }
}
