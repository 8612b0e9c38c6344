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

  /**
   * An outbox may name a partition that this copy of the catalog does not have yet, or that an
   * accepted loss has undone. This node then refuses the frames, and their link tries again.
   */
  @Override
  public List<Integer> getHostIds(int partition) {
    return partition > catalog.getPartitionCount()
        ? List.of(localNodeId)
        : catalog.getAssignment(partition).getHostIds();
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
