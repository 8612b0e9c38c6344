package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.GuestBinaries;
import dev.pawl.bench.workload.Keys;
import dev.pawl.client.Admin;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Deploys and checks the second stage of the {@code pipeline} workload. Thread-safe. */
final class Depots {
  static final String STREAM = "depots";
  private static final String MODULE = "depot";
  private static final int COUNT_PER_TENANT = 100;
  private static final int LIST_CONCURRENCY = 16;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  /** For each depot: the sum of its vehicles' digests. */
  private final AtomicLongArray digestSums;

  Depots(int tenantCount) {
    digestSums = new AtomicLongArray(tenantCount * COUNT_PER_TENANT);
  }

  static void deployModule(Admin admin, String tenantName) {
    byte[] wasm = GuestBinaries.readBenchmarkGuest(MODULE);
    admin.deployModule(tenantName, STREAM, MODULE, wasm, /* resetState= */ false);
  }

  void addVehicle(int tenant, Instance vehicle) {
    digestSums.addAndGet(
        tenant * COUNT_PER_TENANT + Keys.parseName(vehicle.key()) % COUNT_PER_TENANT,
        Bytes.getLong(vehicle.state(), 0));
  }

  /**
   * Call it after every vehicle has been added. It waits for messages that are still in outboxes.
   */
  Verification verify(Admin admin, Tenants tenants) {
    Set<Integer> wrongTenants = new ConcurrentSkipListSet<>(tenants.getOwnedTenants());
    long deadlineNanos = Timeline.getNowNanos() + DRAIN_TIMEOUT.toNanos();
    do {
      Concurrently.forEach(
          List.copyOf(wrongTenants),
          LIST_CONCURRENCY,
          tenant -> {
            if (hasExpectedStates(admin, tenants.getName(tenant), tenant)) {
              wrongTenants.remove(tenant);
            }
          });
    } while (!wrongTenants.isEmpty() && Timeline.getNowNanos() < deadlineNanos);
    List<String> mismatches =
        wrongTenants.stream()
            .map("a depot of tenant %d does not have the sum of its vehicles' digests"::formatted)
            .toList();
    return new Verification(0, 0, 0, mismatches.size(), mismatches);
  }

  private boolean hasExpectedStates(Admin admin, String tenantName, int tenant) {
    long[] states = new long[COUNT_PER_TENANT];
    admin.forEachInstance(
        tenantName,
        STREAM,
        MODULE,
        depot -> states[Integer.parseInt(depot.key())] = Bytes.getLong(depot.state(), 0));
    return IntStream.range(0, COUNT_PER_TENANT)
        .allMatch(depot -> states[depot] == digestSums.get(tenant * COUNT_PER_TENANT + depot));
  }
}
