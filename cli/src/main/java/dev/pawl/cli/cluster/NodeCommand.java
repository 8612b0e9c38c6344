package dev.pawl.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.cli.Progress;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.DrainNode;
import dev.pawl.protocol.CatalogRequest.RemoveNode;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Member;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.NodeMain;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.ClusterOperator;
import dev.pawl.server.local.ClusterOptions;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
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

  /** The arguments of the commands that move replicas off a node. */
  static final class EvacuationOptions {
    @Mixin ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "ID", description = "The node's id.")
    int nodeId;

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
      getCommandLine().getOut().println(String.join(" ", config.resources().getJvmOptions()));
    } else {
      NodeMain.runNode(config);
    }
  }

  @Command(name = "add", description = "Adds a running node that 'cluster init --node' configured.")
  void addNode(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "HOST:PORT", description = "The new node.") String address) {
    NodeSpec node = new ClusterOperator(cluster.getCredentials()).addNode(Address.parse(address));
    getCommandLine()
        .getOut()
        .printf("Added node %d. Replicas move to it in the background.%n", node.id());
  }

  @Command(name = "drain", description = "Moves every replica off a node, which stays a member.")
  void drainNode(
      @Mixin EvacuationOptions options,
      @Option(names = "--cancel", description = "Lets the node take replicas again.")
          boolean isCancelled)
      throws IOException {
    int nodeId = options.nodeId;
    submitAndWait(
        options,
        new DrainNode(nodeId, !isCancelled),
        status ->
            findMember(status, nodeId)
                .filter(member -> !isCancelled && !isDrained(member, status))
                .map(member -> describeProgress(member, status)));
    getCommandLine()
        .getOut()
        .printf("Node %d %s.%n", nodeId, isCancelled ? "takes replicas again" : "is drained");
  }

  @Command(name = "remove", description = "Drains a node, up or down, and removes it permanently.")
  void removeNode(@Mixin EvacuationOptions options) throws IOException {
    int nodeId = options.nodeId;
    submitAndWait(
        options,
        new RemoveNode(nodeId),
        status -> findMember(status, nodeId).map(member -> describeProgress(member, status)));
    getCommandLine()
        .getOut()
        .printf("Removed node %d. Its process can be stopped and its data deleted.%n", nodeId);
  }

  /** Sends a request, and polls until {@code findRemainingWork} describes none. */
  private void submitAndWait(
      EvacuationOptions options,
      CatalogRequest<?> request,
      Function<ClusterStatus, Optional<String>> findRemainingWork)
      throws IOException {
    AtomicReference<String> progress = new AtomicReference<>("Waiting for the catalog...");
    try (PawlClient client = options.cluster.connect();
        Progress _ = Progress.start(getCommandLine().getErr(), progress::get)) {
      PawlClient.await(client.call(Frames.CATALOG_GROUP, request));
      Polling.Condition isDone =
          () -> {
            ClusterStatus status = PawlClient.await(client.callAnyNode(new GetClusterStatus()));
            Optional<String> remainingWork = findRemainingWork.apply(status);
            remainingWork.ifPresent(progress::set);
            return remainingWork.isEmpty();
          };
      if (!Polling.waitUntil(options.timeout, isDone)) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE,
            "node %d is still draining after %d s; 'pawl cluster status' shows the progress"
                .formatted(options.nodeId, options.timeout.toSeconds()));
      }
    }
  }

  private CommandLine getCommandLine() {
    return requireNonNull(command).commandLine();
  }

  private static Optional<Member> findMember(ClusterStatus status, int nodeId) {
    return status.members().stream().filter(member -> member.spec().id() == nodeId).findAny();
  }

  private static boolean isDrained(Member member, ClusterStatus status) {
    return member.isDraining()
        && member.assignedReplicaCount() == 0
        && !member.isCatalogVoter()
        && status.movingPartitionCount() == 0;
  }

  private static String describeProgress(Member member, ClusterStatus status) {
    return "Node %d has %d replicas left; %d partitions are moving..."
        .formatted(
            member.spec().id(), member.assignedReplicaCount(), status.movingPartitionCount());
  }
}
