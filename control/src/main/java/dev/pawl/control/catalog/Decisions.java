package dev.pawl.control.catalog;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.storage.WriteBatch;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The transactions that the catalog's log has decided, and that have no effect yet.
 *
 * <p>After an accepted loss, the surviving log may end with entries that a lost leader overwrote. A
 * destructive transaction among them would delete data that was acknowledged later. So it takes two
 * entries: a <em>decision</em>, and an <em>effect</em> that is proposed only once the decision has
 * committed. Every new leader completes the decisions that it finds, so a surviving effect proves
 * that the lost leaders applied the transaction too. An accepted loss cancels the others.
 */
final class Decisions {
  private final NavigableMap<Long, List<Mutation>> mutationsByVersion = new TreeMap<>();
  private final Set<Long> unflushedVersions = new HashSet<>();
  private boolean needsPurge;

  void add(List<Mutation> mutations) {
    long version = ((CountersRow) mutations.getLast().row()).version();
    mutationsByVersion.put(version, mutations);
    unflushedVersions.add(version);
  }

  /** Removes the oldest decision, and returns its mutations. */
  List<Mutation> removeFirst() {
    unflushedVersions.add(mutationsByVersion.firstKey());
    return requireNonNull(mutationsByVersion.pollFirstEntry()).getValue();
  }

  int getCount() {
    return mutationsByVersion.size();
  }

  void cancelAll() {
    unflushedVersions.addAll(mutationsByVersion.keySet());
    mutationsByVersion.clear();
    // They may hold a tenant's code, which no later removal would purge.
    needsPurge = true;
  }

  void collectChanges(WriteBatch batch) {
    for (long version : unflushedVersions) {
      CatalogFormat.addDecisionToBatch(version, mutationsByVersion.get(version), batch);
    }
    unflushedVersions.clear();
    if (needsPurge) {
      batch.requestPurge(WriteBatch.UNKNOWN_TIME);
      needsPurge = false;
    }
  }
}
