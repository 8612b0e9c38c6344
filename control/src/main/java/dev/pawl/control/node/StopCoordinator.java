package dev.pawl.control.node;

import dev.pawl.control.rpc.Timers;
import dev.pawl.replication.host.ReplicaHost;

/** Prepares every loop's replicas for a planned stop, from the control loop. */
public final class StopCoordinator {
  private static final long POLL_INTERVAL_MILLIS = 20;

  private final ReplicaHost catalogHost;
  private final PartitionLoops loops;
  private final Timers timers;

  public StopCoordinator(ReplicaHost catalogHost, PartitionLoops loops, Timers timers) {
    this.catalogHost = catalogHost;
    this.loops = loops;
    this.timers = timers;
  }

  /** Runs {@code onPrepared} once no handover or demotion is pending, which may be never. */
  public void prepareStop(Runnable onPrepared) {
    loops.gather(
        Reconciler::prepareStop,
        results -> {
          if (catalogHost.prepareStop() && !results.contains(false)) {
            onPrepared.run();
          } else {
            timers.schedule(POLL_INTERVAL_MILLIS, () -> prepareStop(onPrepared));
          }
        });
  }
}
