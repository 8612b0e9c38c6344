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
  private @Nullable RecoveryTarget target;
  private boolean isNormal;

  private boolean isRoundDue;

  Recovery(Group group) {
    this.group = group;
  }

  boolean isNormal() {
    return isNormal;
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

    group.reply(envelope, new PollResponse(request.round()));
    // The sender may have been down, or still loading, when this replica last asked it.
    isRoundDue |= !poll.hasAnswered(envelope.senderId()) && isAwaited(envelope.senderId());
  }

  void onPollResponse(Envelope envelope, PollResponse response) {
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
      if (getMissingNodeIds(electorate).isEmpty()) {
        pendingPolls.remove(electorate);
        completedPolls.add(electorate);
        if (electorate.voters().stream().anyMatch(group.host::isExcluded)) {
          group.adoptTerm(group.getTerm() + OVERRIDE_TERM_INCREMENT);
        }
        group.election.onPollCompleted();
      }
    }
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
        .flatMap(electorate -> getMissingNodeIds(electorate).stream())
        .distinct()
        .forEach(nodeId -> group.send(nodeId, Envelope.UNKNOWN_BOOT, request));
  }
}
