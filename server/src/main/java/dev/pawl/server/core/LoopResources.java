package dev.pawl.server.core;

import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.storage.Storage;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What one event loop of a {@link Node} runs on.
 *
 * @param executor queues a task for the loop from any thread, in order, and never runs it inline
 * @param transport reaches the loop with the same index on a peer, connecting on demand; each frame
 *     must arrive at {@link Node#onPeerFrame} with the sender's {@link Node#getClusterId} as of the
 *     send
 * @param random used by this loop alone; it generates secrets or the seeds of all tenants'
 *     callbacks, so outside a simulation it is cryptographic
 */
public record LoopResources(
    Executor executor, Storage storage, PeerTransport transport, RandomGenerator random) {}
