package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads and verifies a segment's frames in order, without loading the whole file. */
public final class SegmentFrames {
  public interface ByteSource {
    byte[] readBytes(int offset, int length) throws IOException;
  }

  /** A larger buffer is released before the next read, which may wait for long. */
  private static final int MAX_REUSED_BYTES = 4 << 20;

  private final Path path;
  private final SegmentFormat.Header header;
  private final int endOffset;
  private final int readBytes;
  private final ByteSource source;
  private byte[] bytes = Bytes.EMPTY;

  /** The part of the segment that {@link #bytes} starts with. */
  private int bytesOffset;

  private int bytesEndOffset;
  private int offset = FIRST_FRAME_OFFSET;

  /** It reads each byte once, and at least {@code readBytes} at a time. */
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

  /** Returns the records of the next frame, which are valid until the next call. */
  public WireReader readFrame() throws IOException {
    long stamp = header.getStamp(offset);
    loadBytes(SegmentFormat.BLOCK_BYTES);
    int frameBytes = SegmentFormat.getFrameBytes(bytes, offset - bytesOffset, stamp, header);
    loadBytes(frameBytes);
    int index = offset - bytesOffset;
    if (offset + frameBytes > bytesEndOffset
        || !SegmentFormat.isFrameValid(bytes, index, stamp, header)) {
      throw new DamagedDataException(SegmentScanner.describeFrame(path, offset) + " is damaged");
    }
    offset += SegmentFormat.roundUpToBlock(frameBytes);
    return new WireReader(bytes, index + header.getFrameHeaderBytes(), index + frameBytes);
  }

  /** Returns the segment's offset of the next byte in {@code records}, the last frame's. */
  public int getOffset(WireReader records) {
    return bytesOffset + records.getPosition();
  }

  /** Loads {@code length} bytes from {@link #offset}, or fewer if the file ends. */
  private void loadBytes(int length) throws IOException {
    if (offset + length <= bytesEndOffset) {
      return;
    }
    int keptBytes = Math.max(0, bytesEndOffset - offset);
    if (bytes.length > MAX_REUSED_BYTES) {
      int endIndex = bytesEndOffset - bytesOffset;
      bytes = Arrays.copyOfRange(bytes, endIndex - keptBytes, endIndex);
      bytesOffset = offset;
    }
    int readOffset = offset + keptBytes;
    int missingBytes = SegmentFormat.roundUpToBlock(length) - keptBytes;
    byte[] added =
        source.readBytes(
            readOffset, Math.max(missingBytes, Math.min(readBytes, endOffset - readOffset)));
    byte[] target =
        keptBytes + added.length <= bytes.length ? bytes : new byte[keptBytes + added.length];
    if (keptBytes > 0) {
      System.arraycopy(bytes, offset - bytesOffset, target, 0, keptBytes);
    }
    System.arraycopy(added, 0, target, keptBytes, added.length);
    bytes = target;
    bytesOffset = offset;
    bytesEndOffset = readOffset + added.length;
  }
}
