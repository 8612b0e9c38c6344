package dev.pawl.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.BatchBuffer;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each merge as soon as the policy chooses it, and bounds the bytes written and kept. */
class MergePolicyTest {
  private static final byte[] VALUE = new byte[200];

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Run> runs = new ArrayList<>();
  private TestRunFiles files;
  private BatchBuffer batch = new BatchBuffer();
  private long flushedBytes;
  private long mergedBytes;

  @BeforeEach
  void createStore() throws IOException {
    files = new TestRunFiles(directory);
  }

  @AfterEach
  void closeFiles() {
    files.close();
  }

  @Test
  void leavesColdRowsAndOverwritingBatchesInPlace() throws IOException {
    writeBatch(IntStream.range(0, 10_000), this::put);
    Run base = runs.getFirst();
    for (int round = 0; round < 60; round++) {
      writeBatch(IntStream.range(0, 2000).filter(key -> random.nextInt(100) < 97), this::put);
      assertThat(getSizeBytes()).isLessThan(base.getSizeBytes() * 8 / 5);
    }
    assertThat(runs.getLast()).isSameAs(base);
    assertThat(mergedBytes).isLessThan(flushedBytes / 10);
  }

  /** Each run becomes garbage within a few batches, so copying its live rows would be wasted. */
  @Test
  void waitsForRunsThatARotationIsOverwriting() throws IOException {
    for (int round = 0; round < 40; round++) {
      writeBatch(
          IntStream.range(round * 4300, (round + 1) * 4300).map(key -> key % 10_000), this::put);
      assertThat(getSizeBytes()).isLessThan(10_000L * VALUE.length * 7 / 4);
    }
    assertThat(mergedBytes).isLessThan(flushedBytes / 50);
  }

  @Test
  void rewritesAppendedRowsFewTimes() throws IOException {
    for (int round = 0; round < 200; round++) {
      writeBatch(IntStream.range(round * 100, round * 100 + 100), this::put);
      assertThat(runs).hasSizeLessThanOrEqualTo(MergePolicy.TARGET_RUN_COUNT);
    }
    assertThat(mergedBytes).isLessThan(3 * flushedBytes);
  }

  @Test
  void leavesLargeRunInPlaceUnderTinyBatches() throws IOException {
    writeBatch(IntStream.range(0, 10_000), this::put);
    Run base = runs.getFirst();
    for (int round = 0; round < 300; round++) {
      writeBatch(random.ints(3, 0, 10_000), this::put);
    }
    assertThat(runs.getLast()).isSameAs(base);
  }

  @Test
  void dropsDeletedRowsAndThenTheirTombstones() throws IOException {
    writeBatch(IntStream.range(0, 20_000), this::put);
    writeBatch(IntStream.range(0, 20_000), key -> batch.delete(createKey(key)));
    assertThat(runs).isEmpty();
  }

  @Test
  void dropsRangeOfLargeRun() throws IOException {
    writeBatch(IntStream.range(0, 10_000), this::put);
    batch.deleteRange(new KeyRange(createKey(2000), createKey(7000)));
    writeBatch(IntStream.empty(), this::put);
    assertThat(getSizeBytes()).isBetween(5000L * VALUE.length, 5500L * VALUE.length);
  }

  /** The damaged block holds only overwritten rows. */
  @Test
  void mergeOfLargeRowsReadsOnlyTheValuesThatItKeeps() throws IOException {
    writeBatch(
        IntStream.range(0, 1000), key -> batch.put(createKey(key), createValue(key), 0, 1000));
    try (RandomAccessFile file = new RandomAccessFile(runs.getFirst().getPath().toFile(), "rw")) {
      file.seek(100_000);
      file.writeLong(-1);
    }

    writeBatch(
        IntStream.range(0, 900), key -> batch.put(createKey(key), createValue(-key), 0, 1000));

    assertThat(mergedBytes).isBetween(100_000L, 110_000L);
    List<KeyValue> rows =
        QueryView.runQuery(runs, view -> view.scan(new byte[0], null, Integer.MAX_VALUE));
    assertThat(rows).hasSize(1000);
    for (int key = 0; key < 1000; key++) {
      assertThat(rows.get(key).value()).isEqualTo(createValue(key < 900 ? -key : key));
    }
  }

  private static byte[] createValue(int number) {
    return ByteBuffer.allocate(1000).putInt(number).array();
  }

  private void put(int key) {
    batch.put(createKey(key), VALUE, 0, VALUE.length);
  }

  private void writeBatch(IntStream keys, IntConsumer change) throws IOException {
    keys.forEach(change);
    try (RunWriter writer = new RunWriter(files.getFiles(), batch.getSizeBytes())) {
      new SortedBatch(batch).writeTo(writer);
      runs.addAll(0, writer.finish());
    }
    flushedBytes += runs.getFirst().getSizeBytes();
    batch = new BatchBuffer();
    for (Optional<Merge> next = chooseMerge(); next.isPresent(); next = chooseMerge()) {
      Merge merge = next.get();
      List<Run> output = merge.writeOutput(files.getFiles(), files.getThreads());
      mergedBytes += output.stream().mapToLong(Run::getSizeBytes).sum();
      merge.getInputs().forEach(Run::release);
      runs.removeAll(merge.getInputs());
      runs.addAll(merge.start(), output);
    }
  }

  private Optional<Merge> chooseMerge() {
    return MergePolicy.chooseMerge(List.copyOf(runs));
  }

  private long getSizeBytes() {
    return runs.stream().mapToLong(Run::getSizeBytes).sum();
  }

  private static byte[] createKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
