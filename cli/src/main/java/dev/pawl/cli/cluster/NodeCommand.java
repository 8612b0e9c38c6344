package dev.pawl.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.cli.terminal.Progress;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.NodePlacement;
import dev.pawl.protocol.CatalogRequest.Nodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.NodeMain;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.Credentials;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.AddressChange;
import dev.pawl.server.local.ClusterOperator;
import dev.pawl.server.local.ClusterOptions;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code pawl node}. */
@Command(name = "node", description = "Runs, adds, drains and removes nodes.")
public final class NodeCommand {
  @Spec private @Nullable CommandSpec command;

  /** The arguments of the commands that move replicas off nodes. */
  static final class EvacuationOptions {
    @Mixin ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes' ids.")
    List<Integer> nodeIds = new ArrayList<>();

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long to wait; the moves continue after it (default: 30m).")
    Duration timeout = Duration.ofMinutes(30);
  }

  @Command(name = "run", description = "Runs one node in the foreground, until SIGTERM.")
  void runNode(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The node's configuration file, which 'cluster init' writes.")
          Path configFile,
      @Option(
              names = "--print-jvm-options",
              description = "Prints the JVM options for that file, and exits.")
          boolean printsJvmOptions)
      throws IOException {
    NodeConfig config = NodeConfig.read(configFile);
    if (printsJvmOptions) {
      getCommandLine().getOut().println(String.join(" ", config.getJvmOptions()));
    } else {
      NodeMain.runNode(config);
    }
  }

