package dev.pawl.control.node;

import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.ControlMessage.Lateness;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.storage.Storage;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Sends the node's heartbeat to the controller, on the control loop. Every loop contributes to it,
 * and it waits for a sync of the WAL, so a node with a hung loop or a hung disk is silent, and is
 * replaced like a dead one.
 */
public final class Reporter {
  private static final long INTERVAL_MILLIS = 500;

  private final ReportRoutes routes;
  private final PartitionLoops loops;
  private final Storage storage;
  private final PeerMessenger peers;
  private final Timers timers;
  private final String certificateFingerprint;
  private final BooleanSupplier mayHoldBlobs;

  public Reporter(
      ReportRoutes routes,
      PartitionLoops loops,
      Storage storage,
      PeerMessenger peers,
      Timers timers,
      String certificateFingerprint,
      BooleanSupplier mayHoldBlobs) {
    this.mayHoldBlobs = mayHoldBlobs;
    this.certificateFingerprint = certificateFingerprint;
    this.routes = routes;
    this.loops = loops;
    this.storage = storage;
    this.peers = peers;
    this.timers = timers;
  }

  public void scheduleReport() {
    timers.schedule(
        INTERVAL_MILLIS,
        () ->
            loops.gatherLazily(
                reconciler -> reconciler.createReport(INTERVAL_MILLIS),
                parts -> storage.sync(() -> sendReport(parts))));
  }

  private void sendReport(List<ControlMessage.Report> parts) {
    Route route = routes.pollRoute();
    if (route != null) {
      peers.send(
          route,
          new ControlMessage.Report(
              parts.stream().mapToLong(ControlMessage.Report::catalogVersion).min().orElseThrow(),
              parts.stream().flatMap(part -> part.arrivals().stream()).toList(),
              parts.stream().flatMap(part -> part.loads().stream()).toList(),
              parts.stream().flatMap(part -> part.reducedPartitions().stream()).toList(),
              parts.stream()
                  .map(ControlMessage.Report::lateness)
                  .reduce(Lateness.NONE, Lateness::plus),
              parts.getFirst().maxClusterVersion(),
              parts.stream().anyMatch(ControlMessage.Report::hasUncheckedLoss),
              certificateFingerprint,
              parts.stream().flatMap(part -> part.takeoverRequests().stream()).toList(),
              mayHoldBlobs.getAsBoolean()));
    }
    scheduleReport();
  }
}
