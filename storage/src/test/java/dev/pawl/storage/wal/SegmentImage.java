package dev.pawl.storage.wal;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.wal.segments.FrameBuffer;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.RecordCodec;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Builds the content of a segment file in memory. */
public final class SegmentImage {
  private static final long WAL_ID = 0x1234_5678_9abc_def0L;

  private final FrameBuffer frame =
      new FrameBuffer(size -> ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN));
  private final WalIndex index = new WalIndex();
  private final long segmentNumber;
  private final byte[] bytes;
  private int frameOffset = SegmentFormat.FIRST_FRAME_OFFSET;

  /** Starts a segment over the previous content of a file. */
  public SegmentImage(long segmentNumber, byte[] previousBytes) {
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

  public void addRecord(WalRecord record) {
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
  public int commit() {
    return commit(frameOffset);
  }

  /** Writes the current frame as if those from {@code confirmedOffset} were still in flight. */
  public int commit(int confirmedOffset) {
    int endOffset = frameOffset + frame.getSizeBytes();
    ByteBuffer blocks =
        frame.finish(
            WAL_ID ^ SegmentFormat.toPosition(segmentNumber, frameOffset), confirmedOffset);
    blocks.get(0, bytes, frameOffset, blocks.limit());
    frameOffset += blocks.limit();
    return endOffset;
  }

  public int getFrameOffset() {
    return frameOffset;
  }

  public byte[] copyBytes() {
    return bytes.clone();
  }

  private long getRecordPosition() {
    return SegmentFormat.toPosition(segmentNumber, frameOffset + frame.getSizeBytes());
  }
}
