package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Light loads of small batches, on a virtual clock. */
class IntakeTickTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;
  private static final long COMMIT_NANOS = 3 * MILLISECOND;
  private static final int BATCH_BYTES = 200;

  private final SplittableRandom random = new SplittableRandom(1);
  private final IntakeTick tick = new IntakeTick(TickConfig.DEFAULT, 1, 0);
  private long nowNanos;

  @Test
  void openLoopLoadGetsTheWholeIntervalUntilItEnds() {
    runOpenLoop(1_000, 3 * SECOND);
    assertThat(runOpenLoop(1_000, 60 * SECOND)).isGreaterThan(9.0 * MILLISECOND);

    nowNanos += SECOND;
    assertThat(tick.getNextTickNanos(nowNanos)).as("the tick of a read").isEqualTo(nowNanos);
    assertThat(addBatch()).isZero();
  }

  @Test
  void rareArrivalsNeverWait() {
    assertThat(runOpenLoop(100, 60 * SECOND)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 7})
  void clientsThatAwaitEachAnswerKeepTheirRate(int clientCount) {
    long durationNanos = 120 * SECOND;

    assertThat(runClosedLoop(clientCount, durationNanos))
        .isGreaterThan(0.95 * clientCount * durationNanos / COMMIT_NANOS);
  }

  @Test
  void openLoopLoadAfterAPauseDoesNotInheritTheBackoff() {
    runClosedLoop(4, 100 * SECOND);
    nowNanos += 3 * SECOND;

    runOpenLoop(1_000, 3 * SECOND);
    assertThat(runOpenLoop(1_000, SECOND)).isGreaterThan(8.0 * MILLISECOND);
  }

  @Test
  void frequentCallsShareAShortTickUntilTheyEnd() {
    runCalls(3_000, 1, 3 * SECOND);
    assertThat(runCalls(3_000, 1, 60 * SECOND))
        .isBetween(0.45 * CallTick.INTERVAL_NANOS, 0.55 * CallTick.INTERVAL_NANOS);

    nowNanos += SECOND;
    assertThat(addCall()).isZero();
  }

  @Test
  void rareCallsAndTheBurstsOfConsumersNeverWait() {
    assertThat(runCalls(500, 1, 60 * SECOND)).isZero();
    assertThat(runCalls(250, 20, 60 * SECOND)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 16})
  void callersThatAwaitEachAnswerKeepTheirRate(int clientCount) {
    long durationNanos = 120 * SECOND;

    assertThat(runClosedLoop(clientCount, durationNanos, this::addCall, MILLISECOND))
        .isGreaterThan(0.95 * clientCount * durationNanos / MILLISECOND);
  }

  /** Returns the mean wait of a burst's last call, in nanoseconds. */
  private double runCalls(int burstsPerSecond, int callsPerBurst, long durationNanos) {
    return runOpenLoop(
        burstsPerSecond,
        durationNanos,
        () -> LongStream.generate(this::addCall).limit(callsPerBurst).max().orElseThrow());
  }

  private long addCall() {
    tick.onCallArrived(nowNanos);
    return tick.getNextTickNanos(nowNanos) - nowNanos;
  }

  private double runOpenLoop(int batchesPerSecond, long durationNanos) {
    return runOpenLoop(batchesPerSecond, durationNanos, this::addBatch);
  }

  /** Returns the mean wait for a tick, in nanoseconds. */
  private double runOpenLoop(int batchesPerSecond, long durationNanos, LongSupplier addArrival) {
    long waitNanos = 0;
    int batchCount = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; batchCount++) {
      nowNanos += (long) (random.nextExponential() * SECOND / batchesPerSecond);
      waitNanos += addArrival.getAsLong();
    }
    return (double) waitNanos / batchCount;
  }

  private double runClosedLoop(int clientCount, long durationNanos) {
    return runClosedLoop(clientCount, durationNanos, this::addBatch, COMMIT_NANOS);
  }

  /** Returns the number of arrivals. */
  private double runClosedLoop(
      int clientCount, long durationNanos, LongSupplier addArrival, long answerNanos) {
    Queue<Long> arrivalNanos = new PriorityQueue<>();
    for (int client = 0; client < clientCount; client++) {
      arrivalNanos.add(nowNanos);
    }
    int batchCount = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; batchCount++) {
      nowNanos = arrivalNanos.remove();
      arrivalNanos.add(
          nowNanos
              + addArrival.getAsLong()
              + random.nextLong(answerNanos / 2, 3 * answerNanos / 2));
    }
    return batchCount;
  }

  /** Returns the batch's wait for a tick. */
  private long addBatch() {
    tick.onBatchArrived(BATCH_BYTES, nowNanos);
    long waitNanos = tick.getNextTickNanos(nowNanos) - nowNanos;
    tick.onBatchAnswered(waitNanos + COMMIT_NANOS);
    return waitNanos;
  }
}
