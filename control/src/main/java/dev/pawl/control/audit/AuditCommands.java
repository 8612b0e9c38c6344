package dev.pawl.control.audit;

import dev.pawl.control.audit.ChangeDescriber.Description;
import dev.pawl.control.catalog.AuditLog;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.AuditRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AuditPage;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.CatalogRequest.RecordChange;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.AuditEntry.Actor;
import dev.pawl.protocol.values.AuditEntry.Change;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and reads the {@link AuditLog}, on the catalog's leader. */
public final class AuditCommands {
  private static final int PAGE_SIZE = 1_000;
  private static final long STEP_WINDOW_MILLIS = 60_000;
  private static final long NO_CHANGE_ID = 0;

  private final Transaction transaction;
  private final long nowMillis;

  public AuditCommands(Transaction transaction, long nowMillis) {
    this.transaction = transaction;
    this.nowMillis = nowMillis;
  }

  /** Records a change that {@code transaction} has made to {@code before}. */
  public void recordSuccess(Catalog before, Actor actor, CatalogRequest<?> request, Record result) {
    Catalog catalog =
        request instanceof CatalogRequest.CreateTenant ? transaction.getCatalog() : before;
    Description description = new ChangeDescriber(catalog).describe(request, result);
    if (description != null) {
      addEntry(
          description.tenantId(), NO_CHANGE_ID, description.toChange(actor, AuditEntry.APPLIED));
    }
  }

  /** A tenant's refused request goes to its own log, without any other tenant's names. */
  public void recordRefusal(
      Principal principal, Actor actor, CatalogRequest<?> request, Failure failure) {
    Description description = new ChangeDescriber(transaction.getCatalog()).describe(request, null);
    if (description == null) {
      return;
    }
    String result = failure.code().name();
    if (principal.widenToTenant().canReach(description.tenantId())) {
      addEntry(description.tenantId(), NO_CHANGE_ID, description.toChange(actor, result));
    } else {
      addEntry(
          principal.tenantId(),
          NO_CHANGE_ID,
          new Change(actor, description.action(), "", "", result));
    }
  }

  /** Records a change of a partition or a node, unless an earlier report has. */
  public Done recordReport(RecordChange report) {
    Long changeId = report.changeId();
    byte[] change = RecordCodec.encode(Change.class, report.change());
    boolean isRepeat =
        transaction.getCatalog().getAuditLog().getRows(report.tenantId()).stream()
            .anyMatch(
                row ->
                    changeId == null
                        ? Math.abs(nowMillis - row.timeMillis()) < STEP_WINDOW_MILLIS
                            && Arrays.equals(row.change(), change)
                        : row.changeId() == changeId);
    if (!isRepeat) {
      addEntry(report.tenantId(), changeId == null ? NO_CHANGE_ID : changeId, report.change());
    }
    return new Done();
  }

  /** A removed tenant has no log. */
  private void addEntry(int tenantId, long changeId, Change change) {
    Catalog catalog = transaction.getCatalog();
    if (catalog.isEnabled(ClusterFeature.AUDIT_LOG)
        && (tenantId == Principal.ALL_TENANTS || catalog.hasTenant(tenantId))) {
      AuditLog.appendEntry(
          transaction, tenantId, nowMillis, changeId, RecordCodec.encode(Change.class, change));
    }
  }

  /** Lists the log of one tenant or, with {@link Principal#ALL_TENANTS}, every log. */
  public static AuditPage listEntries(Catalog catalog, int tenantId, ListAuditEntries request) {
    AuditLog log = catalog.getAuditLog();
    Stream<AuditRow> remaining =
        tenantId == Principal.ALL_TENANTS
            ? log.streamRowsAfter(request.afterTenantId(), request.afterNumber())
            : log.getRows(tenantId).stream().filter(row -> row.number() > request.afterNumber());
    List<AuditRow> rows = remaining.limit(PAGE_SIZE).toList();
    return new AuditPage(
        rows.stream().map(row -> decodeEntry(catalog.findTenant(row.tenantId()), row)).toList(),
        rows.isEmpty() ? 0 : rows.getLast().tenantId(),
        rows.size() == PAGE_SIZE);
  }

  private static AuditEntry decodeEntry(@Nullable TenantRow tenant, AuditRow row) {
    return new AuditEntry(
        tenant == null ? null : tenant.name(),
        row.number(),
        row.timeMillis(),
        RecordCodec.decode(Change.class, row.change()));
  }
}
