/**
 * Takes a replica from recovering to normal. Every start counts as a return with an old disk, which
 * may have forgotten terms, votes and acknowledged entries.
 *
 * <ol>
 *   <li>It may vote, and only in a unanimous election, after a {@link TermPoll} of the candidate's
 *       voters. It never votes in the term that it has when a poll completes.
 *   <li>It is normal after a poll of its leader's voters, once it durably holds that leader's log up
 *       to where it ended at some moment after this boot.
 * </ol>
 */
final class Recovery {
  /**
   * What a poll without an excluded node adds to the term. That node may have led in any term that
   * the others forgot, and its entries must lose against all later ones when it returns.
   */
  private static final long OVERRIDE_TERM_INCREMENT = 1 << 20;

  private final Group group;
  private final TermPoll poll = new TermPoll();
  private final Set<List<Integer>> pendingPolls = new LinkedHashSet<>();
  private final Set<List<Integer>> completedPolls = new HashSet<>();
  private @Nullable RecoveryTarget target;
  private boolean isNormal;
  private boolean isJoining;
  private boolean isRoundDue;

  Recovery(Group group) {
    this.group = group;
  }

  boolean isNormal() {
    return isNormal;
  }

  /**
   * Keeps an empty replica out of polls and elections until a leader has contacted it. If it was a
   * member before, it has deleted what it knew, and must not vouch for a former membership.
   */
  void markJoining() {
    isJoining = true;
  }

  /** Returns whether this replica may vote among {@code voters}; if not, it starts to poll them. */
  boolean mayVote(List<Integer> voters) {
    return isNormal || (!isJoining && requirePoll(voters));
  }

  /** Accepts a target that the current term's leader set after it learned of this boot. */
  void onTarget(RecoveryTarget newTarget) {
    if (isNormal) {
      return;
    }
    if (target == null || !target.voters().equals(newTarget.voters())) {
      target = newTarget;
    }
    if (isJoining && newTarget.committed().term() == group.getTerm()) {
      isJoining = false;
      group.log.saveHardState(group.log.getHardState().withMinCandidateLog(newTarget.committed()));
    }
  }

  void onTermChanged() {
    target = null;
  }

  void onPollRequest(Envelope envelope, PollRequest request) {
    if (!isJoining) {
      group.reply(envelope, new PollResponse(request.round()));
      // The sender may have been down, or still loading, when this replica last asked it.
      isRoundDue |= !poll.hasAnswered(envelope.senderId()) && isAwaited(envelope.senderId());
    }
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
      requirePoll(target.voters());
    }
    completePolls();
    if (target != null && completedPolls.contains(target.voters()) && matchIndex >= target.lastIndex()) {
      isNormal = true;
      isJoining = false;
      pendingPolls.clear();
    } else if (isRoundDue) {
      sendRound();
    }
  }

  /** Returns the nodes that have not answered the poll for the current leader, or else any poll. */
  List<Integer> getAwaitedNodeIds() {
    Collection<List<Integer>> polls = target == null ? pendingPolls : List.of(target.voters());
    return polls.stream().filter(pendingPolls::contains).flatMap(voters -> getMissingNodeIds(voters).stream()).distinct().toList();
  }

  private boolean isAwaited(int nodeId) {
    return pendingPolls.stream().anyMatch(voters -> voters.contains(nodeId));
  }

  private boolean requirePoll(List<Integer> voters) {
    if (completedPolls.contains(voters)) {
      return true;
    }
    if (pendingPolls.add(voters)) {
      isRoundDue = true;
      group.activate();
    }
    return false;
  }

  private void completePolls() {
    for (List<Integer> voters : List.copyOf(pendingPolls)) {
      if (getMissingNodeIds(voters).isEmpty()) {
        pendingPolls.remove(voters);
        completedPolls.add(voters);
        if (voters.stream().anyMatch(group.host::isExcluded)) {
          group.adoptTerm(group.getTerm() + OVERRIDE_TERM_INCREMENT);
        }
        group.election.onPollCompleted();
      }
    }
  }

  private List<Integer> getMissingNodeIds(List<Integer> voters) {
    HostContext host = group.host;
    return poll.getMissingNodeIds(
        voters.stream().filter(id -> id != host.nodeId && !host.isExcluded(id)).toList());
  }

  private void sendRound() {
    isRoundDue = false;
    PollRequest request = new PollRequest(poll.startRound());
    pendingPolls.stream()
        .flatMap(voters -> getMissingNodeIds(voters).stream())
        .distinct()
        .forEach(nodeId -> group.send(nodeId, Envelope.UNKNOWN_BOOT, request));
  }
}
