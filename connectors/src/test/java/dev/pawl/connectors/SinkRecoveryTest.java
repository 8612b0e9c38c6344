package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.sink.OutputTopic;
import dev.pawl.protocol.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restarts sinks whose topics disagree with their cursors. Each has the name of its tenant. */
@Tag("slow")
class SinkRecoveryTest extends ConnectorTestBase {
  @Test
  void outputsAreNotRepeatedAfterTheCursorTopicLosesItsEnd() throws Exception {
    Route route = createStream("cursor");
    client.getAdmin().createSubscription(findStreamId(route), "archive", false);
    createPartition("cursor");
    copyOutput(route, "first");
    long sizeBytes = kafka.getSegmentBytes("pawl-cursor-cursor");
    copyOutput(route, "second");
    kafka.truncateSegment("pawl-cursor-cursor", sizeBytes);

    copyOutput(route, "third");

    assertThat(readOutputIds("cursor")).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void outputsAreNotRepeatedAfterALostCursorHasReleasedSome() throws Exception {
    Route route = createStream("released");
    createPartition("released");
    copyOutput(route, "first");
    long sizeBytes = kafka.getSegmentBytes("pawl-cursor-released");
    copyOutput(route, "second");
    kafka.truncateSegment("pawl-cursor-released", sizeBytes);
    // The sink has written this output too, but has died before it committed the subscription.
    Output written = emitOutput(route, "written");
    try (var producer = kafka.getClients().createProducer(Map.of());
        OutputTopic topic = new OutputTopic(kafka.getClients(), "released", "released")) {
      producer.send(topic.createRecord(written)).get();
    }
    assertThat(waitForExit(startSink(route))).isEqualTo(1);
    Matcher option = Pattern.compile("--accept-data-loss=\\S+").matcher(getLogText());
    assertThat(option.find()).as("the error names an option").isTrue();

    copyOutput(route, "third", option.group());
    copyOutput(route, "fourth");

    assertThat(readOutputIds("released")).hasSize(5).doesNotHaveDuplicates();
  }

  @Test
  void lossOfEveryCursorSinceTheFirstStartIsReported() throws Exception {
    Route route = createStream("initial");
    createPartition("initial");
    ChildJvm sink = startSink(route);
    waitUntil("the sink has started", () -> getLogText().contains("is writing to topic"));
    sink.stop();
    long cursorBytes = kafka.getSegmentBytes("pawl-cursor-initial");
    copyOutput(route, "first");
    long outputBytes = kafka.getSegmentBytes("initial");
    copyOutput(route, "lost");
    kafka.truncateSegments(Map.of("pawl-cursor-initial", cursorBytes, "initial", outputBytes));
    Output next = emitOutput(route, "next");

    ChildJvm restarted = startSink(route);

    waitUntil(
        "the sink exits or writes",
        () -> !restarted.process().isAlive() || readOutputIds("initial").contains(next.getId()));
    assertThat(readOutputIds("initial")).hasSize(1);
    checkFailure(restarted, "--accept-data-loss=cursor:");
  }

  @Test
  void lossOfTheFirstTransactionIsReported() throws Exception {
    Route route = createStream("unrecorded");
    createPartition("unrecorded");
    copyOutput(route, "lost");
    kafka.truncateSegments(Map.of("pawl-cursor-unrecorded", 0L, "unrecorded", 0L));
    Output next = emitOutput(route, "next");

    ChildJvm restarted = startSink(route);

    waitUntil(
        "the sink exits or writes",
        () -> !restarted.process().isAlive() || readOutputIds("unrecorded").contains(next.getId()));
    assertThat(readOutputIds("unrecorded")).as("outputs after the loss").isEmpty();
    Matcher option = Pattern.compile("--accept-data-loss=start:\\d+").matcher(getLogText());
    assertThat(option.find()).as("the error names an option").isTrue();

    copyOutput(route, "last", option.group());
    assertThat(readOutputIds("unrecorded")).hasSize(2);
    kafka.truncateSegments(Map.of("pawl-cursor-unrecorded", 0L, "unrecorded", 0L));
    checkFailure(startSink(route, option.group()), "has lost every cursor");
  }

  @Test
  void acceptedLossOfEveryCursorMovesNoKey() throws Exception {
    Route route = createStream("pinned");
    createPartition("pinned");
    createKeys("").forEach(key -> emitOutput(route, key));
    copyOutput(route, "first");
    for (int index = 1; index < 4; index++) {
      kafka.addPartition(new TopicPartition("pinned", index));
    }
    kafka.truncateSegment("pawl-cursor-pinned", 0);
    createKeys("").forEach(key -> emitOutput(route, key));
    assertThat(waitForExit(startSink(route))).isEqualTo(1);
    Matcher option = Pattern.compile("--accept-data-loss=start:\\d+").matcher(getLogText());
    assertThat(option.find()).as("the error names an option").isTrue();

    startSink(route, option.group());

    waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
    waitUntil("the marker is written", () -> readOutputIds("pinned").size() > 1 + KEY_COUNT);
    assertThat(readOutputIds("pinned")).as("outputs in partition 0").hasSize(1 + 2 * KEY_COUNT);
  }

  @Test
  void addedPartitionsMoveNoKey() throws Exception {
    Route route = createStream("added");
    createPartition("added");
    copyOutput(route, "first");
    for (int index = 1; index < 4; index++) {
      kafka.addPartition(new TopicPartition("added", index));
    }
    createKeys("").forEach(key -> emitOutput(route, key));

    startSink(route);

    waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
    waitUntil("the marker is written", () -> readOutputIds("added").size() > 1);
    assertThat(readOutputIds("added")).hasSize(1 + KEY_COUNT);
  }

  @Test
  void outputsWhoseCommitMarkerIsLostAreReported() throws Exception {
    Route route = createStream("unmarked");
    createPartition("unmarked");
    copyOutput(route, "key");
    kafka.truncateSegment("unmarked", kafka.getSegmentBytes("unmarked") - 1);
    // The producer's next marker ends the open transaction too.
    try (var producer =
        kafka.getClients().createProducer(Map.of("transactional.id", "pawl-sink-unmarked"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("unmarked", new byte[1], new byte[1])).get();
      producer.abortTransaction();
    }

    checkFailure(startSink(route), "Kafka has lost committed outputs", "--accept-data-loss=0:0:");
  }

  @Test
  void exitStatusAfterSighupMakesASupervisorRestartTheConnector() throws Exception {
    Route route = createStream("hangup");
    createPartition("hangup");
    Output output = emitOutput(route, "key");
    ChildJvm sink = startSink(route);
    waitForOutput(output);

    assumeFalse(sink.isSighupIgnored(), "the tests run under nohup");
    sink.sendSignal("HUP");

    assertThat(waitForExit(sink)).isEqualTo(129);
    assertThat(readUncommittedOutputs(route)).isEmpty();
  }

  @Test
  void sighupAfterSigtermDoesNotChangeTheExitStatus() throws Exception {
    Route route = createStream("signals");
    createPartition("signals");
    Output output = emitOutput(route, "key");
    ChildJvm sink = startSink(route);
    waitForOutput(output);

    sink.process().destroy();
    sink.sendSignal("HUP");

    assertThat(waitForExit(sink)).isZero();
    assertThat(readUncommittedOutputs(route)).isEmpty();
  }

  @Test
  void exitStatusAfterACommitDiffersFromThatOfAnUnhandledSigterm() throws Exception {
    Route route = createStream("status");
    createPartition("status");
    Output output = emitOutput(route, "key");
    ChildJvm sink = startSink(route);
    waitForOutput(output);

    sink.stop();

    assertThat(waitForExit(sink)).isZero();
    assertThat(readUncommittedOutputs(route)).isEmpty();
  }

  @Test
  void outputThatWasCommittedWithoutItsCursorIsNotRepeated() throws Exception {
    Route route = createStream("partial");
    createPartition("partial");
    copyOutput(route, "first");
    Output uncommitted = emitOutput(route, "uncommitted");
    Output committed = emitOutput(route, "committed");
    // A delayed commit request leaves a part of a transaction. Other sinks may use the same ids.
    try (var producer = kafka.getClients().createProducer(Map.of());
        OutputTopic own = new OutputTopic(kafka.getClients(), "partial", "partial");
        OutputTopic other = new OutputTopic(kafka.getClients(), "partial", "other")) {
      producer.send(other.createRecord(uncommitted)).get();
      producer.send(own.createRecord(committed)).get();
    }

    copyOutput(route, "last");

    assertThat(readOutputIds("partial")).hasSize(5).containsOnlyOnce(committed.getId());
  }

  @Test
  void restoredOutputThatWasCommittedWithoutItsCursorIsNotRepeated() throws Exception {
    Route route = createStream("restored");
    createPartition("restored");
    copyOutput(route, "first");
    Output output = emitOutput(route, "committed");
    // Sequences start at 1, so the first output has another id, also in the same partition.
    String originalId = Output.formatId(output.partition(), 0);
    Output restored =
        new Output(
            output.partition(),
            output.sequence(),
            output.tenant(),
            output.stream(),
            output.module(),
            output.key(),
            output.generation(),
            output.timeMillis(),
            output.payload(),
            originalId);
    try (var producer = kafka.getClients().createProducer(Map.of());
        OutputTopic topic = new OutputTopic(kafka.getClients(), "restored", "restored")) {
      producer.send(topic.createRecord(restored)).get();
    }

    copyOutput(route, "last");

    assertThat(readOutputIds("restored")).hasSize(3).containsOnlyOnce(originalId);
  }

  @Test
  void acceptedLossDoesNotCoverLaterLossAtTheSameOffset() throws Exception {
    Route route = createStream("twice");
    createPartition("twice");
    copyOutput(route, "first");
    kafka.truncateSegment("twice", 0);
    waitForExit(startSink(route));
    Matcher option = Pattern.compile("--accept-data-loss=\\S+").matcher(getLogText());
    assertThat(option.find()).isTrue();
    copyOutput(route, "second", option.group());
    kafka.truncateSegment("twice", 0);

    checkFailure(startSink(route, option.group()), "Kafka has lost committed outputs");
  }

  @Test
  void abortedRecordAtLostOffsetIsNotTakenForCompaction() throws Exception {
    Route route = createStream("compacted");
    kafka.createTopic(
        new NewTopic("compacted", 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    copyOutput(route, "lost");
    kafka.truncateSegment("compacted", 0);
    try (var producer = kafka.getClients().createProducer(Map.of("transactional.id", "other"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("compacted", new byte[1], new byte[1])).get();
      producer.abortTransaction();
    }

    checkFailure(startSink(route), "Kafka has lost committed outputs");
  }

  @Test
  void sinkThatCannotCommitItsSubscriptionAtSigtermExitsWithError() throws Exception {
    Route route = createStream("outage");
    createPartition("outage");
    copyOutput(route, "key");
    // A new process does not know that the subscription is committed.
    ChildJvm sink = startSink(route);
    waitUntil("the sink has started", () -> getLogText().contains("is writing to topic"));
    cluster.kill(1);
    cluster.kill(2);
    try {
      sink.stop();
      checkFailure(sink, "did not commit its progress");
    } finally {
      cluster.start(1);
      cluster.start(2);
      cluster.waitUntilReady();
    }
  }

  private ChildJvm startSink(Route route, String... options) throws IOException {
    String[] arguments =
        Stream.concat(Stream.of("--stream=" + route), Stream.of(options)).toArray(String[]::new);
    return startConnector("sink", route.tenant(), route.tenant(), arguments);
  }

  /** Runs a sink until it has written a new output of {@code key}. */
  private void copyOutput(Route route, String key, String... options) throws IOException {
    Output output = emitOutput(route, key);
    ChildJvm sink = startSink(route, options);
    waitForOutput(output);
    sink.stop();
    Files.writeString(getLogFile(), "");
  }

  private void waitForOutput(Output output) throws IOException {
    waitUntil(
        "the output is written", () -> readOutputIds(output.tenant()).contains(output.getId()));
  }

  private static Output emitOutput(Route route, String key) {
    try (var producer = client.createProducer()) {
      assertThat(producer.createSource(findStreamId(route)).send(key, new byte[0]))
          .succeedsWithin(TestKafka.TIMEOUT);
    }
    return readUncommittedOutputs(route).stream()
        .filter(output -> output.key().equals(key))
        .findAny()
        .orElseThrow();
  }

  private static int findStreamId(Route route) {
    return client.findStream(route.tenant(), route.stream()).id();
  }
}
