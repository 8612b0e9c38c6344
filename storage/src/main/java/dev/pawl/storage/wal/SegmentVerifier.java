package dev.pawl.storage.wal;

import dev.pawl.protocol.Bytes;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.Scrubber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The scrubber's pass over the WAL: it verifies each durable frame, the newest segment first. It
 * skips format 1 segments, whose end is not recorded.
 */
final class SegmentVerifier implements Scrubber.Pass {
  private static final int UNKNOWN_OFFSET = 0;

  private final WalDirectory directory;
  private final Segments segments;
  private final LongSupplier durablePosition;

  SegmentVerifier(WalDirectory directory, Segments segments, LongSupplier durablePosition) {
    this.directory = directory;
    this.segments = segments;
    this.durablePosition = durablePosition;
  }

  @Override
  public void verifyFiles(Scrubber scrubber) throws IOException {
    long position = durablePosition.getAsLong();
    int endOffset = SegmentFormat.getOffset(position);
    for (long number = SegmentFormat.getSegmentNumber(position);
        number >= segments.getFirstNumber() && scrubber.isRunning();
        number--) {
      int previousEndOffset = UNKNOWN_OFFSET;
      try {
        SegmentFormat.Header header = readHeader(scrubber, number);
        previousEndOffset = header.previousEndOffset();
        if (header.version() > 1 && !segments.isDamaged(number)) {
          verifyFrames(scrubber, header, endOffset);
        }
      } catch (DamagedDataException damage) {
        segments.markDamaged(number, damage);
      }
      endOffset = previousEndOffset;
    }
  }

  private SegmentFormat.Header readHeader(Scrubber scrubber, long number) throws IOException {
    Path path = directory.getSegmentPath(number);
    SegmentFormat.Header header =
        SegmentFormat.decodeHeader(scrubber.readBytes(path, 0, SegmentFormat.HEADER_BYTES), path);
    if (header.segmentNumber() != number) {
      throw new DamagedDataException(path + " has the header of another segment");
    }
    return header;
  }

  private void verifyFrames(Scrubber scrubber, SegmentFormat.Header header, int endOffset)
      throws IOException {
    Path path = directory.getSegmentPath(header.segmentNumber());
    byte[] bytes = Bytes.EMPTY;
    int bytesOffset = 0;
    int offset = SegmentFormat.FIRST_FRAME_OFFSET;
    while (offset < endOffset && scrubber.isRunning()) {
      long stamp = header.getStamp(offset);
      if (offset >= bytesOffset + bytes.length) {
        bytes = scrubber.readBytes(path, offset, Math.min(Scrubber.READ_BYTES, endOffset - offset));
        bytesOffset = offset;
      }
      int frameBytes = SegmentFormat.getFrameBytes(bytes, offset - bytesOffset, stamp, header);
      if (offset + frameBytes > bytesOffset + bytes.length) {
        bytes = scrubber.readBytes(path, offset, frameBytes);
        bytesOffset = offset;
      }
      if (!SegmentFormat.isFrameValid(bytes, offset - bytesOffset, stamp, header)) {
        throw new DamagedDataException(SegmentScanner.describeFrame(path, offset) + " is damaged");
      }
      offset += SegmentFormat.roundUpToBlock(frameBytes);
    }
  }
}
