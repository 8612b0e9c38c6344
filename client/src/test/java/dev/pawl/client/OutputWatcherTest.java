package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputWatcherTest extends FakeClusterTestBase {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  @Test
  void idleConsumerSendsOneReadInAll() {
    List<OutputConsumer> consumers = createConsumers(500);
    consumers.forEach(OutputConsumer::checkStart);
    consumers.forEach(consumer -> assertThat(consumer.poll(Duration.ZERO)).isEmpty());
    assertThat(consumers.get(0).poll(POLL_TIMEOUT)).isEmpty();

    assertThat(List.copyOf(cluster.receivedRequests))
        .filteredOn(ReadOutputs.class::isInstance)
        .hasSize(consumers.size());
    consumers.forEach(OutputConsumer::close);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void everyConsumerGetsEachOutputOnceAndInOrderThroughFaults(long seed, boolean checksReads)
      throws IOException {
    restartCluster(seed);
    cluster.checksReads = checksReads;
    cluster.faultProbability = 0.02;
    List<OutputConsumer> consumers = createConsumers(20);
    List<List<Output>> received = new ArrayList<>();
    consumers.forEach(consumer -> received.add(new ArrayList<>()));

    try (Producer producer = client.createProducer()) {
      EphemeralSource source = producer.createSource(1);
      for (int count = 1; count <= 6; count++) {
        source.send(createMessage("key-" + count, count)).join();
        while (received.stream().anyMatch(it -> it.size() < cluster.getOutputs().size())) {
          for (int index = 0; index < consumers.size(); index++) {
            received.get(index).addAll(consumers.get(index).poll(Duration.ofMillis(1)));
          }
        }
      }
    }

    for (List<Output> outputs : received) {
      outputs.sort(Comparator.comparingInt(Output::partition));
      assertThat(outputs)
          .extracting(Output::getId)
          .isEqualTo(cluster.getOutputs().stream().map(Output::getId).toList());
    }
    consumers.forEach(OutputConsumer::close);
  }

  @Test
  void everyConsumerThatStopsAtTheEndFailsIfAPartitionIsUnavailable() {
    cluster.unavailablePartitions.add(2);
    try (PawlClient shortTimeoutClient =
        PawlClient.connect(cluster.getOptions().withTimeout(Duration.ofMillis(500)))) {
      ConsumerOptions options =
          ConsumerOptions.of(1).withStopAtEnd(true).withWatcher(shortTimeoutClient.createWatcher());
      List<OutputConsumer> consumers =
          IntStream.range(0, 1_000)
              .mapToObj(index -> shortTimeoutClient.createConsumer(options))
              .toList();

      for (OutputConsumer consumer : consumers) {
        assertFails(() -> consumer.poll(Duration.ofSeconds(30)), ErrorCode.UNAVAILABLE);
        consumer.close();
      }
    }
  }

  private List<OutputConsumer> createConsumers(int count) {
    ConsumerOptions options = ConsumerOptions.of(1).withWatcher(client.createWatcher());
    return IntStream.range(0, count).mapToObj(index -> client.createConsumer(options)).toList();
  }
}
