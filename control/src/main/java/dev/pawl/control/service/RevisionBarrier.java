package dev.pawl.control.service;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.PartitionRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Asks the leader of every partition to log that it has seen a revision of the catalog. */
final class RevisionBarrier {
  static final long TIMEOUT_MILLIS = 2_000;

  private static final long CALL_TIMEOUT_MILLIS = 450;
  private static final long RETRY_DELAY_MILLIS = 20;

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
    List.copyOf(attempt.remaining).forEach(attempt::askLeader);
    timers.schedule(TIMEOUT_MILLIS, attempt::finish);
  }

  private final class Attempt {
    private final PartitionRequest.AwaitRevision request;
    private final Consumer<Set<Integer>> onDone;
    private final Set<Integer> remaining = new TreeSet<>();
    private boolean isFinished;

    Attempt(long revision, Consumer<Set<Integer>> onDone) {
      this.request = new PartitionRequest.AwaitRevision(revision);
      this.onDone = onDone;
      IntStream.rangeClosed(1, writer.getCatalog().getPartitioner().partitionCount())
          .forEach(remaining::add);
    }

    void askLeader(int partition) {
      if (isFinished || !writer.isOpen()) {
        return;
      }
      int nodeId =
          leaderIdsByPartition.computeIfAbsent(partition, _ -> getHostIds(partition).getFirst());
      peers.call(
          nodeId,
          partition,
          request,
          CALL_TIMEOUT_MILLIS,
          _ -> {
            if (remaining.remove(partition) && remaining.isEmpty()) {
              finish();
            }
          },
          failure -> {
            List<Integer> hostIds = getHostIds(partition);
            int nextId = hostIds.get((hostIds.indexOf(nodeId) + 1) % hostIds.size());
            leaderIdsByPartition.put(
                partition, hostIds.contains(failure.leaderId()) ? failure.leaderId() : nextId);
            timers.schedule(RETRY_DELAY_MILLIS, () -> askLeader(partition));
          });
    }

    void finish() {
      if (!isFinished && writer.isOpen()) {
        isFinished = true;
        onDone.accept(remaining);
      }
    }

    private List<Integer> getHostIds(int partition) {
      return writer.getCatalog().getAssignment(partition).getHostIds();
    }
  }
}
