package dev.pawl.control.blob;

import dev.pawl.control.blob.BlobDownloader.Outcome;
import dev.pawl.control.blob.StreamHosts.Need;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.rpc.Timers;
import dev.pawl.replication.Replica;
import dev.pawl.storage.blob.BlobStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Copies blobs to this node's disk, and retries those that it needs. Control loop only. */
final class BlobFetcher {
  private static final int MAX_RUNNING_COUNT = 8;
  private static final long MIN_RETRY_INTERVAL_MILLIS = 1_000;

  /** A retry may ask every node. */
  private static final long RETRY_INTERVAL_MILLIS_PER_NODE = 50;

  private static final class Fetch {
    final String sha256;
    final List<Consumer<Outcome>> waiters = new ArrayList<>(0);
    int firstSourceId = Replica.NO_NODE;
    boolean isStarted;

    Fetch(String sha256) {
      this.sha256 = sha256;
    }
  }

  private final BlobStore store;
  private final BlobDownloader downloader;
  private final Predicate<String> isNeeded;
  private final Consumer<String> onEnded;
  private final TaskLimiter spareTasks = new TaskLimiter(MAX_RUNNING_COUNT / 2);
  private final TaskLimiter hostedTasks = new TaskLimiter(MAX_RUNNING_COUNT);
  private final TaskLimiter awaitedTasks = new TaskLimiter(MAX_RUNNING_COUNT);
  private final Map<String, Fetch> fetchesByHash = new HashMap<>();

  /** The needed blobs that the node lacks, and whose first fetch has not ended. */
  private final Map<String, Need> untriedNeedsByHash = new HashMap<>();

  /** The other needed blobs that it lacks, in the order of their last attempts. */
  private final Map<String, Outcome> failuresByHash = new LinkedHashMap<>();

  private final AtomicInteger untriedHostedCount = new AtomicInteger();

  BlobFetcher(
      BlobStore store,
      BlobDownloader downloader,
      Predicate<String> isNeeded,
      Consumer<String> onEnded) {
    this.store = store;
    this.downloader = downloader;
    this.isNeeded = isNeeded;
    this.onEnded = onEnded;
  }

  void scheduleRetries(Timers timers, Supplier<Catalog> catalog) {
    long clusterMillis = RETRY_INTERVAL_MILLIS_PER_NODE * catalog.get().getNodes().size();
    timers.schedule(
        Math.max(MIN_RETRY_INTERVAL_MILLIS, clusterMillis),
        () -> {
          retryFailures(hostedTasks.getFreeCount());
          scheduleRetries(timers, catalog);
        });
  }

  /** Thread-safe. */
  boolean hasUntriedHostedBlobs() {
    return untriedHostedCount.get() > 0;
  }

  boolean isPending(String sha256) {
    return fetchesByHash.containsKey(sha256);
  }

  boolean isUntried(String sha256) {
    return untriedNeedsByHash.containsKey(sha256);
  }

  Map<String, Outcome> getFailures() {
    return failuresByHash;
  }

  /** Takes the need for a blob that the node lacks, or {@link Need#NONE} for any other blob. */
  void setUnmetNeed(String sha256, Need need) {
    if (need == Need.NONE) {
      failuresByHash.remove(sha256);
    } else if (failuresByHash.containsKey(sha256)) {
      return;
    }
    Need previous =
        need == Need.NONE
            ? untriedNeedsByHash.remove(sha256)
            : untriedNeedsByHash.put(sha256, need);
    untriedHostedCount.addAndGet((need == Need.HOSTED ? 1 : 0) - (previous == Need.HOSTED ? 1 : 0));
    if (need != Need.NONE && need != previous) {
      submitFetch(sha256, need == Need.HOSTED ? hostedTasks : spareTasks);
    }
  }

  /** Fetches a blob ahead of the background's, unless the node has an intact copy. */
  void fetchNow(String sha256, int firstSourceId, Consumer<Outcome> onFetched) {
    Fetch fetch = fetchesByHash.computeIfAbsent(sha256, Fetch::new);
    fetch.waiters.add(onFetched);
    fetch.firstSourceId = firstSourceId;
    if (fetch.waiters.size() == 1) {
      submitFetch(sha256, awaitedTasks);
    }
  }

  private void retryFailures(int maxCount) {
    failuresByHash.keySet().stream()
        .filter(sha256 -> !fetchesByHash.containsKey(sha256))
        .limit(maxCount)
        .toList()
        .forEach(sha256 -> submitFetch(sha256, hostedTasks));
  }

  /** A fetch that waits in several queues starts from the first that reaches it. */
  private void submitFetch(String sha256, TaskLimiter tasks) {
    Fetch fetch = fetchesByHash.computeIfAbsent(sha256, Fetch::new);
    tasks.submit(onFinished -> start(fetch, onFinished));
  }

  private void start(Fetch fetch, Runnable onFinished) {
    String sha256 = fetch.sha256;
    if (fetch.isStarted) {
      onFinished.run();
      return;
    }
    fetch.isStarted = true;
    if (fetch.waiters.isEmpty() && !isUntried(sha256) && !failuresByHash.containsKey(sha256)) {
      fetchesByHash.remove(sha256);
      onEnded.accept(sha256);
      onFinished.run();
    } else {
      Consumer<Outcome> onOutcome =
          outcome -> {
            finish(fetch, outcome);
            onFinished.run();
          };
      store.verify(
          sha256,
          isIntact -> {
            if (isIntact) {
              onOutcome.accept(Outcome.COMPLETE);
            } else {
              downloader.download(
                  sha256, fetch.firstSourceId, size -> store.createWriter(sha256, size), onOutcome);
            }
          });
    }
  }

  private void finish(Fetch fetch, Outcome outcome) {
    String sha256 = fetch.sha256;
    fetchesByHash.remove(sha256);
    boolean wasRetry = failuresByHash.containsKey(sha256);
    setUnmetNeed(sha256, Need.NONE);
    if (outcome == Outcome.COMPLETE) {
      onEnded.accept(sha256);
      if (wasRetry) {
        retryFailures(
            hostedTasks.getFreeCount() + 1); // What made the others fail may have ended too.
      }
    } else if (isNeeded.test(sha256)) {
      failuresByHash.put(sha256, outcome);
    }
    fetch.waiters.forEach(waiter -> waiter.accept(outcome));
  }
}
