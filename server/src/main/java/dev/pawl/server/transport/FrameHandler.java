package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.server.core.Authentication;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The node behind a {@link Transport}, with the contracts of {@link dev.pawl.server.core.Node}. I/O
 * threads call it, so no method may block.
 */
public interface FrameHandler {
  long getClusterId();

  int getClusterVersion();

  List<Incarnation> getIncarnations();

  /** Returns those of the certificates that a node, even a removed one, has last reported. */
  List<String> getCertificateFingerprints(int nodeId);

  @Nullable ClusterEpoch findClusterEpoch();

  void onClusterEpoch(ClusterEpoch epoch);

  CompletableFuture<Authentication> authenticate(String token);

  boolean isValid(Authentication authentication);

  @Nullable Authentication findToken(String tokenId);

  void onClientFrame(ClientSession session, byte[] frame);

  /** The transport has kept out messages of {@code sender}, to streams that it has not read. */
  void onSenderRefused(Principal sender);

  void onPeerFrame(int loopIndex, int fromNodeId, long fromClusterId, byte[] frame);

  /** A connection to or from the peer has closed or failed, and frames may have been lost. */
  void onPeerDisconnected(int peerNodeId);
}
