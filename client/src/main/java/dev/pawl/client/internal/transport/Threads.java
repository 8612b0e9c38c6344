package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;

/** Thread creation and the clock that timeouts use. */
public final class Threads {
  private static final long ORIGIN_NANOS = System.nanoTime();

  private Threads() {}

  public static Thread createDaemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  public static void startDaemon(String name, Runnable task) {
    createDaemon(name, task).start();
  }

  /** Returns a time that is never negative and never decreases. */
  public static long getMonotonicMillis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  /** Restores the interrupt status, and returns the exception for an interrupted wait. */
  public static PawlException handleInterrupt() {
    Thread.currentThread().interrupt();
    return new PawlException(ErrorCode.OUTCOME_UNKNOWN, "the thread was interrupted while waiting");
  }
}
