package dev.pawl.control.blob;

import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.CatalogRequest.FindBlobUses;
import dev.pawl.protocol.NodeRequest.ConfirmBlobs;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.storage.blob.BlobStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Deletes the blobs that this node has and does not need, on the control loop. A blob goes once its
 * keepers have confirmed their copies, or no stream names it; and once the catalog's leader has
 * then said that no request is using it.
 *
 * <p>A node that has confirmed a copy to anyone takes it out of its running round. So of the nodes
 * that rely on one another's copies, the one whose round began last relies on copies that stay.
 */
final class BlobCollector {
  private static final long INTERVAL_MILLIS = 2_000;
  private static final long BACKLOG_INTERVAL_MILLIS = 100;
  private static final long CALL_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_ROUND_SIZE = 1_024;

  private final BlobStore store;
  private final CatalogCopy catalogCopy;
  private final PeerMessenger peers;
  private final Timers timers;

  /** In the order of their last rounds. */
  private final SequencedSet<String> surplusHashes = new LinkedHashSet<>();

  /** What the running round may still delete. */
  private final Set<String> candidateHashes = new LinkedHashSet<>();

  BlobCollector(BlobStore store, CatalogCopy catalogCopy, PeerMessenger peers, Timers timers) {
    this.store = store;
    this.catalogCopy = catalogCopy;
    this.peers = peers;
    this.timers = timers;
  }

  void scheduleRound() {
    timers.schedule(INTERVAL_MILLIS, this::startRound);
  }

  /** Says whether the node has a blob and does not need it. */
  void setSurplus(String sha256, boolean isSurplus) {
    if (isSurplus) {
      surplusHashes.add(sha256);
    } else {
      surplusHashes.remove(sha256);
      candidateHashes.remove(sha256);
    }
  }

  /** Must precede the confirmation of a copy. */
  void excludeFromRound(String sha256) {
    candidateHashes.remove(sha256);
  }

  private void startRound() {
    if (surplusHashes.isEmpty() || !catalogCopy.isCurrent()) {
      scheduleRound();
      return;
    }
    surplusHashes.stream().limit(MAX_ROUND_SIZE).forEach(candidateHashes::add);
    candidateHashes.forEach(surplusHashes::addLast);
    Map<Integer, List<String>> hashesByKeeperId = new TreeMap<>();
    Set<String> namedHashes = new HashSet<>();
    for (String sha256 : candidateHashes) {
      for (int keeperId : StreamHosts.listKeeperIds(catalogCopy.getCatalog(), sha256)) {
        hashesByKeeperId.computeIfAbsent(keeperId, _ -> new ArrayList<>()).add(sha256);
        namedHashes.add(sha256);
      }
    }
    Countdown unansweredKeepers =
        new Countdown(hashesByKeeperId.size(), () -> askLeader(namedHashes));
    hashesByKeeperId.forEach((id, hashes) -> askKeeper(id, hashes, unansweredKeepers));
  }

  private void askKeeper(int keeperId, List<String> hashes, Countdown unansweredKeepers) {
    Consumer<List<String>> onAnswered =
        lackedHashes -> {
          lackedHashes.forEach(candidateHashes::remove);
          unansweredKeepers.countDown();
        };
    peers.call(
        keeperId,
        Frames.NO_GROUP,
        new ConfirmBlobs(hashes),
        CALL_TIMEOUT_MILLIS,
        reply -> onAnswered.accept(reply.hashes()),
        _ -> onAnswered.accept(hashes));
  }

  /** The candidates among {@code keptHashes} are on all of their keepers. */
  private void askLeader(Set<String> keptHashes) {
    if (candidateHashes.isEmpty()) {
      scheduleRound();
      return;
    }
    catalogCopy.callLeader(
        new FindBlobUses(List.copyOf(candidateHashes)),
        uses -> {
          uses.pinnedHashes().forEach(candidateHashes::remove);
          uses.namedHashes().stream()
              .filter(sha256 -> !keptHashes.contains(sha256))
              .forEach(candidateHashes::remove);
          deleteCandidates();
        },
        _ -> {
          candidateHashes.clear();
          scheduleRound();
        });
  }

  private void deleteCandidates() {
    List<String> hashes = List.copyOf(candidateHashes);
    candidateHashes.clear();
    hashes.forEach(surplusHashes::remove);
    hashes.forEach(store::delete);
    timers.schedule(
        hashes.size() > MAX_ROUND_SIZE / 2 ? BACKLOG_INTERVAL_MILLIS : INTERVAL_MILLIS,
        this::startRound);
  }
}
