package dev.pawl.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.Row;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Replays its inputs in a normal run, and searches for new ones when JAZZER_FUZZ=1. */
class RunFuzzTest {
  @TempDir static Path directory;

  /**
   * The fuzzer cannot guess checksums, so it chooses blocks and changes to the index before them.
   */
  @FuzzTest(maxDuration = "2m")
  void returnsRowsOrReportsDamage(FuzzedDataProvider data) throws IOException {
    List<Run.Descriptor> descriptors = List.of(writeRun(1, data), writeRun(2, data));
    try (TestRunFiles files = new TestRunFiles(directory)) {
      List<Run> runs = new ArrayList<>();
      for (Run.Descriptor descriptor : descriptors) {
        runs.add(Run.open(files.getFiles(), descriptor));
      }
      List<KeyValue> rows =
          QueryView.runQuery(runs, view -> view.scan(Bytes.EMPTY, null, Integer.MAX_VALUE));
      QueryView.runQuery(runs, view -> rows.stream().map(row -> view.get(row.key())).toList());
      assertThat(rows.stream().mapToLong(row -> 2L + row.key().length + row.value().length).sum())
          .isLessThanOrEqualTo(descriptors.stream().mapToLong(Run.Descriptor::dataBytes).sum());
    } catch (DamagedDataException damage) {
      assertThat(damage).hasMessageContaining(".run");
    }
  }

  private static Run.Descriptor writeRun(int fileNumber, FuzzedDataProvider data)
      throws IOException {
    WireWriter file = new WireWriter();
    RunIndex.Builder index = new RunIndex.Builder();
    for (int count = data.consumeInt(0, 4); count > 0; count--) {
      byte[] block = data.consumeBytes(data.consumeInt(0, 40));
      Row lastRow = Row.ofKey(data.consumeBytes(2));
      file.writeRaw(block, 0, block.length);
      index.addKey(lastRow);
      index.addBlock(block.length, Checksums.compute(block, 0, block.length), lastRow);
    }
    index.addDeletedRange(new KeyRange(data.consumeBytes(1), data.consumeBytes(1)));
    int dataBytes = file.getSize();
    index.encode(file);
    for (int count = data.consumeInt(0, 4); count > 0; count--) {
      file.getArray()[data.consumeInt(dataBytes, file.getSize() - 1)] = data.consumeByte();
    }
    int indexBytes = file.getSize() - dataBytes;
    Files.write(
        directory.resolve("00000000000" + fileNumber + ".run"),
        Arrays.copyOf(file.getArray(), (int) RunWriter.alignUp(file.getSize())));
    int indexChecksum = Checksums.compute(file.getArray(), dataBytes, indexBytes);
    return new Run.Descriptor(fileNumber, dataBytes, indexBytes, indexChecksum, 0);
  }
}
