package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.TreeMap;

/**
 * The messages of a named source's source partition that were submitted, but are neither pending
 * nor acknowledged. Each keeps its position in the source partition, so no later message can be
 * applied before the caller has sent it again. The producer's lock guards it.
 */
final class UnappliedSequences {
  private final TreeMap<Long, Long> predecessorsBySequence = new TreeMap<>();

  /** The sequence that was sent again last, unless a message has failed since. */
  private long lastResentSequence = Long.MAX_VALUE;

  /** Returns whether there is one at or below {@code sequence}. */
  boolean hasAnyThrough(long sequence) {
    return predecessorsBySequence.floorKey(sequence) != null;
  }

  /** Returns the sequence that must be sent next. */
  long getFirst() {
    return predecessorsBySequence.firstKey();
  }

  void add(long sequence, long previousSequence) {
    predecessorsBySequence.put(sequence, previousSequence);
    if (sequence <= lastResentSequence) {
      lastResentSequence = Long.MAX_VALUE;
    }
  }

  /** Removes the first sequence, which is being sent again, and returns its predecessor. */
  long removeFirst() {
    Map.Entry<Long, Long> first = requireNonNull(predecessorsBySequence.pollFirstEntry());
    lastResentSequence = first.getKey();
    return first.getValue();
  }

  /**
   * Returns whether a caller who repeats everything since a failure has come to a message that was
   * acknowledged, as can happen after one of unknown outcome.
   *
   * @param lastSequence the source partition's highest sequence
   */
  boolean isAcknowledgedRepeat(long sequence, long lastSequence) {
    Map.Entry<Long, Long> first = predecessorsBySequence.firstEntry();
    return sequence > lastResentSequence
        && sequence <= (first == null ? lastSequence : first.getValue());
  }
}
