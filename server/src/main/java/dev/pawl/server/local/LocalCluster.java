package dev.pawl.server.local;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.server.NodeMain;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.Credentials;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.local.MarkerFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster of background processes on loopback ports. Thread-safe. Its directory is a {@link
 * ClusterDirectory} that also has:
 *
 * <pre>
 * node-N/        node N's data only, which may be deleted or replaced while the node is down
 * node-N.pid     its process id
 * node-N.log     its output
 * node-N.removed an empty file, once node N is known to have been removed
 * joined-count   the highest id that has ever joined; absent until the cluster is formed
 * </pre>
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration INVITATION_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_STATUS_ADDRESS_COUNT = 5;

  private final Path directory;
  private final Credentials credentials;
  private final List<NodeProcess> nodes;
  private final boolean isTemporary;
  private boolean isDestroyed;

  private LocalCluster(Path directory, boolean isTemporary) throws IOException {
    ClusterDirectory files = new ClusterDirectory(directory);
    this.directory = directory;
    this.isTemporary = isTemporary;
    credentials = files.readCredentials();
    nodes =
        files.readNodeConfigs().stream()
            .filter(config -> !Files.exists(getRemovalMarker(directory, config.nodeId())))
            .map(config -> new NodeProcess(config, files.getConfigFile(config.nodeId()), directory))
            .toList();
  }

  /**
   * Creates or extends the cluster in {@code directory}, starts the nodes that are down, and
   * returns when every replica is normal. The nodes outlive this process.
   */
  public static LocalCluster up(Path directory, LocalClusterSpec spec) throws IOException {
    return up(directory, spec, /* keepsNodeCount= */ false);
  }

  /**
   * Like {@link #up(Path, LocalClusterSpec)}.
   *
   * @param keepsNodeCount whether the node count of {@code spec} applies only to a new cluster
   */
  public static LocalCluster up(Path directory, LocalClusterSpec spec, boolean keepsNodeCount)
      throws IOException {
    Path root = Files.createDirectories(directory).toRealPath();
    try (FileChannel lockFile =
        FileChannel.open(
            root.resolve("up.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      var _ = lockFile.lock();
      ClusterDirectory files = new ClusterDirectory(root);
      int memberCount = 0;
      if (files.exists()) {
        // Only the running cluster knows which nodes have been removed.
        new LocalCluster(root, false).formCluster(spec.partitionCount());
        memberCount = new LocalCluster(root, false).nodes.size();
      }
      if (memberCount == 0 || (!keepsNodeCount && memberCount != spec.nodeCount())) {
        LocalConfiguration.addMissingNodes(files, memberCount, spec);
        new LocalCluster(root, false).formCluster(spec.partitionCount());
      }
      return new LocalCluster(root, false);
    }
  }

  /** Opens an existing cluster, and starts nothing. */
  public static LocalCluster open(Path directory) throws IOException {
    new ClusterDirectory(directory).requireExists();
    return new LocalCluster(directory.toRealPath(), false);
  }

  /** Starts a temporary cluster in the system's temporary directory. */
  public static LocalCluster startTemporary(LocalClusterSpec spec) throws IOException {
    return startTemporary(Path.of(requireNonNull(System.getProperty("java.io.tmpdir"))), spec);
  }

  /**
   * Starts a cluster in a new directory under {@code parentDirectory}. {@link #close}, or the exit
   * of this process, kills the nodes and deletes that directory.
   */
  public static LocalCluster startTemporary(Path parentDirectory, LocalClusterSpec spec)
      throws IOException {
    // The hook exists before the directory does, and waits until that is complete.
    List<LocalCluster> created = new ArrayList<>();
    Runnable cleanUp =
        () -> {
          synchronized (created) {
            created.forEach(LocalCluster::destroy);
          }
        };
    LocalCluster cluster;
    synchronized (created) {
      Runtime.getRuntime().addShutdownHook(new Thread(cleanUp, "pawl-cluster-cleanup"));
      cluster = createTemporary(parentDirectory, spec);
      created.add(cluster);
    }
    try {
      cluster.formCluster(spec.partitionCount());
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  private static LocalCluster createTemporary(Path parentDirectory, LocalClusterSpec spec)
      throws IOException {
    Path root = Files.createTempDirectory(parentDirectory, "pawl-cluster-").toRealPath();
    try {
      LocalConfiguration.addMissingNodes(new ClusterDirectory(root), 0, spec);
      return new LocalCluster(root, true);
    } catch (IOException | RuntimeException e) {
      LocalPlatform.deleteRecursively(root);
      throw e;
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public List<Integer> getNodeIds() {
    return nodes.stream().map(node -> node.getConfig().nodeId()).toList();
  }

  public NodeConfig getConfig(int nodeId) {
    return getNode(nodeId).getConfig();
  }

  public Path getDataDirectory(int nodeId) {
    return getConfig(nodeId).dataDirectory();
  }

  /** Copies the nodes' logs to a new temporary directory, which outlives the cluster. */
  public Path copyLogs() throws IOException {
    Path logDirectory = Files.createTempDirectory("pawl-logs-");
    for (int nodeId : getNodeIds()) {
      Files.copy(getLogFile(nodeId), logDirectory.resolve("node-" + nodeId + ".log"));
    }
    return logDirectory;
  }

  public Path getLogFile(int nodeId) {
    return getNode(nodeId).getLogFile();
  }

  /** Returns the node's process, unless it is down. */
  public Optional<ProcessHandle> findProcess(int nodeId) {
    return getNode(nodeId).findProcess();
  }

  /** Returns the operator's credentials. */
  public ClientOptions getClientOptions() {
    return credentials.toClientOptions();
  }

  public PawlClient connect() {
    return PawlClient.connect(getClientOptions());
  }

  public ClusterStatus getStatus() {
    return createOperator().getStatus();
  }

  /** Waits until every node is up and every replica is normal; fails at once if a node exits. */
  public ClusterStatus waitUntilReady() throws IOException {
    List<NodeProcess> running = getRunningNodes();
    return waitUntilReady(() -> requireRunning(running));
  }

  /** Waits until every node is up and every replica is normal, or {@code watchdog} throws. */
  public ClusterStatus waitUntilReady(ClusterOperator.Watchdog watchdog) throws IOException {
    return createOperator().waitUntilReady(READY_TIMEOUT, watchdog);
  }

  /** Starts a node if it is down, and returns without waiting for it. */
  public synchronized void start(int nodeId) throws IOException {
    if (isDestroyed) {
      throw new IOException("the temporary cluster in " + directory + " has been deleted");
    }
    getNode(nodeId).start(isTemporary ? TemporaryNodeMain.class : NodeMain.class);
  }

  /** Starts every node that is down, and returns without waiting for them. */
  public void startAll() throws IOException {
    for (int nodeId : getNodeIds()) {
      start(nodeId);
    }
  }

  /** Sends SIGKILL to a node, and waits until it has exited. */
  public void kill(int nodeId) throws IOException {
    terminate(List.of(getNode(nodeId)), true);
  }

  /** Sends SIGKILL to all nodes at once, and waits until they have exited. */
  public void killAll() throws IOException {
    terminate(nodes, true);
  }

  /** Sends SIGTERM to a node, and waits until it has exited. */
  public void stop(int nodeId) throws IOException {
    terminate(List.of(getNode(nodeId)), false);
  }

  /** Sends SIGTERM to all nodes, waits until they have exited, and returns how many were up. */
  public int stopAll() throws IOException {
    return terminate(nodes, false);
  }

  /** Sends SIGSTOP. */
  public void pause(int nodeId) throws IOException {
    getNode(nodeId).sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume(int nodeId) throws IOException {
    getNode(nodeId).sendSignal("CONT");
  }

  /**
   * Pauses a node for {@code pauseTime} after every {@code runTime}, until the result is closed.
   */
  public Slowdown slowDown(int nodeId, Duration pauseTime, Duration runTime) {
    return new Slowdown(getNode(nodeId), pauseTime, runTime);
  }

  /** Deletes the restart marker of a node that is down, as a reboot of its machine would. */
  public void deleteRestartMarker(int nodeId) throws IOException {
    MarkerFile.deleteMarkers(getConfig(nodeId).runtimeDirectory(), getIdleDataDirectory(nodeId));
  }

  /** Deletes the data of a node that is down. */
  public void wipe(int nodeId) throws IOException {
    LocalPlatform.deleteRecursively(getIdleDataDirectory(nodeId));
  }

  /** Copies the data of a node that is down to {@code copyDirectory}, which must not exist. */
  public void copyData(int nodeId, Path copyDirectory) throws IOException {
    Path dataDirectory = getIdleDataDirectory(nodeId);
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copyDirectory.resolve(dataDirectory.relativize(path)));
      }
    }
  }

  /** Replaces the data of a node that is down, by moving {@code copyDirectory} into its place. */
  public void restoreData(int nodeId, Path copyDirectory) throws IOException {
    wipe(nodeId);
    Files.move(copyDirectory, getDataDirectory(nodeId));
  }

  private Path getIdleDataDirectory(int nodeId) {
    if (findProcess(nodeId).isPresent()) {
      throw new IllegalStateException("node " + nodeId + " is running");
    }
    return getDataDirectory(nodeId);
  }

  /** Kills and deletes a temporary cluster. Any other keeps running. */
  @Override
  public void close() {
    if (isTemporary) {
      destroy();
    }
  }

  private void formCluster(int partitionCount) throws IOException {
    Path countFile = directory.resolve("joined-count");
    boolean hasData = getNodeIds().stream().map(this::getDataDirectory).anyMatch(Files::exists);
    if (!hasData && getRunningNodes().isEmpty()) {
      Files.deleteIfExists(countFile);
    }
    int joinedCount =
        Files.exists(countFile) ? Integer.parseInt(Files.readString(countFile).strip()) : 0;
    startAll();
    for (NodeProcess node : nodes) {
      node.waitUntilListening(READY_TIMEOUT);
    }
    if (joinedCount > 0) {
      requireClusterData();
      requireRegisteredAddresses();
    }
    try {
      joinNodes(joinedCount, partitionCount);
    } catch (PawlException e) {
      requireRunning(nodes);
      throw e;
    }
    Files.writeString(countFile, Math.max(joinedCount, getNodeIds().getLast()) + "\n");
    if (waitUntilStarted().members().size() < nodes.size()) {
      stopRemovedNodes();
    }
  }

  /** Asks the catalog's leader, because another node's view may lack a member. */
  private void stopRemovedNodes() throws IOException {
    List<Integer> removedIds = new ArrayList<>(getNodeIds());
    try (PawlClient client = connect()) {
      PawlClient.await(client.call(Routing.CATALOG_GROUP, new ListNodes()))
          .nodes()
          .forEach(member -> removedIds.remove(Integer.valueOf(member.id())));
    }
    for (int nodeId : removedIds) {
      stop(nodeId);
      deleteRestartMarker(nodeId);
      Files.writeString(getRemovalMarker(directory, nodeId), "");
    }
  }

  private static Path getRemovalMarker(Path directory, int nodeId) {
    return directory.resolve("node-" + nodeId + ".removed");
  }

  /** A node whose new address is registered learns that from a member, within seconds. */
  private void requireRegisteredAddresses() throws IOException {
    List<NodeSpec> waiting = new ArrayList<>();
    Polling.Condition isDecided =
        () -> {
          waiting.clear();
          new ClusterOperator(credentials.withAddresses(getAddresses(0)))
              .pollNodes().values().stream()
                  .filter(status -> status.registeredAddress() != null)
                  .forEach(status -> waiting.add(status.spec()));
          return waiting.isEmpty() || waiting.size() == nodes.size();
        };
    if (!Polling.waitUntil(INVITATION_TIMEOUT, isDecided) || !waiting.isEmpty()) {
      throw new IOException(
          "the cluster has other addresses for these nodes than their configuration, so they run"
              + " without joining it. If they have moved, or this is a copy, run with --data-dir:"
              + waiting.stream()
                  .map(node -> "\npawl node set-address " + node.id() + " " + node.address())
                  .collect(Collectors.joining()));
    }
  }

  private List<Address> getAddresses(int afterNodeId) {
    return nodes.stream()
        .map(NodeProcess::getConfig)
        .filter(config -> config.nodeId() > afterNodeId)
        .map(NodeConfig::address)
        .toList();
  }

  /** Stops the nodes and throws if none of them has the cluster that they once formed. */
  private void requireClusterData() throws IOException {
    for (NodeProcess node : nodes) {
      Credentials nodeCredentials = credentials.withAddresses(List.of(node.getConfig().address()));
      NodeStatus status =
          PawlClient.callOnce(nodeCredentials.toClientOptions(), new GetNodeStatus());
      if (status.clusterId() != NodeStatus.NO_CLUSTER) {
        return;
      }
    }
    stopAll();
    throw new IOException(
        ("no node in %s has the cluster's data, so the nodes have been stopped. Their files were"
                + " deleted, or were damaged and moved to node-N/damaged-N/; node-N.log has the"
                + " cause. To recover, replace the node-N/ directories with a copy. To give up the"
                + " data and create an empty cluster, move them elsewhere and run this command again")
            .formatted(directory));
  }

  /** Like {@link #waitUntilReady()}, but fails soon if only an operator can end the wait. */
  private ClusterStatus waitUntilStarted() throws IOException {
    List<NodeProcess> running = getRunningNodes();
    DataLossWatchdog dataLoss = new DataLossWatchdog(createOperator());
    return waitUntilReady(
        () -> {
          requireRunning(running);
          dataLoss.check();
        });
  }

  private void joinNodes(int joinedCount, int partitionCount) {
    List<Address> addresses = getAddresses(joinedCount);
    if (joinedCount == 0) {
      new ClusterOperator(credentials.withAddresses(addresses)).initialize(partitionCount);
    } else if (!addresses.isEmpty()) {
      createOperator().addNodes(addresses, _ -> {});
    }
  }

  private ClusterOperator createOperator() {
    List<Address> addresses =
        getRunningNodes().stream()
            .map(node -> node.getConfig().address())
            .limit(MAX_STATUS_ADDRESS_COUNT)
            .toList();
    return new ClusterOperator(
        addresses.isEmpty() ? credentials : credentials.withAddresses(addresses));
  }

  private List<NodeProcess> getRunningNodes() {
    return nodes.stream().filter(node -> node.findProcess().isPresent()).toList();
  }

  private NodeProcess getNode(int nodeId) {
    return nodes.stream()
        .filter(node -> node.getConfig().nodeId() == nodeId)
        .findAny()
        .orElseThrow(
            () -> new IllegalArgumentException("node id " + nodeId + " is not in " + getNodeIds()));
  }

  private synchronized void destroy() {
    if (!isDestroyed) {
      isDestroyed = true;
      try {
        killAll();
        for (NodeProcess node : nodes) {
          MarkerFile.deleteMarkers(node.getConfig().runtimeDirectory(), directory);
        }
        LocalPlatform.deleteRecursively(directory);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void requireRunning(List<NodeProcess> nodes) throws IOException {
    for (NodeProcess node : nodes) {
      node.requireRunning();
    }
  }

  private static int terminate(List<NodeProcess> nodes, boolean isForced) throws IOException {
    Map<NodeProcess, ProcessHandle> running = new LinkedHashMap<>();
    nodes.forEach(node -> node.findProcess().ifPresent(process -> running.put(node, process)));
    running.values().forEach(isForced ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    for (Map.Entry<NodeProcess, ProcessHandle> entry : running.entrySet()) {
      if (!isForced) {
        // A paused process handles SIGTERM only once it runs.
        entry.getKey().sendSignal("CONT");
      }
      entry.getKey().waitForExit(entry.getValue());
    }
    return running.size();
  }
}
