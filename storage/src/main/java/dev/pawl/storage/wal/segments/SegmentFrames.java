package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.Scrubber;
import java.io.IOException;
import java.nio.file.Path;

/** Reads and verifies a segment's frames in order, without loading the whole file. */
public final class SegmentFrames {
  public interface ByteSource {
    byte[] readBytes(int offset, int length) throws IOException;
  }

  private final Path path;
  private final SegmentFormat.Header header;
  private final int endOffset;
  private final ByteSource source;
  private byte[] bytes = Bytes.EMPTY;
  private int bytesOffset;
  private int offset = FIRST_FRAME_OFFSET;

  public SegmentFrames(Path path, SegmentFormat.Header header, int endOffset, ByteSource source) {
    this.path = path;
    this.header = header;
    this.endOffset = endOffset;
    this.source = source;
  }

  public boolean hasNextFrame() {
    return offset < endOffset;
  }

  /** Returns the records of the next frame. */
  public WireReader readFrame() throws IOException {
    long stamp = header.getStamp(offset);
    if (offset >= bytesOffset + bytes.length) {
      fillBuffer(Math.min(Scrubber.READ_BYTES, endOffset - offset));
    }
    int frameBytes = SegmentFormat.getFrameBytes(bytes, offset - bytesOffset, stamp, header);
    if (offset + frameBytes > bytesOffset + bytes.length) {
      fillBuffer(frameBytes);
    }
    int index = offset - bytesOffset;
    if (!SegmentFormat.isFrameValid(bytes, index, stamp, header)) {
      throw new DamagedDataException(SegmentScanner.describeFrame(path, offset) + " is damaged");
    }
    offset += SegmentFormat.roundUpToBlock(frameBytes);
    return new WireReader(bytes, index + header.getFrameHeaderBytes(), index + frameBytes);
  }

  /** Returns the segment's offset of the next byte in {@code records}, the last frame's. */
  public int getOffset(WireReader records) {
    return bytesOffset + records.getPosition();
  }

  private void fillBuffer(int length) throws IOException {
    bytes = source.readBytes(offset, length);
    bytesOffset = offset;
  }
}
