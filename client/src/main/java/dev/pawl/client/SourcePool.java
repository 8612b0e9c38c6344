package dev.pawl.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The idle ephemeral sources of a producer's batches. A batch has a source to itself, so that its
 * failure reaches no other batch. Sources are reused, because each counts against a quota.
 * Thread-safe.
 */
final class SourcePool {
  private static final int MAX_POOLED_BYTES = 32 << 20;

  /** The approximate size of a source's chain, of which it has up to one for each partition. */
  private static final int CHAIN_BYTES = 80;

  private final Sender sender;
  private final int maxIdleCount;

  /** In the order of last use. No deque is empty. */
  private final Map<Integer, Deque<EphemeralSource>> idleSourcesByStreamId =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private int idleCount;

  SourcePool(Sender sender) {
    this.sender = sender;
    maxIdleCount = MAX_POOLED_BYTES / CHAIN_BYTES / sender.getPartitioner().partitionCount();
  }

  synchronized EphemeralSource acquire(int streamId) {
    Deque<EphemeralSource> idleSources = idleSourcesByStreamId.get(streamId);
    if (idleSources == null) {
      return new EphemeralSource(sender, streamId);
    }
    if (idleSources.size() == 1) {
      idleSourcesByStreamId.remove(streamId);
    }
    idleCount--;
    return idleSources.removeLast();
  }

  /** Takes back a source that has no pending message. */
  synchronized void release(EphemeralSource source) {
    idleSourcesByStreamId.computeIfAbsent(source.streamId, id -> new ArrayDeque<>()).add(source);
    if (++idleCount > maxIdleCount) {
      Iterator<Deque<EphemeralSource>> leastRecent = idleSourcesByStreamId.values().iterator();
      idleCount -= leastRecent.next().size();
      leastRecent.remove();
    }
  }
}
