package dev.pawl.replication.group;

import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's {@link dev.pawl.replication.recovery.TermPoll} on behalf of one boot of a follower
 * that cannot reach every voter, for example because a voter's certificate has expired.
 *
 * <p>The leader notes the boot of each other voter, and all of those boots then confirm a new round
 * as normal replicas. So at one moment after the follower's start, all were running with no higher
 * term. If they are a quorum, the follower's own poll would have completed with those answers. Its
 * {@link RecoveryTarget} then names only the leader as a voter to poll. Like those answers, each
 * voter first forgets the follower's {@link Lineage}.
 */
public final class ProxyPoll {
  /** A follower that has caught up normally completes its own poll in two round trips. */
  private static final int DELAY_IN_ELECTION_TIMEOUTS = 2;

  private final Group group;
  private final int followerId;
  private final Map<Integer, Long> bootIdsByVoterId = new HashMap<>();
  private long startNanos;
  private long round;
  private @Nullable Electorate polledElectorate;
  private @Nullable Electorate confirmedElectorate;

  public ProxyPoll(Group group, int followerId) {
    this.group = group;
    this.followerId = followerId;
    postponeStart();
  }

  /** Call it only while the follower is recovering. */
  public void onHeartbeatInterval() {
    Leader leader = Objects.requireNonNull(group.getLeader());
    Electorate electorate = group.log.getMembership().getElectorate();
    if (!leader.isCaughtUp(followerId)) {
      postponeStart();
    } else if (group.host.getNowNanos() >= startNanos
        && !electorate.equals(confirmedElectorate)
        && hasNormalQuorumWithoutFollower(leader, electorate)) {
      if (!electorate.equals(polledElectorate) || !hasSameBoots(leader)) {
        startRound(leader, electorate);
      } else if (bootIdsByVoterId.keySet().stream()
          .allMatch(
              id ->
                  group.lineages.requireReset(id, followerId, getBootId(leader, followerId))
                      && leader.hasConfirmed(id, round))) {
        confirmedElectorate = electorate;
      }
    }
  }

  public RecoveryTarget createRecoveryTarget() {
    RecoveryTarget target = group.createRecoveryTarget();
    if (!target.electorate().equals(confirmedElectorate)) {
      return target;
    }
    Electorate leaderOnly =
        new Electorate(
            List.of(group.host.nodeId), List.of(), List.of(), target.electorate().version());
    return new RecoveryTarget(leaderOnly, target.lastIndex());
  }

  private boolean hasNormalQuorumWithoutFollower(Leader leader, Electorate electorate) {
    return leader.isEstablished()
        && group.log.isMembershipCommitted()
        && electorate.isVoter(group.host.nodeId)
        && electorate.hasMajority(id -> id != followerId)
        && electorate.getVoters().stream().allMatch(id -> id == followerId || leader.isNormal(id));
  }

  private void startRound(Leader leader, Electorate electorate) {
    bootIdsByVoterId.clear();
    for (int voterId : electorate.getVoters()) {
      if (voterId != followerId && voterId != group.host.nodeId) {
        bootIdsByVoterId.put(voterId, getBootId(leader, voterId));
      }
    }
    polledElectorate = electorate;
    round = leader.requestConfirmation();
  }

  private boolean hasSameBoots(Leader leader) {
    return bootIdsByVoterId.entrySet().stream()
        .allMatch(it -> getBootId(leader, it.getKey()) == it.getValue());
  }

  private static long getBootId(Leader leader, int voterId) {
    return Objects.requireNonNull(leader.getReplicator(voterId)).getBootId();
  }

  private void postponeStart() {
    startNanos =
        group.host.getNowNanos() + DELAY_IN_ELECTION_TIMEOUTS * group.host.electionTimeoutNanos;
  }
}
