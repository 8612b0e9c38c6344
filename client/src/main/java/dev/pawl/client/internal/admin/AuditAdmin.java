package dev.pawl.client.internal.admin;

import dev.pawl.protocol.CatalogRequest.AuditPage;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.values.AuditEntry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the audit log. */
public record AuditAdmin(CatalogCaller catalog) {
  public void forEachEntry(@Nullable String tenant, Consumer<AuditEntry> consumer) {
    ListAuditEntries request = new ListAuditEntries(tenant, 0, 0);
    while (true) {
      AuditPage page = catalog.call(request);
      page.entries().forEach(consumer);
      if (!page.hasMore()) {
        return;
      }
      long lastNumber = page.entries().get(page.entries().size() - 1).number();
      request = new ListAuditEntries(tenant, page.lastTenantId(), lastNumber);
    }
  }
}
