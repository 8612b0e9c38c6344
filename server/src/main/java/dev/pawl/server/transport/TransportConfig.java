package dev.pawl.server.transport;

import dev.pawl.server.config.Address;
import dev.pawl.server.config.TlsFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The identity and bounds of a {@link Transport}.
 *
 * @param address where peers reach this node
 * @param clusterSecrets those that a connecting peer may have; this node connects with the first
 * @param maxQueuedBytes the unsent bytes of one connection, past which it is closed
 */
public record TransportConfig(
    int nodeId,
    Address address,
    Address bindAddress,
    List<String> clusterSecrets,
    @Nullable TlsFiles tls,
    int threadCount,
    long maxQueuedBytes,
    long handshakeTimeoutMillis) {
  /** The frames of one client connection that may wait for the event loops. */
  static final long CLIENT_READ_WINDOW_BYTES = 8 << 20;

  /**
   * Returns the size of a peer connection's {@link ReadWindow}. Replication's own window is the
   * usual bound on a peer. This one should stay open while one loop has a backlog of client frames,
   * because the commits of every loop would wait for that one.
   */
  long getPeerReadWindowBytes() {
    return Math.max(CLIENT_READ_WINDOW_BYTES, maxQueuedBytes / 8);
  }
}
