package dev.pawl.replication.loop;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits a host's concurrent log reads. Each returns at least one entry, which may have 32 MiB, and
 * after a restart all groups read at once.
 */
public final class LogReadLimit {
  private static final int MIN_READ_COUNT = 2;
  private static final int WINDOW_BYTES_PER_READ = 1 << 20;

  private final Set<HostedGroup> waitingGroups = new LinkedHashSet<>();
  private final int maxReadCount;

  /** Has one element for each read. */
  private final List<HostedGroup> readingGroups = new ArrayList<>();

  /** {@code windowBytes} reflects the size of the heap. */
  public LogReadLimit(int windowBytes) {
    maxReadCount = Math.max(MIN_READ_COUNT, windowBytes / WINDOW_BYTES_PER_READ);
  }

  /** Returns whether {@code group} may read now. Otherwise it is activated when a read ends. */
  public boolean tryBeginRead(HostedGroup group) {
    if (readingGroups.size() == maxReadCount) {
      waitingGroups.add(group);
      return false;
    }
    readingGroups.add(group);
    return true;
  }

  public void endRead(HostedGroup group) {
    readingGroups.remove(group);
    activateWaitingGroups();
  }

  /** A read that finds damage has no callback, and its group is closed instead. */
  public void endAllReads(HostedGroup group) {
    readingGroups.removeIf(group::equals);
    activateWaitingGroups();
  }

  private void activateWaitingGroups() {
    waitingGroups.forEach(HostedGroup::activate);
    waitingGroups.clear();
  }
}
