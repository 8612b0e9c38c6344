package dev.pawl.control.node;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeRequest.CopyStatus;
import dev.pawl.protocol.frames.Frames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Confirms without the catalog's leader that this node's copy is as new as those of a majority of
 * each partition's replicas. It then has every change that is in force on some partition. Control
 * loop only.
 */
final class VersionPoll {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** Callers that share one request to each node. */
  private static final class Round {
    final List<Consumer<Boolean>> callbacks = new ArrayList<>();
    final Set<Integer> askedIds = new HashSet<>();

    /** The nodes whose versions the copy has reached. */
    final Set<Integer> confirmedIds = new HashSet<>();

    boolean isFinished;
  }

  private final int nodeId;
  private final CatalogCopy catalogCopy;
  private final PeerMessenger peers;
  private final Timers timers;
  private Round next = new Round();
  private boolean isRunning;

  VersionPoll(int nodeId, CatalogCopy catalogCopy, PeerMessenger peers, Timers timers) {
    this.nodeId = nodeId;
    this.catalogCopy = catalogCopy;
    this.peers = peers;
    this.timers = timers;
  }

  /** Tells {@code callback} whether a round that began after this call has confirmed the copy. */
  void confirmCopy(Consumer<Boolean> callback) {
    next.callbacks.add(callback);
    startRound();
  }

  private void startRound() {
    if (isRunning || next.callbacks.isEmpty()) {
      return;
    }
    Round round = next;
    next = new Round();
    isRunning = true;
    timers.schedule(TIMEOUT_MILLIS, () -> finishRound(round, false));
    round.askedIds.add(nodeId);
    onConfirmed(round, nodeId);
  }

  /** The copy may have gained partitions since the last call, whose nodes must be asked too. */
  private void onConfirmed(Round round, int confirmedId) {
    if (round.isFinished) {
      return;
    }
    round.confirmedIds.add(confirmedId);
    List<Assignment> unconfirmed =
        catalogCopy.getCatalog().getAssignments().stream()
            .skip(1)
            .filter(
                partition ->
                    !hasMajority(round, partition.settled())
                        && !hasMajority(round, partition.target()))
            .toList();
    if (unconfirmed.isEmpty()) {
      finishRound(round, true);
    }
    for (Assignment partition : unconfirmed) {
      partition.getHostIds().forEach(hostId -> askNode(round, hostId));
    }
  }

  private static boolean hasMajority(Round round, List<Integer> voterIds) {
    return voterIds.stream().filter(round.confirmedIds::contains).count() > voterIds.size() / 2;
  }

  private void askNode(Round round, int peerId) {
    if (round.askedIds.add(peerId)) {
      peers.call(
          peerId,
          Frames.NO_GROUP,
          new AwaitCatalog(0),
          TIMEOUT_MILLIS,
          status -> onStatus(round, peerId, status),
          _ -> {});
    }
  }

  /** {@link CatalogFetcher} reads a newer version, since the peer has announced it. */
  private void onStatus(Round round, int peerId, CopyStatus status) {
    if (status.isTrusted()) {
      catalogCopy.awaitVersion(
          status.version(),
          TIMEOUT_MILLIS,
          isReached -> {
            if (isReached) {
              onConfirmed(round, peerId);
            }
          });
    }
  }

  private void finishRound(Round round, boolean isConfirmed) {
    if (!round.isFinished) {
      round.isFinished = true;
      isRunning = false;
      round.callbacks.forEach(callback -> callback.accept(isConfirmed));
      startRound();
    }
  }
}
