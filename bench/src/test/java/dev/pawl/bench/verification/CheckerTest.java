package dev.pawl.bench.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.workload.InstanceModel;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.ModeledWorkload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.protocol.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that each kind of wrong answer fails the verification. */
class CheckerTest {
  private static final int KEY = 1;
  private static final int MESSAGE_COUNT = 500;

  private final ModeledWorkload workload = WorkloadKind.FLEET.createWorkload(7, 10, 1);
  private final SendHistory history = new SendHistory(new int[] {KEY});
  private final Checker checker = new Checker(workload, List.of(history));
  private final List<Integer> appliedOrdinals = new ArrayList<>();

  @BeforeEach
  void sendMessages() {
    IntStream.range(0, MESSAGE_COUNT).forEach(_ -> appliedOrdinals.add(history.takeOrdinal(0)));
  }

  /**
   * Applies {@code appliedOrdinals} as a cluster would, and checks the state and edited outputs.
   */
  private List<String> findMismatches(Consumer<List<byte[]>> editOutputs) {
    InstanceModel instance = workload.createModel(KEY, 0);
    List<byte[]> outputs = new ArrayList<>();
    byte[] payload = new byte[workload.getMaxPayloadSize()];
    for (int ordinal : appliedOrdinals) {
      workload.writePayload(KEY, ordinal, 99, payload);
      outputs.add(instance.apply(payload));
    }
    outputs.removeAll(Collections.singleton(null));
    editOutputs.accept(outputs);
    String key = Keys.formatName(KEY);
    outputs.forEach(
        bytes -> checker.addOutput(new Output(1, 1, "t", "s", "detector", key, 1, 0, bytes)));
    checker.addInstance(0, 0, key, instance.getState());
    return checker.finish().mismatches();
  }

  private void assertStateMismatch() {
    assertThat(findMismatches(_ -> {})).anyMatch(text -> text.contains("has a state that differs"));
  }

  private void assertOutputMismatch(Consumer<List<byte[]>> editOutputs) {
    assertThat(findMismatches(editOutputs))
        .containsExactly(
            "instance v000000001 of module detector has outputs that differ from the oracle's");
  }

  @Test
  void acceptsRejectedMessageAndReversedBacklog() {
    history.recordRejection(0, 17);
    appliedOrdinals.remove(Integer.valueOf(17));
    IntStream.range(0, 300).forEach(_ -> history.addToBacklog(0));
    history.forEachInBacklog(0, appliedOrdinals::add);
    appliedOrdinals.add(history.takeOrdinal(0));
    assertThat(appliedOrdinals).containsSequence(499, 799, 798).endsWith(501, 500, 800);
    assertThat(findMismatches(_ -> {})).isEmpty();
  }

  @Test
  void findsLostMessage() {
    appliedOrdinals.remove(Integer.valueOf(17));
    assertStateMismatch();
  }

  @Test
  void findsRepeatedMessage() {
    appliedOrdinals.add(17, 17);
    assertStateMismatch();
  }

  @Test
  void findsReorderedMessages() {
    Collections.swap(appliedOrdinals, 17, 18);
    assertStateMismatch();
  }

  @Test
  void findsRejectedMessageThatWasApplied() {
    history.recordRejection(0, 17);
    assertStateMismatch();
  }

  @Test
  void findsLostOutput() {
    assertOutputMismatch(List::removeLast);
  }

  @Test
  void findsRepeatedOutput() {
    assertOutputMismatch(outputs -> outputs.addFirst(outputs.getFirst()));
  }

  @Test
  void findsReorderedOutputs() {
    assertOutputMismatch(outputs -> Collections.swap(outputs, 1, 2));
  }

  @Test
  void findsMissingInstance() {
    assertThat(checker.finish().mismatches())
        .containsExactly("instance v000000001 of module detector is missing");
  }

  @Test
  void doesNotVerifyUnknownOutcome() {
    history.recordUnknownOutcome();
    assertThat(findMismatches(_ -> {})).singleElement().asString().contains("unknown outcome");
  }
}
