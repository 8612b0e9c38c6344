package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.Principal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Restores more tenants and tokens than one request or one change of the catalog can hold. */
@Timeout(300)
@Tag("slow")
class ManyTenantsRestoreTest extends BackupTestBase {
  private static final int TENANT_COUNT = 150_000;

  @Test
  void restoresTenantsWithTheirDefaultQuotasAndTokens() throws IOException {
    run("tenant", "quota", "--default", "--timer-count=10");
    CatalogBackup catalog = addTenants(exportCatalog());
    String id = backups.createBackup(mapReplies(CatalogBackup.class, _ -> catalog), false).id();
    stopCluster();
    startCluster(spec -> spec.withSetting("memory-mib", "1536"));

    assertThat(backups.restoreBackup(access, id, null)).isEqualTo(TENANT_COUNT + 1);

    assertThat(client.getAdmin().resumeTokens(null)).isEqualTo(TENANT_COUNT);
    List<Tenant> restored = access.callCatalog(new ListTenants()).tenants();
    assertThat(restored.size()).isEqualTo(TENANT_COUNT + 1);
    assertThat(restored.stream().map(Tenant::quotas).distinct())
        .containsExactly(catalog.defaultQuotas());
    assertThat(countInstances("acme/gps/counter")).isOne();
  }

  /** Adds tenants of the longest name, with a token each. */
  private static CatalogBackup addTenants(CatalogBackup catalog) {
    List<SavedTenant> tenants = new ArrayList<>(catalog.tenants());
    List<SavedToken> tokens = new ArrayList<>();
    for (int index = 0; index < TENANT_COUNT; index++) {
      String name = "%063d".formatted(index);
      tenants.add(new SavedTenant(1_000 + index, name, catalog.defaultQuotas(), List.of()));
      tokens.add(
          new SavedToken(
              new Token(name.substring(47), name, Principal.Role.READ, 0, null), "0" + name));
    }
    return new CatalogBackup(
        catalog.partitioner(),
        catalog.defaultQuotas(),
        tenants,
        catalog.streams(),
        tokens,
        catalog.clusterSubscriptions(),
        catalog.restoringTenants(),
        catalog.clusterVersion(),
        catalog.connectorBindings(),
        catalog.moveCount());
  }
}
