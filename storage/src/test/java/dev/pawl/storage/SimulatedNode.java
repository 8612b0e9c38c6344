package dev.pawl.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.Scheduler;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A {@link SimulatedDisk} with its own event queue and clock. */
public final class SimulatedNode extends TestNode implements Scheduler {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Ends a test's operation after a failed I/O, as the node's exit would. */
  static final class StoppedException extends RuntimeException {
    StoppedException(Throwable cause) {
      super(cause);
    }
  }

  private record Event(long dueNanos, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos));
  private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
  private final SimulatedDisk disk;
  private long nowNanos;
  private Duration clockOffset = Duration.ZERO;
  private Storage storage;

  /** The storage opens at its first use, in this and each later boot. */
  public SimulatedNode(long seed) {
    disk = new SimulatedDisk(new SplittableRandom(seed), this);
    disk.setFatalErrorHandler(
        error -> {
          throw new StoppedException(error);
        });
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the files below {@code directory} of the node's whose names end in {@code suffix}. */
  List<Path> listFiles(String directory, String suffix) {
    return disk.listFiles(SimulatedDisk.DIRECTORY.resolve(directory)).stream()
        .filter(path -> path.toString().endsWith(suffix))
        .toList();
  }

  /** Flips a bit in the one file of {@code directory} that has the bytes {@code within}. */
  void flipBit(String directory, byte[] within) {
    int flipCount = 0;
    for (Path file : listFiles(directory, "")) {
      String content = new String(disk.readFile(file), ISO_8859_1);
      int offset = content.indexOf(new String(within, ISO_8859_1));
      if (offset >= 0) {
        disk.flipBit(file, offset);
        flipCount++;
      }
    }
    assertThat(flipCount).isEqualTo(1);
  }

  long getDamagedFileCount() {
    return disk.getStorage().getMetrics().damagedFileCount();
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    events.add(new Event(endNanos, () -> {}));
    waitUntil(() -> nowNanos >= endNanos, duration.plus(TIMEOUT));
  }

  void setClockOffset(Duration offset) {
    clockOffset = offset;
  }

  /** Ends the process, without a power loss. */
  void kill() {
    disk.kill();
    storage = null;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, task));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos) + clockOffset.toMillis();
  }

  @Override
  public Storage getStorage() {
    if (storage == null) {
      storage = disk.createLoopStorage(callbacks::add);
      deleteGroupsOnDamage();
    }
    return storage;
  }

  @Override
  public void waitUntil(BooleanSupplier condition) {
    waitUntil(condition, TIMEOUT);
  }

  private void waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (callbacks.isEmpty()) {
        Event event = events.remove();
        nowNanos = event.dueNanos;
        assertThat(nowNanos).as("the simulated time").isLessThan(deadlineNanos);
        event.task.run();
      } else {
        callbacks.remove().run();
      }
    }
  }

  @Override
  public void restart() {
    disk.crash();
    storage = null;
  }

  @Override
  public void close() {}

  Optional<HistoryGap> findHistoryGap(int groupId) {
    return findHistoryGap(groupId, /* includesUncopied= */ false);
  }

  Optional<HistoryGap> findHistoryGap(int groupId, boolean includesUncopied) {
    return awaitResult(
        callback ->
            getLog(groupId)
                .findHistoryGap(
                    includesUncopied, gap -> callback.accept(Optional.ofNullable(gap))));
  }

  HistoryChunk exportHistory(int groupId, HistoryGap gap, int maxBytes) {
    return awaitResult(
        callback -> getLog(groupId).exportHistory(gap, maxBytes, _ -> Long.MAX_VALUE, callback));
  }

  HistoryGap.ImportResult importHistory(int groupId, HistoryGap gap, HistoryChunk chunk) {
    return awaitResult(callback -> getLog(groupId).importHistory(gap, chunk, callback));
  }
}
