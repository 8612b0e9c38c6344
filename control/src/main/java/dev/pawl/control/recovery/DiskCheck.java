package dev.pawl.control.recovery;

import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.DiskEvidence;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Asks each witness once per boot for its {@linkplain DiskRollbackDetector marks}, and tells this
 * node's replicas what they prove. Only the control loop calls it.
 */
final class DiskCheck {
  private static final long TICK_MILLIS = 100;
  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  private final IdentityStore identities;
  private final ReplicaHost catalogHost;
  private final PartitionLoops loops;
  private final PeerMessenger peers;
  private final Supplier<List<Integer>> witnessIds;
  private final Consumer<NodeStatus> onWitnessStatus;
  private final Runnable onEvidenceDurable;
  private final Set<Integer> pendingIds = new HashSet<>();
  private final Set<Integer> answeredIds = new HashSet<>();
  private final Set<Integer> timedOutIds = new HashSet<>();
  private IntPredicate isOldGroup = _ -> false;
  private int proofCount;
  private int durableProofCount;
  private boolean isFinished;

  DiskCheck(
      IdentityStore identities,
      ReplicaHost catalogHost,
      PartitionLoops loops,
      PeerMessenger peers,
      Supplier<List<Integer>> witnessIds,
      Consumer<NodeStatus> onWitnessStatus,
      Runnable onEvidenceDurable) {
    this.onEvidenceDurable = onEvidenceDurable;
    this.identities = identities;
    this.catalogHost = catalogHost;
    this.loops = loops;
    this.peers = peers;
    this.witnessIds = witnessIds;
    this.onWitnessStatus = onWitnessStatus;
  }

  void start(Timers timers) {
    askWitnesses();
    timers.repeatWhile(TICK_MILLIS, () -> !isFinished, this::askWitnesses);
  }

  /** Ends the check once every replica has recovered, so that the disk's age no longer matters. */
  void finish() {
    isFinished = true;
    isOldGroup = _ -> false;
    publishEvidence();
  }

  void addOldGroups(IntPredicate isOld) {
    isOldGroup = isOldGroup.or(isOld);
    proofCount++;
  }

  /** Returns whether the replicas have stored all that the witnesses have proven so far. */
  boolean isEvidenceDurable() {
    return isFinished || durableProofCount == proofCount;
  }

  /** Returns whether the mark that {@code witnessId} holds may be replaced. */
  boolean isChecked(int witnessId) {
    return isFinished || answeredIds.contains(witnessId);
  }

  /** A node at an unregistered address may be a copy, so its check stays pending until it joins. */
  private void askWitnesses() {
    for (int witnessId : getSilentIds()) {
      if (identities.findIdentity() != null && pendingIds.add(witnessId)) {
        peers.call(
            witnessId,
            Frames.NO_GROUP,
            new GetNodeStatus(),
            CALL_TIMEOUT_MILLIS,
            status -> {
              answeredIds.add(witnessId);
              onWitnessStatus.accept(status);
              publishEvidence();
            },
            _ -> {
              pendingIds.remove(witnessId);
              timedOutIds.add(witnessId);
            });
      }
    }
    publishEvidence();
  }

  private void publishEvidence() {
    List<Integer> silentIds = getSilentIds();
    DiskEvidence evidence =
        new DiskEvidence(!timedOutIds.containsAll(silentIds), silentIds, isOldGroup);
    int publishedCount = proofCount;
    boolean isCatalogDurable = catalogHost.applyDiskEvidence(evidence);
    loops.gather(
        reconciler -> reconciler.applyDiskEvidence(evidence),
        results -> {
          if (isCatalogDurable && !results.contains(false)) {
            durableProofCount = Math.max(durableProofCount, publishedCount);
          }
          if (isEvidenceDurable()) {
            onEvidenceDurable.run();
          }
        });
  }

  private List<Integer> getSilentIds() {
    return witnessIds.get().stream().filter(id -> !isChecked(id)).toList();
  }
}
