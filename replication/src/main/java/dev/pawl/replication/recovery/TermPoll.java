package dev.pawl.replication.recovery;

import dev.pawl.replication.election.QuorumRules;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.transport.Message.PollResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answers to a recovering replica's requests for the voters' terms.
 *
 * <p>A poll of some voters is complete when each has answered, and has then answered a request that
 * was sent after all the first answers arrived, from the same boot. So there was one moment at
 * which all were in the boots that answered. If {@link QuorumRules} accepts their states, some
 * answer is at least as high as every term that a majority knew.
 */
final class TermPoll {
  /**
   * One boot's answers.
   *
   * @param firstReceiptRound the round that was current when its first answer arrived
   * @param latest its answer to the latest round
   */
  private record Answers(long bootId, long firstReceiptRound, PollResponse latest) {}

  private final Map<Integer, Answers> answersByNodeId = new HashMap<>();
  private long round;

  /** Returns the round to put in the next requests. */
  long startRound() {
    return ++round;
  }

  /** Records an answer, and returns whether it is the first from that boot. */
  boolean recordAnswer(int nodeId, long bootId, PollResponse response) {
    Answers earlier = answersByNodeId.get(nodeId);
    if (earlier == null || earlier.bootId() != bootId) {
      answersByNodeId.put(nodeId, new Answers(bootId, round, response));
      return true;
    }
    if (response.round() > earlier.latest().round()) {
      answersByNodeId.put(nodeId, new Answers(bootId, earlier.firstReceiptRound(), response));
    }
    return false;
  }

  void clearAnswers() {
    answersByNodeId.clear();
  }

  /** Returns the state in the latest answer of {@code nodeId}. */
  @Nullable VoterState findState(int nodeId) {
    return hasAnswered(nodeId) ? getAnswers(nodeId).latest().state() : null;
  }

  boolean hasAnswered(int nodeId) {
    return answersByNodeId.containsKey(nodeId);
  }

  /** Returns the nodes whose first answer is missing or, if none is, whose second is. */
  List<Integer> getMissingNodeIds(List<Integer> nodeIds) {
    List<Integer> silentIds = nodeIds.stream().filter(nodeId -> !hasAnswered(nodeId)).toList();
    if (!silentIds.isEmpty()) {
      return silentIds;
    }
    long barrierRound =
        nodeIds.stream().mapToLong(id -> getAnswers(id).firstReceiptRound()).max().orElse(0);
    return nodeIds.stream().filter(id -> getAnswers(id).latest().round() <= barrierRound).toList();
  }

  private Answers getAnswers(int nodeId) {
    return Objects.requireNonNull(answersByNodeId.get(nodeId));
  }
}
