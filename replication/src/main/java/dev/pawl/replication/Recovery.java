package dev.pawl.replication;

import dev.pawl.replication.Message.PollRequest;
import dev.pawl.replication.Message.PollResponse;
import dev.pawl.replication.Message.RecoveryTarget;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a replica from recovering to normal. Every start counts as a return with an old disk, which
 * may have forgotten terms, votes and acknowledged entries.
 *
 * <ol>
 *   <li>It may vote, and only in a unanimous election, after a {@link TermPoll} of the candidate's
 *       voters. It never votes in the term that it has when a poll completes.
 *   <li>It is normal after a poll of its leader's voters, once it durably holds that leader's log
 *       up to where it ended at some moment after this boot.
 * </ol>
 *
 * <p>If most of the polled voters are recovering too, all of those may have forgotten that the
 * group has moved away from them. Such a poll completes only with a {@link SettledMembership} from
 * outside the group that does not supersede it.
 */
final class Recovery {
  /**
   * What a poll without an excluded node adds to the term. That node may have led in any term that
   * the others forgot, and its entries must lose against all later ones when it returns.
   */
  static final long OVERRIDE_TERM_INCREMENT = 1 << 20;

  private final Group group;
  private final TermPoll poll = new TermPoll();
  private final Set<Electorate> pendingPolls = new LinkedHashSet<>();
  private final Set<Electorate> completedPolls = new HashSet<>();
  private final Set<Integer> normalNodeIds = new HashSet<>();
  private @Nullable SettledMembership settledMembership;
  private @Nullable RecoveryTarget target;
  private boolean isNormal;

  private boolean isRoundDue;

  Recovery(Group group) {
    this.group = group;
  }

  boolean isNormal() {
    return isNormal;
  }

  /** Skips the recovery of a replica that has never existed before, and so has lost nothing. */
  void markIntact() {
    isNormal = true;
  }

  void confirmMembership(SettledMembership settled) {
    settledMembership = settled;
    group.activate();
  }

  long getSettledVersion() {
    return settledMembership == null ? 0 : settledMembership.version();
  }

  /** Returns the voters of the polls that include this replica and lack only a confirmation. */
  List<Integer> getUnconfirmedVoterIds() {
    return pendingPolls.stream()
        .filter(electorate -> settledMembership == null && !isConfirmed(electorate))
        .filter(electorate -> electorate.voters().contains(group.host.nodeId))
        .filter(electorate -> getMissingNodeIds(electorate).isEmpty())
        .flatMap(electorate -> electorate.voters().stream())
        .toList();
  }

  /** Returns whether this replica may vote in {@code electorate}; if not, it starts to poll it. */
  boolean mayVote(Electorate electorate) {
    return isNormal || requirePoll(electorate);
  }

  /** Accepts a target that the current term's leader set after it learned of this boot. */
  void onTarget(RecoveryTarget newTarget) {
    if (target == null || !target.electorate().equals(newTarget.electorate())) {
      target = newTarget;
    }
  }

  void onTermChanged() {
    target = null;
  }

  void onPollRequest(Envelope envelope, PollRequest request) {

    group.reply(envelope, new PollResponse(request.round(), isNormal));
    // The sender may have been down, or still loading, when this replica last asked it.
    isRoundDue |= !poll.hasAnswered(envelope.senderId()) && isAwaited(envelope.senderId());
  }

  void onPollResponse(Envelope envelope, PollResponse response) {
    if (response.isNormal()) {
      normalNodeIds.add(envelope.senderId());
    }
    isRoundDue |= poll.recordAnswer(envelope.senderId(), envelope.senderBootId(), response.round());
  }

  void onHeartbeatInterval() {
    isRoundDue = true;
  }

  /** {@code matchIndex} is the end of the current leader's entries that are durable here. */
  void process(long matchIndex) {
    if (isNormal) {
      return;
    }
    if (target != null) {
      requirePoll(target.electorate());
    }
    completePolls();
    if (target != null
        && completedPolls.contains(target.electorate())
        && matchIndex >= target.lastIndex()) {
      isNormal = true;

      pendingPolls.clear();
    } else if (isRoundDue) {
      sendRound();
    }
  }

  /** Returns the nodes that have not answered the poll for the current leader, or else any poll. */
  List<Integer> getAwaitedNodeIds() {
    if (pendingPolls.isEmpty()) {
      return List.of();
    }
    Collection<Electorate> polls = target == null ? pendingPolls : List.of(target.electorate());
    return polls.stream()
        .filter(pendingPolls::contains)
        .flatMap(electorate -> getMissingNodeIds(electorate).stream())
        .distinct()
        .toList();
  }

  private boolean isAwaited(int nodeId) {
    return pendingPolls.stream().anyMatch(electorate -> electorate.voters().contains(nodeId));
  }

  private boolean requirePoll(Electorate electorate) {
    if (completedPolls.contains(electorate)) {
      return true;
    }
    if (pendingPolls.add(electorate)) {
      isRoundDue = true;
      group.activate();
    }
    return false;
  }

  private void completePolls() {
    for (Electorate electorate : List.copyOf(pendingPolls)) {
      if (isConfirmed(electorate) && getMissingNodeIds(electorate).isEmpty()) {
        pendingPolls.remove(electorate);
        completedPolls.add(electorate);
        if (electorate.voters().stream().anyMatch(group.host::isExcluded)) {
          group.adoptTerm(group.getTerm() + OVERRIDE_TERM_INCREMENT);
        }
        group.election.onPollCompleted();
      }
    }
  }

  /**
   * Any majority that has replaced {@code electorate} includes a normal voter, who would object.
   */
  private boolean isConfirmed(Electorate electorate) {
    return getRecoveringNodeIds(electorate).size() <= electorate.maxMinorityCount()
        || (settledMembership != null && !settledMembership.supersedes(electorate));
  }

  private List<Integer> getRecoveringNodeIds(Electorate electorate) {
    return electorate.voters().stream().filter(id -> !normalNodeIds.contains(id)).toList();
  }

  /** Once all voters have answered, an unconfirmed poll waits for more of them to be normal. */
  private List<Integer> getPolledNodeIds(Electorate electorate) {
    List<Integer> missingIds = getMissingNodeIds(electorate);
    return missingIds.isEmpty() ? getRecoveringNodeIds(electorate) : missingIds;
  }

  private List<Integer> getMissingNodeIds(Electorate electorate) {
    HostContext host = group.host;
    return poll.getMissingNodeIds(
        electorate.voters().stream()
            .filter(id -> id != host.nodeId && !host.isExcluded(id))
            .toList());
  }

  private void sendRound() {
    isRoundDue = false;
    long version = pendingPolls.stream().mapToLong(Electorate::version).max().orElse(0);
    PollRequest request = new PollRequest(poll.startRound(), version);
    pendingPolls.stream()
        .flatMap(electorate -> getPolledNodeIds(electorate).stream())
        .filter(nodeId -> nodeId != group.host.nodeId)
        .distinct()
        .forEach(nodeId -> group.send(nodeId, Envelope.UNKNOWN_BOOT, request));
  }
}
