package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.server.config.Address;
import dev.pawl.server.transport.PeerGreeting.Side;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection that carries this node's frames to one peer, whose own frames arrive on another.
 * Any thread calls {@link #send}; the rest runs on one I/O thread.
 *
 * <pre>
 * IDLE -> CONNECTING     a frame is queued
 * CONNECTING -> OPEN     the handshake succeeds
 * CONNECTING, OPEN -> BACKOFF   any failure: queued frames are dropped, and the node is told
 * BACKOFF -> IDLE        after a delay
 * </pre>
 *
 * So a frame is never lost without a later {@link FrameHandler#onPeerDisconnected}.
 */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 200;
  private static final String ADDRESS_CHANGED = "its address has changed";

  private enum State {
    IDLE,
    CONNECTING,
    OPEN,
    BACKOFF
  }

  private final Transport transport;
  private final int nodeId;
  private final EventLoop ioThread;
  private final FrameQueue frames;
  private volatile Address address;
  private State state = State.IDLE;
  private @Nullable Connection connection;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private @Nullable String loggedFailure;
  private int epochNoticeCount;

  Peer(Transport transport, int nodeId, Address address, EventLoop ioThread) {
    this.transport = transport;
    this.nodeId = nodeId;
    this.address = address;
    this.ioThread = ioThread;
    frames = new FrameQueue(ioThread, this::writeFrames);
  }

  void send(int loopIndex, long clusterId, byte[] frame) {
    frames.addPeerFrame(loopIndex, clusterId, frame);
  }

  Address getAddress() {
    return address;
  }

  /** Any thread may call it. A process that still runs at the old address gets no more frames. */
  void setAddress(Address newAddress) {
    if (!newAddress.equals(address)) {
      address = newAddress;
      disconnect(ADDRESS_CHANGED);
    }
  }

  /** Any thread may call it. The kernel, too, discards what it has not sent yet. */
  void disconnect(String reason) {
    ioThread.execute(
        () -> {
          if (connection != null && connection.getChannel().isOpen()) {
            connection.getChannel().config().setOption(ChannelOption.SO_LINGER, 0);
            connection.abort(reason);
          }
        });
  }

  private void writeFrames() {
    if (state == State.OPEN) {
      frames.writeTo(Objects.requireNonNull(connection).getChannel());
    } else if (state == State.IDLE && frames.getQueuedBytes() > 0) {
      state = State.CONNECTING;
      Address target = address;
      transport.connect(target, ioThread, opened -> onConnected(opened, target), this::onFailure);
    }
    long maxQueuedBytes = transport.getConfig().maxQueuedBytes();
    if (frames.getQueuedBytes() > maxQueuedBytes && connection != null) {
      connection.abort("it has not read more than " + maxQueuedBytes + " bytes");
    }
  }

  private void onConnected(Connection newConnection, Address target) {
    connection = newConnection;
    Handshake handshake = new Handshake(newConnection);
    newConnection.setListener(handshake);
    if (target.equals(address)) {
      newConnection.writeHandshakeFrame(handshake.local.frame());
    } else {
      newConnection.abort(ADDRESS_CHANGED);
    }
  }

  private void onFailure(String reason) {
    if (!reason.equals(loggedFailure) && !transport.isClosed()) {
      LOG.warn("No connection to node {} at {}: {}", nodeId, address, reason);
      loggedFailure = reason;
    }
    state = State.BACKOFF;
    connection = null;
    frames.clear();
    transport.getHandler().onPeerDisconnected(nodeId);
    var _ =
        ioThread.schedule(
            () -> {
              state = State.IDLE;
              writeFrames();
            },
            backoffMillis,
            TimeUnit.MILLISECONDS);
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
  }

  /**
   * A node that refuses the current secret may be obsolete, and have any of the replaced ones. One
   * with which TLS fails may have the current one too, and a certificate of a replaced authority.
   */
  private void sendNextEpochNotice(boolean hasVerifiedCertificate) {
    List<SignedEpoch> epochs = new ArrayList<>(transport.getEpochsOfReplacedSecrets());
    List<String> fingerprints = List.of();
    if (!hasVerifiedCertificate) {
      fingerprints = transport.getHandler().getCertificateFingerprints(nodeId);
      SignedEpoch current = transport.findSignedEpoch();
      if (fingerprints.isEmpty() || current == null) {
        return;
      }
      epochs.add(current);
    }
    if (!epochs.isEmpty() && !transport.isClosed()) {
      EpochNotice.sendEpoch(
          transport,
          address,
          fingerprints,
          ioThread,
          epochs.get(Math.floorMod(epochNoticeCount++, epochs.size())));
    }
  }

  private final class Handshake implements Connection.Listener {
    private final Connection pending;
    private final PeerGreeting local =
        transport.createGreeting(transport.getEpochsOfReplacedSecrets());
    private Consumer<byte[]> nextStep = this::onGreeting;
    private String closeReason = "it closed the connection; both nodes must use TLS, or neither";
    private boolean hasSentProof;

    Handshake(Connection pending) {
      this.pending = pending;
    }

    @Override
    public void onFrame(byte[] frame) {
      nextStep.accept(frame);
    }

    @Override
    public void onClosed(@Nullable String failure) {
      sendNextEpochNotice(hasSentProof);
      onFailure(Objects.requireNonNullElse(failure, closeReason));
    }

    private void onGreeting(byte[] frame) {
      PeerGreeting remote = PeerGreeting.decode(frame);
      if (remote.nodeId() != nodeId) {
        throw new IllegalStateException("that address belongs to node " + remote.nodeId());
      }
      local.requireCompatible(remote);
      String secret = transport.getConfig().clusterSecrets().getFirst();
      pending.writeHandshakeFrame(PeerGreeting.computeProof(secret, Side.CONNECTOR, local, remote));
      hasSentProof = true;
      closeReason = "it refused the handshake; both nodes must have the same cluster-secret";
      nextStep =
          proof -> {
            PeerGreeting.verifyProof(proof, List.of(secret), Side.ACCEPTOR, local, remote);
            pending.completeHandshake(new Established());
            LOG.info("Connected to node {} at {}", nodeId, address);
            state = State.OPEN;
            backoffMillis = MIN_BACKOFF_MILLIS;
            loggedFailure = null;
            writeFrames();
          };
    }
  }

  private final class Established implements Connection.Listener {
    @Override
    public void onFrame(byte[] frame) {
      throw new MalformedDataException("it sent a frame on a connection that only it may read");
    }

    @Override
    public void onWritabilityChanged() {
      writeFrames();
    }

    @Override
    public void onClosed(@Nullable String failure) {
      onFailure(Objects.requireNonNullElse(failure, "it closed the connection"));
    }
  }
}
