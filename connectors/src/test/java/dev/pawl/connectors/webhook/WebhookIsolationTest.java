package dev.pawl.connectors.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * One tenant's slow receiver delays no other tenant's webhook. The connector is in this process.
 */
@Tag("slow")
@Timeout(180)
class WebhookIsolationTest {
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(6);
  private static final String EMITTING_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $emit (i32.const 0) (call $input_size))))
      """;

  private final Set<String> requestedPaths = ConcurrentHashMap.newKeySet();
  private LocalCluster cluster;
  private PawlClient client;
  private TestReceiver receiver;
  private WebhookSender sender;

  @BeforeEach
  void startClusterAndReceiver() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1));
    client = PawlClient.connect(cluster.getClientOptions().withTimeout(SETUP_TIMEOUT));
    receiver =
        new TestReceiver(
            request -> {
              requestedPaths.add(request.getPath());
              return request.getPath().equals("/hanging") ? TestReceiver.waitForClose() : 204;
            });
    sender =
        new WebhookSender(
            new AddressGuard(
                _ -> new InetAddress[] {InetAddress.ofLiteral("127.0.0.1")},
                List.of(Network.parse(TestReceiver.NETWORK))),
            Duration.ofSeconds(15));
  }

  @AfterEach
  void stopClusterAndReceiver() {
    try (LocalCluster _ = cluster;
        PawlClient _ = client;
        WebhookSender _ = sender) {
      receiver.close();
    }
  }

  /** The bug needs the connector to see the change within 0.5 s of the start of a request. */
  @Test
  @ExpectedFailure(
      value = "connectors2/04",
      message = "the new webhook has its output",
      dependsOnTiming = true)
  void changeOfAHangingWebhookDelaysNoOtherChange() throws Exception {
    int slowId = createStream("slow", "/hanging");
    int otherId = createStream("other", "/old");
    ReentrantLock listingLock = new ReentrantLock();
    AtomicBoolean isStopping = new AtomicBoolean();
    Thread connector =
        Thread.ofPlatform()
            .start(
                () ->
                    WebhookConnector.run(
                        client,
                        sender,
                        () -> {
                          listingLock.lock();
                          try {
                            return isStopping.get();
                          } finally {
                            listingLock.unlock();
                          }
                        }));
    try {
      sendMessages(otherId, 1);
      assertThat(waitForRequest("/old", SETUP_TIMEOUT)).isTrue();
      listingLock.lock();
      try {
        assertThat(Polling.waitUntil(SETUP_TIMEOUT, listingLock::hasQueuedThreads)).isTrue();
        setUrl(slowId, "/changed");
        sendMessages(slowId, SubscriptionDelivery.MAX_CONCURRENT_KEYS);
        assertThat(waitForRequest("/hanging", SETUP_TIMEOUT)).isTrue();
      } finally {
        listingLock.unlock();
      }

      sendMessages(createStream("new", "/new"), 1);

      assertThat(waitForRequest("/new", DELIVERY_TIMEOUT))
          .as("the new webhook has its output")
          .isTrue();
    } finally {
      isStopping.set(true);
      receiver.close();
      connector.join();
    }
  }

  private int createStream(String tenant, String path) throws Exception {
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, "s", "m", WatCompiler.compile(EMITTING_WAT), false);
    int streamId = client.findStream(tenant, "s").id();
    setUrl(streamId, path);
    return streamId;
  }

  private void setUrl(int streamId, String path) {
    client.getAdmin().setWebhook(streamId, "alerts", receiver.getUrl(path), false, false);
  }

  private void sendMessages(int streamId, int keyCount) {
    try (Producer producer = client.createProducer()) {
      EphemeralSource source = producer.createSource(streamId);
      List<CompletableFuture<SendResult>> sends =
          IntStream.range(0, keyCount)
              .mapToObj(index -> source.send("key-" + index, new byte[1]))
              .toList();
      sends.forEach(CompletableFuture::join);
    }
  }

  private boolean waitForRequest(String path, Duration timeout) throws IOException {
    return Polling.waitUntil(timeout, () -> requestedPaths.contains(path));
  }
}
