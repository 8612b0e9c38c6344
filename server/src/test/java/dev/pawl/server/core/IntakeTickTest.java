package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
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

  /** Returns the mean wait for a tick, in nanoseconds. */
  private double runOpenLoop(int batchesPerSecond, long durationNanos) {
    long waitNanos = 0;
    int batchCount = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; batchCount++) {
      nowNanos += (long) (random.nextExponential() * SECOND / batchesPerSecond);
      waitNanos += addBatch();
    }
    return (double) waitNanos / batchCount;
  }

  /** Returns the number of batches. */
  private double runClosedLoop(int clientCount, long durationNanos) {
    Queue<Long> arrivalNanos = new PriorityQueue<>();
    for (int client = 0; client < clientCount; client++) {
      arrivalNanos.add(nowNanos);
    }
    int batchCount = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; batchCount++) {
      nowNanos = arrivalNanos.remove();
      arrivalNanos.add(
          nowNanos + addBatch() + random.nextLong(COMMIT_NANOS / 2, 3 * COMMIT_NANOS / 2));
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
