package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Lists the instances of a workload's tenants, and passes them to the checker. */
public record InstanceReader(
    PawlClient client, Workload workload, Tenants tenants, Checker checker) {
  private static final int LIST_CONCURRENCY = 256;
  private static final Duration TIMER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration TIMER_POLL_INTERVAL = Duration.ofMillis(250);

  /** Call it once, after the checker has every output. */
  public Verification verify(KeyPlacement placement) {
    Depots depots = workload.hasDepots() ? new Depots(workload.getTenantCount()) : null;
    Concurrently.forEach(
        placement.listRanges(), LIST_CONCURRENCY, range -> checkRange(range, depots));
    Verification vehicles = checker.finish();
    return depots == null ? vehicles : vehicles.merge(depots.verify(client.getAdmin(), tenants));
  }

  /** After the timeout, the states of instances that still have timers fail the check. */
  private InstancePage readFinalPage(int partition, ListInstances request) {
    long deadlineNanos = Timeline.getNowNanos() + TIMER_TIMEOUT.toNanos();
    while (true) {
      InstancePage page = PawlClient.await(client.call(partition, request));
      if (!workload.hasExpiringTimers()
          || page.instances().stream().allMatch(instance -> instance.timers().isEmpty())
          || Timeline.getNowNanos() >= deadlineNanos) {
        return page;
      }
      LockSupport.parkNanos(TIMER_POLL_INTERVAL.toNanos());
    }
  }

  private void checkRange(KeyPlacement.Range range, @Nullable Depots depots) {
    List<String> moduleNames = workload.getModuleNames();
    int streamId = tenants.getStreamId(range.stream());
    for (int moduleIndex = 0;
        moduleIndex < workload.getModuleCount(range.stream());
        moduleIndex++) {
      byte[] pageToken = Bytes.EMPTY;
      do {
        var request = new ListInstances(streamId, moduleNames.get(moduleIndex), pageToken);
        InstancePage page = readFinalPage(range.partition(), request);
        for (Instance instance : page.instances()) {
          checker.addInstance(range.stream(), moduleIndex, instance.key(), instance.state());
          if (depots != null) {
            depots.addVehicle(workload.getTenant(Keys.parseName(instance.key())), instance);
          }
        }
        pageToken = page.nextPageToken();
      } while (pageToken.length > 0);
    }
  }
}
