package dev.pawl.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.ClusterUpgraded;
import dev.pawl.protocol.CatalogRequest.PartitionsAdded;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.ClusterOperator;
import dev.pawl.server.local.ClusterOptions;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code pawl cluster}. */
@Command(
    name = "cluster",
    description = "Creates, inspects and stops clusters.",
    subcommands = {ClusterUpCommand.class, ClusterInitCommand.class})
public final class ClusterCommand {
  /** Differs from that of a timeout, since a rolling restart may go on. */
  private static final int LOST_CODE_EXIT_STATUS = 3;

  @Spec private @Nullable CommandSpec command;

  @Command(name = "status", description = "Shows each node, and why the cluster is not healthy.")
  int showStatus(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description =
                  "First waits this long, such as 5m, for every replica to be normal and to have copied its history. Exits with 3 if a module's code is lost.")
          @Nullable Duration waitTime,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              defaultValue = "8s",
              description = "How long to wait for a node to answer (default: ${DEFAULT-VALUE}).")
          Duration timeout,
      @Option(names = "--json", description = "Prints JSON.") boolean isJson,
      @Option(
              names = "--pipelines",
              description = "Also lists the streams that are held after a loss of data.")
          boolean listsPipelines)
      throws IOException {
    if (isJson && listsPipelines) {
      throw new ParameterException(
          requireNonNull(command).commandLine(), "--pipelines cannot be combined with --json");
    }
    ClusterOperator operator = new ClusterOperator(cluster.getCredentials());
    ClusterStatus status =
        waitTime == null ? operator.getStatus(timeout) : operator.waitUntilHistoryCopied(waitTime);
    StatusReport.print(status, cluster.getDataDirectory(), getOut(), isJson);
    if (listsPipelines) {
      try (PawlClient client = cluster.connect()) {
        List<StreamDefinition> held =
            client.getAdmin().listStreams(null).stream()
                .filter(StreamDefinition::isHeldAfterLoss)
                .toList();
        getOut().printf("%nStreams that are held after a loss of data: %d%n", held.size());
        held.forEach(stream -> getOut().printf("  %s/%s%n", stream.tenant(), stream.name()));
      }
    }
    if (waitTime != null && status.hasLostCode()) {
      requireNonNull(command)
          .commandLine()
          .getErr()
          .println("error: every replica has caught up, but the code of a module is lost");
      return LOST_CODE_EXIT_STATUS;
    }
    return ExitCode.OK;
  }

  @Command(name = "down", description = "Stops a local cluster's nodes, and keeps their data.")
  void stopNodes(
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIR",
              description = "The directory of 'cluster up'.")
          Path directory)
      throws IOException {
    int stoppedCount = LocalCluster.open(directory).stopAll();
    getOut().printf("Stopped %d nodes. Their data remains in %s%n", stoppedCount, directory);
  }

  @Command(
      name = "accept-time",
      description = {
        "Makes the nodes follow a forward jump of their clocks, which 'cluster status' reports.",
        "It cannot be undone: timers that the jump makes due fire. Check the clocks first."
      })
  void acceptTime(@Mixin ClusterOptions cluster) throws IOException {
    try (PawlClient client = cluster.connect()) {
      List<Integer> nodeIds = client.getAdmin().acceptTime();
      getOut()
          .println(
              nodeIds.isEmpty()
                  ? "No running node ignores a jump of its clock."
                  : "Nodes " + nodeIds + " now follow their clocks.");
    }
  }

  @Command(
      name = "add-partitions",
      description =
          "Adds empty partitions, which streams that are created later use. It cannot be undone.")
  void addPartitions(
      @Option(
              names = "--total",
              required = true,
              paramLabel = "N",
              description = "The number of partitions afterwards.")
          int totalCount,
      @Mixin ClusterOptions cluster)
      throws IOException {
    try (PawlClient client = cluster.connect()) {
      PartitionsAdded result = client.getAdmin().addPartitions(totalCount);
      getOut()
          .println(
              result.previousCount() == result.count()
                  ? "The cluster already has %d partitions.".formatted(result.count())
                  : "Raised the partition count from %d to %d."
                      .formatted(result.previousCount(), result.count()));
    }
  }

  @Command(
      name = "upgrade",
      description = {
        "Raises the cluster version past 4, which refuses clients and commands of releases before 0.3.0.",
        "Every node must run 0.3.0 or later. It cannot be undone."
      })
  void upgradeCluster(
      @Option(
              names = "--disconnect-old-clients",
              description = "Proceeds although such a client is connected.")
          boolean disconnectsOldClients,
      @Mixin ClusterOptions cluster)
      throws IOException {
    try (PawlClient client = cluster.connect()) {
      ClusterUpgraded result = client.getAdmin().upgradeCluster(disconnectsOldClients);
      result.disconnectedClients().forEach(name -> getOut().println("Disconnected " + name + "."));
      getOut()
          .println(
              result.previousVersion() == result.version()
                  ? "The cluster already has version %d.".formatted(result.version())
                  : "Raised the cluster version from %d to %d."
                      .formatted(result.previousVersion(), result.version()));
    }
  }

  @Command(
      name = "proceed-without",
      description = {
        "Lets groups stop waiting for nodes that are down, or that have lost their data.",
        "If a running node has an older copy of its disk, acknowledged messages that only the named"
            + " nodes hold are lost. Restart a node instead whenever that is possible."
      })
  void proceedWithout(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Give up the data that only these nodes held, and continue each waiting group from"
                      + " its surviving replicas. A node may be running with an empty disk. One that"
                      + " is down must be stopped permanently, and not merely unreachable.")
          boolean acceptsDataLoss,
      @Parameters(
              paramLabel = "ID",
              arity = "1..*",
              description = "The nodes that 'cluster status' names.")
          List<Integer> nodeIds)
      throws IOException {
    ClusterStatus status = PawlClient.callOnce(cluster.getClientOptions(), new GetClusterStatus());
    StatusReport.describeDisks(status).forEach(getOut()::println);
    getOut().flush();
    PawlClient.callOnce(
        cluster.getClientOptions(),
        new ProceedWithout(nodeIds, acceptsDataLoss, status.processes()));
    new ClusterOperator(cluster.getCredentials()).waitForOverride(this::printOverrideDelay);
    for (int nodeId : nodeIds) {
      getOut().printf("Replicas no longer wait for node %d.%n", nodeId);
    }
    if (acceptsDataLoss) {
      getOut()
          .println(
              "Any damaged-N/ directory is deleted after history-hours. Move it elsewhere to keep it.");
      getOut()
          .println(
              ClusterFeature.INCARNATIONS.getVersion() <= status.clusterVersion()
                  ? "A pipeline that has lost forwarded messages is held. To list its streams, run 'pawl cluster status --wait 30m --pipelines'."
                  : "Below cluster version 4, no pipeline is held: forwarded messages may be missing, or apply twice after a resend.");
    }
  }

  private void printOverrideDelay(Duration delay) {
    getOut()
        .printf(
            "Waiting %d s for restart markers to expire. Start or restart no node meanwhile. Interrupting this command does not cancel the override.%n",
            Math.ceilDiv(delay.toMillis(), 1_000));
    getOut().flush();
  }

  private PrintWriter getOut() {
    return requireNonNull(command).commandLine().getOut();
  }
}
