package dev.pawl.replication.loop;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets a host's groups flush in order of request. One collects at a time, and none begins while the
 * store is behind. A batch is a copy of its instances, so after a burst of changes the batches of
 * all groups together could be as large as the memory budget.
 */
public final class FlushQueue {
  private final long maxUnwrittenBytes;
  private final SequencedSet<HostedGroup> waitingGroups = new LinkedHashSet<>();
  private @Nullable HostedGroup collectingGroup;
  private long unwrittenBytes;

  FlushQueue(long maxUnwrittenBytes) {
    this.maxUnwrittenBytes = maxUnwrittenBytes;
  }

  /** Returns whether {@code group} may collect now. Otherwise it is activated when it may. */
  public boolean tryBegin(HostedGroup group) {
    waitingGroups.add(group);
    if (!hasCapacity() || !waitingGroups.getFirst().equals(group)) {
      return false;
    }
    collectingGroup = waitingGroups.removeFirst();
    return true;
  }

  /** Ends a group's wait or its collection, if it has either. */
  public void remove(HostedGroup group) {
    waitingGroups.remove(group);
    if (group.equals(collectingGroup)) {
      collectingGroup = null;
    }
    activateNext();
  }

  /** Counts the batches that the store has been given and has not written; may be negative. */
  public void addUnwrittenBytes(long bytes) {
    unwrittenBytes += bytes;
    activateNext();
  }

  private boolean hasCapacity() {
    return collectingGroup == null && unwrittenBytes < maxUnwrittenBytes;
  }

  private void activateNext() {
    if (hasCapacity() && !waitingGroups.isEmpty()) {
      waitingGroups.getFirst().activate();
    }
  }
}
