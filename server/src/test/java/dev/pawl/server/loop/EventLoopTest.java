package dev.pawl.server.loop;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final LoopGroup group = new LoopGroup("test-loop-", 2, fatalError::complete);
  private final EventLoop loop = group.getLoops().getFirst();

  @AfterEach
  void stopLoop() {
    assertThat(group.stop()).isTrue();
  }

  @Test
  void runsEachProducersTasksInOrder() throws Exception {
    int producerCount = 4;
    int taskCount = 50_000;
    int[] nextIndexes = new int[producerCount];
    CountDownLatch remaining = new CountDownLatch(producerCount * taskCount);
    startLoop(EventLoopTest::getDistantDeadline);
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
    startLoop(EventLoopTest::getDistantDeadline);
    for (int index = 0; index < 5_000; index++) {
      loop.execute(completed::release);
      assertThat(completed.tryAcquire(30, SECONDS)).as("task %d ran", index).isTrue();
    }
  }

  @Test
  void endsTurnAtDeadlineWithoutTasks() throws Exception {
    CountDownLatch turns = new CountDownLatch(5);
    startLoop(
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
    startLoop(
        () -> {
          turns.countDown();
          return getDistantDeadline();
        });
    assertThat(turns.await(30, SECONDS)).isTrue();
  }

  @Test
  void reportsUncaughtException() throws Exception {
    IllegalStateException error = new IllegalStateException("broken invariant");
    startLoop(EventLoopTest::getDistantDeadline);
    loop.execute(
        () -> {
          throw error;
        });
    assertThat(fatalError.get(30, SECONDS)).isSameAs(error);
  }

  @Test
  void wakesForEveryTaskWhileMovingBetweenThreads() throws Exception {
    List<LoopThread> threads = group.getLoops().stream().map(EventLoop::getThread).toList();
    Set<Thread> usedThreads = new HashSet<>();
    Semaphore completed = new Semaphore(0);
    startLoop(EventLoopTest::getDistantDeadline);
    for (int index = 0; index < 5_000; index++) {
      loop.assignThread(threads.get(index % 2));
      loop.execute(
          () -> {
            usedThreads.add(Thread.currentThread());
            completed.release();
          });
      assertThat(completed.tryAcquire(30, SECONDS)).as("task %d ran", index).isTrue();
    }
    assertThat(usedThreads).containsExactlyInAnyOrderElementsOf(threads);
  }

  private void startLoop(LongSupplier turnHandler) {
    loop.setTurnHandler(turnHandler);
    group.start();
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }

  private static long getDistantDeadline() {
    return System.nanoTime() + HOURS.toNanos(1);
  }
}
