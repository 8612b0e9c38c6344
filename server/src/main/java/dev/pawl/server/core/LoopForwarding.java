package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.replication.transport.PeerTransport;
import java.util.List;
import java.util.function.Consumer;

/** One partition loop's {@link ForwardTransport}, over its links to peers. */
final class LoopForwarding implements ForwardTransport {
  private final int localNodeId;
  private final PeerTransport peers;
  private final Consumer<byte[]> localReceiver;
  private Catalog catalog = Catalog.EMPTY;

  /** {@code localReceiver} queues a frame that this node sends to itself. */
  LoopForwarding(int localNodeId, PeerTransport peers, Consumer<byte[]> localReceiver) {
    this.localNodeId = localNodeId;
    this.peers = peers;
    this.localReceiver = localReceiver;
  }

  void setCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public List<Integer> getHostIds(int partition) {
    return catalog.getAssignment(partition).getHostIds();
  }

  @Override
  public void send(int nodeId, byte[] frame) {
    if (nodeId == localNodeId) {
      localReceiver.accept(frame);
    } else {
      peers.send(nodeId, frame);
    }
  }
}
