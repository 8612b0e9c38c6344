package dev.pawl.replication.loop;

import dev.pawl.replication.ReplicationConfig;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.storage.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Syncs the log writes of all of a host's groups once per turn, and measures how long it takes. */
public final class WalSyncer {
  /** What two leaders may have in flight to this host, beside its own proposals. */
  private static final int FOLLOWER_WINDOW_COUNT = 8;

  private final Storage storage;
  private final Scheduler scheduler;
  private final long sampleLifetimeNanos;
  private final long maxProposedBytes;
  private final long maxUnsyncedBytes;
  private final Set<HostedGroup> waitingGroups = new LinkedHashSet<>();
  private final Set<HostedGroup> writtenGroups = new LinkedHashSet<>();
  private final ArrayDeque<Long> pendingStartNanos = new ArrayDeque<>();
  private long writtenBytes;
  private long durableBytes;
  private long lastLatencyNanos;
  private long lastCompletionNanos;

  /** See {@link ReplicaHost#setLeadershipDeclined}. */
  public boolean isLeadershipDeclined;

  /** A completed sync stops counting toward the delay after {@code sampleLifetimeNanos}. */
  public WalSyncer(
      Storage storage, Scheduler scheduler, ReplicationConfig config, long sampleLifetimeNanos) {
    this.storage = storage;
    this.scheduler = scheduler;
    this.sampleLifetimeNanos = sampleLifetimeNanos;
    long windowBytes = config.windowBytes();
    maxProposedBytes =
        config.entryCacheBytes() + ReplicationConfig.MAX_EXCESS_WINDOWS * windowBytes;
    maxUnsyncedBytes = maxProposedBytes + FOLLOWER_WINDOW_COUNT * windowBytes;
  }

  public void add(HostedGroup group) {
    writtenGroups.add(group);
  }

  public void onAppended(int sizeBytes) {
    writtenBytes += sizeBytes;
  }

  /** Followers commit without this disk, so the entries that wait for it need a bound. */
  public boolean hasRoomToPropose() {
    return writtenBytes - durableBytes < maxProposedBytes;
  }

  /** Returns whether {@code follower} may append an entry. If not, it is activated once it may. */
  public boolean pollRoomToAppend(HostedGroup follower) {
    if (hasRoomToAppend()) {
      return true;
    }
    waitingGroups.add(follower);
    return false;
  }

  private boolean hasRoomToAppend() {
    return writtenBytes - durableBytes < maxUnsyncedBytes;
  }

  public void sync() {
    if (writtenGroups.isEmpty()) {
      return;
    }
    List<Runnable> callbacks = new ArrayList<>(writtenGroups.size());
    boolean hasSoleVoter = false;
    for (HostedGroup group : writtenGroups) {
      hasSoleVoter |= group.isSoleVoter();
      callbacks.add(group.prepareSync());
    }
    writtenGroups.clear();
    pendingStartNanos.add(scheduler.getNowNanos());
    scheduler.getStallMonitor().onLogWrite(scheduler.getNowNanos());
    long coveredBytes = writtenBytes;
    Runnable onDurable =
        () -> {
          durableBytes = coveredBytes;
          scheduler.readClock();
          lastCompletionNanos = scheduler.getNowNanos();
          lastLatencyNanos = lastCompletionNanos - pendingStartNanos.remove();
          callbacks.forEach(Runnable::run);
          if (hasRoomToAppend()) {
            waitingGroups.forEach(HostedGroup::activate);
            waitingGroups.clear();
          }
        };
    // No peer could replace a sole voter's damaged commit, so its loss must at least be reported.
    if (hasSoleVoter) {
      storage.syncAndConfirm(onDurable);
    } else {
      storage.sync(onDurable);
    }
  }

  /** Returns the age of the oldest sync that has not completed, or 0. */
  public long getPendingNanos() {
    Long startNanos = pendingStartNanos.peek();
    return startNanos == null ? 0 : scheduler.getNowNanos() - startNanos;
  }

  /**
   * Returns how long a sync takes at present, which keeps rising on a hung disk. A node that
   * refuses requests counts as slow, so that its leaders hand over, and no peer hands back.
   */
  public long getDelayNanos() {
    boolean isRecent = scheduler.getNowNanos() - lastCompletionNanos < sampleLifetimeNanos;
    long delayNanos = Math.max(getPendingNanos(), isRecent ? lastLatencyNanos : 0);
    return refusesRequests() ? Math.max(delayNanos, 2 * sampleLifetimeNanos) : delayNanos;
  }

  public boolean refusesRequests() {
    return isLeadershipDeclined || !storage.hasFreeSpace();
  }
}
