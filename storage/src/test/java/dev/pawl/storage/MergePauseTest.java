package dev.pawl.storage;

import static dev.pawl.storage.TestNode.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MergePauseTest {
  private static final int ROW_BYTES = 1_000;

  private final SimulatedNode node = new SimulatedNode(1);

  @Test
  void garbageWaitsAfterALargeMergeAndIsThenMergedWithoutAFurtherWrite() {
    writeRows(8_000);
    writeRows(6_000);
    assertThat(getWrittenBytes()).as("two flushes and a merge").isGreaterThan(16_000_000);

    long beforeBytes = getWrittenBytes();
    writeRows(5_000);
    long pausedBytes = getWrittenBytes();
    assertThat(pausedBytes - beforeBytes).as("one flush").isLessThan(5_500_000);

    node.runFor(Duration.ofSeconds(15));
    assertThat(getWrittenBytes() - pausedBytes).as("a merge").isGreaterThan(1_000_000);
  }

  private void writeRows(int rowCount) {
    WriteBatch batch = new WriteBatch();
    for (int index = 0; index < rowCount; index++) {
      batch.put(encodeText("key" + index), new byte[ROW_BYTES]);
    }
    node.writeDurably(1, batch);
    node.runFor(Duration.ofSeconds(2));
  }

  private long getWrittenBytes() {
    return node.getDisk().getStorage().getMetrics().storeWrittenBytes();
  }
}
