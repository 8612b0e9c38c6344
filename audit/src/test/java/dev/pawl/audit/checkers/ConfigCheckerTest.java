package dev.pawl.audit.checkers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Report;
import dev.pawl.audit.history.Violations;
import org.junit.jupiter.api.Test;

class ConfigCheckerTest {
  private static final Report REPORT = new Report(0, 0);

  private final Violations violations = new Violations();
  private final ConfigChecker checker = new ConfigChecker(violations);

  @Test
  void acceptsTheOldConfigurationForAReportThatWasSentBeforeTheChange() {
    checker.addReport(REPORT);
    checker.addChange(1, Outcome.CONFIRMED);
    checker.addOutput(REPORT, 0);

    assertThat(violations.getCounts()).isEmpty();
  }

  @Test
  void rejectsTheOldConfigurationAfterAConfirmedChange() {
    checker.addChange(1, Outcome.CONFIRMED);
    checker.addReport(REPORT);
    checker.addOutput(REPORT, 0);

    assertThat(violations.getCounts()).containsOnlyKeys(Promise.ATOMIC_CONFIGURATION);
  }

  @Test
  void rejectsTheOldConfigurationAfterAnotherKeyHasSeenTheNew() {
    checker.addOutput(new Report(1, 0), 1);
    checker.addReport(REPORT);
    checker.addOutput(REPORT, 0);

    assertThat(violations.getCounts()).containsOnlyKeys(Promise.ATOMIC_CONFIGURATION);
  }

  @Test
  void rejectsAConfigurationWhoseChangeWasRejected() {
    checker.addOutput(REPORT, 1);
    checker.addChange(1, Outcome.REJECTED);
    checker.checkRejectedChanges();

    assertThat(violations.getCounts()).containsOnlyKeys(Promise.ATOMIC_CONFIGURATION);
  }
}
