package dev.pawl.replication.group;

import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.snapshot.FetchService;
import dev.pawl.replication.transport.Message.FetchRequest;
import dev.pawl.replication.transport.Message.FetchResponse;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Fetches commands that a leader holds without their inputs, as release 0.2.0 sent some, from its
 * followers' {@link FetchService}s. One request is in flight at a time, and concurrent fetches take
 * turns.
 */
public final class EntryFetcher {
  private static final int MAX_REQUESTED_COUNT = 256;

  /** A follower with a hung disk answers heartbeats, but never a request. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final class Fetch {
    final ArrayDeque<LogPosition> positions;
    final Predicate<byte[]> consumer;
    final Runnable onDone;

    /** The followers that lack the first of the {@link #positions}. */
    final Set<Integer> excludedNodeIds = new HashSet<>();

    /** The requests since the last payload. */
    int attemptCount;

    Fetch(List<LogPosition> positions, Predicate<byte[]> consumer, Runnable onDone) {
      this.positions = new ArrayDeque<>(positions);
      this.consumer = consumer;
      this.onDone = onDone;
    }

    void acceptPayloads(List<byte[]> payloads) {
      excludedNodeIds.clear();
      attemptCount = 0;
      for (byte[] payload : payloads) {
        if (positions.poll() != null && !consumer.test(payload)) {
          positions.clear();
        }
      }
    }
  }

  private final Group group;
  private final Collection<Replicator> followers;
  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
  private long retryNanos;

  /** {@code followers} is a live view. */
  public EntryFetcher(Group group, Collection<Replicator> followers) {
    this.group = group;
    this.followers = followers;
  }

  /** See {@link Replica#fetchCommands}. */
  public void startFetch(List<LogPosition> positions, Predicate<byte[]> consumer, Runnable onDone) {
    fetches.add(new Fetch(positions, consumer, onDone));
    group.activate();
  }

  public void cancelFetches() {
    fetches.clear();
  }

  public boolean isIdle() {
    return fetches.isEmpty();
  }

  /** A response names its entries, so a late or repeated one is harmless. */
  public void onResponse(int nodeId, FetchResponse response) {
    Fetch fetch = fetches.peek();
    if (fetch == null || !createRequest(fetch).equals(response.request())) {
      return;
    }
    if (response.payloads().isEmpty()) {
      fetch.excludedNodeIds.add(nodeId);
    } else {
      fetch.acceptPayloads(response.payloads());
    }
    retryNanos = 0;
    fetches.add(fetches.remove());
  }

  public void process() {
    while (!fetches.isEmpty() && group.host.getNowNanos() >= retryNanos) {
      Fetch fetch = fetches.element();
      List<Replicator> candidates =
          followers.stream()
              .filter(it -> it.isResponsive() && !fetch.excludedNodeIds.contains(it.nodeId))
              .toList();
      if (fetch.positions.isEmpty()
          || candidates.isEmpty()
          || fetch.attemptCount == MAX_ATTEMPT_COUNT) {
        fetches.remove().onDone.run();
      } else {
        candidates.get(fetch.attemptCount++ % candidates.size()).send(createRequest(fetch));
        retryNanos = group.host.getNowNanos() + group.host.electionTimeoutNanos;
      }
    }
  }

  private static FetchRequest createRequest(Fetch fetch) {
    return new FetchRequest(fetch.positions.stream().limit(MAX_REQUESTED_COUNT).toList());
  }
}
