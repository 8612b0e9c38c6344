package dev.pawl.replication;

import java.util.List;
import java.util.Set;

/**
 * Decides which voters a group may demote. A restart quorum needs every voter, so a group that has
 * demoted an absent one survives the restart of another. See journal/demotion.md.
 */
final class DemotionRules {
  private final Group group;
  private Set<Integer> settledVoterIds = Set.of();

  DemotionRules(Group group) {
    this.group = group;
  }

  List<Integer> getSettledVoters() {
    return List.copyOf(settledVoterIds);
  }

  void setSettledVoters(List<Integer> voterIds) {
    settledVoterIds = Set.copyOf(voterIds);
  }

  /**
   * Returns how many voters may be demoted before the group tolerates fewer lost disks. Two voters
   * tolerate one, as three do; four tolerate two, as five and six do.
   */
  int getMaxDemotionCount(Membership membership) {
    int voterCount = membership.voters().size();
    int minVoterCount = voterCount >= 4 ? 4 : 2;
    return group.host.isDemotionEnabled ? Math.max(0, voterCount - minVoterCount) : 0;
  }

  /**
   * Until a move has settled, only a voter that leaves may be demoted. Two voters that stay could
   * otherwise both return with disks from before the move, within the fault bound, and elect a
   * leader without asking the new voter.
   */
  boolean mayDemote(int voterId) {
    Membership current = group.log.getMembership();
    Membership target = group.findTargetMembership();
    return target != null
        && getMaxDemotionCount(current) > 0
        && (!target.isVoter(voterId)
            || settledVoterIds.equals(Set.copyOf(current.getElectorate().getReplicas())));
  }
}
