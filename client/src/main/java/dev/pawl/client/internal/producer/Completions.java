package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.Failure;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Callbacks that are collected under the producer's lock, and run outside it. */
final class Completions {
  private static final int INITIAL_CAPACITY = 256;
  private static final SendOutcome[] STATUSES = SendOutcome.values();

  private @Nullable SendListener[] callbacks = new SendListener[INITIAL_CAPACITY];
  private @Nullable Failure[] failures = new Failure[INITIAL_CAPACITY];
  private long[] tags = new long[INITIAL_CAPACITY];
  private byte[] statuses = new byte[INITIAL_CAPACITY];
  private int size;

  int getSize() {
    return size;
  }

  void add(SendListener callback, long tag, SendOutcome status, @Nullable Failure failure) {
    if (size == tags.length) {
      callbacks = Arrays.copyOf(callbacks, 2 * size);
      failures = Arrays.copyOf(failures, 2 * size);
      tags = Arrays.copyOf(tags, 2 * size);
      statuses = Arrays.copyOf(statuses, 2 * size);
    }
    callbacks[size] = callback;
    failures[size] = failure;
    tags[size] = tag;
    statuses[size++] = (byte) status.ordinal();
  }

  /**
   * Runs and removes every callback. One that throws is reported, and stops no other.
   *
   * @param reportedFailureCount rises before the callback of each failure
   */
  @SuppressWarnings("ReferenceEquality") // A series belongs to one callback object.
  void runAll(AtomicLong reportedFailureCount) {
    for (int index = 0; index < size; index++) {
      SendListener callback = requireNonNull(callbacks[index]);
      if (failures[index] != null) {
        reportedFailureCount.incrementAndGet();
      }
      try {
        try {
          callback.onOutcome(tags[index], STATUSES[statuses[index]], failures[index]);
        } finally {
          if (index + 1 == size || callbacks[index + 1] != callback) {
            callback.onBatchEnd();
          }
        }
      } catch (Throwable e) {
        reportError(e);
      }
    }
    Arrays.fill(callbacks, 0, size, null);
    size = 0;
  }

  private static void reportError(Throwable error) {
    Thread thread = Thread.currentThread();
    try {
      requireNonNull(thread.getUncaughtExceptionHandler()).uncaughtException(thread, error);
    } catch (Throwable ignored) {
      // The JVM also ignores what an UncaughtExceptionHandler throws.
    }
  }
}
