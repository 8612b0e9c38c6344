package dev.pawl.replication.group;

import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a group's membership, one committed entry at a time. Each step follows from the log
 * alone, so any later leader continues the change. In order of priority, a leader:
 *
 * <ol>
 *   <li>leaves joint consensus, through which every change of the voters passes;
 *   <li>promotes the demoted replicas that have caught up;
 *   <li>demotes the voters that are silent or stopping;
 *   <li>moves toward the target: adds learners, and makes them voters once they have caught up.
 * </ol>
 */
final class MembershipChange {
  private final Group group;
  private final HostContext host;
  private final Leader leader;
  private @Nullable Membership unconfirmedStep;
  private long confirmationRound;

  MembershipChange(Group group, Leader leader) {
    this.group = group;
    this.leader = leader;
    host = group.host;
  }

  /** Returns whether {@link #process} has nothing to do or to wait for. */
  boolean isFinished() {
    Membership current = group.log.getMembership();
    Membership target = group.findTargetMembership();
    return group.log.isMembershipCommitted()
        && current.voters().contains(host.nodeId)
        && !current.isJoint()
        && current.demoted().isEmpty()
        && (target == null || target.equals(current))
        && !hasAbsentVoter(current);
  }

  /** Returns whether one voter is left of several, although no move has asked for that. */
  boolean isReducedToOneVoter() {
    Membership current = group.log.getMembership();
    if (current.voters().size() > 1 || current.isJoint()) {
      return false;
    }
    Membership target = group.findTargetMembership();
    return group.demotionRules.getSettledVoters().size() > 1
        && (target == null || target.voters().size() > 1);
  }

  void process() {
    if (!group.log.isMembershipCommitted() || isFinished()) {
      unconfirmedStep = null;
      return;
    }
    Membership current = group.log.getMembership();
    if (!current.voters().contains(host.nodeId)) {
      leader.getHandover().startToPreferred(_ -> true, "this node is no voter");
    } else if (current.isJoint()) {
      group.proposeMembership(current.leaveJointConsensus());
    } else {
      Membership next =
          findPromotion(current)
              .or(() -> findDemotion(current))
              .orElse(findNextStep(current, group.findTargetMembership()));
      if (next.equals(current)) {
        unconfirmedStep = null;
      } else if (!next.isJoint() || pollConfirmation(next)) {
        reportStep(current, next);
        group.proposeMembership(next);
      }
    }
  }

  /**
   * Returns whether a quorum of {@code joint} has answered since that step became due. A voter
   * counts as responsive for an election timeout after its death, and a joint membership that needs
   * it would stop the group permanently.
   */
  private boolean pollConfirmation(Membership joint) {
    if (!joint.equals(unconfirmedStep)) {
      unconfirmedStep = joint;
      confirmationRound = leader.requestConfirmation();
    }
    boolean isConfirmed = joint.hasQuorum(id -> leader.hasConfirmed(id, confirmationRound));
    if (isConfirmed) {
      unconfirmedStep = null;
    }
    return isConfirmed;
  }

  private void reportStep(Membership current, Membership next) {
    List<Integer> demotedIds = subtract(next.demoted(), current.demoted());
    List<Integer> promotedIds = current.demoted().stream().filter(next::isVoter).toList();
    if (!demotedIds.isEmpty()) {
      String reason = isSilent(demotedIds.getFirst()) ? "silent" : "stopping";
      group.reportEvent(
          ReplicaEvent.VOTERS_DEMOTED, "demotes the " + reason + " nodes " + demotedIds);
    } else if (!promotedIds.isEmpty()) {
      group.reportEvent(ReplicaEvent.VOTERS_PROMOTED, "promotes nodes " + promotedIds);
    }
  }

  private Optional<Membership> findPromotion(Membership current) {
    List<Integer> readyIds =
        current.demoted().stream().filter(id -> isReady(id) && !isAbsent(id)).toList();
    if (readyIds.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        current.enterJointConsensus(
            concat(current.voters(), readyIds), subtract(current.demoted(), readyIds)));
  }

