package dev.pawl.storage.disk;

import dev.pawl.protocol.time.MonotonicTime;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits what a node's leaders add in a second to a fraction of its own and their followers' free
 * space. A leader learns of the other nodes' writes and volumes only after some heartbeats, in
 * which an unlimited burst could take the space that flushes and removals need. Thread-safe.
 */
public final class IntakeRateLimit {
  /** The time in which the highest rate would add as many bytes as are free. */
  private static final long FILL_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Volume volume;

  /** When the bytes so far will have been added at the highest rate. */
  private final AtomicLong dueNanos = new AtomicLong(Long.MIN_VALUE);

  public IntakeRateLimit(Volume volume) {
    this.volume = volume;
  }

  public boolean isExceeded(MonotonicTime now) {
    return dueNanos.get() > now.getNanos() + BURST_NANOS;
  }

  /**
   * Returns at least the reserve. Below that, the groups that need this volume refuse messages, and
   * their removals must not delay their leaders' other groups.
   */
  public long getReportedFreeBytes() {
    return Math.max(volume.getReserveBytes(), volume.getFreeBytesAfterFlushes());
  }

  public void addBytes(long sizeBytes, long followerFreeBytes, MonotonicTime now) {
    long nowNanos = now.getNanos();
    long freeBytes = Math.min(followerFreeBytes, volume.getFreeBytesAfterFlushes());
    double fraction = Math.min(1, sizeBytes / (double) Math.max(1, freeBytes));
    long durationNanos = (long) (fraction * FILL_NANOS);
    // Removals commit on a full volume too, and must not delay intake once it has space again.
    dueNanos.updateAndGet(
        nanos -> Math.min(Math.max(nanos, nowNanos) + durationNanos, nowNanos + FILL_NANOS));
  }
}
