package dev.pawl.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Output;
import dev.pawl.verify.faults.Violations.Guarantee;
import dev.pawl.verify.faults.Violations.Violation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Plays a cluster with one key, correctly or with one bug, and expects the matching violation. */
class HistoryTest {
  private static final String KEY = "key-0";

  private final Violations violations = new Violations();
  private final History history = new History(new KeyDistribution(1, 1), violations);
  private GuestState state = GuestState.EMPTY;
  private long generation = 1;
  private long outputPosition;

  @Test
  void acceptsCorrectHistory() {
    processMessages(0, 1);
    readState(state);
    resetInstance();
    readState(GuestState.EMPTY);
    processMessages(2);
    history.endReset(KEY, history.beginReset(KEY), false);
    processMessages(3);
    resetInstance();
    assertThat(finishHistory()).isEmpty();
  }

  @Test
  void acceptsReadThatPrecedesItsOutput() {
    history.recordSend(0);
    Output output = applyMessage(0);
    readState(state);
    history.recordOutput(output);
    assertThat(finishHistory()).isEmpty();
  }

  @Test
  void detectsLostMessage() {
    processMessages(0);
    acknowledgeMessage(1);
    processMessages(2);
    assertThat(finishHistory()).containsExactly(Guarantee.P1);
  }

  @Test
  void detectsDoubledMessage() {
    processMessages(0, 1, 1);
    assertThat(finishHistory()).containsExactly(Guarantee.P1);
  }

  @Test
  void detectsDoubledMessageWithOneOutput() {
    processMessages(0);
    applyMessage(0);
    processMessages(1);
    assertThat(finishHistory()).containsExactly(Guarantee.P2);
  }

  @Test
  void detectsReorderedMessage() {
    processMessages(0, 2, 1);
    assertThat(finishHistory()).containsExactly(Guarantee.P4);
  }

  @Test
  void detectsRepeatedOutput() {
    acknowledgeMessage(0);
    Output output = applyMessage(0);
    history.recordOutput(output);
    history.recordOutput(output);
    assertThat(finishHistory()).containsExactly(Guarantee.P4);
  }

  @Test
  void detectsRolledBackFinalState() {
    processMessages(0);
    GuestState oldState = state;
    processMessages(1);
    state = oldState;
    assertThat(finishHistory()).containsExactly(Guarantee.P2);
  }

  @Test
  void detectsStateLostWithoutReset() {
    processMessages(0);
    clearState();
    processMessages(1);
    assertThat(finishHistory()).containsExactly(Guarantee.P1);
  }

  @Test
  void detectsResetAppliedTwice() {
    processMessages(0);
    history.endReset(KEY, history.beginReset(KEY), false);
    clearState();
    processMessages(1);
    clearState();
    assertThat(finishHistory()).containsExactly(Guarantee.P1);
  }

  @Test
  void detectsLostReset() {
    processMessages(0);
    history.endReset(KEY, history.beginReset(KEY), true);
    processMessages(1);
    assertThat(finishHistory()).containsExactly(Guarantee.P3);
  }

  @Test
  void detectsFencedGeneration() {
    processMessages(0);
    generation--;
    processMessages(1);
    assertThat(finishHistory()).containsExactly(Guarantee.P3);
  }

  @Test
  void detectsStaleRead() {
    processMessages(0);
    acknowledgeMessage(1);
    readState(state);
    history.recordOutput(applyMessage(1));
    assertThat(finishHistory()).containsExactly(Guarantee.LINEARIZABLE_READS);
  }

  @Test
  void detectsReadOfStateBeforeReset() {
    processMessages(0);
    GuestState oldState = state;
    resetInstance();
    readState(oldState);
    assertThat(finishHistory()).containsExactly(Guarantee.LINEARIZABLE_READS);
  }

  @Test
  void detectsAcknowledgementWithoutQuorum() {
    history.beginOutage();
    processMessages(0);
    assertThat(finishHistory()).containsOnly(Guarantee.P5);
  }

  private void processMessages(int... sequences) {
    for (int sequence : sequences) {
      acknowledgeMessage(sequence);
      history.recordOutput(applyMessage(sequence));
    }
  }

  private void acknowledgeMessage(int sequence) {
    history.recordSend(sequence);
    history.recordAcknowledgement(sequence);
  }

  private Output applyMessage(int sequence) {
    long timeMillis = 1_000 + outputPosition;
    long randomValue = 7 * outputPosition;
    state = state.applyMessage(sequence, timeMillis, randomValue);
    ByteBuffer payload = ByteBuffer.allocate(48).order(ByteOrder.LITTLE_ENDIAN);
    payload.putLong(timeMillis).putLong(randomValue).putLong(sequence);
    payload.putLong(state.lastSequence()).putLong(state.count()).putLong(state.digest());
    return new Output(
        1, ++outputPosition, "t", "s", "m", KEY, generation, timeMillis, payload.array());
  }

  private void readState(GuestState result) {
    history.endRead(KEY, history.beginRead(KEY), result, generation);
  }

  private void resetInstance() {
    history.endReset(KEY, history.beginReset(KEY), true);
    clearState();
  }

  private void clearState() {
    state = GuestState.EMPTY;
    generation++;
  }

  private List<Guarantee> finishHistory() {
    history.checkFinalStates(Map.of(KEY, state));
    return violations.getRetained().stream().map(Violation::guarantee).toList();
  }
}
