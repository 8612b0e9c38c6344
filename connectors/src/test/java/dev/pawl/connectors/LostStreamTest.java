package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.Route;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An accepted loss removes a stream from the catalog after a source has delivered to it. */
@Tag("slow")
class LostStreamTest extends ConnectorTestBase {
  @Test
  void recordsOfALostStreamAreAppliedAgainOrReported() throws Exception {
    TopicPartition partition = createPartition("lost");
    cluster.stop(3);
    Route route = createStream("lost");
    writeRounds(partition, route + "/", 1, 1);
    runSourceToEnd(partition, BY_PREFIX);
    for (int nodeId : List.of(1, 2)) {
      cluster.kill(nodeId);
    }
    for (int nodeId : List.of(1, 2)) {
      cluster.wipe(nodeId);
    }
    cluster.startAll();
    waitUntil("the loss is accepted", AcceptedDataLossTest::tryAcceptDataLoss);
    cluster.waitUntilReady();
    createStream("lost");
    writeRounds(partition, route + "/", 2, 2);

    runSourceToEnd(partition, BY_PREFIX);

    assertThat(readUncommittedOutputs(route).size() + readDeadLettersOf("lost").size())
        .as("outputs and dead letters")
        .isEqualTo(2 * KEY_COUNT);
  }
}
