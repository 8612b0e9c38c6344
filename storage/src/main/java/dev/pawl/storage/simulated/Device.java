package dev.pawl.storage.simulated;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The timing and the errors of a simulated disk. They outlast a process. */
final class Device {
  /** A kind of I/O, with its typical latency. */
  enum Operation {
    READ(50_000),
    WRITE(100_000),
    METADATA(20_000),
    SYNC(300_000);

    private final long typicalNanos;

    Operation(long typicalNanos) {
      this.typicalNanos = typicalNanos;
    }
  }

  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final List<Runnable> stalledThreads = new ArrayList<>();
  private long extraLatencyNanos;
  private boolean isHung;
  private boolean failsNextSync;
  private Predicate<Path> failsCreation = _ -> false;
  private long changeCount;
  private long maxChangeCount = Long.MAX_VALUE;

  Device(RandomGenerator random, Scheduler scheduler) {
    this.random = random;
    this.scheduler = scheduler;
  }

  /** Takes the time of an operation, if the caller can block, and then throws if it must fail. */
  void perform(Operation operation, SimulatedThreads threads) throws IOException {
    if (threads.canBlock()) {
      threads.sleep(Duration.ofNanos(drawLatencyNanos(operation)));
      while (isHung) {
        threads.block(stalledThreads::add);
      }
    }
    if (operation == Operation.SYNC && failsNextSync) {
      failsNextSync = false;
      throw new IOException("Input/output error in a simulated fsync");
    }
    if (operation != Operation.READ && ++changeCount > maxChangeCount) {
      throw new IOException("Input/output error on a simulated disk that has failed");
    }
  }

  void setExtraLatencyNanos(long extraLatencyNanos) {
    this.extraLatencyNanos = extraLatencyNanos;
  }

  void setHung(boolean isHung) {
    this.isHung = isHung;
    if (!isHung) {
      stalledThreads.forEach(
          wakeUp -> scheduler.schedule(drawLatencyNanos(Operation.READ), wakeUp));
      stalledThreads.clear();
    }
  }

  void failNextSync() {
    failsNextSync = true;
  }

  void failAfterChanges(long count) {
    maxChangeCount = changeCount + count;
  }

  void failCreationOf(Predicate<Path> isFailing) {
    failsCreation = isFailing;
  }

  void checkCreation(Path file) throws IOException {
    if (failsCreation.test(file)) {
      throw new IOException("Input/output error in the simulated creation of " + file);
    }
  }

  void clearFailures() {
    failsNextSync = false;
    maxChangeCount = Long.MAX_VALUE;
  }

  private long drawLatencyNanos(Operation operation) {
    long maxNanos = operation.typicalNanos * (random.nextInt(50) == 0 ? 10 : 2);
    return random.nextLong(operation.typicalNanos / 4, maxNanos)
        + (operation == Operation.SYNC ? extraLatencyNanos : 0);
  }
}
