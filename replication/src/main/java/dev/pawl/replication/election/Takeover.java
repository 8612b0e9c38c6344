package dev.pawl.replication.election;

import dev.pawl.replication.Replica;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Arbiter;
import dev.pawl.replication.quorum.CatalogVote;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.TakeoverRequest;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Message.TakeoverBound;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of a partition's two voters continue with the demoted replica, when the other is silent.
 *
 * <p>A normal voter of two has every committed entry. But the silent one could later recover it
 * from an old disk, and the two would then discard what it has committed meanwhile. So the catalog
 * casts the silent voter's vote, and stores it. Under a membership that has a half of two voters, a
 * recovering replica reads that vote before it completes a poll, adopts its term, and passes it on
 * with its own votes as a {@link TakeoverBound}.
 *
 * <p>The candidate asks before it raises its term, so that a catalog with no leader causes no
 * elections. It uses the vote only if its log has not changed since, and it has not voted in that
 * term.
 */
public final class Takeover {
  /** With fewer, the silence may be this replica's own pause. */
  private static final int MIN_UNANSWERED_PRE_VOTE_COUNT = 4;

  private final LocalReplica group;
  private final Consumer<Boolean> onCatalogVote;
  private final HostContext host;
  private final ReplicaLog log;

  /** Null until this node has a catalog with every vote from before its start. */
  private @Nullable Arbiter arbiter;

  private boolean isArbiterOutdated = true;
  private int unansweredPreVoteCount;
  private long firstUnansweredNanos;
  private @Nullable Long partnerAnswerNanos;
  private long requestedTerm;
  private LogPosition requestedPosition = LogPosition.ZERO;

  public Takeover(LocalReplica group, Consumer<Boolean> onCatalogVote) {
    this.group = group;
    this.onCatalogVote = onCatalogVote;
    host = group.host;
    log = group.log;
  }

  public void onArbiterChanged() {
    isArbiterOutdated = true;
    group.activate();
  }

  /** Runs before the replica's recovery and election. */
  public void process() {
    if (!isArbiterOutdated) {
      return;
    }
    isArbiterOutdated = false;
    arbiter = host.arbiters == null ? null : host.arbiters.apply(group.id);
    CatalogVote vote = arbiter == null ? CatalogVote.NONE : arbiter.lastVote();
    if (vote.term() > group.getTerm()) {
      group.adoptTerm(vote.term());
    }
    if (vote.term() > 0 && vote.term() == group.getTerm()) {
      onCatalogVote.accept(
          vote.equals(new CatalogVote(requestedTerm, host.nodeId, group.bootId))
              && requestedPosition.equals(log.getLastPosition()));
    }
  }

  void onPreVoteStarted() {
    if (unansweredPreVoteCount == 0) {
      firstUnansweredNanos = host.getNowNanos();
    }
    unansweredPreVoteCount = Math.min(unansweredPreVoteCount + 1, MIN_UNANSWERED_PRE_VOTE_COUNT);
  }

  /**
   * Call it for any answer to a request for a vote, and when {@code nodeId} leads or is about to.
   */
  void onAnswer(int nodeId) {
    if (log.getMembership().demoted().contains(nodeId)) {
      partnerAnswerNanos = host.getNowNanos();
    } else {
      unansweredPreVoteCount = 0;
      partnerAnswerNanos = null;
    }
  }

  /**
   * Returns a request if the other voter has ignored pre-votes for an election timeout, the demoted
   * replica answers them, and the catalog would grant it.
   */
  public @Nullable TakeoverRequest pollRequest() {
    Membership membership = log.getMembership();
    if (unansweredPreVoteCount < MIN_UNANSWERED_PRE_VOTE_COUNT
        || partnerAnswerNanos == null
        || partnerAnswerNanos - firstUnansweredNanos < host.electionTimeoutNanos
        || host.getNowNanos() - partnerAnswerNanos > host.electionTimeoutNanos
        || group.getLeaderId() != Replica.NO_NODE
        || !group.isNormal()
        || membership.isJoint()
        || membership.voters().size() != 2
        || membership.demoted().size() != 1
        || !membership.isVoter(host.nodeId)) {
      return null;
    }
    TakeoverRequest request =
        new TakeoverRequest(
            group.id,
            group.getTerm() + 1,
            log.getLastPosition().term(),
            membership.version(),
            host.nodeId,
            group.bootId,
            membership.demoted().getFirst(),
            getSilentId(membership));
    Arbiter latest = host.arbiters == null ? null : host.arbiters.apply(group.id);
    if (latest == null || !latest.grants(request)) {
      return null;
    }
    // A vote may answer an earlier request for the same term, so all of those must be for one log.
    if (requestedTerm != request.term()) {
      requestedTerm = request.term();
      requestedPosition = log.getLastPosition();
    }
    return request;
  }

  /** Returns the first entry of a leader that has the catalog's vote. */
  public Membership createMembership() {
    Membership current = log.getMembership();
    return new Membership(
        List.of(host.nodeId, current.demoted().getFirst()),
        List.of(),
        List.of(getSilentId(current)),
        current.learners(),
        current.version());
  }

  /** Returns whether a poll of {@code electorate} must wait for a current catalog. */
  public boolean isAwaitingArbiter(Electorate electorate) {
    return host.arbiters != null && arbiter == null && electorate.hasHalfOfTwoVoters();
  }

  /**
   * Returns whether a takeover from {@code electorate} may have happened that the catalog has lost.
   * An override of the group since that loss has superseded it.
   */
  public boolean mayBeLost(Electorate electorate) {
    return arbiter != null
        && electorate.hasHalfOfTwoVoters()
        && electorate.version() < arbiter.minKnownVersion()
        && group.getTerm() < arbiter.minKnownVersion();
  }

  /** Returns what a recovering voter must tell a candidate of {@code electorate}, if anything. */
  public @Nullable TakeoverBound findBound(Electorate electorate) {
    if (arbiter == null || !electorate.hasHalfOfTwoVoters()) {
      return null;
    }
    long term = mayBeLost(electorate) ? Long.MAX_VALUE : arbiter.lastVote().term();
    List<Integer> replicaIds =
        mayBeLost(electorate) ? electorate.getReplicas() : arbiter.replicaIds();
    return term == 0 ? null : new TakeoverBound(term, replicaIds);
  }

  private int getSilentId(Membership membership) {
    return membership.voters().get(membership.voters().getFirst() == host.nodeId ? 1 : 0);
  }
}
