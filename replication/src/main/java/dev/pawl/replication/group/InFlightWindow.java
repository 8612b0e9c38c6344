package dev.pawl.replication.group;

import dev.pawl.replication.transport.Peer;
import java.util.ArrayDeque;

/** The append messages that one follower has not yet made durable, bounded in count and bytes. */
final class InFlightWindow {
  private static final int MAX_MESSAGE_COUNT = 1024;

  /** The bound on a peer's bytes in flight across all groups, as a multiple of one group's. */
  private static final int WINDOWS_PER_PEER = 4;

  private record Batch(long lastIndex, int sizeBytes) {}

  private final Peer peer;
  private final int maxBytes;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long sizeBytes;

  InFlightWindow(Peer peer, int maxBytes) {
    this.peer = peer;
    this.maxBytes = maxBytes;
  }

  /** An empty window always has room, so a group never waits for another group's response. */
  boolean hasRoom() {
    return batches.isEmpty()
        || (batches.size() < MAX_MESSAGE_COUNT
            && sizeBytes < maxBytes
            && peer.inFlightBytes < (long) WINDOWS_PER_PEER * maxBytes);
  }

  void add(long lastIndex, int batchBytes) {
    batches.add(new Batch(lastIndex, batchBytes));
    sizeBytes += batchBytes;
    peer.inFlightBytes += batchBytes;
  }

  void removeThrough(long index) {
    while (!batches.isEmpty() && batches.element().lastIndex() <= index) {
      int batchBytes = batches.remove().sizeBytes();
      sizeBytes -= batchBytes;
      peer.inFlightBytes -= batchBytes;
    }
  }

  void clear() {
    removeThrough(Long.MAX_VALUE);
  }
}
