package dev.pawl.replication;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group toward its target membership, one committed entry at a time: add learners, wait
 * until they have caught up, enter joint consensus, leave it. Each step follows from the log alone,
 * so any later leader continues the change.
 */
final class MembershipChange {
  private final Group group;
  private final Leader leader;

  MembershipChange(Group group, Leader leader) {
    this.group = group;
    this.leader = leader;
  }

  /** Returns whether {@link #process} has nothing to do or to wait for. */
  boolean isFinished() {
    Membership current = group.log.getMembership();
    return group.log.isMembershipCommitted()
        && current.voters().contains(group.host.nodeId)
        && !current.isJoint()
        && findPendingTarget(current) == null;
  }

  void process() {
    if (!group.log.isMembershipCommitted()) {
      return;
    }
    Membership current = group.log.getMembership();
    Membership target = findPendingTarget(current);
    if (!current.voters().contains(group.host.nodeId)) {
      leader.getHandover().startToPreferred(voterId -> true);
    } else if (current.isJoint()) {
      group.proposeMembership(
          new Membership(current.voters(), List.of(), current.learners(), current.version()));
    } else if (target != null) {
      Membership next = findNextStep(current, target);
      if (!next.equals(current)) {
        group.proposeMembership(next);
      }
    }
  }

  private @Nullable Membership findPendingTarget(Membership current) {
    Membership target = group.getTargetMembership();
    return target != null && target.version() >= current.version() && !target.equals(current)
        ? target
        : null;
  }

  private Membership findNextStep(Membership current, Membership target) {
    if (Set.copyOf(current.voters()).equals(Set.copyOf(target.voters()))) {
      return target;
    }
    List<Integer> learners = subtract(target.getAllMembers(), current.voters());
    if (!learners.equals(current.learners())) {
      return new Membership(current.voters(), List.of(), learners, target.version());
    }
    List<Integer> newVoters = subtract(target.voters(), current.voters());
    if (!newVoters.stream().allMatch(leader::isCaughtUp)) {
      return current;
    }
    // A new voter keeps its lost-data flag until it is normal, so one lost disk beside it would
    // stop
    // the group. It cannot finish its term poll while a current voter is down, so that one goes
    // first, unless the remaining voters would tolerate fewer lost disks.
    List<Integer> remainingVoters =
        current.voters().stream()
            .filter(id -> target.isVoter(id) || leader.isResponsive(id))
            .toList();
    boolean wouldTolerateFewerLosses = remainingVoters.size() / 2 < current.voters().size() / 2;
    if (canCommit(target.voters())
        && (wouldTolerateFewerLosses || newVoters.stream().allMatch(leader::isNormal))) {
      return new Membership(target.voters(), current.voters(), target.learners(), target.version());
    }
    return remainingVoters.size() < current.voters().size() && canCommit(remainingVoters)
        ? new Membership(remainingVoters, current.voters(), learners, target.version())
        : current;
  }

  private boolean canCommit(List<Integer> voters) {
    return Membership.hasMajority(voters, id -> leader.isNormal(id) && leader.isCaughtUp(id));
  }

  private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> removedIds) {
    return nodeIds.stream().filter(nodeId -> !removedIds.contains(nodeId)).toList();
  }
}
