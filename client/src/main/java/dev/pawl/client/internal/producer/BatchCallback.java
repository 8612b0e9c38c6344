package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.BatchResult;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.client.internal.transport.DelegatedToken;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Collects the results of one batch's messages, whose tags are their indexes. Thread-safe. */
final class BatchCallback implements SendListener {
  private static final BatchResult APPLIED = new BatchResult(SendOutcome.APPLIED, null);

  private final @Nullable DelegatedToken delegation;
  private final BatchResult[] results;
  private final AtomicInteger pendingCount;
  private final CompletableFuture<List<BatchResult>> future = new CompletableFuture<>();

  BatchCallback(int messageCount, @Nullable DelegatedToken delegation) {
    this.delegation = delegation;
    results = new BatchResult[messageCount];
    pendingCount = new AtomicInteger(messageCount);
    countDown(0);
  }

  @Nullable DelegatedToken getDelegation() {
    return delegation;
  }

  CompletableFuture<List<BatchResult>> getFuture() {
    return future;
  }

  @Override
  public void onOutcome(long tag, SendOutcome status, @Nullable Failure failure) {
    results[(int) tag] = status == SendOutcome.APPLIED ? APPLIED : new BatchResult(status, failure);
    countDown(1);
  }

  /** Rejects the messages from {@code firstIndex} on, which {@code cause} kept from being sent. */
  void rejectUnsent(int firstIndex, PawlException cause) {
    Arrays.fill(
        results,
        firstIndex,
        results.length,
        new BatchResult(SendOutcome.REJECTED, Retries.describeUnsent(cause)));
    countDown(results.length - firstIndex);
  }

  private void countDown(int count) {
    if (pendingCount.addAndGet(-count) == 0) {
      future.complete(List.of(results));
    }
  }
}
