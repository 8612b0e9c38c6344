package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.run.PendingSends.Slab;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.client.SendCallback;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Records how the sends of one {@link KeySender} end, on the producer's thread. Acknowledgements
 * share a clock reading that follows the last of them, so no latency is understated.
 */
final class CompletionHandler implements SendCallback {
  private static final int MAX_ACKS_PER_CLOCK_READING = 256;

  private final int[] acknowledgedTags = new int[MAX_ACKS_PER_CLOCK_READING];
  private final AtomicLong completedCount = new AtomicLong();
  private final PendingSends pendingSends;
  private final SendHistory history;
  private final BitSet unaffectedIndexes;
  private volatile @Nullable TrafficRecorder recorder;
  private volatile @Nullable Failure firstFailure;
  private int acknowledgedTagCount;

  CompletionHandler(PendingSends pendingSends, SendHistory history, BitSet unaffectedIndexes) {
    this.pendingSends = pendingSends;
    this.history = history;
    this.unaffectedIndexes = unaffectedIndexes;
  }

  void setRecorder(TrafficRecorder recorder) {
    this.recorder = recorder;
  }

  long getCompletedCount() {
    return completedCount.get();
  }

  @Nullable Failure getFirstFailure() {
    return firstFailure;
  }

  @Override
  public void onComplete(long tag, SendStatus status, @Nullable Failure failure) {
    if (!status.isAcknowledged()) {
      recordFailure((int) tag, status, failure);
      return;
    }
    acknowledgedTags[acknowledgedTagCount++] = (int) tag;
    if (acknowledgedTagCount == MAX_ACKS_PER_CLOCK_READING) {
      onBatchEnd();
    }
  }

  @Override
  public void onBatchEnd() {
    long nowNanos = Timeline.getNowNanos();
    for (int index = 0; index < acknowledgedTagCount; index++) {
      recordCompletion(acknowledgedTags[index], /* isAcknowledged= */ true, nowNanos);
    }
    completedCount.addAndGet(acknowledgedTagCount);
    acknowledgedTagCount = 0;
  }

  private void recordFailure(int tag, SendStatus status, @Nullable Failure failure) {
    if (status == SendStatus.REJECTED) {
      Slab slab = pendingSends.getSlab(tag);
      int slot = PendingSends.getSlot(tag);
      history.recordRejection(slab.keyIndexes[slot], slab.ordinals[slot]);
    } else {
      history.recordUnknownOutcome();
    }
    if (firstFailure == null) {
      firstFailure = failure;
    }
    recordCompletion(tag, /* isAcknowledged= */ false, Timeline.getNowNanos());
    completedCount.incrementAndGet();
  }

  private void recordCompletion(int tag, boolean isAcknowledged, long nowNanos) {
    Slab slab = pendingSends.getSlab(tag);
    int slot = PendingSends.getSlot(tag);
    TrafficRecorder current = recorder;
    if (current != null) {
      long sendTimeNanos = slab.sendTimesNanos[slot];
      current.recordCompletion(slab.tenants[slot], sendTimeNanos, isAcknowledged, nowNanos);
      if (!unaffectedIndexes.isEmpty() && unaffectedIndexes.get(slab.keyIndexes[slot])) {
        current.recordUnaffectedCompletion(sendTimeNanos, nowNanos);
      }
    }
    pendingSends.releaseSlot(slab);
  }
}
