package dev.pawl.storage.wal;

import static dev.pawl.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.SegmentScanner;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;

/** Replays its inputs in a normal run, and searches for new ones when JAZZER_FUZZ=1. */
@Tag("slow")
class SegmentScannerFuzzTest {
  private static final int MAX_RECORD_COUNT = 8;

  /** The fuzzer cannot guess checksums, so it chooses record bodies, then changes to the file. */
  @FuzzTest(maxDuration = "2m")
  void returnsUsableIndexOrReportsDamage(FuzzedDataProvider data) throws IOException {
    SegmentImage image = new SegmentImage(9, new byte[16 * SegmentFormat.BLOCK_BYTES]);
    image.addRecord(new WalRecord.Append(1, createEntry(1, 1, 10)));
    for (int count = data.consumeInt(0, MAX_RECORD_COUNT); count > 0; count--) {
      image.addRawRecord(data.consumeBytes(data.consumeInt(0, 200)));
      if (data.consumeBoolean()) {
        image.commit();
      }
    }
    image.commit();
    byte[] bytes = image.copyBytes();
    bytes = Arrays.copyOf(bytes, bytes.length - data.consumeInt(0, bytes.length));
    while (data.remainingBytes() > 0 && bytes.length > 0) {
      bytes[data.consumeInt(0, bytes.length - 1)] = data.consumeByte();
    }

    WalIndex index;
    try {
      index = SegmentScanner.scan(bytes, Path.of("9.wal")).index();
    } catch (DamagedDataException | UnsupportedFormatException refusal) {
      assertThat(refusal).hasMessageContaining("9.wal");
      return;
    }
    for (GroupIndex group : index.getGroups()) {
      LogState state = group.copy().getState();
      assertThat(state.getBaseIndex()).isBetween(0L, state.getLastIndex());
      if (state.getLastIndex() > state.getBaseIndex()) {
        assertThat(state.getOrdinal(state.getLastIndex())).isBetween(1L, state.getLastOrdinal());
      }
    }
  }
}
