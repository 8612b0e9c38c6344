package dev.pawl.server.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.config.TlsFiles;
import dev.pawl.server.core.Authentication;
import dev.pawl.server.local.Ports;
import dev.pawl.server.sizing.HeapPlan;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/** A transport on a free loopback port, whose handler records what arrives. */
final class TestNode implements FrameHandler, AutoCloseable {
  volatile int clusterVersion = ClusterFeature.LATEST_VERSION;
  static final String TOKEN = "valid token";
  static final String SECRET = "shared secret";
  static final long MAX_QUEUED_BYTES = 32 << 20;

  record PeerFrame(int loopIndex, int fromNodeId, long clusterId, byte[] frame) {}

  record ClientFrame(ClientSession session, byte[] frame) {}

  final BlockingQueue<PeerFrame> peerFrames = new LinkedBlockingQueue<>();
  final BlockingQueue<ClientFrame> clientFrames = new LinkedBlockingQueue<>();
  final BlockingQueue<ClusterEpoch> presentedEpochs = new LinkedBlockingQueue<>();
  final BlockingQueue<Integer> disconnectedNodeIds = new LinkedBlockingQueue<>();
  final Pools pools =
      new HeapPlan(3L << 30, 2, 1 << 30, 1, false).createPools(OpenFiles.readLimit());
  final Address address;
  final Transport transport;
  final BlockingQueue<Principal> refusedSenders = new LinkedBlockingQueue<>();
  volatile Principal principal = Principal.OPERATOR;
  volatile long clusterId;
  volatile List<Incarnation> incarnations = List.of();
  volatile List<String> fingerprints = List.of();
  volatile boolean isTokenRevoked;

  /** Runs the tasks of every loop; a test replaces it to stall them. */
  volatile Executor loopExecutor = Runnable::run;

  TestNode(TransportConfig config, int loopCount) throws IOException {
    address = config.address();
    Executor loop = task -> loopExecutor.execute(task);
    transport = new Transport(config, pools, Collections.nCopies(loopCount, loop));
    try {
      transport.start(this);
    } catch (IOException e) {
      transport.close();
      throw e;
    }
  }

  static Address findFreeAddress() throws IOException {
    return new Address("127.0.0.1", Ports.findFreeRange(1));
  }

  static TransportConfig createConfig(int nodeId, Address address, String secret, TlsFiles tls) {
    return new TransportConfig(
        nodeId, address, address, List.of(secret), tls, 1, MAX_QUEUED_BYTES, 60_000);
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(30, SECONDS);
    assertThat(next).as("the next event").isNotNull();
    return next;
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public List<Incarnation> getIncarnations() {
    return incarnations;
  }

  @Override
  public List<String> getCertificateFingerprints(int nodeId) {
    return fingerprints;
  }

  @Override
  public long getClusterId() {
    return clusterId;
  }

  @Override
  public ClusterEpoch findClusterEpoch() {
    return new ClusterEpoch(7, List.of(1, 2, 3));
  }

  @Override
  public void onClusterEpoch(ClusterEpoch epoch) {
    presentedEpochs.add(epoch);
  }

  @Override
  public CompletableFuture<Authentication> authenticate(String token) {
    return token.equals(TOKEN)
        ? CompletableFuture.completedFuture(new Authentication(principal, "id"))
        : CompletableFuture.failedFuture(
            new PawlException(ErrorCode.UNAUTHENTICATED, "unknown token"));
  }

  @Override
  public boolean isValid(Authentication authentication) {
    return !isTokenRevoked;
  }

  @Override
  public Authentication findToken(String tokenId) {
    return null;
  }

  @Override
  public void onClientFrame(ClientSession session, byte[] frame) {
    loopExecutor.execute(() -> session.releaseFrame(frame));
    clientFrames.add(new ClientFrame(session, frame));
  }

  @Override
  public void onSenderRefused(Principal sender) {
    refusedSenders.add(sender);
  }

  @Override
  public void onPeerFrame(int loopIndex, int fromNodeId, long fromClusterId, byte[] frame) {
    peerFrames.add(new PeerFrame(loopIndex, fromNodeId, fromClusterId, frame));
  }

  @Override
  public void onPeerDisconnected(int peerNodeId) {
    disconnectedNodeIds.add(peerNodeId);
  }

  @Override
  public void close() {
    transport.close();
  }
}
