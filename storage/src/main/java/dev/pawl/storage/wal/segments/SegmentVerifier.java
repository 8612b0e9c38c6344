package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;
import static dev.pawl.storage.wal.segments.SegmentFormat.FRAME_HEADER_BYTES;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.Scrubber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The scrubber's pass over the WAL: it verifies each durable frame, the newest segment first. It
 * skips format 1 segments, whose end is not recorded.
 */
public final class SegmentVerifier implements Scrubber.Pass {
  private static final int UNKNOWN_OFFSET = 0;

  private final WalDirectory directory;
  private final Segments segments;
  private final LongSupplier durablePosition;

  public SegmentVerifier(WalDirectory directory, Segments segments, LongSupplier durablePosition) {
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
        Path path = directory.getSegmentPath(number);
        byte[] start = scrubber.readBytes(path, 0, FIRST_FRAME_OFFSET + FRAME_HEADER_BYTES);
        SegmentFormat.Header header = SegmentFormat.decodeHeader(start, path);
        header.checkNumber(number, path);
        if (header.version() > 1) {
          previousEndOffset = readPreviousEndOffset(scrubber, header, start);
        }
        if (header.version() > 1 && !segments.isDamaged(number)) {
          verifyFrames(scrubber, header, endOffset);
        }
      } catch (DamagedDataException damage) {
        segments.markDamaged(number, damage);
      }
      endOffset = previousEndOffset;
    }
  }

  /** Reads the first frame, whose header is in {@code start}, and returns its confirmed offset. */
  private int readPreviousEndOffset(Scrubber scrubber, SegmentFormat.Header header, byte[] start)
      throws IOException {
    long stamp = header.getStamp(FIRST_FRAME_OFFSET);
    int frameBytes = SegmentFormat.getFrameBytes(start, FIRST_FRAME_OFFSET, stamp, header);
    Path path = directory.getSegmentPath(header.segmentNumber());
    byte[] frame = scrubber.readBytes(path, FIRST_FRAME_OFFSET, frameBytes);
    checkFrame(frame, 0, header, FIRST_FRAME_OFFSET);
    return Bytes.getInt(frame, SegmentFormat.FRAME_CONFIRMED_OFFSET);
  }

  private void checkFrame(byte[] bytes, int index, SegmentFormat.Header header, int offset)
      throws DamagedDataException {
    if (!SegmentFormat.isFrameValid(bytes, index, header.getStamp(offset), header)) {
      Path path = directory.getSegmentPath(header.segmentNumber());
      throw new DamagedDataException(SegmentScanner.describeFrame(path, offset) + " is damaged");
    }
  }

  private void verifyFrames(Scrubber scrubber, SegmentFormat.Header header, int endOffset)
      throws IOException {
    Path path = directory.getSegmentPath(header.segmentNumber());
    SegmentFrames frames =
        new SegmentFrames(
            path,
            header,
            endOffset,
            Scrubber.READ_BYTES,
            (offset, length) -> scrubber.readBytes(path, offset, length));
    while (frames.hasNextFrame() && scrubber.isRunning()) {
      frames.readFrame();
    }
  }
}
