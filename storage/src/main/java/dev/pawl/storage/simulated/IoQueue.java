package dev.pawl.storage.simulated;

import java.util.ArrayList;
import java.util.List;

/** Runs tasks in order, in batches: those submitted during one I/O share the next. */
final class IoQueue {
  private final Device device;
  private final long typicalLatencyNanos;
  private final int bootNumber;
  private List<Runnable> waitingTasks = new ArrayList<>();
  private boolean busy;

  IoQueue(Device device, long typicalLatencyNanos) {
    this.device = device;
    this.typicalLatencyNanos = typicalLatencyNanos;
    this.bootNumber = device.getBootNumber();
  }

  /** Returns whether the boot that created this queue is still running. */
  boolean isAlive() {
    return bootNumber == device.getBootNumber();
  }

  void submit(Runnable task) {
    waitingTasks.add(task);
    if (!busy) {
      startBatch();
    }
  }

  private void startBatch() {
    busy = !waitingTasks.isEmpty() && isAlive();
    if (!busy) {
      return;
    }
    List<Runnable> batch = waitingTasks;
    waitingTasks = new ArrayList<>();
    device.schedule(
        typicalLatencyNanos,
        () -> {
          for (Runnable task : batch) {
            if (isAlive()) {
              task.run();
            }
          }
          startBatch();
        });
  }
}
