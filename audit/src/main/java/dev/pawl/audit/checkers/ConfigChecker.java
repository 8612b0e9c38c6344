package dev.pawl.audit.checkers;

import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Report;
import dev.pawl.audit.history.Violations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a report runs with no older configuration than one that was confirmed, or seen in any
 * key's output, before it was first sent. Configurations have rising numbers. Thread-safe.
 */
public final class ConfigChecker {
  private final Violations violations;
  private final Map<Report, Integer> minNumbersByReport = new HashMap<>();
  private final Map<Integer, Outcome> outcomesByNumber = new HashMap<>();
  private final Set<Integer> seenNumbers = new HashSet<>();
  private int highestNumberInForce;

  public ConfigChecker(Violations violations) {
    this.violations = violations;
  }

  public synchronized void addChange(int number, Outcome outcome) {
    outcomesByNumber.put(number, outcome);
    if (outcome == Outcome.CONFIRMED) {
      highestNumberInForce = Math.max(highestNumberInForce, number);
    }
  }

  /** Call it once for each report, before its first attempt. */
  public synchronized void addReport(Report report) {
    minNumbersByReport.put(report, highestNumberInForce);
  }

  public synchronized void addOutput(Report report, int number) {
    Integer minNumber = minNumbersByReport.remove(report);
    // A change with an unknown outcome may take effect after a later one.
    if (minNumber != null
        && number < minNumber
        && outcomesByNumber.get(number) != Outcome.UNKNOWN) {
      violations.add(
          Promise.ATOMIC_CONFIGURATION,
          "%s ran with configuration %d, after %d was in force"
              .formatted(report, number, minNumber));
    }
    seenNumbers.add(number);
    highestNumberInForce = Math.max(highestNumberInForce, number);
  }

  /** Call it once all changes have ended, and all outputs have been read. */
  public synchronized void checkRejectedChanges() {
    seenNumbers.stream()
        .filter(number -> outcomesByNumber.get(number) == Outcome.REJECTED)
        .forEach(
            number ->
                violations.add(
                    Promise.ATOMIC_CONFIGURATION, "the rejected configuration " + number + " ran"));
  }
}
