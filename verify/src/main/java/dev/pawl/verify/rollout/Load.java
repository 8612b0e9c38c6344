package dev.pawl.verify.rollout;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Subscription;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages in an open loop, and consumes their outputs, on two threads. The keys take turns,
 * except that a fifth of the messages go to the first 0.1% of them.
 */
final class Load {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long COMMIT_INTERVAL_NANOS = 1_000_000_000;

  private final PawlClient client;
  private final int streamId;
  private final RolloutHistory history;
  private final AtomicReference<@Nullable Failure> firstFailure = new AtomicReference<>();
  private final CompletableFuture<Boolean> firstPass = new CompletableFuture<>();
  private CompletableFuture<?> threadsEnd = new CompletableFuture<>();
  private volatile boolean isStopped;

  Load(PawlClient client, int streamId, RolloutHistory history) {
    this.client = client;
    this.streamId = streamId;
    this.history = history;
  }

  /** Returns once every key has been sent a message. */
  void start(int keyCount, int messagesPerSecond, RandomGenerator random) {
    CompletableFuture<?> sending =
        startThread(() -> sendMessages(keyCount, messagesPerSecond, random));
    threadsEnd = CompletableFuture.allOf(sending, startThread(() -> consumeOutputs(false)));
    CompletableFuture.anyOf(firstPass, sending).join();
  }

  /**
   * Waits for every outcome, reads the remaining outputs, and returns the first failure of a send.
   */
  @Nullable Failure finish() {
    isStopped = true;
    threadsEnd.join();
    consumeOutputs(true);
    return firstFailure.get();
  }

  private static CompletableFuture<?> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
  }

  private void sendMessages(int keyCount, int messagesPerSecond, RandomGenerator random) {
    try (Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withQuotaRetries(false))) {
      EphemeralSource source = producer.createSource(streamId);
      long startNanos = System.nanoTime();
      int turnCount = 0;
      for (long index = 0; !isStopped; index++) {
        long dueNanos = startNanos + index * 1_000_000_000 / messagesPerSecond;
        while (System.nanoTime() - dueNanos < 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        int keyIndex =
            random.nextInt(5) == 0
                ? random.nextInt(Math.ceilDiv(keyCount, 1_000))
                : turnCount++ % keyCount;
        int id = history.addMessage(keyIndex, dueNanos);
        source.send(
            Message.of(RolloutHistory.getKey(keyIndex), RolloutHistory.encodePayload(id)),
            this::onOutcome,
            id);
        if (turnCount == keyCount) {
          firstPass.complete(true);
        }
      }
    }
  }

  private void onOutcome(long messageId, SendStatus status, @Nullable Failure failure) {
    if (status.isAcknowledged()) {
      history.addAcknowledgement((int) messageId, System.nanoTime());
    } else {
      firstFailure.compareAndSet(null, failure);
    }
  }

  private void consumeOutputs(boolean stopsAtEnd) {
    ConsumerOptions options =
        ConsumerOptions.of(streamId).withSubscription(Subscription.DEFAULT_NAME);
    try (OutputConsumer consumer = client.createConsumer(options.withStopAtEnd(stopsAtEnd))) {
      long committedAtNanos = System.nanoTime();
      while (!(stopsAtEnd ? consumer.isAtEnd() : isStopped)) {
        consumer.poll(POLL_TIMEOUT).forEach(history::addOutput);
        if (System.nanoTime() - committedAtNanos > COMMIT_INTERVAL_NANOS) {
          committedAtNanos = System.nanoTime();
          var _ = consumer.commitAsync(consumer.getCursor());
        }
      }
    }
  }
}
