package dev.pawl.cli;

import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.backup.repository.Manifest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.RestoreOptions;
import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.backup.repository.PackWriter;
import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.StoredObject;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.SkipCounters;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import dev.pawl.protocol.CatalogRequest.RestoreTenants;
import dev.pawl.protocol.CatalogRequest.ClusterSettings;
import dev.pawl.protocol.CatalogRequest.RecordErasure;
import dev.pawl.protocol.CatalogRequest.ReadLedger;
import dev.pawl.protocol.CatalogRequest.LedgerPage;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.testing.ExpectedFailure;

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
        catalog.connectorBindings());
  }
}
