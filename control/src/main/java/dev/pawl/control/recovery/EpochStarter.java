package dev.pawl.control.recovery;

import dev.pawl.control.bootstrap.ClusterBootstrap;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.CatalogDownload;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.replication.host.ReplicaHost;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Writes the first transaction of the catalog's leader, on the control loop. An election compares
 * only logs, so a leader that starts a history epoch first reads the newest copy of any running
 * node, which that node may have fetched.
 */
public final class EpochStarter {
  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  private final OverrideStore overrides;
  private final ClusterBootstrap clusterBootstrap;
  private final CatalogCopy catalogCopy;
  private final ReplicaHost host;
  private final PeerMessenger peers;
  private final RandomGenerator random;

  public EpochStarter(
      OverrideStore overrides,
      ClusterBootstrap clusterBootstrap,
      CatalogCopy catalogCopy,
      ReplicaHost host,
      PeerMessenger peers,
      RandomGenerator random) {
    this.random = random;
    this.overrides = overrides;
    this.clusterBootstrap = clusterBootstrap;
    this.catalogCopy = catalogCopy;
    this.host = host;
    this.peers = peers;
  }

  /** Runs {@code onStarted} once that transaction is proposed, unless the term ends first. */
  public void start(CatalogWriter writer, Runnable onStarted) {
    if (!writer.isOpen()) {
      return;
    }
    List<Integer> nodeIds =
        clusterBootstrap.getKnownNodes().stream()
            .map(NodeSpec::id)
            .filter(id -> !host.isExcluded(id))
            .toList();
    if (!EpochStart.isDue(writer) || nodeIds.isEmpty()) {
      writeFirstTransaction(writer, onStarted);
      return;
    }
    peers.callAll(
        nodeIds,
        new AwaitCatalog(0),
        CALL_TIMEOUT_MILLIS,
        statuses ->
            statuses.entrySet().stream()
                .filter(it -> it.getValue().version() > catalogCopy.getCatalog().getVersion())
                .max(Comparator.comparingLong(it -> it.getValue().version()))
                .ifPresentOrElse(
                    it -> readCopy(it.getKey(), it.getValue().version(), writer, onStarted),
                    () -> writeFirstTransaction(writer, onStarted)));
  }

  /** Asks again afterwards, since the peer may have stopped, or its copy may list more nodes. */
  private void readCopy(int peerId, long version, CatalogWriter writer, Runnable onStarted) {
    new CatalogDownload(catalogCopy, peers, peerId, () -> start(writer, onStarted)).start(version);
  }

  private void writeFirstTransaction(CatalogWriter writer, Runnable onStarted) {
    if (writer.isOpen()) {
      Catalog copy = catalogCopy.getCatalog();
      EpochStart.write(
          writer,
          copy,
          overrides.getHistoryEpoch(),
          overrides.getIdFloor(),
          overrides.getAcceptedLossEpoch(),
          random.nextLong());
      onStarted.run();
    }
  }
}
