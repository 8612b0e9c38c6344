package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.BLOCK_BYTES;
import static dev.pawl.storage.wal.SegmentFormat.FIRST_FRAME_OFFSET;
import static dev.pawl.storage.wal.SegmentFormat.FRAME_CHECKSUM_OFFSET;
import static dev.pawl.storage.wal.SegmentFormat.FRAME_HEADER_BYTES;
import static dev.pawl.storage.wal.SegmentFormat.FRAME_LENGTH_OFFSET;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Replays the newest segment, and tells a torn tail from damage.
 *
 * <p>The writer starts a frame only after the previous one is durable, and follows the last one
 * with an empty frame when it is idle. So an invalid frame is a torn tail if no frame starts after
 * it, and is damage to synced data otherwise.
 */
final class SegmentScanner {
  /** The state after the last complete frame, and the offset for the next frame. */
  record Result(SegmentFormat.Header header, WalIndex index, int endOffset) {}

  private final byte[] bytes;
  private final SegmentFormat.Header header;
  private WalIndex index = new WalIndex();

  private SegmentScanner(byte[] bytes, SegmentFormat.Header header) {
    this.bytes = bytes;
    this.header = header;
  }

  /** Scans {@code bytes}, the whole content of {@code path}. */
  static Result scan(byte[] bytes, Path path) throws IOException {
    return new SegmentScanner(bytes, SegmentFormat.decodeHeader(bytes, path)).scanFrames(path);
  }

  private Result scanFrames(Path path) throws DamagedDataException {
    int offset = FIRST_FRAME_OFFSET;
    for (int length = getValidLength(offset); length > 0; length = getValidLength(offset)) {
      int start = offset + FRAME_HEADER_BYTES;
      try {
        replayRecords(new WireReader(bytes, start, start + length));
      } catch (MalformedDataException | IllegalArgumentException error) {
        throw new DamagedDataException(describeFrame(path, offset) + " is malformed", error);
      }
      offset = SegmentFormat.roundUpToBlock(start + length);
    }
    if (offset == FIRST_FRAME_OFFSET || hasFrameAfter(offset)) {
      throw new DamagedDataException(describeFrame(path, offset) + " was synced and is damaged");
    }
    return new Result(header, index, offset);
  }

  private void replayRecords(WireReader records) {
    while (records.hasRemaining()) {
      int offset = records.getPosition();
      WireReader body = SegmentFormat.readRecord(records, getStamp(offset));
      if (offset == FIRST_FRAME_OFFSET + FRAME_HEADER_BYTES || RecordCodec.isCheckpoint(body)) {
        index = RecordCodec.decodeCheckpoint(body);
      } else {
        long position = SegmentFormat.toPosition(header.segmentNumber(), offset);
        WalRecord record = RecordCodec.decode(body, position).record();
        index.getGroup(record.groupId()).apply(record, position);
      }
    }
  }

  /** Returns the length of the frame's records, or 0 if the frame is empty or invalid. */
  private int getValidLength(int offset) {
    if (!hasStamp(offset)) {
      return 0;
    }
    int start = offset + FRAME_HEADER_BYTES;
    int length = Bytes.getInt(bytes, offset + FRAME_LENGTH_OFFSET);
    if (length <= 0 || length > bytes.length - start) {
      return 0;
    }
    int checksum =
        SegmentFormat.computeChecksum(bytes, offset + FRAME_LENGTH_OFFSET, start + length);
    int expected = checksum ^ Long.hashCode(getStamp(offset));
    return Bytes.getInt(bytes, offset + FRAME_CHECKSUM_OFFSET) == expected ? length : 0;
  }

  private boolean hasFrameAfter(int offset) {
    for (int later = offset + BLOCK_BYTES; later < bytes.length; later += BLOCK_BYTES) {
      if (hasStamp(later)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasStamp(int offset) {
    return offset <= bytes.length - FRAME_HEADER_BYTES
        && Bytes.getLong(bytes, offset) == getStamp(offset);
  }

  private long getStamp(int offset) {
    return header.walId() ^ SegmentFormat.toPosition(header.segmentNumber(), offset);
  }

  private static String describeFrame(Path path, int offset) {
    return "the frame at offset " + offset + " of " + path;
  }
}
