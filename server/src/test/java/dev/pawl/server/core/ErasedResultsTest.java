package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;

import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Webhook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog's results of recent changes, after the removal of the tenant that they quote. */
class ErasedResultsTest {
  private static final String PRIVATE_TEXT = "driver_name";

  private TestCluster cluster;

  /** Version 5 stores results as release 0.3.0 does, without their tenant. */
  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "6, false", "6, true"})
  void removalErasesRefusalsAndWebhooks(int clusterVersion, boolean removesTenant) {
    cluster = TestCluster.createHealthy(3, 2, clusterVersion);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("s", false));
    DeployModule deploy = createInvalidDeploy("acme");
    ChangeId deployId = cluster.beginChange();
    assertFails(
        ErrorCode.INVALID_MODULE, PRIVATE_TEXT, () -> cluster.attemptChange(deploy, deployId));
    int streamId = cluster.callCatalog(new DescribeStream("acme", "s")).id();
    var setWebhook =
        new SetWebhook(
            new CreateSubscription(streamId, "alerts", false),
            Webhook.generate("https://127.0.0.1/" + PRIVATE_TEXT),
            false);
    ChangeId webhookId = cluster.beginChange();
    cluster.attemptChange(setWebhook, webhookId);

    cluster.callCatalog(removesTenant ? new RemoveTenant("acme") : new RemoveStream("acme", "s"));

    assertFails(
        ErrorCode.INVALID_MODULE,
        "has erased the reason",
        () -> cluster.attemptChange(deploy, deployId));
    assertFails(ErrorCode.CHANGE_EXPIRED, "", () -> cluster.attemptChange(setWebhook, webhookId));
  }

  @Test
  void removalKeepsTheResultsOfOtherTenants() {
    cluster = TestCluster.createHealthy(3, 2);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(new CreateTenant("other"));
    DeployModule deploy = createInvalidDeploy("other");
    ChangeId changeId = cluster.beginChange();
    Runnable attempt = () -> cluster.attemptChange(deploy, changeId);
    assertFails(ErrorCode.INVALID_MODULE, PRIVATE_TEXT, attempt);

    cluster.callCatalog(new RemoveTenant("acme"));

    assertFails(ErrorCode.INVALID_MODULE, PRIVATE_TEXT, attempt);
  }

  private static DeployModule createInvalidDeploy(String tenant) {
    String wat =
        "(module (import \"pawl\" \"%s\" (func)) (func (export \"on_message\")))"
            .formatted(PRIVATE_TEXT);
    return new DeployModule(tenant, "s", "invalid", TestCluster.compile(wat), false);
  }
}
