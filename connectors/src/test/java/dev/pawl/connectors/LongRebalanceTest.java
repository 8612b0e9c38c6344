package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A source cannot tell a long rebalance from a coordinator that hangs and has been replaced. */
class LongRebalanceTest extends ConnectorTestBase {
  /** Commits are at least 1 s apart, so this many span over {@code session.timeout.ms}. */
  private static final int SESSION_COMMIT_COUNT = 8;

  /** A group member has no reset policy, so a poll with no position would throw. */
  private record SeekToEnd(Consumer<?, ?> consumer) implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      consumer.seekToEnd(partitions);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
  }

  @Test
  void memberDeliversNothingOnceARebalanceOutlastsItsSession() throws Exception {
    Route route = createStream("rebalance");
    TopicPartition partition = createPartition("rebalance");
    writeRounds(partition, route + "/", 1, 1);
    startNamedSource("rebalance", "rebalance", BY_PREFIX, 1);
    waitForCommitAtEnd("rebalance", partition);
    try (Consumer<byte[], byte[]> blocker = kafka.getClients().createGroupMember("rebalance")) {
      blocker.subscribe(List.of("dead-letters"), new SeekToEnd(blocker));
      waitUntil(
          "the blocker has joined",
          () -> blocker.poll(POLL_TIMEOUT).isEmpty() && !blocker.assignment().isEmpty());
      // The next rebalance waits for the blocker, which polls no more.
      startNamedSource("rebalance", "rebalance", BY_PREFIX, 1);
      waitForFailedCommits(SESSION_COMMIT_COUNT);

      writeRounds(partition, route + "/", 2, 2);

      waitForFailedCommits(3);
      assertThat(readUncommittedOutputs(route)).hasSize(KEY_COUNT);
    }
    waitForRounds(route, 1, 2);
  }

  private void waitForFailedCommits(int count) throws IOException {
    long expectedCount = countFailedCommits() + count;
    waitUntil(count + " more commits have failed", () -> countFailedCommits() >= expectedCount);
  }
}
