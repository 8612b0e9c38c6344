package dev.pawl.audit.checkers;

import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Report;
import dev.pawl.audit.history.Violations;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the outputs of both stages of a {@link dev.pawl.audit.PipelineRecorder} as they arrive.
 * Thread-safe.
 */
public final class PipelineChecker {
  private record Route(int keyIndex, String depotKey) {}

  private final Violations violations;
  private final Set<Report> acknowledgedReports = new LinkedHashSet<>();

  // The values are the counts that the first stage gave the reports.
  private final Map<Report, Integer> appliedCounts = new HashMap<>();
  private final Map<Report, Integer> forwardedCounts = new HashMap<>();
  private final Map<Route, Integer> lastCountsByRoute = new HashMap<>();

  /** The keys of the two stages differ. */
  private final Map<String, Integer> outputCountsByKey = new HashMap<>();

  public PipelineChecker(Violations violations) {
    this.violations = violations;
  }

  public synchronized void addAcknowledgement(Report report) {
    acknowledgedReports.add(report);
  }

  /** Returns the reports in the order of their first acknowledgements. */
  public synchronized List<Report> listAcknowledgedReports() {
    return List.copyOf(acknowledgedReports);
  }

  public synchronized Map<String, Integer> getOutputCountsByKey() {
    return Map.copyOf(outputCountsByKey);
  }

  public synchronized void addFirstStageOutput(String key, byte[] output) {
    Report report = Report.decode(output);
    int count = Report.decodeCount(output, 0);
    checkStateCount(key, count);
    if (appliedCounts.put(report, count) != null || !key.equals(report.getKey())) {
      violations.add(Promise.SEQUENCE_APPLIES_ONCE, key + " repeated or was not sent " + report);
    }
  }

  public synchronized void addSecondStageOutput(String key, byte[] output) {
    Report report = Report.decode(output);
    int count = Report.decodeCount(output, 0);
    checkStateCount(key, Report.decodeCount(output, 1));
    Integer previousCount = lastCountsByRoute.put(new Route(report.keyIndex(), key), count);
    if (forwardedCounts.put(report, count) != null || !key.equals(report.getDepotKey())) {
      violations.add(Promise.FORWARDED_ONCE, key + " repeated or was not sent " + report);
    } else if (previousCount != null && previousCount > count) {
      violations.add(
          Promise.FORWARDING_ORDER,
          "%s applied %s of callback %d after callback %d"
              .formatted(key, report, count, previousCount));
    }
  }

  /** Returns whether each stage has as many outputs as it should. */
  public synchronized boolean hasAllOutputs() {
    return appliedCounts.size() >= acknowledgedReports.size()
        && forwardedCounts.size() >= appliedCounts.size();
  }

  /** Call it once all outputs have been read. */
  public synchronized void checkCompleteness() {
    acknowledgedReports.stream()
        .filter(report -> !appliedCounts.containsKey(report))
        .forEach(report -> violations.add(Promise.SEQUENCE_APPLIES_ONCE, "lost " + report));
    appliedCounts.keySet().stream()
        .filter(report -> !forwardedCounts.containsKey(report))
        .forEach(report -> violations.add(Promise.FORWARDED_ONCE, "lost " + report));
    forwardedCounts.entrySet().stream()
        .filter(forwarded -> !forwarded.getValue().equals(appliedCounts.get(forwarded.getKey())))
        .forEach(
            forwarded ->
                violations.add(
                    Promise.FORWARDED_ONCE, "no committed callback forwarded " + forwarded));
  }

  private void checkStateCount(String key, int stateCount) {
    Integer previousCount = outputCountsByKey.put(key, stateCount);
    int expectedCount = previousCount == null ? 1 : previousCount + 1;
    if (stateCount != expectedCount) {
      violations.add(
          Promise.STATE_EQUALS_REPLAY,
          "%s has count %d in its output number %d".formatted(key, stateCount, expectedCount));
    }
  }
}
