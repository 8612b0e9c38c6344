package dev.pawl.control.catalog;

import static dev.pawl.control.catalog.AuditLog.FULL_ENTRY_COUNT;
import static dev.pawl.control.catalog.AuditLog.MAX_TENANT_ENTRY_COUNT;
import static dev.pawl.control.catalog.AuditLog.MIN_TENANT_ENTRY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.audit.AuditCommands;
import dev.pawl.control.catalog.Row.AuditRow;
import dev.pawl.protocol.CatalogRequest.AuditPage;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.AuditEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private Catalog catalog = Catalog.EMPTY;

  @Test
  void busyTenantEvictsOnlyItsOwnOldestEntries() {
    appendEntries(1, 3);
    appendEntries(2, MAX_TENANT_ENTRY_COUNT + 10);

    assertThat(listNumbers(1)).containsExactly(1L, 2L, 3L);
    assertThat(listNumbers(2)).hasSize(MAX_TENANT_ENTRY_COUNT).startsWith(11L);
    assertThat(catalog.getAuditLog().streamRowsAfter(1, 2).limit(2))
        .map(AuditRow::number)
        .containsExactly(3L, 11L);
  }

  @Test
  void fullLogKeepsEveryTenantsEntriesAndGivesANewTenantTheMinimum() {
    int tenantCount = Math.ceilDiv(FULL_ENTRY_COUNT, 512);
    for (int tenantId = 1; tenantId <= tenantCount; tenantId++) {
      appendEntries(tenantId, 512);
    }

    appendEntries(tenantCount + 1, 20);
    appendEntries(1, 20);
    appendEntries(0, 20);

    assertThat(listNumbers(tenantCount + 1)).hasSize(MIN_TENANT_ENTRY_COUNT).endsWith(20L);
    assertThat(listNumbers(1)).hasSize(512).startsWith(21L);
    assertThat(listNumbers(0)).hasSize(20);
    assertThat(catalog.getAuditLog().streamRowsAfter(0, 0).count())
        .isEqualTo(FULL_ENTRY_COUNT + MIN_TENANT_ENTRY_COUNT + 20);
  }

  @Test
  void pagesHaveEachEntryOnce() {
    appendEntries(0, 700);
    appendEntries(1, 700);

    AuditPage first = AuditCommands.listEntries(catalog, 0, new ListAuditEntries(null, 0, 0));
    var next = new ListAuditEntries(null, first.lastTenantId(), first.entries().getLast().number());
    AuditPage second = AuditCommands.listEntries(catalog, 0, next);

    assertThat(first.hasMore()).isTrue();
    assertThat(second.hasMore()).isFalse();
    assertThat(second.entries()).map(AuditEntry::number).hasSize(400).startsWith(301L);
  }

  private void appendEntries(int tenantId, int count) {
    var change = new AuditEntry.Change(AuditEntry.Actor.OPERATOR, "", "", "", AuditEntry.APPLIED);
    byte[] encoded = RecordCodec.encode(AuditEntry.Change.class, change);
    Transaction transaction = new Transaction(catalog);
    for (int index = 0; index < count; index++) {
      AuditLog.appendEntry(transaction, tenantId, 0, 0, encoded);
    }
    catalog = transaction.getCatalog();
  }

  private List<Long> listNumbers(int tenantId) {
    return catalog.getAuditLog().getRows(tenantId).stream().map(AuditRow::number).toList();
  }
}
