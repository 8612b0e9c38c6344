package dev.pawl.verify.soak;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One soak of a local cluster: a quiet period, the hostile tenants, the same beside a paused node,
 * a restart and their removal.
 */
final class SoakRun {

  /** {@code violations} omits the latency, which depends on the machine. */
  record Result(
      HonestTenant.Latency quietLatency,
      HonestTenant.Latency latency,
      long peakResidentMib,
      Map<ErrorCode, Long> refusalCounts,
      List<String> violations) {}

  private static final Duration MAX_QUIET_TIME = Duration.ofSeconds(30);
  private static final Duration MAX_PAUSE_TIME = Duration.ofSeconds(15);
  private static final int MAX_EXTRA_SECONDS = 180;

  private final LocalCluster cluster;
  private final List<String> violations = Collections.synchronizedList(new ArrayList<>());
  private volatile long peakResidentBytes;
  private volatile boolean isDone;

  SoakRun(LocalCluster cluster) {
    this.cluster = cluster;
  }

  Result run(long seed, int tenantCount, Duration duration)
      throws IOException, InterruptedException, ExecutionException, InvalidModuleException {
    HonestTenant.Latency quietLatency;
    HonestTenant.Latency latency;
    HostileLoad load;
    try (PawlClient operator =
            PawlClient.connect(cluster.getClientOptions().withTimeout(Duration.ofMinutes(2)));
        PawlClient honestClient =
            PawlClient.connect(
                HostileLoad.createTenant(cluster, operator.getAdmin(), HonestTenant.NAME));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      HonestTenant honest = new HonestTenant(honestClient);
      load = new HostileLoad(cluster, operator.getAdmin(), seed, tenantCount);
      Duration quietTime = Collections.min(List.of(duration.dividedBy(4), MAX_QUIET_TIME));
      honest.measureLatency(quietTime); // A warm-up.
      quietLatency = honest.measureLatency(quietTime);

      Future<?> sampler = threads.submit(this::sampleMemory);
      load.start(List.of(Abuse.values()));
      try {
        latency = honest.measureLatency(duration);
        // On a slow machine, a short run may end before any tenant has reached a limit.
        for (int count = 0;
            load.getRefusalCounts().isEmpty() && count < MAX_EXTRA_SECONDS;
            count++) {
          honest.measureLatency(Duration.ofSeconds(1));
        }
        checkHeaps();
        int laggingId = cluster.getNodeIds().getLast();
        cluster.pause(laggingId);
        honest.measureLatency(Collections.min(List.of(quietTime, MAX_PAUSE_TIME)));
        cluster.resume(laggingId);
        checkHeaps();
      } catch (IOException e) {
        throw new IOException(e.getMessage() + "; the logs are in " + cluster.copyLogs(), e);
      } finally {
        isDone = true;
        load.stop();
      }
      sampler.get();
      checkNodes(load);
      checkRecovery(honest, load);
    }
    return new Result(
        quietLatency,
        latency,
        peakResidentBytes >> 20,
        load.getRefusalCounts(),
        List.copyOf(violations));
  }

  private void checkHeaps() throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      String violation = new HeapCheck(cluster).findViolation(nodeId);
      if (violation != null) {
        violations.add(violation);
      }
    }
  }

  private boolean sampleMemory() throws InterruptedException {
    while (!isDone) {
      try {
        for (var node : cluster.getStatus().members()) {
          peakResidentBytes = Math.max(peakResidentBytes, node.usage().residentBytes());
        }
      } catch (PawlException _) {
        // The next sample follows, and checkNodes reports a node that has exited.
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
    return true;
  }

  private void checkNodes(HostileLoad load) {
    cluster.getNodeIds().stream()
        .filter(id -> cluster.findProcess(id).isEmpty())
        .forEach(id -> violations.add("node " + id + " has exited"));
    long memoryMib = cluster.getConfig(1).resources().memoryBytes() >> 20;
    if (peakResidentBytes >> 20 > memoryMib) {
      violations.add(
          "a node had %d MiB resident, over its memory-mib of %d"
              .formatted(peakResidentBytes >> 20, memoryMib));
    }
    if (load.getRefusalCounts().containsKey(ErrorCode.INTERNAL)) {
      violations.add("a request failed with INTERNAL");
    }
  }

  private void checkRecovery(HonestTenant honest, HostileLoad load) {
    Failure failure = honest.findFirstFailure();
    if (failure != null) {
      violations.add("a message of the honest tenant failed: " + failure.message());
    }
    try {
      cluster.killAll();
      cluster.startAll();
      cluster.waitUntilReady();
      load.removeTenants();
      long appliedCount = honest.readAppliedCount();
      if (appliedCount != honest.getSentCount()) {
        violations.add(
            "the honest tenant sent %d messages, but its states count %d"
                .formatted(honest.getSentCount(), appliedCount));
      }
    } catch (IOException | PawlException e) {
      violations.add("the cluster did not recover: " + e.getMessage());
    }
  }
}
