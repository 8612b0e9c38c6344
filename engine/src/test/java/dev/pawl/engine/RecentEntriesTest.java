package dev.pawl.engine;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static dev.pawl.protocol.PartitionRequest.STORED_CURSOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.metrics.Counter;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.OutputActivity;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Outputs that are in blocks of memory, and their way into the store. */
class RecentEntriesTest {
  private record ExpectedOutput(long sequence, int streamId, String key, String payload) {
    String format() {
      return sequence + " " + key + " " + payload;
    }
  }

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Property(tries = 15, seed = "1")
  void outputsEqualModelThroughCommitsErasuresAndUnfinishedFlushes(@ForAll long seed) {
    Random random = new Random(seed);
    PartitionFixture partition = new PartitionFixture(1 << 20);
    partition.isFlushEnabled = false;
    List<ExpectedOutput> model = new ArrayList<>();
    WriteBatch flush = null;
    for (int step = 0; step < 150; step++) {
      int streamId = 1 + random.nextInt(2);
      String key = "k" + random.nextInt(4);
      long cursor = model.isEmpty() ? 0 : model.get(random.nextInt(model.size())).sequence();
      switch (random.nextInt(12)) {
        case 0 -> {
          if (flush == null) {
            flush = partition.beginFlush();
          } else {
            partition.finishFlush(flush);
            flush = null;
          }
        }
        case 1 -> {
          if (flush == null && random.nextBoolean()) {
            partition.restart();
          }
        }
        case 2, 3 -> {
          partition.call(new CommitCursor(streamId, "default", cursor));
          model.removeIf(output -> output.streamId() == streamId && output.sequence() <= cursor);
        }
        case 4 -> {
          partition.call(new EraseKey(streamId, key));
          partition.runFor(1_000);
          model.removeIf(output -> output.streamId() == streamId && output.key().equals(key));
        }
        case 5 -> {
          partition.send(streamId, key, "trap no");
          OutputActivity activity = partition.call(new WatchOutputs(cursor, 0));
          assertThat(activity.coversAllStreams() ? List.of(1, 2) : activity.streamIds())
              .containsAll(
                  model.stream()
                      .filter(output -> output.sequence() > cursor)
                      .map(ExpectedOutput::streamId)
                      .toList());
        }
        default -> emitRandomOutputs(partition, random, streamId, key, model);
      }
      for (int scope : List.of(ALL_STREAMS, streamId)) {
        assertThat(readAll(partition, scope))
            .isEqualTo(
                model.stream()
                    .filter(output -> scope == ALL_STREAMS || output.streamId() == scope)
                    .map(ExpectedOutput::format)
                    .toList());
      }
    }
    if (flush != null) {
      partition.finishFlush(flush);
    }
    commitAll(partition, 1);
    commitAll(partition, 2);
    assertThat(partition.call(new GetUsage(ALL_STREAMS)).streams())
        .extracting(StreamUsage::backlogBytes)
        .containsOnly(0L);
    partition.flush();
    assertThat(partition.replica.rows.keySet()).noneMatch(key -> key[0] == 'o');
    assertThat(getUnflushedBytes(partition)).isZero();
  }

  private static void emitRandomOutputs(
      PartitionFixture partition,
      Random random,
      int streamId,
      String key,
      List<ExpectedOutput> model) {
    long sequence = getLastSequence(partition);
    StringBuilder script = new StringBuilder();
    for (int count = 1 + random.nextInt(100); count > 0; count--) {
      int maxPadding = random.nextInt(100) == 0 ? 3_000 : 20;
      String payload = ++sequence + "x".repeat(random.nextInt(maxPadding));
      script.append("emit ").append(payload).append(';');
      model.add(new ExpectedOutput(sequence, streamId, key, payload));
    }
    // Keeps the tenant within its fuel quota.
    partition.advanceMillis(5);
    assertThat(partition.send(streamId, key, script.toString())).isEqualTo("APPLIED");
  }

