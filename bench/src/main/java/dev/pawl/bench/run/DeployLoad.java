package dev.pawl.bench.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.PawlClient;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Replaces the first modules of random tenants' streams by new files that behave the same. */
final class DeployLoad {
  private final Workload workload;
  private final Tenants tenants;
  private final SplittableRandom random;

  DeployLoad(Workload workload, Tenants tenants, long seed) {
    this.workload = workload;
    this.tenants = tenants;
    random = new SplittableRandom(seed);
  }

  /** Deploys in an open loop during the timed part, and returns a line with the latencies. */
  String run(Timeline timeline, int deploysPerSecond) throws InterruptedException {
    long intervalNanos = TimeUnit.SECONDS.toNanos(1) / deploysPerSecond;
    List<Integer> owned = tenants.getOwnedTenants();
    List<CompletableFuture<Long>> deploys = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long time = timeline.startNanos(); time < timeline.endNanos(); time += intervalNanos) {
        int tenant = owned.get(random.nextInt(owned.size()));
        int stream = workload.listStreams(tenant).getFirst();
        byte[] file = appendComment(workload.createModule(stream, 0), random.nextLong());
        long dueNanos = time;
        Timeline.sleepUntil(dueNanos);
        deploys.add(
            CompletableFuture.supplyAsync(
                () -> {
                  tenants.deployModule(tenant, stream, 0, file);
                  return Timeline.getNowNanos() - dueNanos;
                },
                executor));
      }
    }
    var latencies = new Latencies();
    deploys.forEach(deploy -> latencies.recordNanos(PawlClient.await(deploy)));
    return "%,d deploys: p50 %.1f ms, p99 %.1f ms"
        .formatted(
            deploys.size(), latencies.getPercentileMillis(50), latencies.getPercentileMillis(99));
  }

  /** A binary starts with a zero byte, and gets an empty custom section that has that name. */
  private static byte[] appendComment(byte[] module, long number) {
    byte[] comment = "\n// %x\n".formatted(number).getBytes(US_ASCII);
    var file = new ByteArrayOutputStream();
    file.writeBytes(module);
    if (module[0] == 0) {
      file.writeBytes(new byte[] {0, (byte) (comment.length + 1), (byte) comment.length});
    }
    file.writeBytes(comment);
    return file.toByteArray();
  }
}
