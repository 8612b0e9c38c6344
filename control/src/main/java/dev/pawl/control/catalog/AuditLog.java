package dev.pawl.control.catalog;

import dev.pawl.control.catalog.Row.AuditRow;
import java.util.Collection;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The latest changes of each tenant, and of the cluster under the tenant id 0. A new entry evicts
 * only an entry of its own tenant. Immutable.
 */
public final class AuditLog {
  public static final int MAX_TENANT_ENTRY_COUNT = 1_000;

  /** From about 16 MB on, only the logs with fewer than {@link #MIN_TENANT_ENTRY_COUNT} grow. */
  static final int FULL_ENTRY_COUNT = 65_536;

  static final int MIN_TENANT_ENTRY_COUNT = 8;
  static final AuditLog EMPTY = new AuditLog(TreePMap.empty(), 0);

  private final TreePMap<Integer, TreePMap<Long, AuditRow>> rowsByTenantId;
  private final int rowCount;

  private AuditLog(TreePMap<Integer, TreePMap<Long, AuditRow>> rowsByTenantId, int rowCount) {
    this.rowsByTenantId = rowsByTenantId;
    this.rowCount = rowCount;
  }

  /** Adds an entry with the tenant's next number, and evicts its oldest if there is no room. */
  public static void appendEntry(
      Transaction transaction, int tenantId, long timeMillis, long changeId, byte[] change) {
    AuditLog log = transaction.getCatalog().getAuditLog();
    TreePMap<Long, AuditRow> rows = log.getTenantRows(tenantId);
    boolean isFull = tenantId != 0 && log.rowCount >= FULL_ENTRY_COUNT;
    if (rows.size() >= (isFull ? MIN_TENANT_ENTRY_COUNT : MAX_TENANT_ENTRY_COUNT)) {
      transaction.delete(rows.values().iterator().next());
    }
    long number = rows.isEmpty() ? 1 : rows.lastKey() + 1;
    transaction.put(new AuditRow(tenantId, number, timeMillis, changeId, change));
  }

  /** Returns a tenant's rows, oldest first. */
  public Collection<AuditRow> getRows(int tenantId) {
    return getTenantRows(tenantId).values();
  }

  /** Returns the rows after a position, by tenant id and number. */
  public Stream<AuditRow> streamRowsAfter(int tenantId, long number) {
    return Stream.concat(
        getTenantRows(tenantId).tailMap(number, /* inclusive= */ false).values().stream(),
        rowsByTenantId.tailMap(tenantId, /* inclusive= */ false).values().stream()
            .flatMap(rows -> rows.values().stream()));
  }

  AuditLog apply(AuditRow row, boolean isDeletion) {
    TreePMap<Long, AuditRow> before = getTenantRows(row.tenantId());
    TreePMap<Long, AuditRow> after =
        isDeletion ? before.minus(row.number()) : before.plus(row.number(), row);
    return new AuditLog(
        after.isEmpty()
            ? rowsByTenantId.minus(row.tenantId())
            : rowsByTenantId.plus(row.tenantId(), after),
        rowCount + after.size() - before.size());
  }

  private TreePMap<Long, AuditRow> getTenantRows(int tenantId) {
    return rowsByTenantId.getOrDefault(tenantId, TreePMap.empty());
  }
}
