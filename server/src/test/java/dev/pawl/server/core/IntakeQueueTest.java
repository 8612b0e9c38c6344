package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.protocol.NodeRequest.StageHistogram;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IntakeQueueTest {
  private static final int MAX_FORWARDED_BYTES = 16 << 20;
  private static final long MILLISECOND = 1_000_000;
  private static final long MAX_INTERVAL_NANOS =
      TickConfig.DEFAULT.maxIntervalMillis() * MILLISECOND;

  private long nowNanos = -5_000 * MILLISECOND;
  private int wakeUpCount;
  private int answerCount;
  private final Set<Integer> congestedGroupIds = new HashSet<>();
  private final Clock clock =
      new Clock() {
        @Override
        public long getMonotonicNanos() {
          return nowNanos;
        }

        @Override
        public long getEpochMillis() {
          return nowNanos / MILLISECOND;
        }
      };
  private final ClientSession session =
      new ClientSession() {
        @Override
        public Principal getPrincipal() {
          return Authentication.OPERATOR.principal();
        }

        @Override
        public void send(byte[] frame) {
          answerCount++;
        }

        @Override
        public boolean isOpen() {
          return true;
        }
      };
  private final IntakeTick tick = new IntakeTick(TickConfig.DEFAULT, 1, nowNanos);
  private final IntakeQueue queue =
      new IntakeQueue(clock, tick, _ -> wakeUpCount++, MAX_FORWARDED_BYTES);

  @Test
  void intervalIsZeroForFewBytesOrRareArrivals() {
    addLoad(80, MILLISECOND);
    assertThat(getIntervalNanos()).isZero();
    addLoad(1_000_000, 10 * MILLISECOND);
    assertThat(getIntervalNanos()).isZero();
  }

  @Test
  void intervalIsZeroForTheFirstBatchAfterLoadHasEnded() {
    addLoad(10_000, MILLISECOND);
    assertThat(getIntervalNanos()).isEqualTo(MAX_INTERVAL_NANOS);
    nowNanos += 1_000 * MILLISECOND;
    addFrame(1, 1);
    assertThat(getIntervalNanos()).isZero();
    assertThat(runTurn(0)).containsExactly(1L);
    assertThat(queue.getNextDeadlineNanos(congestedGroupIds::contains)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void lateAnswersQuarterTheIntervalUntilAnswersAreTimelyAgain() {
    addLoad(10_000, MILLISECOND, IntakeTick.LATE_NANOS + 1);
    assertThat(getIntervalNanos()).isEqualTo(MAX_INTERVAL_NANOS / 4);
    addLoad(10_000, MILLISECOND, IntakeTick.LATE_NANOS);
    assertThat(getIntervalNanos()).isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void framesWaitForTheTickWithoutWakingTheLoop() {
    addLoad(10_000, MILLISECOND);
    addFrame(1, 1);
    assertThat(runTurn(0)).containsExactly(1L);
    addFrame(2, 1);
    assertThat(runTurn(0)).isEmpty();
    nowNanos = queue.getNextDeadlineNanos(congestedGroupIds::contains);
    assertThat(nowNanos % MAX_INTERVAL_NANOS).isZero();
    assertThat(runTurn(0)).containsExactly(2L);
    assertThat(wakeUpCount).isEqualTo(1);

    nowNanos = queue.getNextDeadlineNanos(congestedGroupIds::contains);
    assertThat(runTurn(0)).isEmpty();
    addFrame(3, 1);
    assertThat(wakeUpCount).isEqualTo(2);
    assertThat(runTurn(0)).containsExactly(3L);
  }

  @Test
  void longTickContinuesInTheNextTurnAndKeepsEachPartitionsOrder() {
    for (int requestId = 1; requestId <= 4; requestId++) {
      addFrame(requestId, 1 + requestId % 2);
    }
    assertThat(runTurn(IntakeQueue.BUDGET_NANOS / 2)).containsExactly(1L, 3L);
    assertThat(queue.getNextDeadlineNanos(congestedGroupIds::contains))
        .isLessThanOrEqualTo(nowNanos);
    addFrame(5, 2);
    assertThat(runTurn(0)).containsExactly(2L, 4L);
    assertThat(runTurn(0)).containsExactly(5L);
  }

  @Test
  void messagesThatRunAfterTheirPartitionsLastFrameCountTowardTheBudget() {
    addFrame(1, 1);
    addFrame(2, 2);
    addFrame(3, 1);
    assertThat(runTurn(0, IntakeQueue.BUDGET_NANOS)).containsExactly(1L, 3L);
    assertThat(runTurn(0, IntakeQueue.BUDGET_NANOS)).containsExactly(2L);
  }

  @Test
  void congestedPartitionKeepsItsFramesInOrderAndDelaysNoOther() {
    congestedGroupIds.add(1);
    addFrame(1, 1);
    addFrame(2, 2);
    assertThat(runTurn(0)).containsExactly(2L);
    addFrame(3, 1);
    addFrame(4, 2);
    assertThat(runTurn(0)).containsExactly(4L);
    assertThat(queue.getNextDeadlineNanos(congestedGroupIds::contains))
        .isEqualTo(nowNanos + IntakeQueue.CONGESTION_POLL_NANOS);

    congestedGroupIds.clear();
    assertThat(queue.getNextDeadlineNanos(congestedGroupIds::contains)).isEqualTo(nowNanos);
    assertThat(runTurn(0)).containsExactly(1L, 3L);
    assertThat(queue.getNextDeadlineNanos(congestedGroupIds::contains)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void sampledBatchRecordsEachStageOnce() {
    StageLatencies latencies = new StageLatencies();
    List<Long> nodeLatencies = new ArrayList<>();
    StageSampler sampler = new StageSampler(clock, latencies, nodeLatencies::add);
    ClientSession sampled = sampler.startBatch(session, nowNanos - MILLISECOND);
    assertThat(sampler.startBatch(session, nowNanos)).isSameAs(session);
    nowNanos += 2 * MILLISECOND;
    sampler.onEntriesProposed();
    nowNanos += 4 * MILLISECOND;
    sampled.send(new byte[0]);
    sampled.send(new byte[0]);

    assertThat(nodeLatencies).containsExactly(7 * MILLISECOND);
    assertThat(answerCount).isEqualTo(2);
    assertThat(latencies.getHistograms())
        .extracting(StageHistogram::sumMicros)
        .containsExactly(1_000L, 2_000L, 4_000L, 7_000L);
  }

  private void addAnswers(int count, long latencyNanos) {
    for (int index = 0; index < count; index++) {
      queue.onBatchAnswered(latencyNanos);
    }
  }

  private void addLoad(int batchBytes, long periodNanos) {
    addLoad(batchBytes, periodNanos, IntakeTick.LATE_NANOS);
  }

  private void addLoad(int batchBytes, long periodNanos, long latencyNanos) {
    for (int count = 0; count < 1_000; count++) {
      nowNanos += periodNanos;
      tick.onBatchArrived(batchBytes, nowNanos);
      addAnswers(5, latencyNanos);
    }
  }

  private long getIntervalNanos() {
    long tickNanos = tick.getNextTickNanos(nowNanos);
    return tick.getNextTickNanos(tickNanos) - tickNanos;
  }

  @Test
  void forwardedFramesOfACongestedPartitionAreBoundedAndLeaveRoomForOthers() {
    for (int round = 0; round < 2; round++) {
      congestedGroupIds.add(1);
      for (int index = 0; index < 200; index++) {
        addForwardedFrame(1);
      }
      addForwardedFrame(2);
      assertThat(runTurn(0)).containsExactly(2L);

      congestedGroupIds.clear();
      assertThat(runTurn(0)).hasSize(32);
    }
  }

  /** Adds 256 KiB, with {@code partitionId} as the request id too. */
  private void addForwardedFrame(int partitionId) {
    WireWriter writer = new WireWriter();
    Frames.writeHeader(writer, ForwardFrames.MESSAGES, partitionId, partitionId);
    queue.addFrame(new ForwardSession(1, null), Arrays.copyOf(writer.toByteArray(), 256 << 10));
  }

  private void addFrame(long requestId, int partitionId) {
    WireWriter writer = new WireWriter();
    Frames.writeHeader(writer, Frames.SEND, requestId, partitionId);
    queue.addFrame(session, writer.toByteArray());
  }

  /** Returns the request ids of the frames that ran. */
  private List<Long> runTurn(long nanosPerFrame) {
    return runTurn(nanosPerFrame, 0);
  }

  private List<Long> runTurn(long nanosPerFrame, long nanosPerGroup) {
    List<Long> requestIds = new ArrayList<>();
    queue.runDueFrames(
        arrival -> {
          requestIds.add(Frames.getRequestId(arrival.frame()));
          nowNanos += nanosPerFrame;
        },
        _ -> nowNanos += nanosPerGroup,
        congestedGroupIds::contains);
    return requestIds;
  }
}
