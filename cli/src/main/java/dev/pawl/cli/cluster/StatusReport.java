package dev.pawl.cli.cluster;

import dev.pawl.cli.Printer;
import dev.pawl.cli.Row;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ClusterStatus.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Prints a cluster's status: a table of nodes and a verdict with reasons, or one JSON object. */
final class StatusReport {
  private StatusReport() {}

  static void print(ClusterStatus status, PrintWriter out, boolean isJson) throws IOException {
    String clusterId = HexFormat.of().toHexDigits(status.clusterId());
    List<Row> nodes = status.members().stream().map(member -> toRow(member, status)).toList();
    Printer printer = Printer.create(out, isJson);
    if (isJson) {
      printer.printRecord(
          new Row()
              .add("cluster_id", clusterId)
              .add("healthy", status.isHealthy())
              .add("every_replica_normal", status.isEveryReplicaNormal())
              .add("partition_count", status.getPartitionCount())
              .add("moving_partition_count", status.movingPartitionCount())
              .add("nodes", nodes)
              .add("problems", status.problems())
              .add("blockers", status.blockers().stream().map(StatusReport::toRow).toList()));
    } else {
      nodes.forEach(printer::printRow);
      printer.flush();
      describeHealth(clusterId, status).forEach(line -> printer.printOutcome(line, new Row()));
    }
    printer.flush();
  }

  private static List<String> describeHealth(String clusterId, ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.add(
        "Cluster %s has %d partitions and is %s"
            .formatted(
                clusterId,
                status.getPartitionCount(),
                status.isHealthy() ? "healthy." : "not healthy:"));
    status.problems().forEach(problem -> lines.add("  " + problem));
    for (Blocker blocker : status.blockers()) {
      lines.add("");
      lines.add("Restart node " + blocker.nodeId() + " or, if it is lost for good, run:");
      lines.add("  " + blocker.command());
      lines.add(blocker.risk());
    }
    return lines;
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
