package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a source partition that wait outside the shared batches, because the partition
 * refused one of them for now. Other source partitions go on meanwhile. They return to the batches
 * in order, in windows that grow while nothing is refused. The producer's lock guards it.
 */
final class Backlog {
  private static final int INITIAL_WINDOW = 16;
  private static final int WINDOW_GROWTH_FACTOR = 4;
  private static final int MAX_WINDOW = 1 << 16;

  final PriorityQueue<DetachedMessage> messages =
      new PriorityQueue<>(Comparator.comparingLong(DetachedMessage::getOrdinal));

  private int window = INITIAL_WINDOW;
  private int refusedWindowCount;
  private boolean isWindowRefused;
  private long resendAtMillis;
  private @Nullable Failure lastFailure;

  boolean isEmpty() {
    return messages.isEmpty();
  }

  @Nullable Failure getLastFailure() {
    return lastFailure;
  }

  /** Backs off, once per window. A message that merely overtook another is no reason to. */
  void onRefusal(Failure failure, long nowMillis) {
    if (failure.code() == ErrorCode.OUT_OF_ORDER || isWindowRefused) {
      return;
    }
    lastFailure = failure;
    isWindowRefused = true;
    window = Math.max(INITIAL_WINDOW, window / (WINDOW_GROWTH_FACTOR * WINDOW_GROWTH_FACTOR));
    resendAtMillis = nowMillis + Retries.getDelayMillis(++refusedWindowCount + 1);
  }

  boolean isBackingOff() {
    return refusedWindowCount > 0;
  }

  long getResendAtMillis() {
    return resendAtMillis;
  }

  /** Starts the next window, and returns its number of messages. */
  int openWindow() {
    if (!isWindowRefused) {
      refusedWindowCount = 0;
    }
    isWindowRefused = false;
    int messageCount = Math.min(window, messages.size());
    window = Math.min(MAX_WINDOW, window * WINDOW_GROWTH_FACTOR);
    return messageCount;
  }
}
