package dev.pawl.server.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes a node slow from outside, by pausing and resuming its process in a cycle until closed. */
public final class Slowdown implements AutoCloseable {
  private final CompletableFuture<?> cycles;
  private volatile boolean isClosed;

  Slowdown(NodeProcess node, Duration pauseTime, Duration runTime) {
    cycles =
        CompletableFuture.runAsync(
            () -> runCycles(node, pauseTime, runTime),
            task -> Thread.ofPlatform().name("pawl-slowdown").daemon().start(task));
  }

  /** Returns once the node runs at full speed. */
  @Override
  public void close() {
    isClosed = true;
    cycles.join();
  }

  private void runCycles(NodeProcess node, Duration pauseTime, Duration runTime) {
    try {
      while (!isClosed) {
        node.sendSignal("STOP");
        Polling.sleep(pauseTime);
        node.sendSignal("CONT");
        Polling.sleep(runTime);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
