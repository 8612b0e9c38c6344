package dev.pawl.control.revisions;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.replication.Replica;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to the leaders of some partitions. A leader that a follower names is also asked
 * through that follower, since this node may have no link to it.
 */
public final class PartitionPoller {
  private record Call(int partition, Route route) {}

  private final CatalogWriter writer;
  private final Timers timers;
  private final PeerMessenger peers;
  private final Map<Integer, Integer> leaderIdsByPartition = new HashMap<>();

  public PartitionPoller(CatalogWriter writer, Timers timers, PeerMessenger peers) {
    this.writer = writer;
    this.timers = timers;
    this.peers = peers;
  }

  /**
   * Passes {@code onReply} each partition's first reply, and then {@code onDone} the partitions
   * that gave none in time, unless the term ends first.
   *
   * @param hedgeIntervalMillis after this time every replica is asked, in case the leader is dead
   */
  public <R extends Record> void poll(
      BitSet partitions,
      PartitionRequest<R> request,
      long hedgeIntervalMillis,
      long timeoutMillis,
      BiConsumer<Integer, R> onReply,
      Consumer<Set<Integer>> onDone) {
    Poll<R> poll = new Poll<>(request, timeoutMillis, onReply, onDone);
    for (int partition : partitions.stream().toArray()) {
      poll.remaining.add(partition);
      poll.ask(
          partition,
          Route.direct(
              leaderIdsByPartition.computeIfAbsent(partition, id -> getHostIds(id).getFirst())));
    }
    timers.repeatWhile(hedgeIntervalMillis, poll::isRunning, poll::askEveryHost);
    timers.schedule(partitions.isEmpty() ? 0 : timeoutMillis, poll::finish);
  }

  private List<Integer> getHostIds(int partition) {
    return writer.getCatalog().getAssignment(partition).getHostIds();
  }

  private final class Poll<R extends Record> {
    private final PartitionRequest<R> request;
    private final long timeoutMillis;
    private final BiConsumer<Integer, R> onReply;
    private final Set<Integer> remaining = new TreeSet<>();
    private final Set<Call> unansweredCalls = new HashSet<>();

    /** Null once it has run, because timers keep the poll, and it may hold a module's binary. */
    private @Nullable Consumer<Set<Integer>> onDone;

    Poll(
        PartitionRequest<R> request,
        long timeoutMillis,
        BiConsumer<Integer, R> onReply,
        Consumer<Set<Integer>> onDone) {
      this.request = request;
      this.timeoutMillis = timeoutMillis;
      this.onReply = onReply;
      this.onDone = onDone;
    }

    boolean isRunning() {
      return onDone != null && writer.isOpen();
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
            timeoutMillis,
            reply -> onAnswered(call, reply),
            failure -> onRefused(call, failure));
      }
    }

    void finish() {
      if (isRunning()) {
        Consumer<Set<Integer>> callback = requireNonNull(onDone);
        onDone = null;
        callback.accept(remaining);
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

    private void onAnswered(Call call, R reply) {
      leaderIdsByPartition.put(call.partition(), call.route().nodeId());
      if (isRunning() && remaining.remove(call.partition())) {
        onReply.accept(call.partition(), reply);
        if (remaining.isEmpty()) {
          finish();
        }
      }
    }
  }
}
