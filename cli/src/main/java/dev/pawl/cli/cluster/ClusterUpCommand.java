package dev.pawl.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code pawl cluster up}. */
@Command(
    name = "up",
    description = {
      "Starts a cluster of background processes on this machine.",
      "Run again, it restarts the nodes that are down. It returns when every replica is normal."
    })
final class ClusterUpCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;

  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds the nodes' data, configuration, logs and process ids.")
  private @Nullable Path directory;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The node count (default: 3, or as many as exist). A larger one adds nodes.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The port of node 1; the others follow it (default: any free ports).")
  private int basePort = LocalClusterSpec.ANY_PORT;

  @Option(names = "--tls", description = "Makes a new cluster use TLS.")
  private boolean useTls;

  @Mixin private NewClusterOptions options = new NewClusterOptions();

  @Override
  public Integer call() throws IOException {
    Path root = requireNonNull(directory);
    PrintWriter out = requireNonNull(command).commandLine().getOut();
    PrintWriter err = command.commandLine().getErr();
    ClusterDirectory files = new ClusterDirectory(root);
    int existingCount = files.exists() ? LocalCluster.open(root).getNodeIds().size() : 0;
    int defaultCount = existingCount > 0 ? existingCount : DEFAULT_NODE_COUNT;
    LocalClusterSpec spec =
        new LocalClusterSpec(
            nodeCount == null ? defaultCount : nodeCount,
            basePort,
            options.getPartitionCount(
                LocalClusterSpec.getDefaultPartitionCount(
                    nodeCount == null ? defaultCount : nodeCount)),
            useTls,
            options.settings);
    if (spec.nodeCount() == existingCount && !spec.settings().isEmpty()) {
      err.printf("--set applies to new nodes only; edit %s instead.%n", files.getConfigFile(1));
    }

    err.printf("Starting the nodes in %s...%n", root);
    LocalCluster cluster = LocalCluster.up(root, spec, /* keepsNodeCount= */ nodeCount == null);
    StatusReport.print(cluster.getStatus(), root, out, options.isJson);
    if (!options.isJson) {
      for (int nodeId : cluster.getNodeIds()) {
        cluster
            .getConfig(nodeId)
            .findHttpUrl()
            .ifPresent(url -> out.printf("HTTP API of node %d: %s%n", nodeId, url));
      }
      out.print(
          """

          Next:
            $PAWL tenant create acme $DIR
            $PAWL module deploy acme/gps/distance examples/vehicle_distance.wasm $DIR
            echo '{"key":"bus-7","payload":{"latitude":53.4,"longitude":-2.9}}' \\
              | $PAWL send acme/gps --file - $DIR
            $PAWL outputs acme/gps $DIR
            $PAWL cluster down $DIR
          """
              .replace("$PAWL", ShellWords.getLauncher())
              .replace("$DIR", "--data-dir " + ShellWords.quote(root)));
    }
    return ExitCode.OK;
  }
}
