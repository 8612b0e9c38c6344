package dev.pawl.control.audit;

import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.CatalogRequest.RecordChange;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.storage.Storage;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this node's changes to the catalog's audit log, and repeats those that fail, in case their
 * clients do not. Control loop only.
 */
public final class AuditReporter {
  /** Under 1 MB. */
  private static final int MAX_PENDING_COUNT = 1_024;

  private static final long RETRY_DELAY_MILLIS = 500;
  private static final Logger LOG = LoggerFactory.getLogger(AuditReporter.class);

  private final CatalogCopy catalogCopy;
  private final Timers timers;
  private final Set<RecordChange> pendingReports = new LinkedHashSet<>();

  private final StoredReports storedReports;

  public AuditReporter(CatalogCopy catalogCopy, Timers timers, Storage storage) {
    this.catalogCopy = catalogCopy;
    this.timers = timers;
    storedReports = new StoredReports(storage);
  }

  /** Repeats the reports that an earlier process has stored. */
  public void start() {
    storedReports.listReports().forEach(this::addPending);
  }

  /**
   * Stores a report until the catalog has it, for a change that cannot wait for the catalog's
   * leader. The report needs a change id, since it may be repeated after any time.
   */
  public void storeChange(RecordChange report, Runnable onDurable) {
    storedReports.addReport(
        report,
        () -> {
          onDurable.run();
          reportChange(report, () -> storedReports.removeReport(report), _ -> {});
        });
  }

  /** The callbacks get the outcome of the first attempt. */
  public void reportChange(RecordChange report, Runnable onRecorded, Consumer<Failure> onFailure) {
    if (!catalogCopy.getCatalog().isEnabled(ClusterFeature.AUDIT_LOG)) {
      onRecorded.run();
      return;
    }
    catalogCopy.callLeader(
        report,
        _ -> onRecorded.run(),
        failure -> {
          addPending(report);
          onFailure.accept(failure);
        });
  }

  private void addPending(RecordChange report) {
    if (pendingReports.isEmpty()) {
      timers.schedule(RETRY_DELAY_MILLIS, this::repeatOldest);
    }
    if (pendingReports.size() < MAX_PENDING_COUNT) {
      pendingReports.add(report);
    } else if (!pendingReports.contains(report)) {
      LOG.warn("The audit log may lack this change, unless it is repeated: {}", report.change());
    }
  }

  private void repeatOldest() {
    RecordChange report = pendingReports.iterator().next();
    catalogCopy.callLeader(
        report,
        _ -> {
          pendingReports.remove(report);
          storedReports.removeReport(report);
          if (!pendingReports.isEmpty()) {
            repeatOldest();
          }
        },
        _ -> timers.schedule(RETRY_DELAY_MILLIS, this::repeatOldest));
  }
}
