package dev.pawl.client.internal.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Limits how often a client fetches the routing table. When a node fails, every request of every
 * client reports it at once, although a new leader is usually found without a new table. So such
 * fetches back off, with jitter. Thread-safe.
 */
public final class RoutingRefresher {
  private static final int MIN_INTERVAL_MILLIS = 200;
  private static final int MAX_INTERVAL_MILLIS = 2000;

  private final Supplier<CompletableFuture<?>> fetch;
  private boolean isFetching;
  private long fetchedAtMillis = -2L * MAX_INTERVAL_MILLIS;
  private int backoffMillis = MIN_INTERVAL_MILLIS;

  /** {@code fetch} starts to fetch and adopt the table. */
  public RoutingRefresher(Supplier<CompletableFuture<?>> fetch) {
    this.fetch = fetch;
  }

  /** Reports that a node named a leader that the table does not have as a replica. */
  public void onStaleTable() {
    refreshIfDue(/* backsOff= */ false);
  }

  /** Reports that a group's leader is unknown or down, for which the table may be the cause. */
  public void onUnreachableLeader() {
    refreshIfDue(/* backsOff= */ true);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void refreshIfDue(boolean backsOff) {
    if (tryBeginFetch(backsOff)) {
      fetch.get().whenComplete((value, error) -> endFetch());
    }
  }

  private synchronized boolean tryBeginFetch(boolean backsOff) {
    long elapsedMillis = Threads.getMonotonicMillis() - fetchedAtMillis;
    if (isFetching || elapsedMillis < (backsOff ? backoffMillis : MIN_INTERVAL_MILLIS)) {
      return false;
    }
    if (elapsedMillis >= 2L * MAX_INTERVAL_MILLIS) {
      backoffMillis = MIN_INTERVAL_MILLIS;
    } else {
      int ceilingMillis = Math.min(MAX_INTERVAL_MILLIS, 3 * backoffMillis);
      backoffMillis = ThreadLocalRandom.current().nextInt(ceilingMillis / 2, ceilingMillis + 1);
    }
    isFetching = true;
    return true;
  }

  private synchronized void endFetch() {
    isFetching = false;
    fetchedAtMillis = Threads.getMonotonicMillis();
  }
}
