package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.BLOCK_BYTES;
import static dev.pawl.storage.wal.segments.SegmentFormat.FRAME_CHECKSUM_OFFSET;
import static dev.pawl.storage.wal.segments.SegmentFormat.FRAME_HEADER_BYTES;
import static dev.pawl.storage.wal.segments.SegmentFormat.FRAME_LENGTH_OFFSET;
import static dev.pawl.storage.wal.segments.SegmentFormat.RECORD_HEADER_BYTES;
import static dev.pawl.storage.wal.segments.SegmentFormat.RECORD_LENGTH_OFFSET;

import dev.pawl.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/** Builds one frame at a time in aligned memory. Writer thread only. */
public final class FrameBuffer {
  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  private final CRC32C checksum = new CRC32C();
  private final IntFunction<ByteBuffer> allocator;
  private ByteBuffer buffer;
  private int sizeBytes = FRAME_HEADER_BYTES;

  /** See {@link dev.pawl.storage.disk.FileSystem#allocateBuffer}. */
  public FrameBuffer(IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
    buffer = allocator.apply(16 * BLOCK_BYTES);
  }

  public boolean isEmpty() {
    return sizeBytes == FRAME_HEADER_BYTES;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Adds a record whose body is {@code fields} followed by {@code payload}. */
  public void addRecord(long stamp, WireWriter fields, byte[] payload) {
    int start = sizeBytes;
    int bodyBytes = fields.getSize() + payload.length;
    sizeBytes += RECORD_HEADER_BYTES + bodyBytes;
    if (sizeBytes > buffer.capacity()) {
      int capacityBytes = SegmentFormat.roundUpToBlock(sizeBytes + sizeBytes / 2);
      buffer = allocator.apply(capacityBytes).put(0, buffer.clear(), 0, start);
    }
    buffer.clear().position(start + RECORD_LENGTH_OFFSET);
    buffer.putInt(bodyBytes).put(fields.getArray(), 0, fields.getSize()).put(payload);
    buffer.putInt(start, computeChecksum(start + RECORD_LENGTH_OFFSET) ^ Long.hashCode(stamp));
  }

  /** Returns the padded frame, valid until the next call, and starts an empty one. */
  public ByteBuffer finish(long stamp, int confirmedOffset) {
    int paddedBytes = SegmentFormat.roundUpToBlock(sizeBytes);
    buffer.clear().putLong(0, stamp).putInt(FRAME_LENGTH_OFFSET, sizeBytes - FRAME_HEADER_BYTES);
    buffer.putInt(SegmentFormat.FRAME_CONFIRMED_OFFSET, confirmedOffset);
    buffer.putInt(
        FRAME_CHECKSUM_OFFSET, computeChecksum(FRAME_LENGTH_OFFSET) ^ Long.hashCode(stamp));
    buffer.clear().put(sizeBytes, PADDING, 0, paddedBytes - sizeBytes);
    sizeBytes = FRAME_HEADER_BYTES;
    return buffer.limit(paddedBytes);
  }

  private int computeChecksum(int start) {
    checksum.reset();
    checksum.update(buffer.limit(sizeBytes).position(start));
    return (int) checksum.getValue();
  }
}
