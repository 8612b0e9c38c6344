package dev.pawl.storage.wal;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.disk.FileOwner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Builds the content of a segment file in memory. */
final class SegmentImage {
  private static final long WAL_ID = 0x1234_5678_9abc_def0L;

  private final FrameBuffer frame =
      new FrameBuffer(size -> ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN));
  private final WalIndex index = new WalIndex();
  private final long segmentNumber;
  private final byte[] bytes;
  private int frameOffset = SegmentFormat.FIRST_FRAME_OFFSET;

  /** Starts a segment over the previous content of a file. */
  SegmentImage(long segmentNumber, byte[] previousBytes) {
    this.segmentNumber = segmentNumber;
    this.bytes = previousBytes.clone();
    byte[] header =
        SegmentFormat.encodeHeader(
            new SegmentFormat.Header(
                SegmentFormat.VERSION, FileOwner.ofDirectory(WAL_ID), segmentNumber, bytes.length));
    System.arraycopy(header, 0, bytes, 0, header.length);
    addCheckpoint();
    commit();
  }

  void addCheckpoint() {
    WireWriter fields = new WireWriter();
    RecordCodec.encodeCheckpoint(index, fields);
    frame.addRecord(WAL_ID ^ getRecordPosition(), fields, Bytes.EMPTY);
  }

  void addRecord(WalRecord record) {
    long position = getRecordPosition();
    GroupIndex group = index.getGroup(record.groupId());
    WireWriter fields = new WireWriter();
    byte[] payload = RecordCodec.encode(record, group, position, fields);
    frame.addRecord(WAL_ID ^ position, fields, payload);
    group.apply(record, position);
  }

  /** Adds a record with a valid checksum and any body. */
  void addRawRecord(byte[] body) {
    frame.addRecord(WAL_ID ^ getRecordPosition(), new WireWriter(), body);
  }

  /** Writes the current frame, and returns the offset after its last record. */
  int commit() {
    return commit(frameOffset);
  }

  /** Writes the current frame as if those from {@code confirmedOffset} were still in flight. */
  int commit(int confirmedOffset) {
    int endOffset = frameOffset + frame.getSizeBytes();
    ByteBuffer blocks =
        frame.finish(
            WAL_ID ^ SegmentFormat.toPosition(segmentNumber, frameOffset), confirmedOffset);
    blocks.get(0, bytes, frameOffset, blocks.limit());
    frameOffset += blocks.limit();
    return endOffset;
  }

  int getFrameOffset() {
    return frameOffset;
  }

  byte[] copyBytes() {
    return bytes.clone();
  }

  private long getRecordPosition() {
    return SegmentFormat.toPosition(segmentNumber, frameOffset + frame.getSizeBytes());
  }
}