  @Command(name = "add", description = "Adds running nodes that 'cluster init --node' configured.")
  void addNodes(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "HOST:PORT", arity = "1..*", description = "The new nodes.")
          List<String> addresses) {
    List<Address> newAddresses = addresses.stream().map(Address::parse).toList();
    new ClusterOperator(cluster.getCredentials())
        .addNodes(
            newAddresses,
            node ->
                getCommandLine()
                    .getOut()
                    .printf("Added node %d. Replicas move to it in the background.%n", node.id()));
    Path root = cluster.getDataDirectory();
    if (root != null) {
      updatePeers(new ClusterDirectory(root));
    }
  }

  /** The nodes have been added, so a file that cannot be updated does not fail the command. */
  private void updatePeers(ClusterDirectory directory) {
    try {
      for (Path file : directory.addPeersToSoleNode()) {
        getCommandLine()
            .getOut()
            .printf("Listed the new peers in %s. Copy it to that node's machine.%n", file);
      }
    } catch (IOException | IllegalArgumentException e) {
      getCommandLine()
          .getErr()
          .println("warning: cannot check the nodes' 'peers' settings: " + e.getMessage());
    }
  }

  @Command(
      name = "set-address",
      description = {
        "Registers a new address for a node that no longer runs at its old one.",
        "If so many have moved that the cluster is down, start them, and run this for every node."
      })
  void setAddress(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = "The node.") int nodeId,
      @Parameters(paramLabel = "HOST:PORT", description = "Its new address.") String text)
      throws IOException {
    Address address = Address.parse(text);
    Path root = cluster.getDataDirectory();
    SortedSet<Integer> missingIds =
        root == null
            ? AddressChange.setAddress(cluster.getCredentials(), List.of(), nodeId, address)
            : setAddressAndFiles(cluster, new ClusterDirectory(root), nodeId, address);
    getCommandLine()
        .getOut()
        .println(
            missingIds.isEmpty()
                ? "Node %d has the address %s.".formatted(nodeId, address)
                : "The catalog has no leader, so this takes effect once you have also set the addresses of nodes %s, changed or not."
                    .formatted(missingIds));
  }

  /** Leaves {@code directory} unchanged if {@code --address} may name another cluster. */
  private SortedSet<Integer> setAddressAndFiles(
      ClusterOptions cluster, ClusterDirectory directory, int nodeId, Address address)
      throws IOException {
    Credentials credentials = cluster.getCredentials();
    List<Address> ownAddresses = AddressChange.selectAddresses(directory, credentials);
    if (cluster.hasAddressOption() && !ownAddresses.containsAll(credentials.addresses())) {
      SortedSet<Integer> missingIds =
          AddressChange.setAddress(credentials, List.of(), nodeId, address);
      getCommandLine()
          .getErr()
          .printf(
              "warning: the files in %s are unchanged, because they do not list every --address%n",
              directory.root());
      return missingIds;
    }
    directory.validateAddressChange(nodeId, address);
    SortedSet<Integer> missingIds =
        cluster.hasAddressOption()
            ? AddressChange.setAddress(credentials, List.of(), nodeId, address)
            : AddressChange.setAddress(
                credentials.withAddresses(ownAddresses),
                directory.readMemberConfigs(),
                nodeId,
                address);
    try {
      directory.setAddress(nodeId, address, ownAddresses);
    } catch (IOException | RuntimeException e) {
      throw new PawlException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the cluster has accepted the address, but the files in %s cannot be updated: %s. Correct that, and run the command again"
              .formatted(directory.root(), e));
    }
    return missingIds;
  }

  @Command(name = "drain", description = "Moves every replica off nodes, which stay members.")
  void drainNodes(
      @Mixin EvacuationOptions options,
      @Option(names = "--cancel", description = "Lets the nodes take replicas again.")
          boolean isCancelled)
      throws IOException {
    submitAndWait(
        options,
        new DrainNodes(options.nodeIds, !isCancelled),
        (node, placement) -> isCancelled || isDrained(node, placement));
    for (int nodeId : options.nodeIds) {
      getCommandLine()
          .getOut()
          .printf("Node %d %s.%n", nodeId, isCancelled ? "takes replicas again" : "is drained");
    }
  }

  @Command(name = "remove", description = "Drains nodes, up or down, and removes them permanently.")
  void removeNodes(@Mixin EvacuationOptions options) throws IOException {
    Path root = options.cluster.getDataDirectory();
    Map<Integer, Address> memberAddresses =
        root == null ? Map.of() : readMemberAddresses(options.cluster);
    submitAndWait(options, new RemoveNodes(options.nodeIds), (node, _) -> isRemoved(node));
    for (int nodeId : options.nodeIds) {
      getCommandLine()
          .getOut()
          .printf("Removed node %d. Its process can be stopped and its data deleted.%n", nodeId);
    }
    if (root != null) {
      // The nodes have been removed, so a file that cannot be updated does not fail the command.
      try {
        new ClusterDirectory(root).removeNodes(options.nodeIds, memberAddresses);
      } catch (IOException | IllegalArgumentException e) {
        getCommandLine()
            .getErr()
            .println(
                "warning: replace the removed nodes' addresses in client.properties: "
                    + e.getMessage());
      }
    }
  }

  /** Returns no address if the status is unavailable; the nodes' files then supply them. */
  private static Map<Integer, Address> readMemberAddresses(ClusterOptions cluster) {
    try {
      return new ClusterOperator(cluster.getCredentials())
          .getStatus().members().stream()
              .map(ClusterStatus.Member::spec)
              .collect(Collectors.toMap(NodeSpec::id, node -> Address.parse(node.address())));
    } catch (PawlException e) {
      return Map.of();
    }
  }

  /**
   * Makes the change, and polls until each node is finished or is no longer a member. Only the
   * catalog's leader is asked: another node's view may lack a member that still holds replicas.
   */
  private void submitAndWait(
      EvacuationOptions options,
      CatalogRequest<?> change,
      BiPredicate<NodePlacement, Nodes> isFinished)
      throws IOException {
    AtomicReference<String> progress = new AtomicReference<>("Waiting for the catalog...");
    try (PawlClient client = options.cluster.connect();
        Progress _ = Progress.start(getCommandLine().getErr(), progress::get)) {
      PawlClient.await(client.call(Routing.CATALOG_GROUP, change));
      Polling.Condition isDone =
          () -> {
            Nodes placement = readPlacement(client);
            Optional<NodePlacement> unfinished =
                placement.nodes().stream()
                    .filter(node -> options.nodeIds.contains(node.id()))
                    .filter(node -> !isFinished.test(node, placement))
                    .findFirst();
            unfinished.ifPresent(node -> progress.set(describeProgress(node, placement)));
            return unfinished.isEmpty();
          };
      if (!Polling.waitUntil(options.timeout, isDone)) {
        throw createUnfinished(
            "it has not finished after %d s. %s"
                .formatted(options.timeout.toSeconds(), progress.get()));
      }
    }
  }

  private CommandLine getCommandLine() {
    return requireNonNull(command).commandLine();
  }

  private static Nodes readPlacement(PawlClient client) {
    try {
      return PawlClient.await(client.call(Routing.CATALOG_GROUP, new ListNodes()));
    } catch (PawlException e) {
      throw createUnfinished("the catalog does not answer: " + e.getMessage() + ".");
    }
  }

  private static boolean isDrained(NodePlacement node, Nodes placement) {
    if (!node.isDraining()) {
      throw createUnfinished("another command has cancelled the drain of node " + node.id() + ".");
    }
    return node.replicaCount() == 0
        && !node.isCatalogVoter()
        && placement.movingPartitionCount() == 0;
  }

  /** A node that is still listed is never removed, but its removal may have been cancelled. */
  private static boolean isRemoved(NodePlacement node) {
    if (!node.isLeaving()) {
      throw createUnfinished(
          "another command has cancelled the removal of node " + node.id() + ".");
    }
    return false;
  }

  private static PawlException createUnfinished(String reason) {
    return new PawlException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the change was accepted, but %s Keep the nodes' data; 'pawl cluster status' shows the progress"
            .formatted(reason));
  }

  private static String describeProgress(NodePlacement node, Nodes placement) {
    return "Node %d has %d replicas left; %d partitions are moving..."
        .formatted(node.id(), node.replicaCount(), placement.movingPartitionCount());
  }
}
