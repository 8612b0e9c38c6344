package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.BLOCK_BYTES;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSyncer;
import dev.pawl.storage.disk.WriteBuffers;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Appends frames to the active segment. Writer thread only. */
final class SegmentWriter implements Closeable {
  private static final int MAX_FRAME_BYTES = 4 << 20;

  /** Lets a small segment outgrow its file, instead of holding little but its checkpoint. */
  private static final int MIN_SEGMENT_TO_CHECKPOINT_RATIO = 4;

  private final WalDirectory directory;
  private final FileSyncer syncer;
  private final WalMetrics metrics;
  private final FrameBuffer frame = new FrameBuffer();
  private final ByteBuffer headerBlock = WriteBuffers.allocate(BLOCK_BYTES);
  private final WireWriter fields = new WireWriter();
  private final long walId;
  private @Nullable BlockFile file;
  private long segmentNumber = -1;
  private volatile int capacityBytes;
  private int frameOffset;
  private int limitOffset;
  private long lastCommitNanos = System.nanoTime();
  private boolean tailMarked;

  SegmentWriter(WalDirectory directory, long walId, FileSyncer syncer, WalMetrics metrics) {
    this.directory = directory;
    this.walId = walId;
    this.syncer = syncer;
    this.metrics = metrics;
  }

  /** Continues a recovered segment, whose last frame may not have been synced. */
  void resumeSegment(SegmentScanner.Result tail) throws IOException {
    segmentNumber = tail.header().segmentNumber();
    capacityBytes = tail.header().capacityBytes();
    frameOffset = tail.endOffset();
    limitOffset = computeLimitOffset();
    file = directory.openFile(directory.getSegmentPath(segmentNumber));
    file.sync(syncer);
    FileOperations.syncParentDirectory(directory.getSegmentPath(segmentNumber));
  }

  /**
   * Starts the next segment. Its file gets a segment's name only once its checkpoint is durable.
   */
  void startSegment(SparePool spares, WalIndex index) throws IOException {
    metrics.onIoStarted();
    SparePool.Spare spare = spares.take();
    close();
    file = directory.openFile(spare.path());
    segmentNumber++;
    capacityBytes = spare.capacityBytes();
    frameOffset = SegmentFormat.FIRST_FRAME_OFFSET;
    SegmentFormat.Header header = new SegmentFormat.Header(walId, segmentNumber, capacityBytes);
    write(headerBlock.clear().put(0, SegmentFormat.encodeHeader(header)), 0);
    addCheckpoint(index);
    writeAndSyncFrame();
    limitOffset = Math.max(computeLimitOffset(), frameOffset * MIN_SEGMENT_TO_CHECKPOINT_RATIO);
    Path path = directory.getSegmentPath(segmentNumber);
    FileOperations.renameDurably(spare.path(), path);
    metrics.onCommitFinished();
  }

  /** Returns the preallocated size of the active segment. Any thread may call it. */
  int getCapacityBytes() {
    return capacityBytes;
  }

  int getSegmentBytes() {
    return Math.max(frameOffset, capacityBytes);
  }

  boolean isSegmentFull() {
    return frameOffset >= limitOffset;
  }

  boolean isFrameFull() {
    return frame.getSizeBytes() >= Math.min(MAX_FRAME_BYTES, limitOffset - frameOffset);
  }

  /** Adds a record to the current frame, and applies it to {@code group}. */
  void addRecord(WalRecord record, GroupIndex group) {
    long position = getNextRecordPosition();
    fields.truncate(0);
    byte[] payload = RecordCodec.encode(record, group, position, fields);
    frame.addRecord(walId ^ position, fields, payload);
    group.apply(record, position);
  }

  void addCheckpoint(WalIndex index) {
    fields.truncate(0);
    RecordCodec.encodeCheckpoint(index, fields);
    frame.addRecord(walId ^ getNextRecordPosition(), fields, Bytes.EMPTY);
  }

  /** Makes the current frame durable, if it has records. */
  void commit() throws IOException {
    if (!frame.isEmpty()) {
      metrics.onIoStarted();
      writeAndSyncFrame();
      metrics.onCommitFinished();
    }
  }

  long getIdleNanos() {
    return System.nanoTime() - lastCommitNanos;
  }

  boolean isTailMarked() {
    return tailMarked;
  }

  /**
   * Writes an empty frame, which proves to recovery that the last commit completed. The next commit
   * overwrites it.
   */
  void markTail() throws IOException {
    metrics.onIoStarted();
    write(finishFrame(), frameOffset);
    getFile().sync(syncer);
    metrics.onIoFinished();
    tailMarked = true;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  /** Leaves room for the last record and the tail mark, which a full disk could not add. */
  private int computeLimitOffset() {
    return capacityBytes - Math.max(BLOCK_BYTES, capacityBytes / 64);
  }

  private void writeAndSyncFrame() throws IOException {
    ByteBuffer blocks = finishFrame();
    write(blocks, frameOffset);
    getFile().sync(syncer);
    frameOffset += blocks.limit();
    lastCommitNanos = System.nanoTime();
    tailMarked = false;
  }

  private ByteBuffer finishFrame() {
    return frame.finish(walId ^ SegmentFormat.toPosition(segmentNumber, frameOffset));
  }

  private void write(ByteBuffer blocks, int offset) throws IOException {
    getFile().write(blocks, offset);
    metrics.addWrittenBytes(blocks.limit());
  }

  private long getNextRecordPosition() {
    return SegmentFormat.toPosition(segmentNumber, frameOffset + frame.getSizeBytes());
  }

  private BlockFile getFile() {
    return Objects.requireNonNull(file);
  }
}
