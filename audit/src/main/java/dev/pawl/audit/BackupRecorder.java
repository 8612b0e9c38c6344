package dev.pawl.audit;

import static dev.pawl.audit.PipelineRecorder.FIRST_STREAM;
import static dev.pawl.audit.PipelineRecorder.MODULE;
import static dev.pawl.audit.PipelineRecorder.SECOND_STREAM;

import dev.pawl.audit.checkers.PipelineChecker;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Report;
import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes backups during the faults. Afterwards it restores some, and sends all of the pipeline's
 * reports again, which must lead to the states that the run ended with.
 */
final class BackupRecorder implements AutoCloseable {
  /** The first {@code acknowledgedCount} reports were acknowledged before the backup began. */
  private record Backup(String id, int acknowledgedCount) {}

  private static final int MAX_RESTORE_COUNT = 3;
  private static final int RESEND_BATCH_SIZE = 10_000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final Workload workload;
  private final PipelineChecker checker;
  private final PawlClient client;
  private final ObjectStore target;
  private final Backups backups;
  private final List<Backup> createdBackups = new ArrayList<>();

  BackupRecorder(
      Workload workload,
      PipelineChecker checker,
      ClientOptions operatorOptions,
      String targetName) {
    this.workload = workload;
    this.checker = checker;
    client = PawlClient.connect(operatorOptions);
    target = ObjectStore.open(targetName);
    backups = new Backups(target);
  }

  void createBackup() {
    int acknowledgedCount = checker.listAcknowledgedReports().size();
    try {
      String id = backups.createBackup(ClusterAccess.of(client), /* isFull= */ false).id();
      createdBackups.add(new Backup(id, acknowledgedCount));
      workload.history.incrementCounter("backup.CONFIRMED");
    } catch (PawlException e) {
      workload.recordError("backup", e);
    }
  }

  /** Replaces the tenant, so every other recorder must have ended. */
  void checkRestores() {
    int stride = Math.ceilDiv(createdBackups.size(), MAX_RESTORE_COUNT);
    for (int index = createdBackups.size() - 1; index >= 0; index -= stride) {
      Backup backup = createdBackups.get(index);
      client.getAdmin().removeTenant(workload.tenant, /* discardsUnread= */ true);
      backups.restoreBackup(ClusterAccess.of(client), backup.id(), workload.tenant);
      resendReports(backup);
      checkStates(backup);
      workload.history.incrementCounter("restore.CONFIRMED");
    }
  }

  private void resendReports(Backup backup) {
    int streamId = client.findStream(workload.tenant, FIRST_STREAM).id();
    List<Report> reports = checker.listAcknowledgedReports();
    try (Producer producer = client.createProducer()) {
      for (int index = 0; index < reports.size(); ) {
        List<Report> batch =
            reports.subList(index, Math.min(reports.size(), index + RESEND_BATCH_SIZE));
        for (SendResult result : PipelineRecorder.sendSequenced(producer, streamId, batch)) {
          boolean isExpected =
              index < backup.acknowledgedCount()
                  ? result.status() == SendStatus.DUPLICATE
                  : result.isAcknowledged();
          if (!isExpected) {
            workload.history.violations.add(
                Promise.RESTORE_IS_EXACT,
                "after %s, %s ended as %s".formatted(backup, reports.get(index), result));
          }
          index++;
        }
      }
    }
  }

  private void checkStates(Backup backup) {
    Map<String, Integer> expectedCounts = checker.getOutputCountsByKey();
    long deadlineNanos = History.getTimeNanos() + DRAIN_TIMEOUT.toNanos();
    while (!readCounts().equals(expectedCounts) && History.getTimeNanos() < deadlineNanos) {
      Workload.sleepMillis(200);
    }
    if (!readCounts().equals(expectedCounts)) {
      workload.history.violations.add(
          Promise.RESTORE_IS_EXACT, "the pipeline's counts differ after " + backup);
    }
  }

  private Map<String, Integer> readCounts() {
    Map<String, Integer> countsByKey = new HashMap<>();
    for (String stream : List.of(FIRST_STREAM, SECOND_STREAM)) {
      client
          .getAdmin()
          .forEachInstance(
              workload.tenant,
              stream,
              MODULE,
              instance -> countsByKey.put(instance.key(), Report.decodeState(instance.state())));
    }
    return countsByKey;
  }

  @Override
  public void close() {
    client.close();
    target.close();
  }
}