  /** The two streams' outputs are interleaved, and together exceed the budget of 4 MiB. */
  @Example
  void consumedOutputsNeedNoFlushBesideAStreamThatIsNotConsumed() {
    long initialBytes = fixture.replica.writtenBytes;
    for (int round = 0; round < 4; round++) {
      for (int index = 0; index < 280; index++) {
        fixture.advanceMillis(5);
        assertThat(fixture.send(1, "k", "emit x;".repeat(100))).isEqualTo("APPLIED");
        assertThat(fixture.send(2, "k", "emit y")).isEqualTo("APPLIED");
      }
      commitAll(fixture, 1);
    }

    assertThat(fixture.replica.writtenBytes).isEqualTo(initialBytes);
    assertThat(readAll(fixture, ALL_STREAMS)).hasSize(4 * 280);
  }

  @Example
  void outputsAreChargedUntilTheyAreCommittedOrStored() {
    fixture.isFlushEnabled = false;
    for (int index = 0; index < 100; index++) {
      fixture.advanceMillis(5);
      fixture.send(1, "k", "zeros 1000");
    }
    assertThat(getUnflushedBytes(fixture)).isBetween(100_000L, 200_000L);
    commitAll(fixture, 1);
    assertThat(getUnflushedBytes(fixture)).isZero();

    fixture.send(1, "k", "zeros 1000");
    WriteBatch flush = fixture.beginFlush();
    assertThat(getUnflushedBytes(fixture)).isGreaterThan(1_000);
    fixture.finishFlush(flush);
    assertThat(getUnflushedBytes(fixture)).isZero();
  }

  /** The queues have 4 MiB of their own, and may borrow a quarter of the instances' 32 MiB. */
  @Example
  void outputsBorrowUnusedMemoryOfInstancesUpToAQuarter() {
    PartitionFixture partition =
        new PartitionFixture(
            () -> new EngineConfig(32 << 20, 4 << 20, 1, new EngineConfig(32 << 20).memory()));
    partition.isFlushEnabled = false;
    int outputCount = 0;
    for (; !partition.replica.isFlushRequested; outputCount++) {
      partition.advanceMillis(100);
      assertThat(partition.send(1, "k", "zeros 32000")).isEqualTo("APPLIED");
    }

    assertThat(outputCount * 32_000).isBetween(11 << 20, 12 << 20);
    Counter instanceBytes = partition.engine.getMetrics().getInstanceMemoryBytes();
    assertThat(instanceBytes.get()).isGreaterThanOrEqualTo(8 << 20);
    partition.flush();
    assertThat(getUnflushedBytes(partition)).isZero();
    assertThat(instanceBytes.get()).isLessThan(1 << 20);
  }

  private static long getUnflushedBytes(PartitionFixture partition) {
    partition.advanceMillis(2_000);
    return partition.engine.getMetrics().getUnflushedBytes().get();
  }

  private static void commitAll(PartitionFixture partition, int streamId) {
    partition.call(new CommitCursor(streamId, "default", getLastSequence(partition)));
  }

  private static long getLastSequence(PartitionFixture partition) {
    return partition.call(new WatchOutputs(STORED_CURSOR, 0)).nextCursor();
  }

  private static List<String> readAll(PartitionFixture partition, int streamId) {
    OutputPage page = partition.call(new ReadOutputs(streamId, null, STORED_CURSOR, 0));
    List<Output> outputs = new ArrayList<>(page.outputs());
    while (page.nextCursor() < page.lastSequence()) {
      page =
          partition.call(
              new ReadOutputs(streamId, null, page.nextCursor(), 0, page.checkedPosition()));
      outputs.addAll(page.outputs());
    }
    return outputs.stream()
        .map(it -> it.sequence() + " " + it.key() + " " + new String(it.payload(), UTF_8))
        .toList();
  }
}
