package dev.pawl.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The idle chains of a producer's batches. A batch has its chains to itself, so that its failure
 * reaches no other batch. Chains are reused, because each has a mark that counts against a quota.
 * The producer's lock guards it.
 */
final class ChainPool {
  private static final long MIN_POOLED_BYTES = 32 << 20;
  private static final int CHAIN_BYTES = 80;
  private static final int REFERENCE_BYTES = 4;

  /** One stream's source, and its idle chains. */
  static final class Entry {
    private final EphemeralSource source;

    /** For each partition - 1, a stack that is linked by {@link Chain#nextIdle}. */
    private final @Nullable Chain[] idleChains;

    /** Includes the chains in use. */
    private long sizeBytes;

    private Entry(EphemeralSource source, int partitionCount) {
      this.source = source;
      idleChains = new Chain[partitionCount];
    }
  }

  private final Sender sender;
  private final long maxBytes;

  /** In the order of last use. */
  private final Map<Integer, Entry> entriesByStreamId =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private long sizeBytes;

  ChainPool(Sender sender, ProducerOptions options) {
    this.sender = sender;
    maxBytes = Math.max(MIN_POOLED_BYTES, options.bufferBytes() / 4);
  }

  /** Returns a chain that has no pending message. */
  Lease acquire(int streamId, int partition) {
    Entry entry = entriesByStreamId.get(streamId);
    if (entry == null) {
      int partitionCount = sender.getPartitioner().partitionCount();
      entry = new Entry(new EphemeralSource(sender, streamId), partitionCount);
      entriesByStreamId.put(streamId, entry);
      charge(entry, CHAIN_BYTES + 2L * REFERENCE_BYTES * partitionCount);
    }
    Chain chain = entry.idleChains[partition - 1];
    if (chain == null) {
      charge(entry, CHAIN_BYTES);
      return new Lease(entry, entry.source.createChain(partition));
    }
    entry.idleChains[partition - 1] = chain.nextIdle;
    chain.nextIdle = null;
    return new Lease(entry, chain);
  }

  /** A chain that one batch uses. */
  record Lease(Entry entry, Chain chain) {
    /** Returns the chain, which must have no pending message. */
    void release() {
      chain.nextIdle = entry.idleChains[chain.partition - 1];
      entry.idleChains[chain.partition - 1] = chain;
    }
  }

  private void charge(Entry entry, long byteCount) {
    entry.sizeBytes += byteCount;
    sizeBytes += byteCount;
    Iterator<Entry> leastRecent = entriesByStreamId.values().iterator();
    while (sizeBytes > maxBytes && entriesByStreamId.size() > 1) {
      sizeBytes -= leastRecent.next().sizeBytes;
      leastRecent.remove();
    }
  }
}
