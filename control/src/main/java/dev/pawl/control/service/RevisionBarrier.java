package dev.pawl.control.service;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.replication.Replica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Asks the leader of every partition to log that it has seen a revision of the catalog. A leader
 * that a follower names is also asked through that follower, since this node may have no link to
 * it.
 */
final class RevisionBarrier {
  static final long TIMEOUT_MILLIS = 2_000;

  /** After this time, every replica is asked, so that a dead leader does not prolong the hold. */
  private static final long HEDGE_INTERVAL_MILLIS = 40;

  private static final int MAX_NAMED_PARTITIONS = 8;

  private record Call(int partition, Route route) {}

  private final CatalogWriter writer;
  private final Timers timers;
  private final PeerMessenger peers;
  private final Map<Integer, Integer> leaderIdsByPartition = new HashMap<>();

  RevisionBarrier(CatalogWriter writer, Timers timers, PeerMessenger peers) {
    this.writer = writer;
    this.timers = timers;
    this.peers = peers;
  }

  /**
   * Passes {@code onDone} the partitions that did not answer in time, unless the term ends first.
   */
  void await(long revision, Consumer<Set<Integer>> onDone) {
    Attempt attempt = new Attempt(revision, onDone);
    for (int partition = 1;
        partition <= writer.getCatalog().getPartitioner().partitionCount();
        partition++) {
      attempt.remaining.add(partition);
      attempt.ask(
          partition,
          Route.direct(
              leaderIdsByPartition.computeIfAbsent(partition, id -> getHostIds(id).getFirst())));
    }
    timers.repeatWhile(HEDGE_INTERVAL_MILLIS, attempt::isRunning, attempt::askEveryHost);
    timers.schedule(TIMEOUT_MILLIS, attempt::finish);
  }

  static String describeLag(Set<Integer> partitions) {
    return "%d partitions, among them %s, did not answer within %d ms; see 'pawl cluster status'"
        .formatted(
            partitions.size(),
            partitions.stream().limit(MAX_NAMED_PARTITIONS).toList(),
            TIMEOUT_MILLIS);
  }

  private List<Integer> getHostIds(int partition) {
    return writer.getCatalog().getAssignment(partition).getHostIds();
  }

  private final class Attempt {
    private final PartitionRequest.AwaitRevision request;
    private final Consumer<Set<Integer>> onDone;
    private final Set<Integer> remaining = new TreeSet<>();
    private final Set<Call> unansweredCalls = new HashSet<>();
    private boolean isFinished;

    Attempt(long revision, Consumer<Set<Integer>> onDone) {
      this.request = new PartitionRequest.AwaitRevision(revision);
      this.onDone = onDone;
    }

    boolean isRunning() {
      return !isFinished && writer.isOpen();
    }

    void askEveryHost() {
      remaining.forEach(
          partition ->
              getHostIds(partition).forEach(nodeId -> ask(partition, Route.direct(nodeId))));
    }

    void ask(int partition, Route route) {
      Call call = new Call(partition, route);
      if (unansweredCalls.add(call)) {
        peers.call(
            route,
            partition,
            request,
            TIMEOUT_MILLIS,
            _ -> onConfirmed(call),
            failure -> onRefused(call, failure));
      }
    }

    void finish() {
      if (isRunning()) {
        isFinished = true;
        onDone.accept(remaining);
      }
    }

    private void onRefused(Call call, Failure failure) {
      unansweredCalls.remove(call);
      Route route = call.route();
      if (isRunning()
          && remaining.contains(call.partition())
          && route.relayId() == Replica.NO_NODE
          && failure.leaderId() != Replica.NO_NODE
          && failure.leaderId() != route.nodeId()) {
        ask(call.partition(), new Route(failure.leaderId(), route.nodeId()));
      }
    }

    private void onConfirmed(Call call) {
      leaderIdsByPartition.put(call.partition(), call.route().nodeId());
      if (remaining.remove(call.partition()) && remaining.isEmpty()) {
        finish();
      }
    }
  }
}
