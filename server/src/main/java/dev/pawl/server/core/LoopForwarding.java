package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.transport.PeerTransport;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One partition loop's {@link ForwardTransport}, over its links to peers or through a relay. */
final class LoopForwarding implements ForwardTransport {
  private final int localNodeId;
  private final PeerTransport peers;
  private final Consumer<byte[]> localReceiver;
  private final ForwardRoutes routes;
  private Catalog catalog = Catalog.EMPTY;

  /** {@code localReceiver} queues a frame that this node sends to itself. */
  LoopForwarding(
      int localNodeId, Clock clock, PeerTransport peers, Consumer<byte[]> localReceiver) {
    this.localNodeId = localNodeId;
    this.peers = peers;
    this.localReceiver = localReceiver;
    routes = new ForwardRoutes(clock);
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
      return;
    }
    int relayId =
        Frames.getType(frame) == ForwardFrames.MESSAGES
                && catalog.isEnabled(ClusterFeature.RELAYED_FORWARDS)
            ? routes.selectRelay(nodeId, () -> listRelayIds(nodeId, Frames.getGroupId(frame)))
            : ForwardRoutes.DIRECT;
    if (relayId != ForwardRoutes.DIRECT) {
      peers.send(relayId, ForwardFrames.encodeRelayed(localNodeId, nodeId, frame));
    }
    if (relayId == ForwardRoutes.DIRECT || routes.pollDirectRetry(nodeId)) {
      peers.send(nodeId, frame);
    }
  }

  /** Passes {@code frame} on, or gives its content to {@code receiver} if it is for this node. */
  void onRelayedFrame(int fromNodeId, byte[] frame, BiConsumer<ForwardSession, byte[]> receiver) {
    int receiverId = ForwardFrames.getReceiverId(frame);
    if (receiverId != localNodeId) {
      peers.send(receiverId, frame);
      return;
    }
    byte[] content = ForwardFrames.decodeRelayed(frame);
    if (ForwardFrames.isForwardFrame(content)
        && Frames.getGroupId(content) == Frames.getGroupId(frame)) {
      receiver.accept(
          new ForwardSession(ForwardFrames.getSenderId(frame), new ReturnPath(fromNodeId)),
          content);
    }
  }

  void onAnswer(ForwardSession session) {
    routes.onAnswer(session.nodeId(), /* isDirect= */ equals(session.transport()));
  }

  private List<Integer> listRelayIds(int nodeId, int partition) {
    return getHostIds(partition).stream().filter(id -> id != nodeId && id != localNodeId).toList();
  }

  /** Sends answers through the node that relayed their messages. */
  private final class ReturnPath implements ForwardTransport {
    private final int relayId;

    ReturnPath(int relayId) {
      this.relayId = relayId;
    }

    @Override
    public List<Integer> getHostIds(int partition) {
      return LoopForwarding.this.getHostIds(partition);
    }

    @Override
    public void send(int nodeId, byte[] frame) {
      peers.send(relayId, ForwardFrames.encodeRelayed(localNodeId, nodeId, frame));
    }
  }
}
