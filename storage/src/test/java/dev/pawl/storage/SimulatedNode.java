package dev.pawl.storage;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A {@link SimulatedDisk} with its own event queue. */
final class SimulatedNode extends TestNode {
  private record Event(long dueNanos, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos));
  private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
  private final SimulatedDisk disk;
  private long nowNanos;
  private Storage storage;

  SimulatedNode(long seed) {
    disk =
        new SimulatedDisk(
            new SplittableRandom(seed),
            (delayNanos, task) -> events.add(new Event(nowNanos + delayNanos, task)));
    storage = disk.createLoopStorage(callbacks::add);
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  long getNowNanos() {
    return nowNanos;
  }

  void runUntilIdle() {
    waitUntil(() -> events.isEmpty() && callbacks.isEmpty());
  }

  @Override
  public Storage getStorage() {
    return storage;
  }

  @Override
  public void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (callbacks.isEmpty()) {
        Event event = events.remove();
        nowNanos = event.dueNanos;
        event.task.run();
      } else {
        callbacks.remove().run();
      }
    }
  }

  @Override
  public void restart() {
    disk.crash();
    storage = disk.createLoopStorage(callbacks::add);
  }

  @Override
  public void close() {}
}
