package dev.pawl.control.blob;

import dev.pawl.control.blob.BlobDownloader.Outcome;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.rpc.Timers;
import dev.pawl.replication.Replica;
import dev.pawl.storage.blob.BlobStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final TaskLimiter backgroundTasks = new TaskLimiter(MAX_RUNNING_COUNT);
  private final TaskLimiter awaitedTasks = new TaskLimiter(MAX_RUNNING_COUNT);
  private final Map<String, Fetch> fetchesByHash = new HashMap<>();

  /** The needed blobs that the node lacks, and whose first fetch has not ended. */
  private final Set<String> untriedHashes = new HashSet<>();

  /** The other needed blobs that it lacks, in the order of their last attempts. */
  private final Map<String, Outcome> failuresByHash = new LinkedHashMap<>();

  private volatile boolean hasUntriedBlobs;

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
          retryFailures(MAX_RUNNING_COUNT - fetchesByHash.size() / 2);
          scheduleRetries(timers, catalog);
        });
  }

  /** Thread-safe. */
  boolean hasUntriedBlobs() {
    return hasUntriedBlobs;
  }

  boolean isPending(String sha256) {
    return fetchesByHash.containsKey(sha256);
  }

  boolean isUntried(String sha256) {
    return untriedHashes.contains(sha256);
  }

  Map<String, Outcome> getFailures() {
    return failuresByHash;
  }

  /** Says whether the node needs a blob and lacks it. */
  void setMissing(String sha256, boolean isMissing) {
    if (!isMissing) {
      failuresByHash.remove(sha256);
      untriedHashes.remove(sha256);
    } else if (!failuresByHash.containsKey(sha256) && untriedHashes.add(sha256)) {
      fetchInBackground(sha256);
    }
    hasUntriedBlobs = !untriedHashes.isEmpty();
  }

  /** Fetches a blob ahead of the background's, unless the node has an intact copy. */
  void fetchNow(String sha256, int firstSourceId, Consumer<Outcome> onFetched) {
    Fetch fetch = fetchesByHash.computeIfAbsent(sha256, Fetch::new);
    fetch.waiters.add(onFetched);
    fetch.firstSourceId = firstSourceId;
    if (fetch.waiters.size() == 1) {
      awaitedTasks.submit(onFinished -> start(fetch, onFinished));
    }
  }

  private void retryFailures(int maxCount) {
    failuresByHash.keySet().stream()
        .filter(sha256 -> !fetchesByHash.containsKey(sha256))
        .limit(Math.max(maxCount, 0))
        .toList()
        .forEach(this::fetchInBackground);
  }

  private void fetchInBackground(String sha256) {
    Fetch fetch = new Fetch(sha256);
    if (fetchesByHash.putIfAbsent(sha256, fetch) == null) {
      backgroundTasks.submit(onFinished -> start(fetch, onFinished));
    }
  }

  private void start(Fetch fetch, Runnable onFinished) {
    String sha256 = fetch.sha256;
    if (fetch.isStarted) {
      onFinished.run();
    } else if (fetch.waiters.isEmpty()
        && !untriedHashes.contains(sha256)
        && !failuresByHash.containsKey(sha256)) {
      fetchesByHash.remove(sha256);
      onEnded.accept(sha256);
      onFinished.run();
    } else {
      fetch.isStarted = true;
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
    setMissing(sha256, false);
    if (outcome == Outcome.COMPLETE) {
      onEnded.accept(sha256);
      if (wasRetry && fetchesByHash.size() < MAX_RUNNING_COUNT) {
        retryFailures(2); // What made the others fail may have ended too.
      }
    } else if (isNeeded.test(sha256)) {
      failuresByHash.put(sha256, outcome);
    }
    fetch.waiters.forEach(waiter -> waiter.accept(outcome));
  }
}
