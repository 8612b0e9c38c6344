package dev.pawl.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.Admin;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendCallback;
import dev.pawl.client.WarmUp;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Times a guest of {@code bench/src/test/guests} on three temporary nodes, first by itself, and
 * then while its first tenant's configuration is set to about 500 KB of GeoJSON.
 *
 * <p>The arguments are a module file, a tenant count, a key count and a rate. Each tenant has a
 * distinct script. Keys report in turn, and latency counts from the intended send time.
 */
public final class GuestBenchmark {
  private static final String STREAM = "gps";
  private static final String MODULE = "rule";
  private static final int PHASE_SECONDS = 10;
  private static final int REPLAY_COUNT = 5;

  private final LocalCluster cluster;
  private final Admin admin;
  private final Producer producer;
  private final int keyCount;
  private final int rate;
  private final List<EphemeralSource> sources = new ArrayList<>();
  private final AtomicLong failureCount = new AtomicLong();
  private long sentCount;

  private GuestBenchmark(
      LocalCluster cluster, Admin admin, Producer producer, int keyCount, int rate) {
    this.cluster = cluster;
    this.admin = admin;
    this.producer = producer;
    this.keyCount = keyCount;
    this.rate = rate;
  }

  public static void main(String[] arguments) throws IOException {
    try (LocalCluster cluster = LocalCluster.startTemporary(LocalClusterSpec.ofNodes(3));
        PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      var benchmark =
          new GuestBenchmark(
              cluster,
              client.getAdmin(),
              producer,
              Integer.parseInt(arguments[2]),
              Integer.parseInt(arguments[3]));
      benchmark.deployTenants(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
      benchmark.runPhases();
      benchmark.verifyInstances();
    }
  }

  private void deployTenants(Path file, int tenantCount) throws IOException {
    byte[] module = Files.readAllBytes(file);
    IntStream.range(0, tenantCount)
        .parallel()
        .forEach(
            index -> {
              admin.createTenant("t" + index);
              byte[] variant =
                  file.toString().endsWith(".js")
                      ? (new String(module, UTF_8) + "const tenant = " + index).getBytes(UTF_8)
                      : WarmUp.appendMessage(
                          WarmUp.appendMessage(module, "k", createPayload(0)),
                          "k",
                          createPayload(199));
              admin.deployModule("t" + index, STREAM, MODULE, variant, /* resetState= */ false);
            });
    for (int index = 0; index < tenantCount; index++) {
      sources.add(producer.createSource(admin.describeStream("t" + index, STREAM).id()));
    }
    System.out.println(
        "image bytes: " + admin.getModule("t0", STREAM, MODULE).getCurrentVersion().imageBytes());
  }

  private void runPhases() {
    sendMessages("preloading", Math.max(keyCount, (long) rate * PHASE_SECONDS));
    sendMessages("steady", (long) rate * PHASE_SECONDS);
    var change =
        CompletableFuture.supplyAsync(
            () -> admin.setModuleConfig("t0", STREAM, MODULE, createGeofences()));
    sendMessages("configuring", (long) rate * PHASE_SECONDS);
    if (!change.isDone() || !change.join().isChanged()) {
      throw new IllegalStateException("the configuration did not change within the phase");
    }
  }

  private void sendMessages(String phase, long messageCount) {
    Histogram latencyMicros = new ConcurrentHistogram(3);
    SendCallback callback =
        (dueNanos, _, failure) -> {
          latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
          failureCount.addAndGet(failure == null ? 0 : 1);
        };
    long startCpuNanos = getServerCpuNanos();
    long startNanos = System.nanoTime();
    for (long index = 0; index < messageCount; index++, sentCount++) {
      long dueNanos = startNanos + index * 1_000_000_000 / rate;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      int key = (int) (sentCount % keyCount);
      sources
          .get(key % sources.size())
          .send(Message.of("k" + key, createPayload(sentCount)), callback, dueNanos);
    }
    producer.flush();
    System.out.printf(
        "%s: p99 %d ms, longest %d ms, %d us of server CPU per message%n",
        phase,
        latencyMicros.getValueAtPercentile(99) / 1000,
        latencyMicros.getMaxValue() / 1000,
        (getServerCpuNanos() - startCpuNanos) / 1000 / messageCount);
  }

  private long getServerCpuNanos() {
    return cluster.getNodeIds().stream()
        .mapToLong(
            id ->
                cluster
                    .findProcess(id)
                    .orElseThrow()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow()
                    .toNanos())
        .sum();
  }

  /** Checks every instance's message count, and replays a few of the first tenant's. */
  private void verifyInstances() {
    AtomicLong correctCount = new AtomicLong();
    IntStream.range(0, sources.size())
        .parallel()
        .forEach(
            index ->
                admin.forEachInstance(
                    "t" + index,
                    STREAM,
                    MODULE,
                    instance -> {
                      long key = Long.parseLong(instance.key().substring(1));
                      String prefix = "{\"count\":" + Math.ceilDiv(sentCount - key, keyCount) + ",";
                      correctCount.addAndGet(
                          new String(instance.state(), UTF_8).startsWith(prefix) ? 1 : 0);
                    }));
    long matchCount =
        IntStream.range(0, REPLAY_COUNT)
            .filter(
                index ->
                    admin
                        .replayInstance("t0", STREAM, MODULE, "k" + index * sources.size())
                        .isMatch())
            .count();
    String summary =
        "%d of %d instances correct, %d of %d replays match, %d sends failed"
            .formatted(correctCount.get(), keyCount, matchCount, REPLAY_COUNT, failureCount.get());
    if (correctCount.get() != keyCount || matchCount != REPLAY_COUNT || failureCount.get() > 0) {
      throw new IllegalStateException(summary);
    }
    System.out.println(summary);
  }

  private static byte[] createPayload(long ordinal) {
    return ("{\"time\":"
            + (1_767_225_600 + ordinal)
            + ",\"lat\":52."
            + (100_000 + ordinal * 7919 % 900_000)
            + ",\"lon\":4.123456,\"speed_kph\":"
            + ordinal % 200
            + ",\"heading\":12,\"fuel_l\":200.5,\"ignition\":true}")
        .getBytes(UTF_8);
  }

  private static byte[] createGeofences() {
    SplittableRandom random = new SplittableRandom(1);
    StringJoiner features = new StringJoiner(",", "{\"features\":[", "]}");
    for (int index = 0; index < 260; index++) {
      StringJoiner points = new StringJoiner(",", "{\"geometry\":{\"coordinates\":[[", "]]}}");
      random
          .ints(90, 100_000, 1_000_000)
          .forEach(digits -> points.add("[4." + digits + ",52." + digits + "]"));
      features.add(points.toString());
    }
    return features.toString().getBytes(UTF_8);
  }
}
