package dev.pawl.connectors.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.connectors.webhook.SubscriptionDelivery.Resources;
import dev.pawl.protocol.CatalogRequest.ListWebhooks;
import dev.pawl.protocol.CatalogRequest.WebhookTarget;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.node.Pool;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SubscriptionDeliveryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int OTHER_TENANT_ID = 1000;
  private static final String EMITTER =
      """
      (module
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $emit (i32.const 0) (i32.const 1))))
      """;

  private final List<String> receivedKeys = new CopyOnWriteArrayList<>();

  @Test
  void outputThatHasWaitedForAConnectionIsSentUnlessItsKeyWasErased() throws Exception {
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1);
    AddressGuard guard =
        new AddressGuard(InetAddress::getAllByName, List.of(Network.parse(TestReceiver.NETWORK)));
    try (LocalCluster cluster = LocalCluster.startTemporary(spec);
        PawlClient client = PawlClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT));
        TestReceiver receiver = new TestReceiver(this::recordRequest);
        WebhookSender sender = new WebhookSender(guard, TIMEOUT)) {
      WebhookTarget target = createWebhook(client, receiver, List.of("erased", "kept"));
      Pool requests = new Pool("requests", 1);
      requests.acquire(OTHER_TENANT_ID, 1);
      Resources resources =
          new Resources(
              client,
              client.createWatcher(),
              new OutputVerifier(client),
              sender,
              new Pool("page_bytes", 1 << 20),
              requests);
      SubscriptionDelivery delivery = new SubscriptionDelivery(resources, target, null);
      try {
        delivery.start().join();
        client.getAdmin().eraseKey("acme", "gps", "erased");
        Thread.sleep(SubscriptionDelivery.MAX_HOLD_TIME.multipliedBy(2));
        requests.release(OTHER_TENANT_ID, 1);

        assertThat(Polling.waitUntil(TIMEOUT, () -> countPendingOutputs(client, target) == 0))
            .isTrue();
      } finally {
        delivery.requestStop();
        delivery.awaitStop();
      }
    }

    assertThat(receivedKeys).containsExactly("kept");
  }

  private int recordRequest(TestReceiver.Request request) {
    receivedKeys.add(request.json().get("key").asText());
    return 204;
  }

  /** Each of {@code keys} has one output. */
  private static WebhookTarget createWebhook(
      PawlClient client, TestReceiver receiver, List<String> keys) throws Exception {
    client.getAdmin().createTenant("acme");
    client.getAdmin().deployModule("acme", "gps", "emitter", WatCompiler.compile(EMITTER), false);
    int streamId = client.findStream("acme", "gps").id();
    client.getAdmin().setWebhook(streamId, "alerts", receiver.getUrl("/"), true, false);
    try (Producer producer = client.createProducer()) {
      EphemeralSource source = producer.createSource(streamId);
      keys.forEach(key -> source.send(key, new byte[0]).join());
    }
    return client
        .call(Routing.CATALOG_GROUP, new ListWebhooks("", null))
        .join()
        .targets()
        .getFirst();
  }

  private static long countPendingOutputs(PawlClient client, WebhookTarget target) {
    var lag = client.getAdmin().describeSubscriptions(target.streamId()).getFirst().lag();
    return lag == null ? Long.MAX_VALUE : lag.pendingCount();
  }
}
