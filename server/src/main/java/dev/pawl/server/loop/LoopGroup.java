package dev.pawl.server.loop;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Event loops and as many threads, of which it uses those that a {@link ThreadPlanner} asks for.
 * Thread-safe.
 */
public final class LoopGroup {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final List<LoopThread> threads;
  private final List<EventLoop> loops;
  private final ThreadPlanner planner;
  private final AtomicLong sampleStartNanos = new AtomicLong();
  private volatile boolean isStopped;

  /** Creates loops that queue tasks, and run none before {@link #start}. */
  public LoopGroup(String threadNamePrefix, int loopCount, Consumer<Throwable> onFatalError) {
    threads =
        IntStream.range(0, loopCount)
            .mapToObj(index -> new LoopThread(this, threadNamePrefix + index))
            .toList();
    threads.forEach(
        thread -> thread.setUncaughtExceptionHandler((_, error) -> onFatalError.accept(error)));
    loops = threads.stream().map(EventLoop::new).toList();
    planner = new ThreadPlanner(loopCount);
  }

  public List<EventLoop> getLoops() {
    return loops;
  }

  public void start() {
    sampleStartNanos.set(System.nanoTime());
    threads.forEach(Thread::start);
  }

  /** Discards the queued tasks, and returns whether the current turns ended within a timeout. */
  public boolean stop() {
    isStopped = true;
    threads.forEach(LoopThread::wakeUp);
    try {
      for (Thread thread : threads) {
        if (thread.isAlive() && !thread.join(STOP_TIMEOUT)) {
          return false;
        }
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  boolean isStopped() {
    return isStopped;
  }

  void onTurnEnded(long nowNanos) {
    long startNanos = sampleStartNanos.get();
    if (nowNanos - startNanos >= SAMPLE_INTERVAL_NANOS
        && sampleStartNanos.compareAndSet(startNanos, nowNanos)) {
      assignThreads(nowNanos - startNanos);
    }
  }

  private synchronized void assignThreads(long sampleNanos) {
    planner.addSample(
        loops.stream().mapToDouble(loop -> (double) loop.takeBusyNanos() / sampleNanos).toArray());
    for (int index = 0; index < loops.size(); index++) {
      loops.get(index).assignThread(threads.get(planner.getThreadIndex(index)));
    }
  }
}
