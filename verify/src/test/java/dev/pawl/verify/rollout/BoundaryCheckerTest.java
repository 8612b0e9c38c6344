package dev.pawl.verify.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Binary 2 reaches all keys between the times 100 and 200. */
class BoundaryCheckerTest {
  private final RolloutHistory history = new RolloutHistory();
  private final int[] appliedCounts = new int[100];

  @BeforeEach
  void addChange() {
    history.addChange(100, 200, new Binary(2, 1, false), 100);
  }

  @Test
  void acceptsEitherBinaryForConcurrentMessages() {
    addMessage(0, 110, 150, 2);
    addMessage(1, 120, 160, 1);

    assertThat(BoundaryChecker.findViolation(history)).isNull();
  }

  @Test
  void rejectsASecondBoundaryOfOneKey() {
    addMessage(0, 110, 150, 2);
    addMessage(0, 120, 160, 1);

    assertThat(BoundaryChecker.findViolation(history)).contains("fits no phase");
  }

  @Test
  void rejectsTheOldBinaryAfterAnotherKeyHasShownTheNew() {
    addMessage(0, 110, 115, 2);
    addMessage(1, 120, 160, 1);

    assertThat(BoundaryChecker.findViolation(history)).contains("fits no phase");
  }

  @Test
  void rejectsAKeyOutsideTheShare() {
    history.addChange(300, 400, new Binary(3, 1, false), 50);
    IntStream.range(0, 100).forEach(keyIndex -> addMessage(keyIndex, 500, 600, 3));

    assertThat(BoundaryChecker.findViolation(history)).contains("fits no phase");
  }

  private void addMessage(
      int keyIndex, long sentAtNanos, long acknowledgedAtNanos, int binaryNumber) {
    history.addAcknowledgement(history.addMessage(keyIndex, sentAtNanos), acknowledgedAtNanos);
    RolloutHistory.Message message = history.messages.getLast();
    message.resultCount = 1;
    message.binaryNumber = binaryNumber;
    message.appliedCount = ++appliedCounts[keyIndex];
  }
}
