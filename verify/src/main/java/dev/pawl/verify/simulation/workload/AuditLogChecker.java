package dev.pawl.verify.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.Topology.StreamLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Compares the audit log with the changes of instances, and with the versions of modules. */
final class AuditLogChecker {
  private final Workload workload;
  private final List<ChangeInstance> confirmedChanges = new ArrayList<>();
  private final List<ChangeInstance> possibleChanges = new ArrayList<>();

  AuditLogChecker(Workload workload) {
    this.workload = workload;
  }

  /** A change that is not confirmed has an unknown outcome. */
  void addChange(ChangeInstance request, boolean isConfirmed) {
    possibleChanges.add(request);
    if (isConfirmed) {
      confirmedChanges.add(request);
    }
  }

  void checkEntries(Client client, Waiter waiter) {
    Routing routing = client.callAndWait(Frames.NO_GROUP, new GetRouting(), waiter);
    if (routing.clusterVersion() < ClusterFeature.AUDIT_LOG.getVersion()) {
      return;
    }
    for (StreamLayout stream : workload.topology.streams()) {
      List<AuditEntry> entries =
          client
              .callAndWait(
                  Routing.CATALOG_GROUP, new ListAuditEntries(stream.tenant(), 0, 0), waiter)
              .entries();
      // A log that began with an upgrade, or that has evicted entries, may lack any.
      boolean isComplete =
          !entries.isEmpty() && entries.getFirst().change().action().equals("tenant create");
      String path = stream.tenant() + "/" + stream.name() + "/";
      List<AuditEntry.Change> applied =
          entries.stream()
              .map(AuditEntry::change)
              .filter(it -> it.result().equals(AuditEntry.APPLIED) && it.target().startsWith(path))
              .toList();
      checkInstanceChanges(stream, routing.partitioner(), applied, isComplete);
      DescribeStream describe = new DescribeStream(stream.tenant(), stream.name());
      for (ModuleDefinition module :
          client.callAndWait(Routing.CATALOG_GROUP, describe, waiter).modules()) {
        checkVersions(path + module.name(), module, applied, isComplete);
      }
    }
  }

  private void checkInstanceChanges(
      StreamLayout stream,
      Partitioner partitioner,
      List<AuditEntry.Change> applied,
      boolean isComplete) {
    List<String> logged =
        applied.stream()
            .filter(change -> change.action().matches("instance (reset|delete|evict)"))
            .map(change -> change.action() + " " + change.target() + " " + change.detail())
            .toList();
    List<String> confirmed = formatChanges(confirmedChanges, stream, partitioner);
    List<String> possible = formatChanges(possibleChanges, stream, partitioner);
    for (String change : Stream.concat(logged.stream(), confirmed.stream()).distinct().toList()) {
      requireCount(
          change,
          Collections.frequency(logged, change),
          isComplete ? Collections.frequency(confirmed, change) : 0,
          Collections.frequency(possible, change));
    }
  }

  private static List<String> formatChanges(
      List<ChangeInstance> requests, StreamLayout stream, Partitioner partitioner) {
    return requests.stream()
        .filter(request -> request.streamId() == stream.id())
        .map(
            request ->
                "instance %s %s/%s/%s key hash %s"
                    .formatted(
                        request.change().name().toLowerCase(Locale.ROOT),
                        stream.tenant(),
                        stream.name(),
                        request.module(),
                        KeyDigest.compute(partitioner, stream.id(), request.key().getBytes(UTF_8))
                            .formatHex()))
        .toList();
  }

  private static void checkVersions(
      String path, ModuleDefinition module, List<AuditEntry.Change> applied, boolean isComplete) {
    for (int number = 1; number <= module.getCurrentVersion().number(); number++) {
      String prefix = "version " + number + ",";
      requireCount(
          path + " " + prefix,
          applied.stream()
              .filter(change -> change.target().equals(path) && change.detail().startsWith(prefix))
              .count(),
          isComplete ? 1 : 0,
          1);
    }
  }

  private static void requireCount(String change, long count, long minCount, long maxCount) {
    Invariant.CHANGES_ARE_AUDITED.require(
        count >= minCount && count <= maxCount,
        "the audit log has %d entries of '%s', but it was made %d to %d times",
        count,
        change,
        minCount,
        maxCount);
  }
}
