package dev.pawl.connectors;

import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * An input topic with its workload and two source processes, and an output topic with its sink. It
 * also acts as their supervisor and operator, who follows each error's instructions.
 */
final class FaultPipeline implements AutoCloseable {
  static final int PARTITION_COUNT = 4;

  private static final Pattern EXPIRY = Pattern.compile("does not retain.*?-(\\d+)=(\\d+)");
  private static final Pattern TRUNCATION =
      Pattern.compile(
          "Kafka partition \\S+-(\\d+) .* before offset (\\d+) may .* offset to (\\d+)");
  private static final Pattern SINK_LOSS = Pattern.compile("--accept-data-loss=(\\S+)");

  /** {@code options} are those that every connector needs. */
  record Environment(
      TestKafka kafka,
      DeliveryChecker checker,
      Path logDirectory,
      List<String> options,
      List<Route> routes,
      AtomicLong lastId) {}

  final String inputTopic;
  final String outputTopic;
  final boolean isSafe;
  final List<SupervisedConnector> sources;
  final SupervisedConnector sink;
  final FaultWorkload workload;

  private final Environment environment;
  private final TestKafka kafka;
  private final Map<TopicPartition, Long> recordedOffsets = new HashMap<>();

  /**
   * Safe topics have three replicas, and a transactional workload. Unsafe ones have two, and allow
   * unclean elections, which would leave a transaction of the workload open for ever.
   */
  FaultPipeline(Environment environment, String name, boolean isSafe, long seed)
      throws IOException {
    this.environment = environment;
    this.isSafe = isSafe;
    kafka = environment.kafka();
    inputTopic = name + "-in";
    outputTopic = name + "-out";
    for (String topic : List.of(inputTopic, outputTopic)) {
      kafka.createTopic(
          new NewTopic(topic, PARTITION_COUNT, (short) (isSafe ? 3 : 2))
              .configs(
                  isSafe
                      ? Map.of("min.insync.replicas", "2")
                      : Map.of("unclean.leader.election.enable", "true")));
    }
    // The sink would give this topic two replicas, and so wait whenever one is down.
    kafka.createTopic(
        new NewTopic("pawl-cursor-" + outputTopic, 1, (short) 3)
            .configs(Map.of("min.insync.replicas", "2", "cleanup.policy", "compact")));
    sources =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    createConnector(
                        "source",
                        inputTopic,
                        index,
                        "--route-by-key-prefix",
                        "--dead-letter-topic=dead-letters",
                        "--buffer-mib=1",
                        "--threads=1"))
            .toList();
    sink =
        createConnector("sink", outputTopic, 0, "--all-tenants", "--subscription=" + outputTopic);
    workload =
        new FaultWorkload(
            kafka.getClients(),
            inputTopic,
            PARTITION_COUNT,
            isSafe,
            environment.routes(),
            environment.lastId(),
            seed);
  }

  List<TopicPartition> getInputPartitions() {
    return IntStream.range(0, workload.getPartitionCount())
        .mapToObj(index -> new TopicPartition(inputTopic, index))
        .toList();
  }

  /** Gives the checker the new inputs. Call it only while every replica is in sync. */
  void recordInputs() {
    kafka.readRecords(getInputPartitions(), recordedOffsets, environment.checker()::addInput);
  }

  /** Returns the offset before which the checker has every record of {@code partition}. */
  long getRecordedOffset(TopicPartition partition) {
    return recordedOffsets.getOrDefault(partition, 0L);
  }

  boolean isInputCommitted() {
    return getInputPartitions().stream()
        .allMatch(
            partition ->
                Math.max(0, kafka.fetchCommittedOffset(inputTopic, partition))
                    == kafka.fetchEndOffset(partition));
  }

  /** Handles the failures of connectors, and starts every connector that is not running. */
  void supervise() throws IOException {
    for (SupervisedConnector source : sources) {
      Optional<String> failure = source.takeFailure();
      if (failure.isPresent()) {
        handleSourceFailure(failure.get());
      }
    }
    sink.takeFailure().ifPresent(this::handleSinkFailure);
    for (SupervisedConnector source : sources) {
      source.startIfStopped();
    }
    sink.startIfStopped();
  }

  @Override
  public void close() {
    sources.forEach(SupervisedConnector::close);
    sink.close();
    workload.close();
  }

  private void handleSourceFailure(String message) throws IOException {
    System.out.println("  A source of " + inputTopic + " has exited: " + message);
    Matcher expiry = EXPIRY.matcher(message);
    Matcher truncation = TRUNCATION.matcher(message);
    if (expiry.find()) {
      TopicPartition partition = new TopicPartition(inputTopic, Integer.parseInt(expiry.group(1)));
      long startOffset = new PartitionLog(kafka.getClients(), partition).fetchStartOffset();
      environment
          .checker()
          .addExpiryReport(partition, Long.parseLong(expiry.group(2)), startOffset);
      resetOffset(partition, startOffset);
    } else if (truncation.find()) {
      TopicPartition partition =
          new TopicPartition(inputTopic, Integer.parseInt(truncation.group(1)));
      long offset = Long.parseLong(truncation.group(2));
      long startOffset = new PartitionLog(kafka.getClients(), partition).fetchStartOffset();
      if (isSafe && message.contains("had an election while no source ran")) {
        long committedOffset = kafka.fetchCommittedOffset(inputTopic, partition);
        environment.checker().addElectionReport(partition, committedOffset, startOffset);
      } else {
        environment.checker().addTruncationReport(partition, offset, startOffset);
      }
      resetOffset(partition, Long.parseLong(truncation.group(3)));
    } else {
      environment.checker().countEvent("other exits");
    }
  }

  private void handleSinkFailure(String message) {
    System.out.println("  The sink of " + outputTopic + " has exited: " + message);
    Matcher loss = SINK_LOSS.matcher(message);
    if (!loss.find()) {
      environment.checker().countEvent("other exits");
      return;
    }
    for (String location : loss.group(1).split(",", -1)) {
      int partition = Integer.parseInt(location.substring(0, location.indexOf(':')));
      environment
          .checker()
          .addSinkReport(new TopicPartition(outputTopic, partition), environment.lastId().get());
    }
    sink.addArgument(loss.group());
  }

  private void resetOffset(TopicPartition partition, long offset) throws IOException {
    sources.forEach(SupervisedConnector::stop);
    kafka.commitOffset(inputTopic, partition, new OffsetAndMetadata(offset));
  }

  private SupervisedConnector createConnector(
      String kind, String topic, int index, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("run", kind, "--name=" + topic, "--topic=" + topic));
    arguments.addAll(environment.options());
    arguments.addAll(List.of(options));
    return new SupervisedConnector(
        environment.logDirectory().resolve(topic + "-" + index), arguments);
  }
}
