package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.BLOCK_BYTES;
import static dev.pawl.storage.wal.SegmentFormat.FIRST_FRAME_OFFSET;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Replays a segment, and tells a torn tail from damage.
 *
 * <p>The first invalid frame is damage if a later frame confirms it, and a torn tail otherwise. An
 * idle writer appends an empty frame, which confirms its last commit.
 */
final class SegmentScanner {
  /**
   * The state after the last frame that is kept.
   *
   * @param confirmedOffset the frames from here may not be durable
   * @param endOffset the offset that follows that frame
   */
  record Result(SegmentFormat.Header header, WalIndex index, int confirmedOffset, int endOffset) {
    /** Returns false for a segment that is only prepared, or whose first frame is torn. */
    boolean hasFrames() {
      return endOffset > FIRST_FRAME_OFFSET;
    }
  }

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
    int confirmedOffset = offset;
    while (isFrameValid(offset)) {
      int start = offset + header.getFrameHeaderBytes();
      int end = offset + getFrameBytes(offset);
      try {
        replayRecords(new WireReader(bytes, start, end));
      } catch (MalformedDataException | IllegalArgumentException error) {
        throw new DamagedDataException(describeFrame(path, offset) + " is malformed", error);
      }
      confirmedOffset = getConfirmedOffset(offset);
      offset = SegmentFormat.roundUpToBlock(end);
    }
    // A segment is named once its size is durable, and in format 1 also its first frame.
    boolean wasSynced =
        offset == FIRST_FRAME_OFFSET
            && (header.version() == 1 || bytes.length < header.capacityBytes());
    for (int later = offset; later < bytes.length; later += BLOCK_BYTES) {
      wasSynced |= getFrameBytes(later) > 0 && getConfirmedOffset(later) > offset;
    }
    if (wasSynced) {
      throw new DamagedDataException(describeFrame(path, offset) + " was synced and is damaged");
    }
    return new Result(header, index, confirmedOffset, offset);
  }

  private void replayRecords(WireReader records) {
    while (records.hasRemaining()) {
      int offset = records.getPosition();
      WireReader body = SegmentFormat.readRecord(records, header.getStamp(offset));
      if (offset == FIRST_FRAME_OFFSET + header.getFrameHeaderBytes()
          || RecordCodec.isCheckpoint(body)) {
        index = RecordCodec.decodeCheckpoint(body);
      } else {
        long position = SegmentFormat.toPosition(header.segmentNumber(), offset);
        WalRecord record = RecordCodec.decode(body, position).record();
        index.getGroup(record.groupId()).apply(record, position);
      }
    }
  }

  /**
   * The field shares a sector with the stamp, so a torn frame's is valid too. A format 1 frame was
   * written only after all earlier ones were durable.
   */
  private int getConfirmedOffset(int offset) {
    return header.version() == 1
        ? offset
        : Math.clamp(
            Bytes.getInt(bytes, offset + SegmentFormat.FRAME_CONFIRMED_OFFSET) & -BLOCK_BYTES,
            FIRST_FRAME_OFFSET,
            offset);
  }

  private int getFrameBytes(int offset) {
    return SegmentFormat.getFrameBytes(bytes, offset, header.getStamp(offset), header);
  }

  private boolean isFrameValid(int offset) {
    return SegmentFormat.isFrameValid(bytes, offset, header.getStamp(offset), header);
  }

  static String describeFrame(Path path, int offset) {
    return "the frame at offset " + offset + " of " + path;
  }
}
