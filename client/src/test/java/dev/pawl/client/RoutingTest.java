package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.internal.transport.RoutingRefresher;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RoutingTest extends FakeClusterTestBase {
  @Test
  void leavesAPausedLeader() {
    cluster.setLeader(1);
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "a")), SendStatus.APPLIED, null);
    cluster.getNode(1).isPaused = true;
    cluster.setLeader(3);

    assertEnds(source.send(createMessage("key", "b")), SendStatus.APPLIED, null);
    assertThat(client.findStream("tenant", "stream").id()).isEqualTo(1);
  }

  @Test
  void leavesAFormerLeaderThatAnswersOnlyPings() {
    cluster.setLeader(1);
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "a")), SendStatus.APPLIED, null);

    cluster.getNode(1).isBlocked = true;
    cluster.setLeader(3);
    CompletableFuture<SendResult> send = source.send(createMessage("key", "b"));
    var epochs = client.callPartitions(new GetSourceEpoch());
    var routings =
        IntStream.range(0, 3).mapToObj(index -> client.callAnyNode(new GetRouting())).toList();

    Duration timeout = Duration.ofSeconds(15);
    assertThat(send).succeedsWithin(timeout).matches(SendResult::isAcknowledged);
    assertThat(epochs).succeedsWithin(timeout);
    assertThat(PawlClient.collectResults(routings)).succeedsWithin(timeout);
  }

  @Test
  void callsDoNotTimeOutWhileShortRepliesQueueOnTheLink() {
    client.callNode(1, new GetRouting()).join();
    cluster.getNode(1).limitRate(211);

    var calls =
        IntStream.range(0, 400)
            .mapToObj(index -> client.callNode(1, new GetRouting(), Duration.ofSeconds(2)))
            .toList();

    assertThat(PawlClient.collectResults(calls)).succeedsWithin(Duration.ofSeconds(50));
  }

  @Test
  void keepsTheConnectionToANodeThatAnswersOnlyPings() {
    cluster.setLeader(1);
    cluster.stalledStreamIds.add(1);
    Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(2)));

    assertEnds(
        producer.createSource(1).send(createMessage("key", "a")),
        SendStatus.UNKNOWN,
        ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getNode(1).acceptedCount).hasValue(1);
    assertThat(cluster.sendFrameCount).hasValue(1);
  }

  @Test
  void unansweredBatchDoesNotDrawLaterOnesToAFormerLeader() {
    cluster.setLeader(1);
    cluster.stalledStreamIds.add(1);
    Producer producer = client.createProducer();
    EphemeralSource stalled = producer.createSource(1);
    String stalledKey =
        IntStream.range(0, 100)
            .mapToObj(Integer::toString)
            .filter(key -> getPartition(1, key) == getPartition(2, "key"))
            .findFirst()
            .orElseThrow();
    stalled.send(createMessage(stalledKey, "stalled"), (tag, status, failure) -> {}, 0);
    EphemeralSource source = producer.createSource(2);
    assertEnds(source.send(createMessage("key", "before")), SendStatus.APPLIED, null);
    cluster.setLeader(2);
    assertEnds(source.send(createMessage("key", "probe")), SendStatus.APPLIED, null);
    int frameCount = cluster.sendFrameCount.get();

    assertEnds(source.send(createMessage("key", "after")), SendStatus.APPLIED, null);
    assertThat(cluster.sendFrameCount).hasValue(frameCount + 1);
  }

  @Test
  void backsOffWhileThereIsNoLeader() {
    try (Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(1)))) {
      EphemeralSource source = producer.createSource(1);
      // Without an epoch, the source would send no frame at all.
      assertEnds(source.send(createMessage("key", "a")), SendStatus.APPLIED, null);
      cluster.setLeader(0);
      for (int index = 0; index < 2000; index++) {
        source.send(Message.of("key", new byte[1000]), (tag, status, failure) -> {}, 0);
      }
    }

    assertThat(cluster.sendFrameCount.get()).isBetween(3, 501);
    assertThat(List.copyOf(cluster.receivedRequests))
        .filteredOn(GetRouting.class::isInstance)
        .hasSizeLessThan(30);
  }

  @Test
  void threadCountDoesNotGrowWithTheNodeCount() throws IOException {
    int addedCount = 60;
    for (int count = 0; count < addedCount; count++) {
      cluster.addNode(ServerSocketFactory.getDefault());
    }
    long threadCount = countClientThreads();

    for (Routing.NodeAddress node : client.refreshRouting().nodes()) {
      client.callNode(node.nodeId(), new Ping()).join();
    }

    assertThat(cluster.getNode(addedCount).acceptedCount).hasValue(1);
    assertThat(countClientThreads()).isLessThan(threadCount + 10);
  }

  private static long countClientThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("pawl-"))
        .count();
  }

  @Test
  void failuresBackOffRoutingRefreshesUnlessTheTableIsStale() throws InterruptedException {
    AtomicInteger fetchCount = new AtomicInteger();
    RoutingRefresher refresher =
        new RoutingRefresher(() -> CompletableFuture.completedFuture(fetchCount.incrementAndGet()));
    long startMillis = Threads.getMonotonicMillis();

    waitUntil(
        () -> {
          refresher.onUnreachableLeader();
          return fetchCount.get() == 4;
        });
    assertThat(Threads.getMonotonicMillis() - startMillis).isGreaterThanOrEqualTo(200 + 300 + 450);

    Thread.sleep(250);
    refresher.onStaleTable();
    assertThat(fetchCount).hasValue(5);
  }

  @Test
  void findsAStreamWhileTheCatalogHasNoLeader() {
    cluster.script = checkStream -> new Done();
    cluster.setCatalogLeader(0);

    assertThat(client.findStream("tenant", "stream").id()).isEqualTo(1);
  }

  @Test
  void connectsThroughAnyLiveAddress() {
    cluster.getNode(1).kill();
    cluster.getNode(2).isPaused = true;

    try (PawlClient other = PawlClient.connect(cluster.getOptions())) {
      assertThat(other.getRouting().nodes()).hasSize(3);
    }
  }

  @Test
  void namesTheCauseOfAFailedConnect() {
    List<String> addresses = cluster.getOptions().addresses();
    assertFails(
        () -> PawlClient.connect(ClientOptions.of(addresses, "wrong")), ErrorCode.UNAUTHENTICATED);
    assertFails(() -> ClientOptions.of(List.of("localhost"), "token"), ErrorCode.INVALID_ARGUMENT);

    cluster.close();
    assertFails(
        () -> PawlClient.connect(cluster.getOptions().withTimeout(Duration.ofMillis(300))),
        ErrorCode.UNAVAILABLE);
  }

  @Test
  void timeoutNamesTheCauseOfAnUnreachableLeader() {
    cluster.setLeader(1);
    cluster.getNode(1).kill();
    client.callNode(2, new Ping()).join();

    assertThatThrownBy(
            () -> PawlClient.await(client.call(1, new GetSourceEpoch(), Duration.ofSeconds(2))))
        .hasMessageContaining("node 1 is unreachable");
  }
}
