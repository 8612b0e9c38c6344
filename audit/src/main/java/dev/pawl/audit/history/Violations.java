package dev.pawl.audit.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts broken promises, and keeps the first few descriptions of each. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 8;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();

  public synchronized void add(Promise promise, String description) {
    long count = counts.getOrDefault(promise, 0L) + 1;
    counts.put(promise, count);
    if (count <= MAX_EXAMPLE_COUNT) {
      examples.add(promise + ": " + description);
    }
  }

  public synchronized Map<Promise, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
