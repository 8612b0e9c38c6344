package dev.pawl.connectors;

import static dev.pawl.connectors.WebhookFixture.STREAM;
import static dev.pawl.connectors.WebhookFixture.SUBSCRIPTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.connectors.webhook.TestReceiver;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.Webhook;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the connector as a process, between a real cluster and a receiver of the test's. */
@Tag("slow")
class WebhookConnectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 20;
  private static final int PARTITION_COUNT = 4;

  private static LocalCluster cluster;
  private static PawlClient client;

  @TempDir Path directory;

  private final WebhookFixture fixture = new WebhookFixture();
  private final Set<String> requestedPaths = ConcurrentHashMap.newKeySet();
  private final AtomicInteger flakyRequestCount = new AtomicInteger();
  private final AtomicInteger activeCount = new AtomicInteger();
  private final AtomicInteger maxActiveCount = new AtomicInteger();
  private final Semaphore gate = new Semaphore(0);
  private TestReceiver receiver;
  private ChildJvm connector;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(PARTITION_COUNT));
    client = PawlClient.connect(cluster.getClientOptions().withTimeout(TIMEOUT));
  }

  @AfterAll
  static void stopCluster() {
    try (LocalCluster _ = cluster) {
      client.close();
    }
  }

  @BeforeEach
  void startReceiverAndConnector() throws IOException {
    receiver = new TestReceiver(this::handleRequest);
    startConnector();
  }

  /** No webhook outlasts its receiver. */
  @AfterEach
  void removeTenants() {
    connector.close();
    client
        .getAdmin()
        .listTenants()
        .forEach(
            tenant -> client.getAdmin().removeTenant(tenant.name(), /* discardsUnread= */ true));
    receiver.close();
    assertThat(fixture.violations).isEmpty();
  }

  @Test
  void failingWebhooksDelayNoOtherAndLoseNothing() throws Exception {
    List<String> failingNames = List.of("hanging", "refusing", "closing");
    List<Integer> failingIds = new ArrayList<>();
    for (String name : failingNames) {
      failingIds.add(createStream(name));
      sendRounds(failingIds.getLast(), 10);
      waitUntil(name + " has a request", () -> requestedPaths.contains("/" + name));
    }
    sendRounds(createStream("healthy"), 10);
    sendRounds(createStream("flaky"), 10);
    waitForOutputs(2 * 10 * KEY_COUNT);

    failingIds.forEach(streamId -> setUrl(streamId, "/healthy"));
    waitForOutputs(5 * 10 * KEY_COUNT);
    connector.stop();

    assertThat(connector.process().exitValue()).isZero();
    assertThat(fixture.countRepeats()).isZero();
    assertThat(getLogText())
        .contains("refusing/events/alerts", "status 500")
        .doesNotContain("/refusing");
  }

  @Test
  void killsOfTheConnectorAndOfANodeLoseNothing() throws Exception {
    int streamId = createStream("gated");
    sendRounds(streamId, 30);
    gate.release(200);
    waitForOutputs(200);
    waitUntil("a cursor is committed", () -> countPendingOutputs(streamId) < 30 * KEY_COUNT);
    connector.close();
    startConnector();
    gate.release(100);
    waitUntil("delivery has resumed", () -> gate.availablePermits() == 0);

    cluster.kill(1);
    sendRounds(streamId, 10);
    gate.release(Integer.MAX_VALUE / 2);
    waitForOutputs(40 * KEY_COUNT);
    waitUntil("every output is committed", () -> countPendingOutputs(streamId) == 0);
    cluster.start(1);
  }

  @Test
  void restoredWebhookDeliversItsBacklogWithTheSameSecret() throws Exception {
    int streamId = createStream("refusing");
    Webhook original = setUrl(streamId, "/refusing");
    sendRounds(streamId, 2);
    Backups backups = new Backups(ObjectStore.open(directory.resolve("backups").toString()));
    String backupId = backups.createBackup(ClusterAccess.of(client), false).id();
    client.getAdmin().removeTenant("refusing", /* discardsUnread= */ true);
    backups.restoreBackup(ClusterAccess.of(client), backupId, "refusing");

    int restoredId = client.findStream("refusing", STREAM).id();
    assertThat(setUrl(restoredId, "/healthy").secret()).isEqualTo(original.secret());
    waitForOutputs(2 * KEY_COUNT);
  }

  @Test
  void erasedKeyLeavesTheBacklogOfAFailingWebhook() throws Exception {
    int streamId = createStream("selective");
    sendRounds(streamId, 2);
    waitUntil("the webhook has backed off", () -> getLogText().contains("status 400"));

    client.getAdmin().eraseKey("selective", STREAM, "key-0");

    waitForOutputs(2 * (KEY_COUNT - 1));
    waitUntil("every output is committed", () -> countPendingOutputs(streamId) == 0);
    assertThat(fixture.countRepeats()).isZero();
  }

  @Test
  void erasedKeyLeavesThePageThatASlowWebhookHolds() throws Exception {
    int streamId = createStream("refusing");
    sendRounds(streamId, 3);
    connector.close();
    setUrl(streamId, "/slow");
    startConnector();
    waitUntil("a request of key-0 waits", gate::hasQueuedThreads);

    client.getAdmin().eraseKey("refusing", STREAM, "key-0");
    gate.release(Integer.MAX_VALUE / 2);

    waitUntil("every output is committed", () -> countPendingOutputs(streamId) == 0);
    waitForOutputs(3 * (KEY_COUNT - 1) + 1);
    connector.stop();
    assertThat(fixture.countOutputs()).isEqualTo(3 * (KEY_COUNT - 1) + 1);
  }

  @Test
  void slowWebhookServesEveryPartitionAtOnce() throws Exception {
    connector.close();
    int streamId = createStream("overlapping");
    StreamRouting routing = client.getStreamRouting(streamId);
    Map<Integer, String> keysByPartition = new HashMap<>();
    for (int index = 0; keysByPartition.size() < PARTITION_COUNT; index++) {
      keysByPartition.put(routing.getPartition("key-" + index), "key-" + index);
    }
    // One partition's outputs fill a batch.
    sendRounds(streamId, 130, keysByPartition.values());

    startConnector();

    waitUntil("each partition has a request", () -> maxActiveCount.get() == PARTITION_COUNT);
    waitForOutputs(130 * PARTITION_COUNT);
  }

  /** Answers later than the connector may hold a page, until all partitions' requests overlap. */
  private int answerAfterOverlap() throws InterruptedException {
    if (maxActiveCount.accumulateAndGet(activeCount.incrementAndGet(), Math::max)
        < PARTITION_COUNT) {
      Thread.sleep(Duration.ofMillis(2_100));
    }
    activeCount.decrementAndGet();
    return 204;
  }

  /** Answers for key-0 once the gate is open, and later than the connector may hold a page. */
  private int answerSlowly(TestReceiver.Request request) throws InterruptedException {
    if (request.json().get("key").asText().equals("key-0")) {
      Thread.sleep(Duration.ofMillis(2_100));
      gate.acquire();
    }
    return 204;
  }

  private int handleRequest(TestReceiver.Request request) throws IOException, InterruptedException {
    requestedPaths.add(request.getPath());
    int status =
        switch (request.getPath()) {
          case "/hanging" -> TestReceiver.waitForClose();
          case "/refusing" -> 500;
          case "/closing" -> TestReceiver.NO_RESPONSE;
          case "/flaky" -> flakyRequestCount.incrementAndGet() % 4 == 0 ? 503 : 204;
          case "/selective" -> request.json().get("key").asText().equals("key-0") ? 400 : 204;
          case "/slow" -> answerSlowly(request);
          case "/overlapping" -> answerAfterOverlap();
          case "/gated" -> gate.tryAcquire() ? 204 : 429;
          default -> 204;
        };
    if (status == 204) {
      fixture.addRequest(request);
    }
    return status;
  }

  private void startConnector() throws IOException {
    connector =
        WebhookFixture.startConnector(cluster, directory.resolve("log"), ChildJvm.SMALL_FOOTPRINT);
  }

  private int createStream(String tenant) throws Exception {
    return WebhookFixture.createStream(
        client, tenant, ConnectorTestBase.compileCounterModule(), receiver.getUrl("/" + tenant));
  }

  private Webhook setUrl(int streamId, String path) {
    return client
        .getAdmin()
        .setWebhook(streamId, SUBSCRIPTION, receiver.getUrl(path), false, false);
  }

  private static void sendRounds(int streamId, int roundCount) {
    sendRounds(
        streamId,
        roundCount,
        IntStream.range(0, KEY_COUNT).mapToObj(index -> "key-" + index).toList());
  }

  private static void sendRounds(int streamId, int roundCount, Collection<String> keys) {
    try (Producer producer = client.createProducer()) {
      EphemeralSource source = producer.createSource(streamId);
      List<CompletableFuture<SendResult>> sends = new ArrayList<>();
      for (int round = 0; round < roundCount; round++) {
        keys.forEach(key -> sends.add(source.send(key, new byte[0])));
      }
      sends.forEach(CompletableFuture::join);
    }
  }

  private static long countPendingOutputs(int streamId) {
    var lag = client.getAdmin().describeSubscriptions(streamId).getFirst().lag();
    return lag == null ? Long.MAX_VALUE : lag.pendingCount();
  }

  private String getLogText() throws IOException {
    return Files.readString(directory.resolve("log"));
  }

  private void waitForOutputs(int count) throws IOException {
    waitUntil(count + " outputs have arrived", () -> fixture.countOutputs() == count);
  }

  private void waitUntil(String description, Polling.Condition condition) throws IOException {
    boolean isMet = Polling.waitUntil(TIMEOUT, condition);
    assertThat(isMet).as("%s; the connector logged:%n%s", description, getLogText()).isTrue();
  }
}
