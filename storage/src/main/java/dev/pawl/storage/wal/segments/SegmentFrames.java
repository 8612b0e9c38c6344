package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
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
  private final int readBytes;
  private final ByteSource source;
  private byte[] bytes = Bytes.EMPTY;
  private int bytesOffset;
  private int offset = FIRST_FRAME_OFFSET;

  /** A frame that spans two reads of {@code readBytes} is read twice, in part. */
  public SegmentFrames(
      Path path, SegmentFormat.Header header, int endOffset, int readBytes, ByteSource source) {
    this.readBytes = readBytes;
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
      fillBuffer(0);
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

  /** Reads the next frame's first block too, so that the following read knows that frame's size. */
  private void fillBuffer(int frameBytes) throws IOException {
    int length =
        Math.max(readBytes, SegmentFormat.roundUpToBlock(frameBytes) + SegmentFormat.BLOCK_BYTES);
    bytes = source.readBytes(offset, Math.max(frameBytes, Math.min(length, endOffset - offset)));
    bytesOffset = offset;
  }
}
