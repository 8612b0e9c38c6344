package dev.pawl.replication.group;

import dev.pawl.replication.quorum.Membership;
import java.util.List;
import java.util.Set;

/**
 * Decides which voters a group may demote. A restart quorum needs every voter, so a group that has
 * demoted an absent one survives the restart of another. See journal/demotion.md.
 */
public final class DemotionRules {
  private static final int DELAY_IN_ELECTION_TIMEOUTS = 2;
  private static final int DEFERRED_DELAY_IN_ELECTION_TIMEOUTS = 30;

  private final Group group;
  private Set<Integer> settledVoterIds = Set.of();

  public DemotionRules(Group group) {
    this.group = group;
  }

  public List<Integer> getSettledVoters() {
    return List.copyOf(settledVoterIds);
  }

  public void setSettledVoters(List<Integer> voterIds) {
    settledVoterIds = Set.copyOf(voterIds);
  }

  /**
   * Returns how many voters may be demoted before the group tolerates fewer lost disks. Two voters
   * tolerate one, as three do; four tolerate two, as five and six do.
   */
  public int getMaxDemotionCount(Membership membership) {
    int voterCount = membership.voters().size();
    int minVoterCount = voterCount >= 4 ? 4 : 2;
    return group.host.isDemotionEnabled ? Math.max(0, voterCount - minVoterCount) : 0;
  }

  public boolean isDeferred(int nodeId) {
    return group.host.lateDemotionIds.contains(nodeId);
  }

  public boolean isSilent(Leader leader, int nodeId) {
    return hasBeenSilent(leader, nodeId, DELAY_IN_ELECTION_TIMEOUTS);
  }

  /**
   * Returns whether a voter has been silent for long enough. While demotion is deferred, only a
   * poll that is about to follow shortens that: a new voter's, or a stopping one's after a reboot.
   */
  public boolean isDue(Leader leader, int voterId) {
    Membership target = group.findTargetMembership();
    boolean isUrgent =
        !isDeferred(voterId)
            || (target != null && !target.isVoter(voterId))
            || group.log.getMembership().voters().stream()
                .anyMatch(id -> group.host.peers.isStopping(id) && leader.isResponsive(id));
    return hasBeenSilent(
        leader,
        voterId,
        isUrgent ? DELAY_IN_ELECTION_TIMEOUTS : DEFERRED_DELAY_IN_ELECTION_TIMEOUTS);
  }

  private boolean hasBeenSilent(Leader leader, int nodeId, int electionTimeoutCount) {
    Replicator replicator = leader.getReplicator(nodeId);
    return replicator != null
        && replicator.getSilenceNanos() >= electionTimeoutCount * group.host.electionTimeoutNanos;
  }

  /**
   * Until a move has settled, only a voter that leaves may be demoted. Two voters that stay could
   * otherwise both return with disks from before the move, within the fault bound, and elect a
   * leader without asking the new voter.
   */
  public boolean mayDemote(int voterId) {
    Membership current = group.log.getMembership();
    Membership target = group.findTargetMembership();
    return target != null
        && getMaxDemotionCount(current) > 0
        && (!target.isVoter(voterId)
            || settledVoterIds.equals(Set.copyOf(current.getElectorate().getReplicas())));
  }
}
