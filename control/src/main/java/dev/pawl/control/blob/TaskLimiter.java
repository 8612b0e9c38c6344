package dev.pawl.control.blob;

import java.util.ArrayDeque;
import java.util.Queue;

/** Starts asynchronous tasks in order, so that at most a fixed number are unfinished. */
final class TaskLimiter {
  /** Runs {@code onFinished} once, now or later. */
  interface Task {
    void start(Runnable onFinished);
  }

  private final Queue<Task> waitingTasks = new ArrayDeque<>();
  private int freeCount;
  private boolean isStarting;

  TaskLimiter(int maxRunningCount) {
    freeCount = maxRunningCount;
  }

  int getFreeCount() {
    return freeCount;
  }

  void submit(Task task) {
    waitingTasks.add(task);
    startTasks();
  }

  private void startTasks() {
    if (isStarting) {
      return; // A task has finished at once, and the caller's loop continues.
    }
    isStarting = true;
    while (freeCount > 0 && !waitingTasks.isEmpty()) {
      freeCount--;
      waitingTasks
          .remove()
          .start(
              () -> {
                freeCount++;
                startTasks();
              });
    }
    isStarting = false;
  }
}
