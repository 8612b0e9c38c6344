package dev.pawl.engine;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static dev.pawl.protocol.PartitionRequest.STORED_CURSOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.WriteBatch;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;

/** Outputs, dead letters and timers that are mostly in the store. */
@Tag("slow")
class StoredQueuesTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Property(tries = 40, seed = "1")
  void outputsAndDeadLettersEqualModelThroughFlushesAndRestarts(@ForAll long seed) {
    Random random = new Random(seed);
    PartitionFixture partition = new PartitionFixture(1 << 20);
    partition.isFlushEnabled = false;
    TreeMap<Long, Integer> streamIdsBySequence = new TreeMap<>();
    List<Long> deadLetters = new ArrayList<>();
    long lastSequence = 0;
    WriteBatch flush = null;
    for (int step = 0; step < 200; step++) {
      int streamId = 1 + random.nextInt(2);
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          if (flush == null) {
            flush = partition.beginFlush();
          } else {
            partition.finishFlush(flush);
            flush = null;
          }
        }
        case 2 -> {
          if (flush == null) {
            partition.restart();
            lastSequence = getLastSequence(partition);
          }
        }
        case 3 -> {
          List<Long> sequences = List.copyOf(streamIdsBySequence.keySet());
          long cursor = sequences.isEmpty() ? 0 : sequences.get(random.nextInt(sequences.size()));
          partition.call(new CommitCursor(streamId, "default", cursor));
          streamIdsBySequence.headMap(cursor, true).values().removeIf(id -> id == streamId);
        }
        case 4 -> {
          if (!deadLetters.isEmpty()) {
            long sequence = deadLetters.remove(random.nextInt(deadLetters.size()));
            partition.call(new ResubmitDeadLetter(1, sequence, true));
          }
        }
        case 5, 6 -> {
          partition.send(1, "k", "trap no");
          deadLetters.add(++lastSequence);
        }
        default -> {
          int count = 1 + random.nextInt(60);
          // Keeps the tenant within its fuel quota.
          partition.advanceMillis(5);
          assertThat(partition.send(streamId, "k", "emit x;".repeat(count))).isEqualTo("APPLIED");
          for (; count > 0; count--) {
            streamIdsBySequence.put(++lastSequence, streamId);
          }
        }
      }
      assertThat(getSequences(readAll(partition, ALL_STREAMS)))
          .isEqualTo(List.copyOf(streamIdsBySequence.keySet()));
      assertThat(getSequences(readAll(partition, streamId)))
          .isEqualTo(
              streamIdsBySequence.keySet().stream()
                  .filter(sequence -> streamIdsBySequence.get(sequence) == streamId)
                  .toList());
      assertThat(partition.listDeadLetters().stream().map(DeadLetter::sequence).toList())
          .isEqualTo(deadLetters);
    }
    if (flush != null) {
      partition.finishFlush(flush);
    }
    removeEverything(partition);
  }

  @Property(tries = 20, seed = "1")
  void timersFireOnceInOrderThroughFlushesAndRestarts(@ForAll long seed) {
    Random random = new Random(seed);
    PartitionFixture partition = new PartitionFixture(random.nextInt(2) << 20);
    TreeMap<Long, String> keysByDeadline = new TreeMap<>();
    List<String> expectedKeys = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      String key = "k" + random.nextInt(300);
      long delayMillis = 1L + random.nextInt(20_000);
      switch (random.nextInt(40)) {
        case 0, 1 -> partition.flush();
        case 2 -> {
          partition.send(1, "last", "cancel 1");
          partition.restart();
        }
        case 3 -> {
          // A new leader holds timers for a second.
          partition.advanceMillis(1_000 + delayMillis / 10);
          partition.runTurns(400);
          expectedKeys.addAll(keysByDeadline.headMap(partition.epochMillis, true).values());
          keysByDeadline.headMap(partition.epochMillis, true).clear();
        }
        default -> {
          // A timer that is postponed keeps its wake-up, and so its turn, so none is.
          if (!keysByDeadline.containsKey(partition.epochMillis + delayMillis)) {
            partition.send(1, key, "cancel 1");
            partition.send(1, key, "timer 1 " + delayMillis);
            keysByDeadline.values().remove(key);
            keysByDeadline.put(partition.epochMillis + delayMillis, key);
          }
        }
      }
    }

    assertThat(readAll(partition, 1)).extracting(Output::key).isEqualTo(expectedKeys);
    assertThat(partition.getUsage().timerCount()).isEqualTo(keysByDeadline.size());
  }

  @Example
  void restartReadsNeitherTheBacklogNorAllWakeups() {
    for (int index = 0; index < 2_000; index++) {
      fixture.send(1, "k" + index, "emit x; emit y; timer 1 60000");
    }
    fixture.flush();
    fixture.replica.scannedKeys.clear();
    fixture.restart();
    fixture.runTurns(10);

    assertThat(fixture.replica.scannedKeys).filteredOn(key -> key[0] != 'i').hasSizeLessThan(50);
    assertThat(readAll(fixture, 1)).hasSize(4_000);
  }

  @Example
  void removedStreamLeavesNoRowsAlthoughItsDeletionIsInterrupted() {
    fixture.flush();
    // The tenant's totals and the partition's notes of removals outlive the stream, in a row each.
    int rowCount = countRows(fixture) + 2;
    for (int index = 0; index < 100; index++) {
      fixture.send(1, "k" + index, "timer 1 60000;" + "emit x;".repeat(50));
      fixture.send(1, "k", "trap no");
    }
    fixture.flush();
    fixture.changeCatalog(catalog -> catalog.removeStream(1));
    fixture.submitCall(new GetUsage(ALL_STREAMS));
    fixture.flush();
    assertThat(countRows(fixture)).isGreaterThan(rowCount);

    fixture.restart();
    assertThat(readAll(fixture, ALL_STREAMS)).isEmpty();
    assertThat(countRows(fixture)).isEqualTo(rowCount);
  }

  @Example
  void followerThatAwaitsAFlushLearnsOfARemovalFromTheCatalog() {
    PartitionFixture follower = new PartitionFixture(1 << 20);
    follower.isFlushEnabled = false;
    String outcome = "APPLIED";
    while (outcome.equals("APPLIED")) {
      follower.advanceMillis(5);
      outcome = follower.send(1, "k", "emit x;".repeat(100));
    }
    assertThat(outcome).isEqualTo("PENDING");
    follower.partition.onLeadershipLost();
    follower.advanceMillis(3_000);
    assertThat(follower.replica.isDeletionExpected).isFalse();

    follower.changeCatalog(catalog -> catalog.removeStream(1));
    follower.advanceMillis(3_000);

    assertThat(follower.replica.isDeletionExpected).isTrue();
  }

  @Example
  void partitionsOfALoopShareOneBoundOnUnflushedDeletions() {
    int outputCount = 20_000;
    // Consecutive outputs of one stream would be deleted as one range.
    for (int count = 0; count < 2 * outputCount; count++) {
      fixture.pauseMillis(1);
      assertThat(fixture.send(1 + count % 2, "k", "emit x")).isEqualTo("APPLIED");
    }
    fixture.call(new CommitCursor(2, "default", getLastSequence(fixture)));
    fixture.flush();
    fixture.changeCatalog(catalog -> catalog.removeStream(1));
    fixture.submitCall(new GetUsage(ALL_STREAMS));
    fixture.flush();

    Map<FakeReplica, StateMachine> partitionsByReplica = new LinkedHashMap<>();
    for (int id = 2; id < 12; id++) {
      FakeReplica replica = new FakeReplica();
      replica.rows.putAll(fixture.replica.rows);
      partitionsByReplica.put(replica, fixture.engine.create(id, replica));
    }
    partitionsByReplica.keySet().forEach(FakeReplica::runStoreCallbacks);

    int loadedCount =
        partitionsByReplica.keySet().stream().mapToInt(replica -> replica.scannedKeys.size()).sum();
    assertThat(loadedCount).isLessThan(4 * outputCount);
    partitionsByReplica.forEach(
        (replica, partition) -> {
          while (replica.isFlushRequested) {
            replica.write(partition, replica.collect(partition));
          }
          assertThat(replica.rows.keySet()).noneMatch(key -> "rbo".indexOf(key[0]) >= 0);
        });
  }

  /**
   * Release 0.1.0 stored outputs 1 to 40 with a timer each, dead letters 41 to 60, output 61 of
   * stream 2, and a commit of 5. Only its log has a commit of 30, the removal of dead letter 60 and
   * output 62.
   */
  @Property
  void format1RowsAndLogAreReadWhole(@ForAll boolean isFlushedBeforeLog) throws IOException {
    PartitionFixture partition = new PartitionFixture(1 << 20);
    List<byte[]> entries = new ArrayList<>();
    try (InputStream dump = getClass().getResourceAsStream("/format-1-queues.txt")) {
      for (String line : new String(dump.readAllBytes(), UTF_8).lines().toList()) {
        String[] fields = line.split(" ", -1);
        byte[] bytes = HexFormat.of().parseHex(fields[1]);
        if (fields[0].equals("row")) {
          partition.replica.put(bytes, HexFormat.of().parseHex(fields[2]));
        } else {
          entries.add(bytes);
        }
      }
    }
    partition.replica.log.clear();
    if (isFlushedBeforeLog) {
      partition.partition = partition.engine.create(1, partition.replica);
      partition.replica.runStoreCallbacks();
      partition.flush();
    }
    partition.replica.log.addAll(entries);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      partition.restart();
      assertThat(getSequences(readAll(partition, ALL_STREAMS)))
          .containsExactly(31L, 32L, 33L, 34L, 35L, 36L, 37L, 38L, 39L, 40L, 61L, 62L);
      assertThat(partition.readOutputs()).hasSize(11).startsWith("o30").endsWith("o39", "late");
      assertThat(partition.getError(new ReadOutputs(1, null, 29, 0)))
          .isEqualTo(ErrorCode.CURSOR_EXPIRED);
      assertThat(partition.listDeadLetters())
          .extracting(DeadLetter::getId)
          .isEqualTo(IntStream.range(41, 60).mapToObj(sequence -> "1-" + sequence).toList());
      partition.flush();
    }
    partition.advanceMillis(61_000);
    partition.runTurns(20);
    assertThat(partition.readOutputs().subList(11, 51))
        .isEqualTo(IntStream.range(0, 40).mapToObj(id -> "timer" + id).toList());
    removeEverything(partition);
  }

  private static void removeEverything(PartitionFixture partition) {
    long lastSequence = getLastSequence(partition);
    partition.call(new CommitCursor(1, "default", lastSequence));
    partition.call(new CommitCursor(2, "default", lastSequence));
    for (DeadLetter letter : partition.listDeadLetters()) {
      partition.call(new ResubmitDeadLetter(1, letter.sequence(), true));
    }
    for (StreamUsage usage : partition.call(new GetUsage(ALL_STREAMS)).streams()) {
      assertThat(List.of(usage.backlogBytes(), usage.deadLetterCount())).containsOnly(0L);
    }
    partition.flush();
    assertThat(partition.replica.rows.keySet()).noneMatch(key -> "rbodw".indexOf(key[0]) >= 0);
  }

  private static long getLastSequence(PartitionFixture partition) {
    return partition.call(new ReadOutputs(1, null, STORED_CURSOR, 0)).lastSequence();
  }

  private static int countRows(PartitionFixture partition) {
    return (int) partition.replica.rows.values().stream().filter(row -> row.length > 0).count();
  }

  private static List<Output> readAll(PartitionFixture partition, int streamId) {
    OutputPage page = partition.call(new ReadOutputs(streamId, null, STORED_CURSOR, 0));
    List<Output> outputs = new ArrayList<>(page.outputs());
    while (page.nextCursor() < page.lastSequence()) {
      page =
          partition.call(
              new ReadOutputs(streamId, null, page.nextCursor(), 0, page.checkedPosition()));
      outputs.addAll(page.outputs());
    }
    return outputs;
  }

  private static List<Long> getSequences(List<Output> outputs) {
    return outputs.stream().map(Output::sequence).toList();
  }
}
