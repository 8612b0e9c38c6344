package dev.pawl.connectors.kafka;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The topics that this process has seen. A broker with ZooKeeper knows no topic just after its
 * start, so one answer does not show that such a topic was deleted. Thread-safe.
 */
final class KnownTopics {
  private static final Duration DELETION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Set<String> NAMES = ConcurrentHashMap.newKeySet();

  private KnownTopics() {}

  /** Returns the reply to a {@code request} about {@code topic}, or throws its failure. */
  static <T> T awaitReply(String topic, Supplier<Future<T>> request) {
    Long firstRefusalNanos = null;
    while (true) {
      try {
        T reply = KafkaCluster.await(request.get());
        NAMES.add(topic);
        return reply;
      } catch (UnknownTopicOrPartitionException e) {
        firstRefusalNanos = firstRefusalNanos == null ? System.nanoTime() : firstRefusalNanos;
        if (!NAMES.contains(topic)
            || PartitionLog.hasElapsed(firstRefusalNanos, DELETION_TIMEOUT)) {
          NAMES.remove(topic);
          throw e;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
