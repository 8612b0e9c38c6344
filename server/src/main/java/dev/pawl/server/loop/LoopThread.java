package dev.pawl.server.loop;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Works in rounds: it gives a turn to each of its loops that is due, and parks until one is. */
final class LoopThread extends Thread {
  private static final long MAX_PARK_NANOS = 60_000_000_000L;

  private final LoopGroup group;
  private final AtomicBoolean needsUnpark = new AtomicBoolean();

  LoopThread(LoopGroup group, String name) {
    super(name);
    this.group = group;
  }

  void wakeUp() {
    if (needsUnpark.get() && needsUnpark.compareAndSet(true, false)) {
      LockSupport.unpark(this);
    }
  }

  @Override
  public void run() {
    while (!group.isStopped()) {
      runRound();
      waitForTurn();
    }
  }

  private void runRound() {
    long nowNanos = System.nanoTime();
    for (EventLoop loop : group.getLoops()) {
      if (loop.getThread() == this && loop.getNextTurnNanos() <= nowNanos) {
        nowNanos = loop.runTurn(nowNanos);
        group.onTurnEnded(nowNanos);
      }
    }
  }

  private void waitForTurn() {
    // The flag is set before the queues are checked, and a producer reads it after adding its task,
    // so at least one of the two threads sees the other.
    needsUnpark.set(true);
    long nowNanos = System.nanoTime();
    long deadlineNanos = nowNanos + MAX_PARK_NANOS;
    for (EventLoop loop : group.getLoops()) {
      if (loop.getThread() == this) {
        deadlineNanos = Math.min(deadlineNanos, loop.getNextTurnNanos());
      }
    }
    if (deadlineNanos > nowNanos && !group.isStopped()) {
      LockSupport.parkNanos(deadlineNanos - nowNanos);
    }
    needsUnpark.set(false);
  }
}
