package dev.pawl.storage;

import static dev.pawl.storage.TestNode.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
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

  @Test
  void runsThatLaterFlushesOverwriteAreHardlyCopied() {
    Random random = new Random(1);
    long flushedBytes = 0;
    long beforeBytes = 0;
    for (int round = 0; round < 40; round++) {
      if (round == 10) {
        flushedBytes = 0;
        beforeBytes = getWrittenBytes();
      }
      flushedBytes += writeRows(IntStream.range(0, 4_000).filter(_ -> random.nextBoolean()));
    }
    assertThat(getWrittenBytes() - beforeBytes).isLessThan(flushedBytes * 105 / 100);
  }

  private void writeRows(int rowCount) {
    writeRows(IntStream.range(0, rowCount));
  }

  private long writeRows(IntStream indexes) {
    WriteBatch batch = new WriteBatch();
    indexes.forEach(index -> batch.put(encodeText("key" + index), new byte[ROW_BYTES]));
    long sizeBytes = batch.getSizeBytes();
    node.writeDurably(1, batch);
    node.runFor(Duration.ofSeconds(2));
    return sizeBytes;
  }

  private long getWrittenBytes() {
    return node.getDisk().getStorage().getMetrics().storeWrittenBytes();
  }
}
