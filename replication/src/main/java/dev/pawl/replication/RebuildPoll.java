package dev.pawl.replication;

import dev.pawl.replication.Message.PollRequest;
import dev.pawl.replication.Message.PollResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when a replica with latent damage gives up its data: once all other voters say that they
 * are normal and undamaged. Before that, an empty replica could stop its group, and a damaged one
 * still serves it.
 */
final class RebuildPoll {
  /** Precedes every round of a {@link TermPoll}. */
  static final long ROUND = 0;

  /** A majority of three must remain. */
  private static final int MIN_OTHER_VOTER_COUNT = 2;

  private final Group group;
  private final Set<Integer> intactNodeIds = new HashSet<>();

  RebuildPoll(Group group) {
    this.group = group;
  }

  void onHeartbeatInterval() {
    if (!group.store.hasLatentDamage() || !group.recovery.isNormal()) {
      return;
    }
    Membership membership = group.log.getMembership();
    List<Integer> otherIds =
        membership.getAllVoters().stream().filter(id -> id != group.host.nodeId).toList();
    if (otherIds.size() >= MIN_OTHER_VOTER_COUNT && !membership.isJoint()) {
      if (intactNodeIds.containsAll(otherIds)) {
        group.store.reportLatentDamage();
      } else {
        otherIds.forEach(
            id ->
                group.send(
                    id, Envelope.UNKNOWN_BOOT, new PollRequest(ROUND, membership.version())));
      }
    }
    intactNodeIds.clear();
  }

  void onPollResponse(int senderId, PollResponse response) {
    if (response.state().isNormal() && !response.hasLatentDamage()) {
      intactNodeIds.add(senderId);
    }
  }
}
