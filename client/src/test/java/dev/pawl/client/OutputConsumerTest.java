package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class OutputConsumerTest extends FakeClusterTestBase {
  private static final ConsumerOptions TO_END = ConsumerOptions.of(1).withStopAtEnd(true);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void followsThroughFaultsWithoutRepeatingOrReordering(long seed) throws IOException {
    restartCluster(seed);
    cluster.faultProbability = 0.05;
    List<Output> received = new ArrayList<>();
    try (OutputConsumer consumer = client.createConsumer(ConsumerOptions.of(1))) {
      sendMessages(3000);
      while (received.size() < 3000) {
        received.addAll(consumer.poll(POLL_TIMEOUT));
      }
      assertThat(consumer.poll(POLL_TIMEOUT)).isEmpty();
    }

    received.sort(Comparator.comparingInt(Output::partition));
    assertThat(getIds(received)).isEqualTo(getIds(cluster.getOutputs()));
  }

  @Test
  void refusesACursorThatStandsForTheCommitsOfADeletedSubscription() {
    sendMessages(200);
    Partitioner partitioner = client.getRouting().partitioner();
    long[] sequences = new long[FakeCluster.PARTITION_COUNT];
    sequences[0] = PartitionRequest.STORED_CURSOR;
    int deletedId = 2;
    ConsumerOptions options =
        TO_END.withCursor(
            new Cursor(
                Cursor.computeScope(partitioner, 1),
                Cursor.computeSubscriptionTag(deletedId, "alerts"),
                Shard.ALL,
                sequences.length,
                Shard.ALL.listPartitions(sequences.length),
                sequences,
                new long[sequences.length]));

    assertFails(
        () -> readAll(client.createConsumer(options.withSubscription("alerts"))),
        ErrorCode.NOT_FOUND);
    assertFails(() -> client.createConsumer(options), ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void cursorWithAPartitionThatTheClusterHasLostIsExpired() {
    int formerCount = client.getRouting().getPartitionCount() + 1;
    Cursor cursor =
        new Cursor(
            Cursor.computeScope(client.getRouting().partitioner(), PartitionRequest.ALL_STREAMS),
            Cursor.computeSubscriptionTag(1, "alerts"),
            Shard.ALL,
            formerCount,
            Shard.ALL.listPartitions(formerCount),
            new long[formerCount],
            new long[formerCount]);
    ConsumerOptions options =
        ConsumerOptions.of(PartitionRequest.ALL_STREAMS)
            .withSubscription("alerts")
            .withCursor(cursor);

    assertFails(() -> client.createConsumer(options), ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void resumesFromTheEncodedCursorOfAnyOutput() {
    sendMessages(1000);
    List<Output> received = new ArrayList<>();
    Cursor cursor;
    try (OutputConsumer consumer = client.createConsumer(TO_END)) {
      cursor = consumer.getCursor();
      for (Output output : readAll(consumer).subList(0, 333)) {
        received.add(output);
        cursor = cursor.advance(output);
      }
    }

    assertThat(cursor.encode()).matches("[A-Za-z0-9_-]+");
    received.addAll(
        readAll(client.createConsumer(TO_END.withCursor(Cursor.parse(cursor.encode())))));
    assertThat(getIds(received)).containsExactlyInAnyOrderElementsOf(getIds(cluster.getOutputs()));
  }

  @Test
  void resumesFromTheCommittedCursor() {
    ConsumerOptions options = TO_END.withSubscription("alerts");
    sendMessages(200);
    OutputConsumer consumer = client.createConsumer(options);
    assertThat(readAll(consumer)).hasSize(200);
    consumer.commit();
    sendMessages(30);

    assertThat(readAll(client.createConsumer(options))).hasSize(30);
  }

  @Test
  void cursorFromBeforeTheFirstPollDoesNotMoveWithALaterCommit() {
    ConsumerOptions options = TO_END.withSubscription("alerts");
    sendMessages(200);
    OutputConsumer consumer = client.createConsumer(options);
    Cursor start = consumer.getCursor();
    readAll(consumer);
    consumer.commit();

    assertThat(readAll(client.createConsumer(options.withCursor(start)))).hasSize(200);
  }

  @Test
  void unavailablePartitionDelaysNoOutputAndTheCursorSkipsNoneOfItsOwn() {
    sendMessages(200);
    long unreadableCount =
        cluster.getOutputs().stream().filter(output -> output.partition() == 1).count();
    cluster.unreadablePartitions.add(1);
    Cursor cursor;
    try (OutputConsumer consumer =
        client.createConsumer(ConsumerOptions.of(1).withSubscription("alerts"))) {
      for (int count = 0; count < 200 - unreadableCount; ) {
        count += consumer.poll(POLL_TIMEOUT).size();
      }
      cursor = consumer.getCursor();
    }
    cluster.unreadablePartitions.clear();
    ConsumerOptions options = TO_END.withSubscription("alerts");
    OutputConsumer other = client.createConsumer(options);
    readAll(other);
    other.commit();

    assertThat(readAll(client.createConsumer(options.withCursor(cursor))))
        .hasSize((int) unreadableCount)
        .allMatch(output -> output.partition() == 1);
  }

  @Test
  void unavailablePartitionDelaysNoOutputAndResumesAtTheCommittedCursor() {
    ConsumerOptions options = TO_END.withSubscription("alerts");
    sendMessages(200);
    OutputConsumer earlier = client.createConsumer(options);
    long unreadableCount =
        readAll(earlier).stream().filter(output -> output.partition() == 1).count();
    earlier.commit();
    sendMessages(200);
    cluster.unreadablePartitions.add(1);
    Cursor cursor;
    try (OutputConsumer consumer =
        client.createConsumer(ConsumerOptions.of(1).withSubscription("alerts"))) {
      for (int count = 0; count < 200 - unreadableCount; ) {
        count += consumer.poll(POLL_TIMEOUT).size();
      }
      cursor = Cursor.parse(consumer.getCursorFromCommitted().encode());
    }
    cluster.unreadablePartitions.clear();

    assertThat(readAll(client.createConsumer(options.withCursor(cursor))))
        .hasSize((int) unreadableCount)
        .allMatch(output -> output.partition() == 1);
  }

  @Test
  void resumesFromACursorOfRelease010UnlessItIsFromAnotherCluster() {
    sendMessages(200);
    // Its sequences are 3, 0, the stored cursor, 10, 1 and 2.
    Cursor cursor = Cursor.parse("AfnDp3EEAQALAgM");

    assertThat(readAll(client.createConsumer(TO_END.withCursor(cursor)))).hasSize(200 - 16);
    assertFails(
        () -> client.createConsumer(TO_END.withCursor(Cursor.parse("AampgpsHBAEACwID"))),
        ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void cursorTextKeepsCheckedPositionsAndIsRefusedIfCutShort() {
    Cursor cursor =
        new Cursor(
            7,
            8,
            Shard.ALL,
            3,
            new int[] {1, 2, 3},
            new long[] {1L << 52, 0, 5},
            new long[] {0, 1L << 52, 9});
    String text = cursor.encode();

    assertThat(Cursor.parse(text)).isEqualTo(cursor);
    assertFails(
        () -> Cursor.parse(text.substring(0, text.length() - 1)), ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void refusesForeignMalformedAndExpiredCursors() {
    Cursor cursor = client.createConsumer(TO_END).getCursor();
    Cursor expired = cursor.advance(new Output(1, 99, "", "", "", "", 0, 0, Bytes.EMPTY));

    assertFails(
        () -> client.createConsumer(ConsumerOptions.of(2).withCursor(cursor)),
        ErrorCode.INVALID_ARGUMENT);
    assertFails(() -> Cursor.parse("not a cursor"), ErrorCode.INVALID_ARGUMENT);
    assertFails(() -> Cursor.parse("AQ"), ErrorCode.INVALID_ARGUMENT);
    assertFails(
        () -> readAll(client.createConsumer(TO_END.withCursor(expired))), ErrorCode.CURSOR_EXPIRED);
  }

  private void sendMessages(int messageCount) {
    try (Producer producer = client.createProducer()) {
      EphemeralSource source = producer.createSource(1);
      for (int index = 0; index < messageCount; index++) {
        source.send(createMessage("key-" + index, index), (tag, status, failure) -> {}, 0);
      }
    }
  }

  private static List<Output> readAll(OutputConsumer consumer) {
    List<Output> outputs = new ArrayList<>();
    while (!consumer.isAtEnd()) {
      outputs.addAll(consumer.poll(POLL_TIMEOUT));
    }
    return outputs;
  }

  private static List<String> getIds(List<Output> outputs) {
    return outputs.stream().map(Output::getId).toList();
  }
}
