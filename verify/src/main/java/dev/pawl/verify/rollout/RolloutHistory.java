package dev.pawl.verify.rollout;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What the clients of a module with rollouts have sent and received. A binary's number is that of
 * its version. Thread-safe.
 */
public final class RolloutHistory {
  /**
   * The share of keys that run {@code next} from some moment in an interval until the next phase. A
   * share of 0 follows an abort.
   */
  record Phase(long startNanos, long endNanos, Binary previous, Binary next, int percent) {}

  /** A message. Its result is an output or a dead letter. */
  static final class Message {
    final int keyIndex;
    final long sentAtNanos;
    long acknowledgedAtNanos = Long.MAX_VALUE;
    long resultSequence;
    int resultCount;
    int binaryNumber;

    /** The count that the output reports, or 0 for a dead letter. */
    int appliedCount;

    Message(int keyIndex, long sentAtNanos) {
      this.keyIndex = keyIndex;
      this.sentAtNanos = sentAtNanos;
    }
  }

  final List<Message> messages = new ArrayList<>();
  final List<Phase> phases =
      new ArrayList<>(
          List.of(new Phase(Long.MIN_VALUE, Long.MIN_VALUE, Binary.FIRST, Binary.FIRST, 100)));

  public static String getKey(int keyIndex) {
    return "key-" + keyIndex;
  }

  public static byte[] encodePayload(int messageId) {
    return new WireWriter().writeInt(messageId).toByteArray();
  }

  /**
   * Returns the id of a new message. Times must not decrease, and a key's messages apply in order.
   */
  public synchronized int addMessage(int keyIndex, long sentAtNanos) {
    messages.add(new Message(keyIndex, sentAtNanos));
    return messages.size() - 1;
  }

  public synchronized int getMessageCount() {
    return messages.size();
  }

  public synchronized void addAcknowledgement(int messageId, long timeNanos) {
    messages.get(messageId).acknowledgedAtNanos = timeNanos;
  }

  public synchronized void addOutput(Output output) {
    byte[] payload = output.payload();
    addResult(
        Bytes.getInt(payload, 8),
        output.sequence(),
        Bytes.getInt(payload, 4),
        Bytes.getInt(payload, 0));
  }

  public synchronized void addDeadLetter(DeadLetter letter) {
    addResult(Bytes.getInt(letter.input(), 0), letter.sequence(), letter.moduleVersion(), 0);
  }

  private void addResult(int messageId, long sequence, int binaryNumber, int appliedCount) {
    Message message = messages.get(messageId);
    message.resultCount += message.resultSequence == sequence ? 0 : 1;
    message.resultSequence = sequence;
    message.binaryNumber = binaryNumber;
    message.appliedCount = appliedCount;
  }

  /** Records a change that took effect between two times. */
  public synchronized void addChange(long startNanos, long endNanos, Binary next, int percent) {
    phases.add(new Phase(startNanos, endNanos, getStableBinary(), next, percent));
  }

  /** Returns the last binary that a rollout has given to all keys. */
  public synchronized Binary getStableBinary() {
    Phase last = phases.getLast();
    return last.percent() == 100 ? last.next() : last.previous();
  }

  public synchronized List<String> listKeysWithState(int maxCount) {
    return messages.stream()
        .filter(message -> message.appliedCount == 1)
        .map(message -> getKey(message.keyIndex))
        .limit(maxCount)
        .toList();
  }

  /** Returns the number of outputs and dead letters that a binary has made. */
  public synchronized long countResults(Binary binary) {
    return messages.stream().filter(message -> message.binaryNumber == binary.number()).count();
  }
}
