package dev.pawl.protocol.frames;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.values.ClusterFeature;
import org.jspecify.annotations.Nullable;

/** A node's side of an authenticated client connection, as an event loop sees it. */
public interface ClientSession {
  Principal getPrincipal();

  /** Returns the id of the catalog's token, or null for a peer and for {@code operator-token}. */
  default @Nullable String findTokenId() {
    return null;
  }

  /** Returns the highest cluster version that the client supports, or 0 before release 0.3.0. */
  default int getMaxClusterVersion() {
    return ClusterFeature.LATEST_VERSION;
  }

  /** Queues a frame, without blocking, and takes ownership of it. Ignored once closed. */
  void send(byte[] frame);

  boolean isOpen();

  /**
   * Returns why a frame that has waited for its event loop must not run, or null. A token may have
   * been revoked since the frame arrived.
   */
  default @Nullable Failure checkToken() {
    return null;
  }

  /** Reports that an event loop has taken a frame of this session from its queue. */
  default void releaseFrame(byte[] frame) {}

  /** Charges the tenant for a call's reply until it is written, or returns the refusal. */
  default @Nullable Failure reserveReply(long requestId, long sizeBytes) {
    return null;
  }
}