  /** Silent voters go first, since stopping ones can still confirm the change. */
  private Optional<Membership> findDemotion(Membership current) {
    if (!hasAbsentVoter(current)) {
      return Optional.empty();
    }
    // Commits will need every remaining voter, and one that is warming up answers slowly.
    boolean areOthersWarm =
        current.voters().stream().allMatch(id -> isAbsent(id) || leader.isWarm(id));
    List<Integer> absentIds =
        current.voters().stream()
            .filter(
                id ->
                    group.demotionRules.isDue(leader, id)
                        || (!group.demotionRules.isDeferred(id)
                            && hasBeenStopping(id)
                            && areOthersWarm))
            .filter(group.demotionRules::mayDemote)
            .sorted(Comparator.comparing(leader::isResponsive))
            .limit(group.demotionRules.getMaxDemotionCount(current))
            .toList();
    List<Integer> remainingIds = subtract(current.voters(), absentIds);
    if (absentIds.isEmpty()
        || host.peers.isStopping(host.nodeId)
        || !canReplace(remainingIds, absentIds)) {
      return Optional.empty();
    }
    return Optional.of(
        current.enterJointConsensus(remainingIds, concat(current.demoted(), absentIds)));
  }

  private Membership findNextStep(Membership current, @Nullable Membership target) {
    if (target == null) {
      return current;
    }
    if (Set.copyOf(current.voters()).equals(Set.copyOf(target.voters()))) {
      return target;
    }
    List<Integer> newVoters = subtract(target.voters(), current.voters());
    List<Integer> learners =
        subtract(target.getAllMembers(), concat(current.voters(), current.demoted()));
    // A learner that joined at the target's version ignores a leader with an earlier one.
    if (!learners.equals(current.learners()) || current.version() < target.version()) {
      return new Membership(
          current.voters(), List.of(), current.demoted(), learners, target.version());
    }
    if (!newVoters.stream().allMatch(id -> leader.isCaughtUp(id) && !isAbsent(id))) {
      return isReducedToOneVoter() ? addReadyVoters(current, newVoters) : current;
    }
    // A new voter keeps its lost-data flag until it is normal, so one lost disk beside it would
    // stop the group. But it cannot finish its term poll while a leaving voter is down, unless
    // that one can be demoted.
    long silentLeavingCount =
        current.voters().stream()
            .filter(id -> !target.isVoter(id) && !leader.isResponsive(id))
            .count();
    boolean isPollBlocked = silentLeavingCount > group.demotionRules.getMaxDemotionCount(current);
    return canCommit(target.voters())
            && (isPollBlocked || newVoters.stream().allMatch(leader::isNormal))
        ? new Membership(
            target.voters(), current.voters(), List.of(), target.learners(), target.version())
        : current;
  }

  /** A second copy must not wait for the target's other nodes, which may be down. */
  private Membership addReadyVoters(Membership current, List<Integer> newVoters) {
    List<Integer> readyIds = newVoters.stream().filter(id -> isReady(id) && !isAbsent(id)).toList();
    return readyIds.isEmpty()
        ? current
        : new Membership(
            concat(current.voters(), readyIds),
            current.voters(),
            subtract(current.demoted(), readyIds),
            subtract(current.learners(), readyIds),
            current.version());
  }

  /** Runs in every turn of a leader, so it allocates nothing. */
  private boolean hasAbsentVoter(Membership current) {
    List<Integer> voters = current.voters();
    for (int index = 0; index < voters.size(); index++) {
      if (isAbsent(voters.get(index))) {
        return true;
      }
    }
    return false;
  }

  private boolean isAbsent(int nodeId) {
    return host.peers.isStopping(nodeId) || isSilent(nodeId);
  }

  /** The delay reveals a stop of the whole cluster, after which no voter should be demoted. */
  private boolean hasBeenStopping(int nodeId) {
    Peer peer = host.peers.get(nodeId);
    return peer.isStopping
        && host.getNowNanos() - peer.stoppingSinceNanos >= host.electionTimeoutNanos / 2;
  }

  private boolean isSilent(int nodeId) {
    return group.demotionRules.isSilent(leader, nodeId);
  }

  private boolean isReady(int nodeId) {
    return leader.isNormal(nodeId) && leader.isCaughtUp(nodeId);
  }

  /**
   * A recovering voter may be flagged, which weighs more among fewer voters. But one that waits for
   * a dead voter must not keep a move from replacing that.
   */
  private boolean canReplace(List<Integer> remainingIds, List<Integer> absentIds) {
    Membership target = group.findTargetMembership();
    return (target != null && absentIds.stream().noneMatch(target::isVoter))
        ? canCommit(remainingIds)
        : remainingIds.stream().allMatch(this::isReady);
  }

  private boolean canCommit(List<Integer> voters) {
    return Membership.hasMajority(voters, this::isReady);
  }

  private static List<Integer> concat(List<Integer> nodeIds, List<Integer> addedIds) {
    return Stream.concat(nodeIds.stream(), addedIds.stream()).toList();
  }

  private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> removedIds) {
    return nodeIds.stream().filter(nodeId -> !removedIds.contains(nodeId)).toList();
  }
}
