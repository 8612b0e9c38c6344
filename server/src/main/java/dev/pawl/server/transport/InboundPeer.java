package dev.pawl.server.transport;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.server.config.Address;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated connection that carries a peer's frames to this node, on its I/O thread. */
final class InboundPeer implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(InboundPeer.class);

  private final Transport transport;
  private final Connection connection;
  private final int nodeId;
  private final Address address;
  private final ReadWindow readWindow;
  private boolean hasEnded;

  InboundPeer(Transport transport, Connection connection, PeerGreeting greeting) {
    this.transport = transport;
    this.connection = connection;
    nodeId = greeting.nodeId();
    address = greeting.address();
    Channel channel = connection.getChannel();
    readWindow =
        new ReadWindow(
            transport.getConfig().getPeerReadWindowBytes(),
            transport.getLoops(),
            channel.eventLoop(),
            this::updateReading);
  }

  /** Returns the address that the peer is configured with. */
  Address getAddress() {
    return address;
  }

  @Override
  public synchronized void onFrame(byte[] frame) {
    FrameReader reader = connection.getReader();
    int loopIndex = reader.getLoopIndex();
    if (loopIndex >= transport.getLoops().size()) {
      throw new MalformedDataException("loop index " + loopIndex + " is out of range");
    }
    if (!hasEnded) {
      transport.getHandler().onPeerFrame(loopIndex, nodeId, reader.getClusterId(), frame);
      readWindow.onFrameSubmitted(frame.length);
    }
  }

  @Override
  public void onClosed(@Nullable String failure) {
    if (failure != null) {
      LOG.info("Closed the connection from node {}: {}", nodeId, failure);
    }
    end();
    transport.removeInboundPeer(nodeId, this);
  }

  /**
   * Gives way to a newer connection from the same peer, whose I/O thread calls this. No frame is
   * delivered after it returns, so the frames of the two connections never interleave.
   */
  void supersede() {
    end();
    connection.getChannel().eventLoop().execute(() -> connection.abort("the node reconnected"));
  }

  private synchronized void end() {
    if (!hasEnded) {
      hasEnded = true;
      transport.getHandler().onPeerDisconnected(nodeId);
    }
  }

  private void updateReading() {
    connection.getChannel().config().setAutoRead(readWindow.isOpen());
  }
}
