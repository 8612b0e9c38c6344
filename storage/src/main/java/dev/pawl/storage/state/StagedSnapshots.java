package dev.pawl.storage.state;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Decides which of a node's incoming snapshots may take more space. Each frees the rows that it
 * replaces only once it is complete, so on a low volume they go one at a time. Thread-safe.
 */
final class StagedSnapshots {
  /** In the order of their first chunks. */
  private final SequencedMap<Object, Long> bytesBySnapshot = new LinkedHashMap<>();

  /** Whether the first has lacked space. The others then wait even if they restart with room. */
  private boolean isExclusive;

  /** Returns whether no older snapshot keeps {@code snapshot} from growing to {@code bytes}. */
  synchronized boolean tryGrow(Object snapshot, long bytes, boolean isSpaceLow) {
    bytesBySnapshot.putIfAbsent(snapshot, 0L);
    if (bytes > RunFiles.SMALL_RUN_BYTES
        && (isSpaceLow || isExclusive)
        && !bytesBySnapshot.sequencedKeySet().getFirst().equals(snapshot)) {
      return false;
    }
    bytesBySnapshot.put(snapshot, bytes);
    return true;
  }

  /** Returns whether no other snapshot holds space, which it would free at its timeout. */
  synchronized boolean reportLackOfSpace(Object snapshot) {
    isExclusive = true;
    return bytesBySnapshot.entrySet().stream()
        .allMatch(it -> it.getKey().equals(snapshot) || it.getValue() <= RunFiles.SMALL_RUN_BYTES);
  }

  synchronized void remove(Object snapshot, boolean isInstalled) {
    bytesBySnapshot.remove(snapshot);
    isExclusive &= !(isInstalled && bytesBySnapshot.isEmpty());
  }
}
