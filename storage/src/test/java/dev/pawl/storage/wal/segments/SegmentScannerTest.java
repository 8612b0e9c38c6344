package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.TestNode.createEntry;
import static dev.pawl.storage.wal.segments.SegmentFormat.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.wal.SegmentImage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentScannerTest {
  private static final byte[] ZEROS = new byte[8 * BLOCK_BYTES];
  private static final int SECTOR_BYTES = 512;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsLastFrameThatIsTornAtAnyOffset(boolean recycled) throws IOException {
    SegmentImage image = new SegmentImage(9, recycled ? createFullSegment() : ZEROS);
    commitEntries(image, 1, 2, 100);
    byte[] before = image.copyBytes();
    int start = image.getFrameOffset();
    int end = commitEntries(image, 3, 5, 2000);
    byte[] after = image.copyBytes();

    for (int offset = start; offset <= end; offset++) {
      int sectorEnd = Math.min(end, offset + SECTOR_BYTES);
      int[][] lostRanges = {{offset, end}, {start, offset}, {offset, sectorEnd}};
      for (int[] lost : lostRanges) {
        byte[] torn = after.clone();
        System.arraycopy(before, lost[0], torn, lost[0], lost[1] - lost[0]);
        assertThat(scanLastIndex(torn)).isEqualTo(Arrays.equals(torn, after) ? 5 : 2);
      }
    }
  }

  @Test
  void ignoresOldFramesOfRecycledFile() throws IOException {
    assertThat(scanLastIndex(new SegmentImage(9, createFullSegment()).copyBytes())).isZero();
  }

  @Test
  void dropsFrameThatMixesTwoTornWrites() throws IOException {
    SegmentImage first = new SegmentImage(9, ZEROS);
    SegmentImage second = new SegmentImage(9, ZEROS);
    int start = first.getFrameOffset();
    first.addRecord(new WalRecord.Append(1, createEntry(1, 1, 100)));
    second.addRecord(new WalRecord.Append(1, createEntry(1, 2, 100)));
    first.commit();
    second.commit();
    byte[] mixed = first.copyBytes();
    System.arraycopy(second.copyBytes(), start, mixed, start, SegmentFormat.FRAME_HEADER_BYTES);
    assertThat(scanLastIndex(mixed)).isZero();
  }

  @Test
  void discardsFrameThatWasInFlightWithATornOne() throws IOException {
    SegmentImage image = new SegmentImage(9, ZEROS);
    commitEntries(image, 1, 1, 20);
    int tornOffset = image.getFrameOffset();
    commitEntries(image, 2, 2, 20);
    int laterOffset = image.getFrameOffset();
    image.addRecord(new WalRecord.Append(1, createEntry(3, 1, 20)));
    image.commit(tornOffset);
    byte[] bytes = image.copyBytes();
    Arrays.fill(bytes, tornOffset, laterOffset, (byte) 0);

    SegmentScanner.Result result = SegmentScanner.scan(bytes, Path.of("9.wal"));

    assertThat(result.index().getGroup(1).getState().getLastIndex()).isEqualTo(1);
    assertThat(result.endOffset()).isEqualTo(tornOffset);
  }

  @Test
  void reportsEveryFlippedBitOfSyncedDataAsDamage() throws IOException {
    SegmentImage image = new SegmentImage(9, ZEROS);
    int[][] syncedRanges = {
      {0, SegmentFormat.HEADER_BYTES},
      {BLOCK_BYTES, BLOCK_BYTES + SegmentFormat.FRAME_HEADER_BYTES + 12},
      {image.getFrameOffset(), commitEntries(image, 1, 2, 20)},
      {image.getFrameOffset(), commitEntries(image, 3, 4, 20)}
    };
    image.commit();
    assertThat(scanLastIndex(image.copyBytes())).isEqualTo(4);

    for (int[] range : syncedRanges) {
      for (int bit = range[0] * Byte.SIZE; bit < range[1] * Byte.SIZE; bit++) {
        byte[] bytes = image.copyBytes();
        bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        assertThrows(DamagedDataException.class, () -> scanLastIndex(bytes), "bit " + bit);
      }
    }
  }

  @Test
  void refusesUnknownFormatVersion() {
    byte[] bytes = new SegmentImage(9, ZEROS).copyBytes();
    int checksumOffset = SegmentFormat.COMMON_HEADER_BYTES - Integer.BYTES;
    Bytes.putInt(bytes, Integer.BYTES, 3);
    Bytes.putInt(bytes, checksumOffset, SegmentFormat.computeChecksum(bytes, 0, checksumOffset));
    assertThatThrownBy(() -> scanLastIndex(bytes))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("9.wal has format version 3");
  }

  private static byte[] createFullSegment() {
    SegmentImage image = new SegmentImage(3, ZEROS);
    for (int index = 1; image.getFrameOffset() < ZEROS.length; index++) {
      commitEntries(image, index, index, 4000);
    }
    return image.copyBytes();
  }

  private static int commitEntries(
      SegmentImage image, long firstIndex, long lastIndex, int payloadBytes) {
    for (long index = firstIndex; index <= lastIndex; index++) {
      image.addRecord(new WalRecord.Append(1, createEntry(index, 1, payloadBytes)));
    }
    return image.commit();
  }

  private static long scanLastIndex(byte[] bytes) throws IOException {
    SegmentScanner.Result result = SegmentScanner.scan(bytes, Path.of("9.wal"));
    if (result.hasLostCommits()) {
      throw result.damage();
    }
    return result.index().getGroup(1).getState().getLastIndex();
  }
}
