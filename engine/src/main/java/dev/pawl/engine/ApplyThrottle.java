package dev.pawl.engine;

import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.PermitQueue;

/**
 * Delays a follower's entries while memory is short. A follower cannot refuse one, but it
 * acknowledges from its WAL, so the delay holds back no commit.
 *
 * <p>A large entry, or any entry past the loop's budgets, needs one of the node's permits. Its
 * holder applies up to {@link #PERMITTED_BYTES} and one more entry, flushes, evicts, and releases
 * it. That depends on no other partition, so followers advance whichever partition holds the
 * memory.
 */
final class ApplyThrottle {
  private static final int LARGE_ENTRY_BYTES = 4 << 20;
  private static final long PERMITTED_BYTES = 4 << 20;

  /** How many calls of {@link #checkProgress} without a released permit count as a stall. */
  private static final int STALLED_CHECK_COUNT = 3;

  private enum Phase {
    UNTHROTTLED,
    AWAITING_PERMIT,
    PERMITTED,
    /** Has applied entries with the permit, and holds it until they are stored. */
    FLUSHING
  }

  private final PartitionState state;
  private final LoopServices loop;
  private final PermitQueue permits;
  private Phase phase = Phase.UNTHROTTLED;
  private boolean isEntryLarge;
  private boolean isBypassingQueue;
  private long maxHeldBytes;
  private long lastReleaseCount;
  private int stalledCheckCount;

  ApplyThrottle(PartitionState state, LoopServices loop) {
    this.state = state;
    this.loop = loop;
    permits = loop.memory().getApplyPermits();
  }

  /** Returns whether the next entry, which has {@code entryBytes}, may be applied now. */
  boolean tryAdmitEntry(int entryBytes) {
    isEntryLarge = entryBytes > LARGE_ENTRY_BYTES;
    return tryAdmitEntry();
  }

  /** Like {@link #tryAdmitEntry(int)}, for the entry of its last call. */
  boolean tryAdmitEntry() {
    if (phase == Phase.PERMITTED) {
      return true;
    } else if (state.awaitsFlush()) {
      if (phase == Phase.AWAITING_PERMIT) {
        releasePermit();
      }
      return false;
    } else if (!isEntryLarge && !isMemoryShort()) {
      return true;
    } else if (phase == Phase.FLUSHING) {
      return !isEntryLarge
          && !state.getInstances().isFlushInProgress()
          && state.getHeldBytes() < maxHeldBytes;
    } else if (permits.tryAcquire(this) || isBypassingQueue) {
      phase = Phase.PERMITTED;
      maxHeldBytes = state.getHeldBytes() + PERMITTED_BYTES;
      return true;
    }
    phase = Phase.AWAITING_PERMIT;
    return false;
  }

  boolean isMemoryShort() {
    return loop.budget().isExhausted() || loop.queueBudget().isFull();
  }

  /** Returns whether {@link #tryAdmitEntry()} must be polled, since no event ends this wait. */
  boolean isAwaitingPermit() {
    return phase == Phase.AWAITING_PERMIT;
  }

  void onEntryApplied() {
    isEntryLarge = false;
    if (phase == Phase.PERMITTED) {
      phase = Phase.FLUSHING;
      state.runAfterFlush(this::releasePermit);
    } else if (phase == Phase.AWAITING_PERMIT) {
      releasePermit();
    }
  }

  /**
   * Runs once a second. On a full volume a permit's holder cannot flush, so a partition with {@code
   * hasRemoval}, whose entries free space, then goes on without a permit.
   */
  void checkProgress(boolean hasRemoval) {
    long releaseCount = permits.getReleaseCount();
    stalledCheckCount = hasRemoval && releaseCount == lastReleaseCount ? stalledCheckCount + 1 : 0;
    lastReleaseCount = releaseCount;
    isBypassingQueue = stalledCheckCount >= STALLED_CHECK_COUNT;
  }

  boolean isThrottling() {
    return phase != Phase.UNTHROTTLED || state.awaitsFlush();
  }

  void releasePermit() {
    phase = Phase.UNTHROTTLED;
    permits.release(this);
  }
}
