package dev.pawl.client.internal.producer;

import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares a named source's messages with its restored {@link SourceFilter}s. A filter's last
 * message may now belong to any partition. The producer's lock guards it.
 */
final class FilterCheck {
  private final Map<Long, Integer> checksumsBySequence = new HashMap<>();

  /** The last sequences of the filters that the caller has begun to send again. */
  private final NavigableSet<Long> awaitedSequences = new TreeSet<>();

  private long highestSequence = Sources.NO_SEQUENCE;

  void addFilters(List<SourceFilter> filters) {
    filters.forEach(filter -> checksumsBySequence.put(filter.sequence(), filter.checksum()));
  }

  /** Expects the last message of each of {@code filters} that covers this message. */
  void awaitFilters(List<SourceFilter> filters, long keyHash, long sequence) {
    for (SourceFilter filter : filters) {
      if (filter.sequence() > highestSequence && filter.coversMessage(keyHash, sequence)) {
        awaitedSequences.add(filter.sequence());
      }
    }
  }

  /** Learns that the input has {@code sequence}, even if its message has to wait. */
  void onSequence(long sequence) {
    highestSequence = Math.max(highestSequence, sequence);
    awaitedSequences.remove(sequence);
  }

  /** Returns the sequence up to this message at which the input differs, or null. */
  @Nullable Long findMismatch(long sequence, int checksum) {
    return checksumsBySequence.getOrDefault(sequence, checksum) != checksum
        ? Long.valueOf(sequence)
        : awaitedSequences.lower(sequence);
  }
}
