package dev.pawl.server.transport;

import dev.pawl.server.config.Address;
import dev.pawl.server.config.TlsFiles;
import org.jspecify.annotations.Nullable;

/**
 * The identity and bounds of a {@link Transport}.
 *
 * @param address where peers reach this node
 * @param maxQueuedBytes the unsent bytes of one connection, past which it is closed
 */
public record TransportConfig(
    int nodeId,
    Address address,
    Address bindAddress,
    String clusterSecret,
    @Nullable TlsFiles tls,
    int threadCount,
    long maxQueuedBytes,
    long handshakeTimeoutMillis) {}
