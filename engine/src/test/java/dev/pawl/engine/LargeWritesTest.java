package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.Limits;
import dev.pawl.storage.WriteBatch;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeWritesTest {
  private static final int WAL_ENTRY_LIMIT_BYTES = 64 << 20;

  @Test
  void requestsOfOneTurnAreSplitIntoBoundedEntries() {
    PartitionFixture fixture = new PartitionFixture(1 << 20);
    for (int epoch = 1; epoch <= 50_000; epoch++) {
      fixture.submitCall(new OpenSource(1, Sources.getNamedId("source"), (1L << 56) + epoch, null));
    }
    fixture.runTurns(1);

    assertThat(fixture.replica.log.stream().mapToInt(entry -> entry.length).sum())
        .isGreaterThan(900_000);
    assertThat(fixture.replica.log.stream().map(entry -> entry.length))
        .allMatch(sizeBytes -> sizeBytes < 257 << 10);
  }

  @Test
  void largestMessageFitsInOneEntryOfTheWal() {
    PartitionFixture fixture = new PartitionFixture(1 << 30);
    for (int count = 1; count < Limits.MAX_MODULES_PER_STREAM; count++) {
      String name = "m" + count;
      fixture.changeCatalog(catalog -> catalog.addModule(1, name));
    }
    String output = "; zeros " + Limits.MAX_OUTPUT_BYTES;
    String script = "append " + "x".repeat(Limits.MAX_STATE_BYTES) + output + output + "; log ";

    String outcome =
        fixture.send(1, "k", script + "x".repeat(Limits.MAX_PAYLOAD_BYTES - script.length()));

    assertThat(outcome).isEqualTo("APPLIED");
    assertThat(fixture.replica.log.getLast().length)
        .isBetween(
            Limits.MAX_MODULES_PER_STREAM * Limits.MAX_OUTPUT_BYTES_PER_CALLBACK,
            WAL_ENTRY_LIMIT_BYTES);
  }

  @Test
  void messageWhoseOutputsExceedASmallNodesLimitIsRefusedWithoutEffect() {
    NodeMemory.Capacities capacities =
        new NodeMemory.Capacities(1 << 30, 1 << 30, 1 << 30, 1 << 30, 1 << 30, 1, 4 << 20, 0);
    PartitionFixture fixture =
        new PartitionFixture(
            () -> new EngineConfig(1 << 30, 1 << 30, 1, new NodeMemory(capacities, () -> 0)));
    for (String name : List.of("m1", "m2", "m3")) {
      fixture.changeCatalog(catalog -> catalog.addModule(1, name));
    }
    String output = "; zeros " + Limits.MAX_OUTPUT_BYTES;

    assertThat(fixture.send(1, "k", "append a" + output + output))
        .startsWith("QUOTA_EXCEEDED")
        .contains("memory-mib");
    // The last module starts below the limit. This message needs the permit that the first held.
    assertThat(fixture.send(1, "k", "append b" + output)).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("b");
  }

  @Test
  void flushEndsAfterItsBatchHasPassedTwoGibibytes() throws ReflectiveOperationException {
    PartitionFixture fixture = new PartitionFixture(1 << 20);
    for (int index = 0; index < 100; index++) {
      fixture.send(1, "k" + index, "append a");
    }
    WriteBatch batch = fixture.beginFlush();
    // Real rows of that size would not fit in the test's heap.
    Field sizeBytes = batch.getBuffer().getClass().getDeclaredField("sizeBytes");
    sizeBytes.setAccessible(true);
    sizeBytes.setLong(batch.getBuffer(), Integer.MAX_VALUE - 100L);

    boolean isComplete = false;
    for (int sliceCount = 0; sliceCount < 100 && !isComplete; sliceCount++) {
      isComplete = fixture.partition.continueCollecting();
    }

    assertThat(isComplete).isTrue();
    fixture.finishFlush(batch);
    fixture.restart();
    assertThat(fixture.getUsage().instanceCount()).isEqualTo(100);
    assertThat(fixture.getState("k99")).isEqualTo("a");
  }
}
