package dev.pawl.audit.checkers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Report;
import dev.pawl.audit.history.Violations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first stage applies the sequences 1 and 0 of one key, in that order, for one depot. */
class PipelineCheckerTest {
  private static final Report FIRST = new Report(0, 1);
  private static final Report SECOND = new Report(0, 0);

  private final Violations violations = new Violations();
  private final PipelineChecker checker = new PipelineChecker(violations);

  @BeforeEach
  void applyBothReports() {
    checker.addAcknowledgement(FIRST);
    checker.addAcknowledgement(SECOND);
    applyReport(FIRST, 1);
    applyReport(SECOND, 2);
  }

  @Test
  void acceptsReportsThatAreForwardedInTheOrderOfTheirCallbacks() {
    assertThat(checker.hasAllOutputs()).isFalse();
    forwardBothReports();

    assertThat(checker.hasAllOutputs()).isTrue();
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void rejectsASequenceThatAppliesTwice() {
    forwardBothReports();
    applyReport(SECOND, 3);

    assertThat(findViolations()).contains(Promise.SEQUENCE_APPLIES_ONCE);
  }

  @Test
  void rejectsAnAcknowledgedSequenceWithoutAnOutput() {
    forwardBothReports();
    checker.addAcknowledgement(new Report(0, 2));

    assertThat(findViolations()).containsOnly(Promise.SEQUENCE_APPLIES_ONCE);
  }

  @Test
  void rejectsALostForwardedMessage() {
    forwardReport(FIRST, 1, 1);

    assertThat(findViolations()).containsOnly(Promise.FORWARDED_ONCE);
  }

  @Test
  void rejectsAForwardedMessageThatAppliesTwice() {
    forwardBothReports();
    forwardReport(SECOND, 2, 3);

    assertThat(findViolations()).containsOnly(Promise.FORWARDED_ONCE);
  }

  @Test
  void rejectsAMessageFromACallbackThatDidNotCommit() {
    forwardReport(FIRST, 1, 1);
    forwardReport(SECOND, 3, 2);

    assertThat(findViolations()).containsOnly(Promise.FORWARDED_ONCE);
  }

  @Test
  void rejectsAForwardedMessageThatOvertakesAnother() {
    forwardReport(SECOND, 2, 1);
    forwardReport(FIRST, 1, 2);

    assertThat(findViolations()).containsOnly(Promise.FORWARDING_ORDER);
  }

  @Test
  void rejectsAStateThatCountsACallbackWithoutAnOutput() {
    forwardReport(FIRST, 1, 1);
    forwardReport(SECOND, 2, 3);

    assertThat(findViolations()).containsOnly(Promise.STATE_EQUALS_REPLAY);
  }

  private void applyReport(Report report, int count) {
    checker.addFirstStageOutput(report.getKey(), createOutput(report, count));
  }

  private void forwardBothReports() {
    forwardReport(FIRST, 1, 1);
    forwardReport(SECOND, 2, 2);
  }

  private void forwardReport(Report report, int firstCount, int secondCount) {
    checker.addSecondStageOutput(
        report.getDepotKey(), createOutput(report, firstCount, secondCount));
  }

  private Set<Promise> findViolations() {
    checker.checkCompleteness();
    return violations.getCounts().keySet();
  }

  private static byte[] createOutput(Report report, int... counts) {
    byte[] payload = report.encodePayload();
    ByteBuffer output =
        ByteBuffer.allocate(payload.length + counts.length * Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(payload);
    Arrays.stream(counts).forEach(output::putInt);
    return output.array();
  }
}
