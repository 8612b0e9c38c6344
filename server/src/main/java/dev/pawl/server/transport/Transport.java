package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.Limits;
import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.core.Authentication;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's port, on which clients and peers connect, and its connections to peers. Thread-safe. */
public final class Transport implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final int MAX_LISTED_CLIENT_COUNT = 20;
  private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A full frame plus the largest log entry, 64 MiB, with room to spare. */
  private static final int MAX_PEER_FRAME_BYTES = 128 << 20;

  private final long processId = new SecureRandom().nextLong();
  private final TransportConfig config;
  private final List<? extends Executor> loops;
  private final Pools pools;
  private final Sockets sockets;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Integer, InboundPeer> inboundPeers = new ConcurrentHashMap<>();
  private final Map<Integer, Long> processIdsByPeerId = new ConcurrentHashMap<>();
  private final Set<ClientConnection> clients = ConcurrentHashMap.newKeySet();
  private final long maxHandshakeCount = OpenFiles.readLimit().getMaxClientCount();

  /** Accepted connections that have not authenticated, oldest first. Guarded by itself. */
  private final SequencedSet<Connection> handshakes = new LinkedHashSet<>();

  private final AtomicLong nextRefusalLogNanos = new AtomicLong(System.nanoTime());
  private final Set<ClientConnection> oldClients = ConcurrentHashMap.newKeySet();
  private volatile @Nullable FrameHandler handler;
  private volatile boolean isClosed;
  private volatile List<SignedEpoch> epochsOfReplacedSecrets = List.of();

  /** From each peer's last greeting, for a node that never had the replaced secrets. */
  private final Map<Integer, List<SignedEpoch>> retainedEpochsByPeerId = new ConcurrentHashMap<>();

  /** Creates a transport whose handler queues each frame on one of {@code loops}. */
  public Transport(TransportConfig config, Pools pools, List<? extends Executor> loops)
      throws IOException {
    this.config = config;
    this.pools = pools;
    this.loops = loops;
    sockets = new Sockets(config.threadCount(), config.tls());
  }

  /** Starts to listen. It must precede the first frame that a loop sends. */
  public void start(FrameHandler frameHandler) throws IOException {
    handler = frameHandler;
    // A token expires without a change of the catalog.
    var _ =
        sockets
            .getNextIoThread()
            .scheduleWithFixedDelay(this::closeRevokedSessions, 1, 1, TimeUnit.SECONDS);
    sockets.listen(
        config.bindAddress(),
        channel -> {
          Connection connection = addConnection(channel);
          connection.setListener(new InboundHandshake(this, connection));
          addHandshake(connection);
        });
  }

  /** Returns the I/O threads and TLS settings, which the node's other ports share. */
  public Sockets getSockets() {
    return sockets;
  }

  public PeerTransport createPeerTransport(int loopIndex) {
    return new PeerTransport() {
      @Override
      public void send(int nodeId, byte[] frame) {
        Peer peer = peers.get(nodeId);
        if (peer != null) {
          peer.send(loopIndex, getHandler().getClusterId(), frame);
        }
      }

      @Override
      public void resetConnection(int nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer != null) {
          peer.disconnect("the link is too slow for the frames that wait for it");
        }
      }
    };
  }

  public void setPeerAddress(int nodeId, Address address) {
    getOrAddPeer(nodeId, address).setAddress(address);
  }

  public void removePeer(int nodeId) {
    Peer peer = peers.remove(nodeId);
    if (peer != null) {
      peer.disconnect("it was removed from the cluster");
    }
  }

  /** Stores the node's epoch, and adopts those of replaced secrets. It may block on the disk. */
  public void retainEpoch(RetainedEpochs retainedEpochs) {
    ClusterEpoch epoch = getHandler().findClusterEpoch();
    retainedEpochs.storeEpoch(
        getHandler().getClusterId(),
        epoch,
        retainedEpochsByPeerId.values().stream().flatMap(List::stream).toList());
    epochsOfReplacedSecrets = retainedEpochs.getEpochsOfReplacedSecrets();
  }

  List<SignedEpoch> getEpochsOfReplacedSecrets() {
    return epochsOfReplacedSecrets;
  }

  public void closeRevokedSessions() {
    clients.forEach(ClientConnection::closeIfRevoked);
  }

  /** Returns the host and the token of a few clients that the latest cluster version refuses. */
  public List<String> listOldClients() {
    return oldClients.stream()
        .map(ClientConnection::describeClient)
        .distinct()
        .limit(MAX_LISTED_CLIENT_COUNT)
        .toList();
  }

  /** Closes those clients, if the cluster has that version. */
  public void closeOldClients() {
    if (getHandler().getClusterVersion() > ClusterFeature.LAST_AUTOMATIC_VERSION) {
      oldClients.forEach(ClientConnection::closeAsOutdated);
    }
  }

  /** Closes every connection. The loops must not send afterwards. */
  @Override
  public void close() {
    isClosed = true;
    sockets.close();
  }

  boolean isClosed() {
    return isClosed;
  }

  TransportConfig getConfig() {
    return config;
  }

  Pools getPools() {
    return pools;
  }

  List<? extends Executor> getLoops() {
    return loops;
  }

  FrameHandler getHandler() {
    return Objects.requireNonNull(handler, "the transport has not started");
  }

  @Nullable SignedEpoch findSignedEpoch() {
    ClusterEpoch epoch = getHandler().findClusterEpoch();
    String secret = config.clusterSecrets().getFirst();
    return epoch == null ? null : Signatures.signEpoch(secret, getHandler().getClusterId(), epoch);
  }

  PeerGreeting createGreeting() {
    return createGreeting(List.of());
  }

  PeerGreeting createGreeting(List<SignedEpoch> epochs) {
    return PeerGreeting.create(
        config, loops.size(), getHandler().getClusterId(), processId, epochs);
  }

  /** Returns whether {@code greeting} is from the process that was last accepted as its node. */
  boolean isKnownProcess(PeerGreeting greeting) {
    return Objects.equals(processIdsByPeerId.get(greeting.nodeId()), greeting.processId());
  }

  /** Opens a connection, and then runs one of the two callbacks on {@code ioThread}. */
  void connect(
      Address address,
      EventLoop ioThread,
      Consumer<Connection> onConnected,
      Consumer<String> onFailure) {
    connect(address, List.of(), ioThread, onConnected, onFailure);
  }

  /** See {@link Sockets#connect} for {@code fingerprints}. */
  void connect(
      Address address,
      List<String> fingerprints,
      EventLoop ioThread,
      Consumer<Connection> onConnected,
      Consumer<String> onFailure) {
    var _ =
        sockets
            .connect(address, fingerprints, ioThread)
            .addListener(
                (Future<Channel> result) -> {
                  if (!result.isSuccess()) {
                    onFailure.accept(Connection.describe(result.cause()));
                  } else if (result.getNow().isActive()) {
                    onConnected.accept(addConnection(result.getNow()));
                  } else {
                    onFailure.accept("it closed the connection");
                  }
                });
  }

  /** Closes the oldest handshake at the limit, so that silent sockets keep nobody out. */
  private void addHandshake(Connection connection) {
    synchronized (handshakes) {
      handshakes.add(connection);
      if (handshakes.size() > maxHandshakeCount) {
        var _ = handshakes.removeFirst().getChannel().close();
      }
    }
  }

  void removeHandshake(Connection connection) {
    synchronized (handshakes) {
      handshakes.remove(connection);
    }
  }

  void acceptClient(
      Authentication authentication,
      Connection connection,
      List<Incarnation> incarnations,
      int maxClusterVersion) {
    removeHandshake(connection);
    ClientConnection client =
        new ClientConnection(this, connection, authentication, incarnations, maxClusterVersion);
    connection.getReader().expectClientFrames(Limits.MAX_CLIENT_FRAME_BYTES, client::tryAdmitFrame);
    connection.completeHandshake(client);
    clients.add(client);
    client.closeIfRevoked();
    if (!ClusterFeature.acceptsClient(ClusterFeature.LATEST_VERSION, maxClusterVersion)) {
      oldClients.add(client);
      closeOldClients();
    }
  }

  void removeClient(ClientConnection client) {
    clients.remove(client);
    oldClients.remove(client);
  }

  /**
   * Refuses a process at another address while the node is connected from its registered one.
   * Without such a connection it is accepted, because this node may have missed a move.
   */
  void requireNoRegisteredConnection(PeerGreeting greeting) {
    Peer peer = peers.get(greeting.nodeId());
    InboundPeer current = inboundPeers.get(greeting.nodeId());
    if (peer != null
        && current != null
        && current.getAddress().equals(peer.getAddress())
        && !current.getAddress().equals(greeting.address())) {
      throw new IllegalStateException(
          "node %d runs at %s, so the process at %s must be stopped"
              .formatted(greeting.nodeId(), current.getAddress(), greeting.address()));
    }
  }

  void acceptPeer(PeerGreeting greeting, Connection connection) {
    retainedEpochsByPeerId.put(greeting.nodeId(), greeting.retainedEpochs());
    processIdsByPeerId.put(greeting.nodeId(), greeting.processId());
    removeHandshake(connection);
    // A node with an empty disk has no catalog yet, and learns the sender's address here.
    getOrAddPeer(greeting.nodeId(), greeting.address());
    InboundPeer peer = new InboundPeer(this, connection, greeting);
    connection.getReader().expectPeerFrames(MAX_PEER_FRAME_BYTES);
    connection.completeHandshake(peer);
    InboundPeer previous = inboundPeers.put(greeting.nodeId(), peer);
    if (previous != null) {
      previous.supersede();
    }
  }

  void removeInboundPeer(int nodeId, InboundPeer peer) {
    inboundPeers.remove(nodeId, peer);
  }

  /** Logs at a bounded rate, because anyone who can reach the port can cause a refusal. */
  void logRefusal(String remoteAddress, String reason) {
    long nowNanos = System.nanoTime();
    long nextNanos = nextRefusalLogNanos.get();
    if (nowNanos - nextNanos >= 0
        && nextRefusalLogNanos.compareAndSet(nextNanos, nowNanos + REFUSAL_LOG_INTERVAL_NANOS)) {
      LOG.warn("Refused a connection from {}: {}", remoteAddress, reason);
    }
  }

  private Peer getOrAddPeer(int nodeId, Address address) {
    return peers.computeIfAbsent(
        nodeId, _ -> new Peer(this, nodeId, address, sockets.getNextIoThread()));
  }

  private Connection addConnection(Channel channel) {
    Connection connection = new Connection(channel, config.handshakeTimeoutMillis());
    channel.pipeline().addLast(connection);
    return connection;
  }
}
