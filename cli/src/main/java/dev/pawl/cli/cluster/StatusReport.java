package dev.pawl.cli.cluster;

import dev.pawl.cli.terminal.Printer;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ClusterStatus.DiskAge;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.server.rendering.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Prints a cluster's status: a table of nodes and a verdict with reasons, or one JSON object. */
final class StatusReport {
  private StatusReport() {}

  static void print(ClusterStatus status, PrintWriter out, boolean isJson) throws IOException {
    print(status, null, out, isJson);
  }

  /** Commands for the user to paste name {@code dataDirectory}, if there is one. */
  static void print(
      ClusterStatus status, @Nullable Path dataDirectory, PrintWriter out, boolean isJson)
      throws IOException {
    String clusterId = HexFormat.of().toHexDigits(status.clusterId());
    List<Row> nodes = status.members().stream().map(member -> toRow(member, status)).toList();
    Printer printer = Printer.create(out, isJson);
    if (isJson) {
      printer.printRecord(
          new Row()
              .add("cluster_id", clusterId)
              .add("cluster_version", status.clusterVersion())
              .add("healthy", status.isHealthy())
              .add("every_replica_normal", status.isEveryReplicaVoting())
              .add("demoted_replica_count", status.demotedReplicaCount())
              .add("partition_count", status.getPartitionCount())
              .add("moving_partition_count", status.movingPartitionCount())
              .add("nodes", nodes)
              .add("problems", status.problems())
              .add("blockers", status.blockers().stream().map(StatusReport::toRow).toList()));
    } else {
      nodes.forEach(printer::printRow);
      printer.flush();
      describeHealth(clusterId, status, dataDirectory)
          .forEach(line -> printer.printOutcome(line, new Row()));
    }
    printer.flush();
  }

  /** Returns one sentence for each running node, on whether its disk is an older copy. */
  static List<String> describeDisks(ClusterStatus status) {
    return status.members().stream()
        .filter(Member::isUp)
        .map(it -> "The disk of node %d %s.".formatted(it.spec().id(), describeAge(it.diskAge())))
        .toList();
  }

  private static String describeAge(@Nullable DiskAge age) {
    if (age == null) {
      return "cannot be checked, because no running peer has seen it";
    } else if (age.isEmpty()) {
      return "has lost its data";
    } else if (age.lagMillis() == DiskAge.UNKNOWN_LAG) {
      return "is older than what its peers have seen";
    }
    return age.lagMillis() == 0
        ? "is at or above what its peers have seen"
        : "is about %,d s older than what its peers have seen"
            .formatted(Math.ceilDiv(age.lagMillis(), 1_000));
  }

  private static List<String> describeHealth(
      String clusterId, ClusterStatus status, @Nullable Path dataDirectory) {
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.add(
        "Cluster %s has %d partitions and is %s"
            .formatted(
                clusterId,
                status.getPartitionCount(),
                status.isHealthy() ? "healthy." : "not healthy:"));
    status.problems().forEach(problem -> lines.add("  " + problem));
    describeUpgrade(status).ifPresent(lines::add);
    String options = dataDirectory == null ? "" : " --data-dir " + ShellWords.quote(dataDirectory);
    Set<String> commands = new HashSet<>();
    for (Blocker blocker : status.blockers()) {
      if (!commands.add(blocker.command())) {
        continue;
      }
      lines.add("");
      lines.add(
          blocker.needsAcceptedLoss()
              ? "If the data cannot be brought back, run:"
              : "Restart node " + blocker.nodeId() + " or, if it is lost for good, run:");
      lines.add(
          "  " + ShellWords.getLauncher() + blocker.command().substring("pawl".length()) + options);
      lines.add(blocker.risk());
    }
    return lines;
  }

  private static Optional<String> describeUpgrade(ClusterStatus status) {
    int version = status.clusterVersion();
    List<Integer> awaitedIds =
        status.members().stream()
            .filter(member -> member.maxClusterVersion() <= version)
            .map(member -> member.spec().id())
            .toList();
    if (awaitedIds.isEmpty() && version == ClusterFeature.LAST_AUTOMATIC_VERSION) {
      return Optional.of(
          "The cluster has version %d. Once every client has this release, run 'pawl cluster upgrade'."
              .formatted(version));
    }
    return awaitedIds.isEmpty() || awaitedIds.size() == status.members().size()
        ? Optional.empty()
        : Optional.of(
            "The cluster stays at version %d until nodes %s run with support for a higher one."
                .formatted(version, awaitedIds));
  }

  private static Row toRow(Member member, ClusterStatus status) {
    boolean isCatalogLeader = member.spec().id() == status.getCatalogLeaderId();
    return new Row()
        .add("id", member.spec().id())
        .add("address", member.spec().address())
        .add("zone", member.spec().zone().isEmpty() ? null : member.spec().zone())
        .add("state", describeState(member))
        .add("catalog", isCatalogLeader ? "leader" : member.isCatalogVoter() ? "voter" : "learner")
        .add("leaders", member.leaderCount())
        .add("replicas", member.replicaCount())
        .add("recovering", member.recoveringReplicaCount())
        .add("memory_mib", member.usage().residentBytes() >> 20);
  }

  private static Row toRow(Blocker blocker) {
    return new Row()
        .add("node_id", blocker.nodeId())
        .add("group_ids", blocker.groupIds())
        .add("command", blocker.command())
        .add("risk", blocker.risk());
  }

  private static String describeState(Member member) {
    if (!member.isUp()) {
      return "down";
    }
    if (member.isDraining()) {
      return member.assignedReplicaCount() == 0 ? "drained" : "draining";
    }
    return member.recoveringReplicaCount() > 0 ? "recovering" : "up";
  }
}
