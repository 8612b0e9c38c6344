package dev.pawl.server.loop;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final EventLoop loop = new EventLoop("test-loop", true, fatalError::complete);

  @AfterEach
  void stopLoop() {
    assertThat(loop.stop()).isTrue();
  }

  @Test
  void runsEachProducersTasksInOrder() throws Exception {
    int producerCount = 4;
    int taskCount = 50_000;
    int[] nextIndexes = new int[producerCount];
    CountDownLatch remaining = new CountDownLatch(producerCount * taskCount);
    loop.start(EventLoopTest::getDistantDeadline);
    for (int producer = 0; producer < producerCount; producer++) {
      int producerIndex = producer;
      Thread.ofPlatform()
          .start(
              () -> {
                for (int task = 0; task < taskCount; task++) {
                  int taskIndex = task;
                  loop.execute(
                      () -> {
                        if (nextIndexes[producerIndex]++ == taskIndex) {
                          remaining.countDown();
                        }
                      });
                }
              });
    }
    assertThat(remaining.await(30, SECONDS)).isTrue();
  }

  @Test
  void wakesForEveryTask() throws Exception {
    Semaphore completed = new Semaphore(0);
    loop.start(EventLoopTest::getDistantDeadline);
    for (int index = 0; index < 5_000; index++) {
      loop.execute(completed::release);
      assertThat(completed.tryAcquire(30, SECONDS)).as("task %d ran", index).isTrue();
    }
  }

  @Test
  void endsTurnAtDeadlineWithoutTasks() throws Exception {
    CountDownLatch turns = new CountDownLatch(5);
    loop.start(
        () -> {
          turns.countDown();
          return System.nanoTime() + MILLISECONDS.toNanos(5);
        });
    assertThat(turns.await(30, SECONDS)).isTrue();
  }

  @Test
  void endsTurnsWhileQueueNeverEmpties() throws Exception {
    CountDownLatch turns = new CountDownLatch(3);
    loop.execute(this::resubmitTask);
    loop.start(
        () -> {
          turns.countDown();
          return getDistantDeadline();
        });
    assertThat(turns.await(30, SECONDS)).isTrue();
  }

  @Test
  void reportsUncaughtException() throws Exception {
    IllegalStateException error = new IllegalStateException("broken invariant");
    loop.start(EventLoopTest::getDistantDeadline);
    loop.execute(
        () -> {
          throw error;
        });
    assertThat(fatalError.get(30, SECONDS)).isSameAs(error);
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }

  private static long getDistantDeadline() {
    return System.nanoTime() + HOURS.toNanos(1);
  }
}
