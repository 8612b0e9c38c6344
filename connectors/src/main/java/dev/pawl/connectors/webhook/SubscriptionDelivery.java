package dev.pawl.connectors.webhook;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.OutputWatcher;
import dev.pawl.client.PageBudget;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.WebhookTarget;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.node.Pool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one subscription's outputs, on a virtual thread of its own. Several keys are in flight
 * at once, and each key's outputs go one at a time.
 *
 * <p>It holds no output during a backoff, and reads again those that it has held for {@link
 * #MAX_HOLD_TIME}. So a failing or slow webhook takes no memory from others for long, and an output
 * that is erased or committed meanwhile is not sent.
 */
final class SubscriptionDelivery {
  /** What all subscriptions share. Tenants divide {@code pages} and {@code requests}. */
  record Resources(
      PawlClient client,
      OutputWatcher watcher,
      OutputVerifier verifier,
      WebhookSender sender,
      Pool pages,
      Pool requests) {}

  static final int MAX_CONCURRENT_KEYS = 16;
  static final Duration MAX_HOLD_TIME = Duration.ofSeconds(2);

  /** The cursor advances after this many outputs. */
  private static final int BATCH_SIZE = 128;

  private static final long BUFFER_BYTES = 1 << 20;
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FIRST_READS_TIMEOUT = Duration.ofMillis(300);
  private static final Duration REQUEST_SLOT_TIMEOUT = Duration.ofMinutes(1);

  /** A request that fails is repeated within this time, before the subscription backs off. */
  private static final Duration QUICK_RETRY_PERIOD = Duration.ofMillis(500);

  private static final Duration FIRST_QUICK_RETRY_DELAY = Duration.ofMillis(25);
  private static final long MIN_BACKOFF_MILLIS = 1_000;
  private static final long MAX_BACKOFF_MILLIS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(SubscriptionDelivery.class);

  private record TenantBudget(Pool pages, int tenantId) implements PageBudget {
    @Override
    public boolean tryAcquire(long heldBytes, long pageBytes) {
      return heldBytes <= BUFFER_BYTES && pages.tryAcquire(tenantId, pageBytes);
    }

    @Override
    public void release(long sizeBytes) {
      pages.release(tenantId, sizeBytes);
    }

    @Override
    public int getOwnerId() {
      return tenantId;
    }
  }

  private final Resources resources;
  private final WebhookTarget target;
  private final DeliveryProgress progress;
  private final String path;
  private final Thread thread;
  private final CompletableFuture<Done> firstRead = new CompletableFuture<>();
  private long lastCommitNanos = System.nanoTime();

  /** The last backoff, or 0 if an output has been accepted since. */
  private volatile long backoffMillis;

  private volatile long polledAtNanos;
  private volatile @Nullable Exception batchFailure;
  private volatile boolean isStopped;

  /** {@code predecessor} is the stopped delivery of this subscription's earlier webhook. */
  SubscriptionDelivery(
      Resources resources, WebhookTarget target, @Nullable SubscriptionDelivery predecessor) {
    this.resources = resources;
    this.target = target;
    progress =
        predecessor == null
            ? new DeliveryProgress(resources.client(), target)
            : predecessor.progress;
    path = target.tenant() + "/" + target.stream() + "/" + target.subscription().name();
    thread = Thread.ofVirtual().name("webhook").unstarted(this::deliverUntilStopped);
  }

  WebhookTarget getTarget() {
    return target;
  }

  DeliveryProgress getProgress() {
    return progress;
  }

  /** Returns a future that completes once it has read from the cluster, or has failed to. */
  CompletableFuture<?> start() {
    thread.start();
    return firstRead;
  }

  /** Abandons the requests in flight. */
  void requestStop() {
    isStopped = true;
    thread.interrupt();
  }

  void awaitStop() throws InterruptedException {
    thread.join();
  }

  private void deliverUntilStopped() {
    try {
      boolean isBehind = false;
      while (!isStopped) {
        Exception failure = deliverWithOneConsumer(isBehind);
        isBehind = failure == null;
        if (failure != null && !isStopped) {
          backOff(failure);
        }
      }
    } catch (InterruptedException _) {
      // Only requestStop interrupts it.
    }
  }

  /**
   * Returns the failure, or null if the consumer's outputs have been held for too long.
   *
   * @param isBehind whether that ended the last consumer. This one may then deliver only the start
   *     of its first poll, which must not depend on which partitions answer first
   */
  private @Nullable Exception deliverWithOneConsumer(boolean isBehind) {
    ConsumerOptions options =
        ConsumerOptions.of(target.streamId())
            .withSubscription(target.subscription().name())
            .withBudget(new TenantBudget(resources.pages(), target.tenantId()))
            .withWatcher(resources.watcher());
    try (OutputConsumer consumer = resources.client().createConsumer(options)) {
      if (isBehind) {
        consumer.awaitFirstReads(FIRST_READS_TIMEOUT);
      }
      while (true) {
        List<Output> polled = consumer.poll(COMMIT_INTERVAL);
        List<Output> outputs = isBehind ? interleavePartitions(polled) : polled;
        firstRead.complete(new Done());
        polledAtNanos = System.nanoTime();
        for (int start = 0; start < outputs.size(); start += BATCH_SIZE) {
          deliverBatch(outputs.subList(start, Math.min(outputs.size(), start + BATCH_SIZE)));
          commitIfDue();
          if (hasHoldExpired()) {
            return null;
          }
        }
        commitIfDue();
      }
    } catch (Exception e) {
      firstRead.complete(new Done());
      return e;
    }
  }

  /** Takes one output from each partition in turn, and the partitions in a random order. */
  private static List<Output> interleavePartitions(List<Output> outputs) {
    List<Queue<Output>> partitions =
        new ArrayList<>(
            outputs.stream()
                .collect(groupingBy(Output::partition, toCollection(ArrayDeque::new)))
                .values());
    Collections.shuffle(partitions, ThreadLocalRandom.current());
    List<Output> result = new ArrayList<>(outputs.size());
    while (!partitions.isEmpty()) {
      partitions.forEach(partition -> result.add(partition.remove()));
      partitions.removeIf(Queue::isEmpty);
    }
    return result;
  }

  private boolean hasHoldExpired() {
    return System.nanoTime() - polledAtNanos >= MAX_HOLD_TIME.toNanos();
  }

  private void backOff(Exception failure) throws InterruptedException {
    backoffMillis = Math.clamp(2 * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
    long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
    boolean isExpected = failure instanceof IOException || failure instanceof PawlException;
    LOG.atWarn()
        .setCause(isExpected ? null : failure)
        .log(
            "Subscription {} cannot deliver to {}, and retries in {} ms: {}",
            path,
            target.webhook().getOrigin(),
            delayMillis,
            failure.getMessage());
    progress.startCommits();
    Thread.sleep(delayMillis);
  }

  private void commitIfDue() {
    if (System.nanoTime() - lastCommitNanos >= COMMIT_INTERVAL.toNanos()) {
      lastCommitNanos = System.nanoTime();
      progress.startCommits();
    }
  }

  /** Returns only if the webhook has accepted all of {@code outputs}, or the hold has expired. */
  private void deliverBatch(List<Output> outputs) throws Exception {
    Queue<List<Output>> keys =
        new ConcurrentLinkedQueue<>(
            outputs.stream()
                .filter(output -> !progress.isAccepted(output))
                .collect(groupingBy(Output::key, LinkedHashMap::new, toList()))
                .values());
    batchFailure = null;
    // After a backoff, a single request shows whether the receiver is back.
    while (backoffMillis > 0 && batchFailure == null && !keys.isEmpty()) {
      deliverKey(keys.remove());
    }
    try (ExecutorService lanes = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = Math.min(keys.size(), MAX_CONCURRENT_KEYS); count > 1; count--) {
        lanes.execute(() -> deliverKeys(keys));
      }
      deliverKeys(keys);
    }
    progress.advanceCursors(outputs);
    Exception failure = batchFailure;
    if (failure != null) {
      throw failure;
    } else if (!hasHoldExpired() && !outputs.stream().allMatch(progress::isAccepted)) {
      throw new IllegalStateException("a request's thread has failed");
    }
  }

  private void deliverKeys(Queue<List<Output>> keys) {
    for (List<Output> outputs = keys.poll(); outputs != null; outputs = keys.poll()) {
      deliverKey(outputs);
    }
  }

  /** Sends nothing after any key of the batch has failed. */
  private void deliverKey(List<Output> outputs) {
    try {
      for (Output output : outputs) {
        if (batchFailure != null || hasHoldExpired() || !postWithQuickRetries(output)) {
          return;
        }
        progress.addAccepted(output);
        if (backoffMillis > 0) {
          backoffMillis = 0;
          LOG.info("Subscription {} delivers again", path);
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      batchFailure = e;
    }
  }

  /** Returns false if the hold has expired, and the output may have been erased meanwhile. */
  private boolean postWithQuickRetries(Output output) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + QUICK_RETRY_PERIOD.toNanos();
    for (Duration delay = FIRST_QUICK_RETRY_DELAY; ; delay = delay.multipliedBy(3)) {
      if (isStopped) {
        throw new InterruptedException();
      }
      resources.requests().acquire(target.tenantId(), 1, REQUEST_SLOT_TIMEOUT);
      try {
        // Giving the connection up would starve a subscription that always waits this long.
        if (hasHoldExpired() && !resources.verifier().isRetained(target.streamId(), output)) {
          return false;
        }
        resources.sender().postOutput(target.webhook(), output);
        return true;
      } catch (IOException e) {
        if (backoffMillis > 0 || System.nanoTime() + delay.toNanos() - deadlineNanos > 0) {
          throw new IOException("output " + output.getId() + ": " + e.getMessage(), e);
        }
      } finally {
        resources.requests().release(target.tenantId(), 1);
      }
      Thread.sleep(delay);
    }
  }
}
