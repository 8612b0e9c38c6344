package dev.pawl.verify.soak;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One soak of a local cluster: a quiet period, the hostile tenants, a restart and their removal.
 */
final class SoakRun {
  static final int MEMORY_MIB = 1024;

  /** {@code violations} omits the latency, which depends on the machine. */
  record Result(
      HonestTenant.Latency quietLatency,
      HonestTenant.Latency latency,
      long peakResidentMib,
      Map<ErrorCode, Long> refusalCounts,
      List<String> violations) {}

  private static final Duration MAX_QUIET_TIME = Duration.ofSeconds(30);
  private static final int MAX_EXTRA_SECONDS = 180;

  private final LocalCluster cluster;
  private final Map<ErrorCode, Long> refusalCounts = new ConcurrentHashMap<>();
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
    try (PawlClient operator =
            PawlClient.connect(cluster.getClientOptions().withTimeout(Duration.ofMinutes(2)));
        PawlClient honestClient =
            PawlClient.connect(createTenant(operator.getAdmin(), HonestTenant.NAME));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      HonestTenant honest = new HonestTenant(honestClient);
      SplittableRandom random = new SplittableRandom(seed);
      List<HostileTenant> hostiles = new ArrayList<>();
      for (int index = 0; index < tenantCount; index++) {
        String name = getHostileName(index);
        hostiles.add(
            new HostileTenant(
                name,
                createTenant(operator.getAdmin(), name),
                random.split(),
                code -> refusalCounts.merge(code, 1L, Long::sum)));
      }
      Duration quietTime = Collections.min(List.of(duration.dividedBy(4), MAX_QUIET_TIME));
      honest.measureLatency(quietTime); // A warm-up.
      quietLatency = honest.measureLatency(quietTime);

      List<Future<?>> tasks = new ArrayList<>();
      tasks.add(threads.submit(this::sampleMemory));
      for (HostileTenant hostile : hostiles) {
        tasks.add(
            threads.submit(
                () -> {
                  hostile.runUntil(() -> isDone);
                  return hostile;
                }));
      }
      try {
        latency = honest.measureLatency(duration);
        // On a slow machine, a short run may end before any tenant has reached a limit.
        for (int count = 0; refusalCounts.isEmpty() && count < MAX_EXTRA_SECONDS; count++) {
          honest.measureLatency(Duration.ofSeconds(1));
        }
      } finally {
        isDone = true;
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      checkNodes();
      checkRecovery(operator.getAdmin(), honest, tenantCount);
    }
    return new Result(
        quietLatency,
        latency,
        peakResidentBytes >> 20,
        new TreeMap<>(refusalCounts),
        List.copyOf(violations));
  }

  private static String getHostileName(int index) {
    return "hostile-" + index;
  }

  private ClientOptions createTenant(Admin admin, String name) {
    admin.createTenant(name);
    return ClientOptions.of(
        cluster.getClientOptions().addresses(),
        admin.createToken(name, Principal.Role.ADMIN).secret());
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

  private void checkNodes() {
    cluster.getNodeIds().stream()
        .filter(id -> cluster.findProcess(id).isEmpty())
        .forEach(id -> violations.add("node " + id + " has exited"));
    if (peakResidentBytes >> 20 > MEMORY_MIB) {
      violations.add(
          "a node had %d MiB resident, over its memory-mib of %d"
              .formatted(peakResidentBytes >> 20, MEMORY_MIB));
    }
    if (refusalCounts.containsKey(ErrorCode.INTERNAL)) {
      violations.add("a request failed with INTERNAL");
    }
  }

  private void checkRecovery(Admin admin, HonestTenant honest, int tenantCount) {
    Failure failure = honest.findFirstFailure();
    if (failure != null) {
      violations.add("a message of the honest tenant failed: " + failure.message());
    }
    try {
      cluster.killAll();
      cluster.startAll();
      cluster.waitUntilReady();
      for (int index = 0; index < tenantCount; index++) {
        admin.removeTenant(getHostileName(index));
      }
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
