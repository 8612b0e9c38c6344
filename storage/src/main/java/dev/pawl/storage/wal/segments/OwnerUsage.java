package dev.pawl.storage.wal.segments;

import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.LogEntry;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures what each owner writes to the WAL, so that the reclaimer knows without a read whether a
 * segment has anything to extract. Old bytes decay as the WAL is replaced. Thread-safe.
 */
public final class OwnerUsage {
  /** Light owners together write at most the WAL's bytes divided by this. */
  private static final int LIGHT_SHARE_DIVISOR = 8;

  /**
   * What is known about one segment.
   *
   * @param heavyOwnerIds may have records in it, which are not extracted
   * @param mayHaveLightOwners false if it has no records of other owners
   */
  public record Selection(Set<Integer> heavyOwnerIds, boolean mayHaveLightOwners) {}

  private static final class Counter {
    double sizeBytes;
    long lastSegmentNumber;
  }

  private final long retainedBytes;
  private final Int2ObjectHashMap<Counter> countersByOwnerId = new Int2ObjectHashMap<>();
  private final HistorySplitter.SizeConsumer sizes = this::addBytes;
  private volatile @Nullable HistorySplitter splitter;
  private long firstMeasuredNumber = Long.MAX_VALUE;
  private long segmentNumber;
  private double walBytes;

  /**
   * {@code retainedBytes} is the size of the WAL when it is full, {@code recoveredBytes} its size
   * at the start.
   */
  public OwnerUsage(long retainedBytes, long recoveredBytes) {
    this.retainedBytes = retainedBytes;
    walBytes = Math.min(retainedBytes, recoveredBytes);
  }

  public void setSplitter(HistorySplitter splitter) {
    this.splitter = splitter;
  }

  public @Nullable HistorySplitter findSplitter() {
    return splitter;
  }

  /** Only the writer thread calls it, for each entry that it adds to segment {@code number}. */
  public void addEntry(int groupId, LogEntry entry, long number) {
    HistorySplitter current = splitter;
    if (current == null || !entry.isCommand()) {
      return;
    }
    synchronized (this) {
      segmentNumber = number;
      if (entry.type() == LogEntry.COMMAND) {
        current.measureCommand(groupId, entry.payload(), sizes);
      } else {
        firstMeasuredNumber = Long.MAX_VALUE;
      }
    }
  }

  private void addBytes(int ownerId, int sizeBytes) {
    Counter counter = countersByOwnerId.computeIfAbsent(ownerId, (int _) -> new Counter());
    counter.sizeBytes += sizeBytes;
    counter.lastSegmentNumber = segmentNumber;
  }

  /** Only the writer thread calls it, before it adds an entry to segment {@code nextNumber}. */
  public synchronized void onSegmentSealed(
      long sizeBytes, long nextNumber, long firstRetainedNumber) {
    if (splitter != null) {
      firstMeasuredNumber = Math.min(firstMeasuredNumber, nextNumber);
      double decay = retainedBytes / (double) (retainedBytes + sizeBytes);
      walBytes = (walBytes + sizeBytes) * decay;
      countersByOwnerId.values().removeIf(it -> it.lastSegmentNumber < firstRetainedNumber);
      countersByOwnerId.values().forEach(counter -> counter.sizeBytes *= decay);
    }
  }

  public synchronized Selection selectOwners(long number) {
    double minHeavyBytes = findMinHeavyBytes();
    Set<Integer> heavyOwnerIds =
        countersByOwnerId.entrySet().stream()
            .filter(entry -> entry.getValue().sizeBytes >= minHeavyBytes)
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
    boolean hasLightOwner =
        countersByOwnerId.values().stream()
            .anyMatch(it -> it.sizeBytes < minHeavyBytes && it.lastSegmentNumber >= number);
    return new Selection(heavyOwnerIds, hasLightOwner || number < firstMeasuredNumber);
  }

  /** Returns half the size of the first owner that does not fit, so that its equals are heavy. */
  private double findMinHeavyBytes() {
    double remainingBytes = walBytes / LIGHT_SHARE_DIVISOR;
    for (double sizeBytes :
        countersByOwnerId.values().stream().mapToDouble(it -> it.sizeBytes).sorted().toArray()) {
      remainingBytes -= sizeBytes;
      if (remainingBytes < 0) {
        return sizeBytes / 2;
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
