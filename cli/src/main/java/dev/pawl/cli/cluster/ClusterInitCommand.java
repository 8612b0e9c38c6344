package dev.pawl.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.ClusterDirectory.NewNode;
import dev.pawl.server.config.Credentials;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.ClusterOperator;
import dev.pawl.server.local.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code pawl cluster init}. */
@Command(
    name = "init",
    description = {
      "Creates a cluster on separate machines, in two steps.",
      "1. With --node and --output, it writes each node's configuration and certificates. On an"
          + " existing directory it writes them for more nodes.",
      "2. With --data-dir, once those nodes run, it forms the cluster."
    })
final class ClusterInitCommand implements Callable<Integer> {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--node",
      paramLabel = "HOST:PORT[@ZONE]",
      description = "A node's address, and its failure domain. Repeat it for each node.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Receives the nodes' files and the operator's credentials.")
  private @Nullable Path outputDirectory;

  @Mixin private NewClusterOptions options = new NewClusterOptions();
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    CommandLine commandLine = requireNonNull(command).commandLine();
    if (outputDirectory != null && !nodes.isEmpty()) {
      if (commandLine.getParseResult().hasMatchedOption("--partitions") || options.isJson) {
        throw new ParameterException(
            commandLine, "--partitions and --json belong to the second step, with --data-dir");
      }
      writeConfiguration(new ClusterDirectory(outputDirectory), commandLine.getOut());
    } else if (outputDirectory == null && nodes.isEmpty() && options.settings.isEmpty()) {
      formCluster(cluster.getCredentials(), commandLine);
    } else {
      throw new ParameterException(commandLine, "The first step needs both --node and --output");
    }
    return ExitCode.OK;
  }

  private void writeConfiguration(ClusterDirectory directory, PrintWriter out) throws IOException {
    boolean isNew = !directory.exists();
    if (isNew && !options.settings.containsKey("core-count")) {
      // This machine's cores say nothing about those of the nodes.
      options.settings.putIfAbsent("loop-count", ClusterDirectory.DEFAULT_LOOP_COUNT);
    }
    List<NodeConfig> configs =
        directory.addNodes(
            nodes.stream().map(ClusterInitCommand::parseNode).toList(), true, options.settings);
    String launcher = ShellWords.getLauncher();
    String dataOption = "--data-dir " + ShellWords.quote(directory.root());

    out.printf(
        "Wrote %s, which holds the cluster's secrets. Each node has loop-count %d.%n%n",
        directory.root(), configs.getFirst().resources().loopCount());
    out.println("1. Copy each of these directories to its machine, as /etc/pawl:");
    for (NodeConfig config : configs) {
      out.printf(
          "     %s  to  %s%n",
          directory.getConfigDirectory(config.nodeId()), config.address().host());
    }
    out.println("2. On each machine:");
    out.println("     pawl node run --config /etc/pawl/node.properties");
    out.println("3. Here:");
    if (isNew) {
      out.printf("     %s cluster init %s%n", launcher, dataOption);
    } else {
      String addresses =
          configs.stream()
              .map(config -> ShellWords.quote(config.address()))
              .collect(Collectors.joining(" "));
      out.printf("     %s node add %s %s%n", launcher, addresses, dataOption);
    }
  }

  private void formCluster(Credentials credentials, CommandLine commandLine) throws IOException {
    PrintWriter err = commandLine.getErr();
    err.printf("Forming a cluster of %d nodes...%n", credentials.addresses().size());
    ClusterOperator operator = new ClusterOperator(credentials);
    if (!operator.initialize(options.getPartitionCount(InitCluster.DEFAULT_PARTITION_COUNT))) {
      err.println("The cluster exists already, and is unchanged; 'pawl node add' adds a node.");
    }
    StatusReport.print(
        operator.waitUntilReady(READY_TIMEOUT, () -> {}), commandLine.getOut(), options.isJson);
  }

  private static NewNode parseNode(String text) {
    String[] parts = text.split("@", 2);
    return new NewNode(Address.parse(parts[0]), parts.length == 2 ? parts[1] : "", null);
  }
}
