package dev.pawl.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.measurement.ResourceMonitor;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.run.BenchmarkOptions;
import dev.pawl.bench.run.Tenants;
import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.ZipfWorkload;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Principal;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Reads random instances, through the Java client or over HTTP, and compares each answer with the
 * state that was put. Latency counts from the time at which a read was due.
 */
public final class ReadBenchmark {
  private static final int READER_COUNT = 64;

  public record Options(boolean usesHttp, int keyCount, int readsPerSecond, Duration duration) {
    public Options {
      BenchmarkOptions.checkRange("key count", keyCount, 1, BenchmarkOptions.MAX_KEY_COUNT);
      BenchmarkOptions.checkRange("rate", readsPerSecond, 1, Integer.MAX_VALUE);
      BenchmarkOptions.checkRange(
          "duration in seconds",
          duration.toSeconds(),
          1,
          BenchmarkOptions.MAX_DURATION.toSeconds());
    }
  }

  /** {@code mismatchCount} includes the reads of the warm-up. */
  public record Result(
      long readsPerSecond,
      double readP50Millis,
      double readP99Millis,
      double serverCpuMicrosPerRead,
      long mismatchCount) {}

  private interface StateReader {
    byte[] readState(String key) throws IOException, InterruptedException;
  }

  private final Options options;
  private final LongAdder timedCount = new LongAdder();
  private final LongAdder mismatchCount = new LongAdder();

  /** Guarded by its own monitor. */
  private final Latencies latencies = new Latencies();

  public ReadBenchmark(Options options) {
    this.options = options;
  }

  /** Runs once, after a warm-up as long as the timed part. The cluster keeps the tenant. */
  public Result run(LocalCluster cluster) throws IOException, InterruptedException {
    List<HttpNodeClient> httpClients = new ArrayList<>();
    try (PawlClient client = cluster.connect()) {
      Admin admin = client.getAdmin();
      Workload workload = new ZipfWorkload(0, options.keyCount(), 1, false);
      var tenants = new Tenants(admin, workload, 0, 1);
      tenants.deploy();
      String tenant = tenants.getName(0);
      String module = workload.getModuleNames().getFirst();
      Concurrently.forEach(
          IntStream.range(0, options.keyCount()).mapToObj(Keys::formatName).toList(),
          READER_COUNT,
          key -> admin.putInstance(tenant, Tenants.STREAM, module, key, createState(key), null));
      if (!options.usesHttp()) {
        return measureReads(
            key -> admin.getInstance(tenant, Tenants.STREAM, module, key).state(), client, cluster);
      }
      for (int nodeId : cluster.getNodeIds()) {
        httpClients.add(new HttpNodeClient(cluster.getConfig(nodeId)));
      }
      var endpoint =
          HttpNodeClient.Endpoint.ofStream(
              tenant, admin.createToken(tenant, Principal.Role.READ).secret());
      return measureReads(
          key -> HttpNodeClient.chooseAny(httpClients).readState(endpoint, module, key),
          client,
          cluster);
    } finally {
      httpClients.forEach(HttpNodeClient::close);
    }
  }

  private static byte[] createState(String key) {
    return key.repeat(6).getBytes(UTF_8);
  }

  private Result measureReads(StateReader reader, PawlClient client, LocalCluster cluster)
      throws InterruptedException {
    var timeline = Timeline.create(Timeline.getNowNanos(), options.duration(), options.duration());
    CompletableFuture<?> reading =
        CompletableFuture.runAsync(
            () ->
                Concurrently.forEachBlocking(
                    IntStream.range(0, READER_COUNT).boxed().toList(),
                    READER_COUNT,
                    index -> readStates(reader, index, timeline)),
            Thread::startVirtualThread);
    Timeline.sleepUntil(timeline.startNanos());
    var monitor = new ResourceMonitor(client, cluster);
    PawlClient.await(reading);
    monitor.sample();
    return new Result(
        Math.round(timedCount.sum() * 1e9 / timeline.getDurationNanos()),
        latencies.getPercentileMillis(50),
        latencies.getPercentileMillis(99),
        monitor.getUsage(List.of()).serverCpuNanos() / 1e3 / Math.max(1, timedCount.sum()),
        mismatchCount.sum());
  }

  private void readStates(StateReader reader, int readerIndex, Timeline timeline)
      throws IOException, InterruptedException {
    for (long index = readerIndex; ; index += READER_COUNT) {
      long dueNanos = timeline.warmUpStartNanos() + (long) (index * 1e9 / options.readsPerSecond());
      if (Math.max(dueNanos, Timeline.getNowNanos()) >= timeline.endNanos()) {
        return;
      }
      Timeline.sleepUntil(dueNanos);
      String key = Keys.formatName(ThreadLocalRandom.current().nextInt(options.keyCount()));
      if (!Arrays.equals(reader.readState(key), createState(key))) {
        mismatchCount.increment();
      }
      long nowNanos = Timeline.getNowNanos();
      if (nowNanos >= timeline.startNanos()) {
        timedCount.increment();
        synchronized (latencies) {
          latencies.recordNanos(nowNanos - dueNanos);
        }
      }
    }
  }
}
