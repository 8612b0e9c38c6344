package dev.pawl.verify.faults;

import java.util.HashMap;
import java.util.Map;

/** Tells whether another reset of a key may have applied during a given one. Thread-safe. */
final class ResetConflicts {
  /** The resets of each key that are in progress, confirmed or of unknown outcome. */
  private final Map<String, Integer> possibleCountsByKey = new HashMap<>();

  private final Map<String, Integer> confirmedCountsByKey = new HashMap<>();

  /** Returns how many resets of {@code key} were confirmed before this one. */
  synchronized int beginReset(String key) {
    possibleCountsByKey.merge(key, 1, Integer::sum);
    return confirmedCountsByKey.getOrDefault(key, 0);
  }

  synchronized void recordConfirmation(String key) {
    confirmedCountsByKey.merge(key, 1, Integer::sum);
  }

  /**
   * Ends a reset that was refused, and returns whether another may have applied during it.
   *
   * @param earlierCount the result of its {@link #beginReset}
   */
  synchronized boolean recordRefusal(String key, int earlierCount) {
    possibleCountsByKey.merge(key, -1, Integer::sum);
    return possibleCountsByKey.getOrDefault(key, 0) > earlierCount;
  }
}
