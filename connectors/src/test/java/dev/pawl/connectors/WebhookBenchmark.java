package dev.pawl.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.connectors.webhook.TestReceiver;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the time from a message's intended send to its alert's arrival at a healthy webhook,
 * beside webhooks that fail or hang. It then kills the connector and a node under load, repairs the
 * failing webhooks, and verifies every alert. {@code bin/bench-webhooks} runs it.
 */
class WebhookBenchmark {
  private static final int WEBHOOK_COUNT = Integer.getInteger("webhooks", 3000);
  private static final int FAILING_COUNT = Integer.getInteger("failing", 100);
  private static final int RATE = Integer.getInteger("rate", 2000);
  private static final int SECONDS = Integer.getInteger("seconds", 30);
  private static final long SEED = Long.getLong("seed", System.currentTimeMillis());
  private static final int KEYS_PER_TENANT = 20;
  private static final int WINDOW_SECONDS = 5;
  private static final int WARM_UP_SECONDS = 15;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final List<String> JVM_OPTIONS =
      List.of(
          System.getProperty("connectorJvmOptions", "-XX:+UseParallelGC -XX:ParallelGCThreads=4")
              .split(" ", -1));

  @TempDir Path directory;

  private final WebhookFixture fixture = new WebhookFixture();
  private final Random random = new Random(SEED);
  private final List<EphemeralSource> sources = new ArrayList<>();
  private final Map<Long, Histogram> latenciesByWindow = new ConcurrentSkipListMap<>();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();
  private volatile long measurementStartNanos = Long.MAX_VALUE;
  private volatile boolean isRepaired;
  private LocalCluster cluster;
  private ChildJvm connector;

  @Test
  void measureDelivery() throws Exception {
    try (TestReceiver receiver = new TestReceiver(this::handleRequest);
        LocalCluster started =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(3)
                    .withSetting("memory-mib", "2048")
                    .withSetting("core-count", "2"));
        PawlClient client = started.connect();
        Producer producer = client.createProducer()) {
      cluster = started;
      System.out.printf("Seed %d, %d partitions%n", SEED, client.getRouting().getPartitionCount());
      createStreams(client, receiver).forEach(id -> sources.add(producer.createSource(id)));
      try {
        // This warms up the nodes and the receiver. The measured connector is a new process.
        launchConnector();
        sendMessages(Duration.ofSeconds(WARM_UP_SECONDS));
        connector.stop();
        long launchNanos = System.nanoTime();
        Path logFile = launchConnector();
        // It starts under load, so its first window follows a backlog.
        for (int count = 0; !isReady(logFile); count++) {
          assertThat(count).as(Files.readString(logFile)).isLessThan(600);
          sendMessages(Duration.ofMillis(100));
        }
        measurementStartNanos = System.nanoTime();
        System.out.printf(
            "Connector: ready after %d ms%n", (measurementStartNanos - launchNanos) / 1_000_000);
        Duration startCpu = getConnectorCpu();
        sendMessages(Duration.ofSeconds(SECONDS));
        System.out.printf(
            "Connector: %d us of CPU per alert%n",
            getConnectorCpu().minus(startCpu).toNanos() / 1000 / RATE / SECONDS);
        runFaults();
      } finally {
        connector.close();
      }
    }
    latenciesByWindow.forEach(
        (window, millis) ->
            System.out.printf(
                "From %2d s: %d alerts, p50 %d ms, p99 %d ms, max %d ms%n",
                window * WINDOW_SECONDS,
                millis.getTotalCount(),
                millis.getValueAtPercentile(50),
                millis.getValueAtPercentile(99),
                millis.getMaxValue()));
    System.out.printf(
        "%d messages, %d alerts, %d repeats%n",
        sends.size(), fixture.countOutputs(), fixture.countRepeats());
    assertThat(fixture.violations).isEmpty();
    assertThat(fixture.countOutputs()).isEqualTo(sends.size());
  }

  private void runFaults() throws IOException {
    sendMessages(Duration.ofSeconds(1));
    cluster.kill(1 + random.nextInt(3));
    sendMessages(Duration.ofSeconds(4));
    connector.close();
    sendMessages(Duration.ofSeconds(1));
    isRepaired = true;
    launchConnector();
    sends.forEach(CompletableFuture::join);
    Polling.waitUntil(TIMEOUT, () -> fixture.countOutputs() >= sends.size());
  }

  private List<Integer> createStreams(PawlClient client, TestReceiver receiver) throws Exception {
    byte[] module = ConnectorTestBase.compileCounterModule();
    List<Future<Integer>> streamIds = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(16)) {
      for (int index = 0; index < WEBHOOK_COUNT; index++) {
        String tenant = "tenant-" + index;
        String path =
            index >= FAILING_COUNT ? "/healthy" : index % 2 == 0 ? "/hanging" : "/failing";
        streamIds.add(
            executor.submit(
                () -> WebhookFixture.createStream(client, tenant, module, receiver.getUrl(path))));
      }
    }
    return streamIds.stream().map(Future::resultNow).toList();
  }

  private Path launchConnector() throws IOException {
    Path logFile = Files.createTempFile(directory, "connector", ".log");
    connector = WebhookFixture.startConnector(cluster, logFile, JVM_OPTIONS);
    return logFile;
  }

  private static boolean isReady(Path logFile) throws IOException {
    return Files.readString(logFile).contains("Delivering to");
  }

  private Duration getConnectorCpu() {
    return connector.process().info().totalCpuDuration().orElseThrow();
  }

  /** Open loop. The busiest tenant of 3,000 gets 2% of the messages, and some failing ones much. */
  private void sendMessages(Duration duration) {
    long startNanos = System.nanoTime();
    for (long index = 0; index < duration.toMillis() * RATE / 1000; index++) {
      long intendedNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / RATE;
      LockSupport.parkNanos(intendedNanos - System.nanoTime());
      int rank = (int) (Math.pow(random.nextDouble(), 2) * WEBHOOK_COUNT);
      sends.add(
          sources
              .get(rank * 31 % WEBHOOK_COUNT)
              .send(
                  "key-" + random.nextInt(KEYS_PER_TENANT),
                  ByteBuffer.allocate(200).putLong(intendedNanos).array()));
    }
  }

  private int handleRequest(TestReceiver.Request request) throws IOException, InterruptedException {
    boolean isHealthy = request.getPath().equals("/healthy");
    if (!isHealthy && !isRepaired) {
      return request.getPath().equals("/hanging") ? TestReceiver.waitForClose() : 500;
    }
    long intendedNanos = ByteBuffer.wrap(request.getPayload()).getLong(Integer.BYTES);
    if (fixture.addRequest(request) && isHealthy && intendedNanos >= measurementStartNanos) {
      long second = TimeUnit.NANOSECONDS.toSeconds(intendedNanos - measurementStartNanos);
      if (second < SECONDS) {
        latenciesByWindow
            .computeIfAbsent(second / WINDOW_SECONDS, _ -> new SynchronizedHistogram(3))
            .recordValue(Math.max(0, System.nanoTime() - intendedNanos) / 1_000_000);
      }
    }
    return 204;
  }
}
