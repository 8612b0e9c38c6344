package dev.pawl.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The answers to a recovering replica's requests for the voters' terms.
 *
 * <p>A poll of some voters is complete when each has answered, and has then answered a request that
 * was sent after all the first answers arrived, from the same boot. So there was one moment at
 * which all were in the boots that answered. At most a minority had lost data at that moment, so
 * some answer is at least as high as every term that a majority knew.
 */
final class TermPoll {
  /**
   * One boot's answers.
   *
   * @param firstReceiptRound the round that was current when its first answer arrived
   * @param lastAnsweredRound the latest round whose request it has answered
   */
  private record Answers(long bootId, long firstReceiptRound, long lastAnsweredRound) {}

  private final Map<Integer, Answers> answersByNodeId = new HashMap<>();
  private long round;

  /** Returns the round to put in the next requests. */
  long startRound() {
    return ++round;
  }

  /** Records an answer, and returns whether it is the first from that boot. */
  boolean recordAnswer(int nodeId, long bootId, long answeredRound) {
    Answers earlier = answersByNodeId.get(nodeId);
    if (earlier == null || earlier.bootId() != bootId) {
      answersByNodeId.put(nodeId, new Answers(bootId, round, answeredRound));
      return true;
    }
    long lastRound = Math.max(earlier.lastAnsweredRound(), answeredRound);
    answersByNodeId.put(nodeId, new Answers(bootId, earlier.firstReceiptRound(), lastRound));
    return false;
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
    return nodeIds.stream()
        .filter(id -> getAnswers(id).lastAnsweredRound() <= barrierRound)
        .toList();
  }

  private Answers getAnswers(int nodeId) {
    return Objects.requireNonNull(answersByNodeId.get(nodeId));
  }
}
