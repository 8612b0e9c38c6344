package dev.pawl.replication.transport;

import dev.pawl.replication.host.ReplicaHost;

/** Carries frames to the {@link ReplicaHost} with the same loop index on another node. */
public interface PeerTransport {
  /** No frame is longer than this, plus the length of one entry or snapshot row. */
  int MAX_FRAME_BYTES = 4 << 20;

  /** Takes ownership of {@code frame}, and sends or drops it without blocking or calling back. */
  void send(int nodeId, byte[] frame);

  /**
   * Discards the frames of all loops that wait for {@code nodeId}, and reports a disconnect on both
   * nodes. It neither blocks nor calls back. A transport that queues nothing may ignore it.
   */
  default void resetConnection(int nodeId) {}
}
