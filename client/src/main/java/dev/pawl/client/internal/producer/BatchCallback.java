package dev.pawl.client.internal.producer;

import dev.pawl.client.Delegation;
import dev.pawl.client.SendCallback;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Collects the results of one batch's messages, whose tags are their indexes. Thread-safe. */
final class BatchCallback implements SendCallback {
  private static final SendResult APPLIED = new SendResult(SendStatus.APPLIED, null);

  private final @Nullable Delegation delegation;
  private final SendResult[] results;
  private final AtomicInteger pendingCount;
  private final CompletableFuture<List<SendResult>> future = new CompletableFuture<>();

  BatchCallback(int messageCount, @Nullable Delegation delegation) {
    this.delegation = delegation;
    results = new SendResult[messageCount];
    pendingCount = new AtomicInteger(messageCount);
    countDown(0);
  }

  @Nullable Delegation getDelegation() {
    return delegation;
  }

  CompletableFuture<List<SendResult>> getFuture() {
    return future;
  }

  @Override
  public void onComplete(long tag, SendStatus status, @Nullable Failure failure) {
    results[(int) tag] = status == SendStatus.APPLIED ? APPLIED : new SendResult(status, failure);
    countDown(1);
  }

  /** Rejects the messages from {@code firstIndex} on, which {@code cause} kept from being sent. */
  void rejectUnsent(int firstIndex, PawlException cause) {
    Arrays.fill(results, firstIndex, results.length, SendResult.ofUnsent(cause));
    countDown(results.length - firstIndex);
  }

  private void countDown(int count) {
    if (pendingCount.addAndGet(-count) == 0) {
      future.complete(List.of(results));
    }
  }
}
