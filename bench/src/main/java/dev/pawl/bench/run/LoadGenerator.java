package dev.pawl.bench.run;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.workload.GuestMath;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.protocol.Failure;
import java.util.concurrent.TimeUnit;

/**
 * Decides when some keys send. Each message has an intended send time that does not depend on the
 * cluster's answers, and its latency is measured from that time. One thread at a time runs it.
 */
final class LoadGenerator {
  /** Bounds the closed-loop traffic: the preload and the upload of backlogs. */
  private static final int MAX_PENDING_COUNT = 16_384;

  private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A wake-up costs as much as a hundred messages, so a thread at a high rate sleeps longer. */
  private static final long HIGH_RATE_MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long HIGH_RATE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(20);
  private static final long MAX_OVERRUN_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_MESSAGES_PER_TURN = 256;
  private static final int OFFLINE_PERCENT = 30;

  private final KeySender sender;
  private final SendHistory history;
  private final KeySelector selector;
  private final long seed;

  /** Keys from this index on have not uploaded their backlog. Without an outage, the key count. */
  private int uploadCursor;

  LoadGenerator(KeySender sender, SendHistory history, KeySelector selector, long seed) {
    this.sender = sender;
    this.history = history;
    this.selector = selector;
    this.seed = seed;
  }

  /** Creates every instance, as fast as the cluster allows. */
  static void preload(KeySender sender, SendHistory history) throws InterruptedException {
    for (int index = 0;
        index < history.getKeyCount() && sender.getFirstFailure() == null;
        index++) {
      while (index % MAX_MESSAGES_PER_TURN == 0 && sender.getPendingCount() > MAX_PENDING_COUNT) {
        TimeUnit.NANOSECONDS.sleep(MIN_SLEEP_NANOS);
      }
      sender.add(index, history.takeOrdinal(index), Timeline.UNTIMED);
    }
    sender.flush();
    Failure failure = sender.getFirstFailure();
    if (failure != null) {
      throw failure.toException();
    }
  }

  /**
   * Sends this generator's share of {@code messagesPerSecond}, and waits for the answers.
   *
   * @param hasOutage whether 30% of the keys hold their messages back until the disturbance starts
   * @return the number of messages that backpressure kept from being sent
   */
  long run(Timeline timeline, long messagesPerSecond, boolean hasOutage, TrafficRecorder recorder)
      throws InterruptedException {
    sender.setRecorder(recorder);
    uploadCursor = hasOutage ? 0 : history.getKeyCount();
    double intervalNanos = 1e9 / (messagesPerSecond * selector.getTrafficShare());
    long minSleepNanos =
        intervalNanos <= HIGH_RATE_INTERVAL_NANOS ? HIGH_RATE_MIN_SLEEP_NANOS : MIN_SLEEP_NANOS;
    long startNanos = timeline.startNanos();
    // Message 0 is the first timed one.
    long messageIndex = (long) ((timeline.warmUpStartNanos() - startNanos) / intervalNanos);
    long endIndex = (long) Math.ceil((timeline.getDurationNanos() - 1) / intervalNanos);
    while (messageIndex < endIndex) {
      long nowNanos = Timeline.getNowNanos();
      if (nowNanos > timeline.endNanos() + MAX_OVERRUN_NANOS) {
        break;
      }
      long dueIndex =
          Math.min(endIndex, (long) Math.floor((nowNanos - startNanos) / intervalNanos) + 1);
      long turnEndIndex = Math.min(dueIndex, messageIndex + MAX_MESSAGES_PER_TURN);
      for (; messageIndex < turnEndIndex; messageIndex++) {
        sendNext(startNanos + (long) (messageIndex * intervalNanos), messageIndex >= 0);
      }
      boolean hasUploaded = nowNanos >= timeline.disturbanceStartNanos() && uploadBacklogs();
      sender.submit();
      if (messageIndex >= dueIndex && !hasUploaded) {
        long nextNanos = startNanos + (long) (Math.min(messageIndex, endIndex - 1) * intervalNanos);
        Timeline.sleepUntil(Math.max(nextNanos, nowNanos + minSleepNanos));
      }
    }
    while (uploadCursor < history.getKeyCount()) {
      if (!uploadBacklogs()) {
        TimeUnit.NANOSECONDS.sleep(MIN_SLEEP_NANOS);
      }
    }
    sender.flush();
    return endIndex - messageIndex;
  }

  private void sendNext(long sendTimeNanos, boolean isTimed) {
    int index = selector.selectIndex();
    if (index >= uploadCursor && isTimed && goesOffline(history.getKey(index))) {
      history.addToBacklog(index);
    } else {
      sender.add(index, history.takeOrdinal(index), sendTimeNanos);
    }
  }

  private boolean goesOffline(int key) {
    return (GuestMath.getRandom(Long.reverse(seed), key) >>> 1) % 100 < OFFLINE_PERCENT;
  }

  /** Brings the next few keys online if there is capacity, and returns whether it did. */
  private boolean uploadBacklogs() {
    int endIndex = Math.min(history.getKeyCount(), uploadCursor + MAX_MESSAGES_PER_TURN);
    if (uploadCursor == endIndex || sender.getPendingCount() > MAX_PENDING_COUNT) {
      return false;
    }
    for (; uploadCursor < endIndex; uploadCursor++) {
      int index = uploadCursor;
      history.forEachInBacklog(index, ordinal -> sender.add(index, ordinal, Timeline.BACKLOG));
    }
    return true;
  }
}
