package dev.pawl.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sequences of a producer's named sources that failed, across reopens. A mark cannot show that
 * the caller has skipped one, which would then pass as a duplicate. The producer's lock guards it.
 */
final class SkippedSequences {
  private record MarkId(int streamId, long sourceId, int partition) {
    MarkId(Chain chain) {
      this(chain.source.streamId, chain.sourceId, chain.partition);
    }
  }

  /** Bounds the memory at about 7 MB. */
  private static final int MAX_COUNT = 100_000;

  /** Whether each failed sequence was skipped. The mark that failed first is forgotten first. */
  private final Map<MarkId, NavigableMap<Long, Boolean>> failuresByMark = new LinkedHashMap<>();

  private int failureCount;

  void onFailure(Chain chain, long sequence) {
    if (failureCount >= MAX_COUNT) {
      Iterator<NavigableMap<Long, Boolean>> oldest = failuresByMark.values().iterator();
      failureCount -= oldest.next().size();
      oldest.remove();
    }
    if (failuresByMark
            .computeIfAbsent(new MarkId(chain), id -> new TreeMap<>())
            .putIfAbsent(sequence, false)
        == null) {
      failureCount++;
    }
  }

  /** A message applies only directly after {@code previousSequence}, so it skips those between. */
  void onSend(Chain chain, long previousSequence, long sequence) {
    NavigableMap<Long, Boolean> failures = findFailures(chain);
    if (failures == null) {
      return;
    }
    failures
        .subMap(previousSequence, false, sequence, false)
        .replaceAll((failed, wasSkipped) -> true);
    if (failures.remove(sequence) != null) {
      failureCount--;
    }
    if (failures.isEmpty()) {
      failuresByMark.remove(new MarkId(chain));
    }
  }

  boolean isSkipped(Chain chain, long sequence) {
    NavigableMap<Long, Boolean> failures = findFailures(chain);
    return failures != null && failures.getOrDefault(sequence, false);
  }

  private @Nullable NavigableMap<Long, Boolean> findFailures(Chain chain) {
    return failuresByMark.isEmpty() ? null : failuresByMark.get(new MarkId(chain));
  }
}
