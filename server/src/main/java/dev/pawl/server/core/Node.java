package dev.pawl.server.core;

import dev.pawl.protocol.ClientSession;
import dev.pawl.protocol.Definitions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A whole node, deterministic given its environment. Loop 0 hosts the catalog and the controller,
 * and partition p lives on loop 1 + (p - 1) % (loop count - 1). Every method is thread-safe.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Node {
  /**
   * Creates a node, and queues its start on each loop.
   *
   * @param bootId a random value that is new for each start of the process
   * @param loops at least 2, and as many on every node of a cluster
   */
  public Node(
      NodeSettings settings, long bootId, NodeEnvironment environment, List<LoopResources> loops) {}

  public NodeLoop getLoop(int loopIndex) {
    throw new UnsupportedOperationException();
  }

  /** Returns {@link dev.pawl.protocol.NodeStatus#NO_CLUSTER} until the node has joined one. */
  public long getClusterId() {
    throw new UnsupportedOperationException();
  }

  /** Returns this node's copy of the catalog, or null if it has none yet. */
  public @Nullable Definitions findDefinitions() {
    throw new UnsupportedOperationException();
  }

  /**
   * Checks the token of a {@code Hello}, which the caller answers. A known token completes at once.
   * An unknown one may be newer than this node's catalog, so it completes later, on loop 0, and
   * fails with a {@link dev.pawl.protocol.PawlException}: {@code UNAUTHENTICATED}, or {@code
   * UNAVAILABLE} if the catalog cannot be asked.
   */
  public CompletableFuture<Authentication> authenticate(String token) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns whether a token is still accepted. Ask once a session is registered, and again on
   * {@link NodeEnvironment#onTokensRevoked}.
   */
  public boolean isValid(Authentication authentication) {
    throw new UnsupportedOperationException();
  }

  /** Returns the index of the loop that handles frames with {@code groupId}, valid or not. */
  public int getLoopIndex(int groupId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Takes ownership of a frame that follows the {@code Hello}, and queues it for its loop. A
   * malformed body is answered with a failure.
   *
   * @param frame at least {@link dev.pawl.protocol.Frames#HEADER_BYTES} long
   */
  public void onClientFrame(ClientSession session, byte[] frame) {
    throw new UnsupportedOperationException();
  }

  /** Queues a frame from an authenticated peer, unless that peer belongs to another cluster. */
  public void onPeerFrame(int loopIndex, int fromNodeId, long fromClusterId, byte[] frame) {
    throw new UnsupportedOperationException();
  }

  /** Reports that the connection that carries a loop's frames from a peer has closed. */
  public void onPeerDisconnected(int loopIndex, int peerNodeId) {
    throw new UnsupportedOperationException();
  }
}
