package dev.pawl.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.pawl.cli.TerminalText;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.ClusterStatus.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** A cluster's status as the commands print it. The components are the fields of the JSON. */
record StatusReport(
    String clusterId,
    boolean healthy,
    boolean everyReplicaNormal,
    int partitionCount,
    int movingPartitionCount,
    int catalogLeaderId,
    List<NodeRow> nodes,
    List<String> problems,
    List<Blocker> blockers) {

  /** One node. Counts are of partitions. */
  record NodeRow(
      int id,
      String address,
      String zone,
      String state,
      boolean catalogVoter,
      int leaderCount,
      int replicaCount,
      int recoveringReplicaCount,
      long residentBytes) {}

  static StatusReport of(ClusterStatus status) {
    return new StatusReport(
        HexFormat.of().toHexDigits(status.clusterId()),
        status.isHealthy(),
        status.isEveryReplicaNormal(),
        status.getPartitionCount(),
        status.movingPartitionCount(),
        status.getCatalogLeaderId(),
        status.members().stream().map(StatusReport::createRow).toList(),
        status.problems(),
        status.blockers());
  }

  void print(PrintWriter out, boolean isJson) throws IOException {
    if (isJson) {
      out.println(
          new ObjectMapper()
              .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .writeValueAsString(this));
      return;
    }
    printTable(out);
    out.printf(
        "%nCluster %s has %d partitions and is %s%n",
        clusterId, partitionCount, healthy ? "healthy." : "not healthy:");
    problems.forEach(problem -> out.println("  " + TerminalText.escape(problem)));
    for (Blocker blocker : blockers) {
      out.printf(
          "%n%d groups wait for node %d. Restart it or, if it is lost for good, run:%n  %s%n%s%n",
          blocker.groupIds().size(), blocker.nodeId(), blocker.command(), blocker.risk());
    }
  }

  private void printTable(PrintWriter out) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("NODE", "ADDRESS", "ZONE", "STATE", "CATALOG", "LEADERS", "REPLICAS", "MEMORY"));
    for (NodeRow node : nodes) {
      rows.add(
          List.of(
              Integer.toString(node.id),
              TerminalText.escape(node.address),
              node.zone.isEmpty() ? "-" : TerminalText.escape(node.zone),
              node.state,
              node.id == catalogLeaderId ? "leader" : node.catalogVoter ? "voter" : "learner",
              Integer.toString(node.leaderCount),
              Integer.toString(node.replicaCount),
              (node.residentBytes >> 20) + " MiB"));
    }
    StringBuilder format = new StringBuilder();
    for (int column = 0; column < rows.getFirst().size(); column++) {
      int columnIndex = column;
      int width = rows.stream().mapToInt(row -> row.get(columnIndex).length()).max().orElseThrow();
      format.append("%-").append(width + 2).append('s');
    }
    rows.forEach(row -> out.println(format.toString().formatted(row.toArray()).stripTrailing()));
  }

  private static NodeRow createRow(Member member) {
    return new NodeRow(
        member.spec().id(),
        member.spec().address(),
        member.spec().zone(),
        describeState(member),
        member.isCatalogVoter(),
        member.leaderCount(),
        member.replicaCount(),
        member.recoveringReplicaCount(),
        member.usage().residentBytes());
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
