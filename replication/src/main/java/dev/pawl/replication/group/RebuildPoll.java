package dev.pawl.replication.group;

import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.PollRequest;
import dev.pawl.replication.transport.Message.PollResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a replica with latent damage gives up its data. Before all other voters are normal,
 * an empty replica could stop its group, and a damaged one still serves it.
 *
 * <p>If several voters are damaged, they are rebuilt one at a time, in the order of their node ids,
 * and only under an undamaged leader: a snapshot of a damaged one would empty that too.
 */
public final class RebuildPoll {
  /** A majority of three must remain. */
  private static final int MIN_OTHER_VOTER_COUNT = 2;

  private final Group group;
  private final Set<Integer> normalNodeIds = new HashSet<>();

  /** Until when each node counts as damaged. Its polls and its answers renew this. */
  private final Map<Integer, Long> damageExpiryNanosByNodeId = new HashMap<>();

  private boolean isGivingUp;

  public RebuildPoll(Group group) {
    this.group = group;
  }

  /** Returns whether the peer {@code nodeId} has recently reported latent damage. */
  public boolean isDamaged(int nodeId) {
    Long expiryNanos = damageExpiryNanosByNodeId.get(nodeId);
    return expiryNanos != null && group.host.getNowNanos() < expiryNanos;
  }

  public void onHeartbeatInterval() {
    isGivingUp &= group.store.hasLatentDamage();
    if (!group.store.hasLatentDamage()
        || !(group.recovery.isNormal() || group.isReceivingSnapshot())) {
      return;
    }
    Membership membership = group.log.getMembership();
    List<Integer> otherIds =
        membership.getAllVoters().stream().filter(id -> id != group.host.nodeId).toList();
    if (otherIds.size() >= MIN_OTHER_VOTER_COUNT && !membership.isJoint()) {
      Leader leader = group.getLeader();
      if (normalNodeIds.containsAll(otherIds) && isNextToRebuild(otherIds)) {
        isGivingUp = true;
        group.store.reportLatentDamage();
      } else {
        otherIds.forEach(
            id ->
                group.send(
                    id,
                    Envelope.UNKNOWN_BOOT,
                    new PollRequest(Message.PollRequest.REBUILD_ROUND, membership.version())));
        if (leader != null && otherIds.stream().anyMatch(this::isDamaged)) {
          leader
              .getHandover()
              .startToPreferred(
                  id -> normalNodeIds.contains(id) && !isDamaged(id), "this replica is damaged");
        }
      }
    }
    normalNodeIds.clear();
  }

  /** Returns whether to answer. A replica that is giving up its data must not count as normal. */
  public boolean onPollRequest(int senderId) {
    markDamaged(senderId);
    return !isGivingUp;
  }

  public void onPollResponse(int senderId, PollResponse response) {
    if (response.state().isNormal()) {
      normalNodeIds.add(senderId);
    }
    if (response.hasLatentDamage()) {
      markDamaged(senderId);
    }
  }

  private boolean isNextToRebuild(List<Integer> otherIds) {
    List<Integer> damagedIds = otherIds.stream().filter(this::isDamaged).toList();
    int leaderId = group.getLeaderId();
    return damagedIds.isEmpty()
        || (otherIds.contains(leaderId)
            && !damagedIds.contains(leaderId)
            && damagedIds.stream().allMatch(id -> id > group.host.nodeId));
  }

  private void markDamaged(int nodeId) {
    damageExpiryNanosByNodeId.put(
        nodeId, group.host.getNowNanos() + 2 * group.host.electionTimeoutNanos);
  }
}
