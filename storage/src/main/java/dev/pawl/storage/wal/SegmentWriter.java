package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.BLOCK_BYTES;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOwner;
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
  private final SparePool spares;
  private final Clock clock;
  private final WalMetrics metrics;
  private final FrameBuffer frame;
  private final ByteBuffer block;
  private final WireWriter fields = new WireWriter();
  private final long walId;

  /** The owner that the next segment names. Any thread may set it. */
  private volatile FileOwner owner;

  private SegmentFormat.@Nullable Header header;
  private @Nullable FileHandle file;
  private Path path;
  private long fileBytes;
  private long segmentNumber = -1;
  private volatile int capacityBytes;

  /** The position that follows the last durable frame. Any thread may read it. */
  private volatile long durablePosition;

  private int frameOffset;
  private int limitOffset;
  private long lastCommitNanos;
  private boolean tailMarked;

  SegmentWriter(
      WalDirectory directory, FileOwner owner, SparePool spares, Clock clock, WalMetrics metrics) {
    this.directory = directory;
    this.owner = owner;
    this.walId = owner.directoryId();
    this.spares = spares;
    this.clock = clock;
    this.metrics = metrics;
    path = directory.path();
    frame = new FrameBuffer(directory.files()::allocateBuffer);
    block = directory.files().allocateBuffer(BLOCK_BYTES);
    lastCommitNanos = clock.getMonotonicNanos();
  }

  /**
   * Continues a recovered segment. It makes durable both what recovery kept and the removal of what
   * recovery discarded, which a later frame could otherwise revive.
   */
  void resumeSegment(SegmentScanner.Result tail) throws IOException {
    header = tail.header();
    segmentNumber = header.segmentNumber();
    capacityBytes = header.capacityBytes();
    frameOffset = tail.endOffset();
    limitOffset = computeLimitOffset();
    tailMarked = tail.isTailMarked();
    openFile(directory.getSegmentPath(segmentNumber));
    // A sync that failed in the previous process may have left pages that no later sync covers.
    byte[] kept = getFile().readBytes(tail.confirmedOffset(), frameOffset - tail.confirmedOffset());
    int keptBytes = SegmentFormat.roundUpToBlock(kept.length);
    ByteBuffer blocks = directory.files().allocateBuffer(keptBytes);
    getFile().write(blocks.put(0, kept).limit(keptBytes), tail.confirmedOffset());
    for (int offset : tail.discardedOffsets()) {
      getFile().write(block.clear(), offset);
    }
    getFile().sync();
    directory.sync();
    durablePosition = SegmentFormat.toPosition(segmentNumber, frameOffset);
  }

  /**
   * Starts the next segment. Its file gets a segment's name only once its checkpoint is durable.
   */
  void startSegment(WalIndex index) throws IOException {
    metrics.onIoStarted();
    SparePool.Spare spare = spares.take();
    close();
    openFile(spare.path());
    segmentNumber++;
    capacityBytes = spare.capacityBytes();
    header =
        new SegmentFormat.Header(
            SegmentFormat.VERSION, owner, segmentNumber, capacityBytes, frameOffset);
    frameOffset = SegmentFormat.FIRST_FRAME_OFFSET;
    write(block.clear().put(0, SegmentFormat.encodeHeader(header)), 0);
    addCheckpoint(index);
    writeAndSyncFrame();
    limitOffset = Math.max(computeLimitOffset(), frameOffset * MIN_SEGMENT_TO_CHECKPOINT_RATIO);
    path = directory.getSegmentPath(segmentNumber);
    directory.files().rename(spare.path(), path);
    directory.sync();
    durablePosition = SegmentFormat.toPosition(segmentNumber, frameOffset);
    metrics.onCommitFinished();
  }

  void setOwner(FileOwner owner) {
    this.owner = owner;
  }

  /** Returns whether the active segment has an older format or owner than a new one would. */
  boolean isHeaderOutdated() {
    return header == null
        || header.version() != SegmentFormat.VERSION
        || !header.owner().equals(owner);
  }

  long getSegmentNumber() {
    return segmentNumber;
  }

  long getDurablePosition() {
    return durablePosition;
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
      durablePosition = SegmentFormat.toPosition(segmentNumber, frameOffset);
      metrics.onCommitFinished();
    }
  }

  long getIdleNanos() {
    return clock.getMonotonicNanos() - lastCommitNanos;
  }

  boolean isTailMarked() {
    return tailMarked;
  }

  /**
   * Appends an empty frame, which proves to recovery that the last commit completed. It is omitted
   * if the disk is full.
   */
  void markTail() throws IOException {
    metrics.onIoStarted();
    if (tryExtendFile(frameOffset + BLOCK_BYTES)) {
      writeAndSyncFrame();
    }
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
    long stamp = walId ^ SegmentFormat.toPosition(segmentNumber, frameOffset);
    // One frame is in flight at a time, so all earlier ones are confirmed.
    ByteBuffer blocks = frame.finish(stamp, frameOffset);
    write(blocks, frameOffset);
    getFile().sync();
    frameOffset += blocks.limit();
    lastCommitNanos = clock.getMonotonicNanos();
    tailMarked = false;
  }

  private void openFile(Path newPath) throws IOException {
    path = newPath;
    file = directory.openFile(path);
    fileBytes = file.getSizeBytes();
  }

  private boolean tryExtendFile(int endOffset) throws IOException {
    if (endOffset > fileBytes && directory.files().tryAllocate(path, fileBytes, endOffset)) {
      fileBytes = endOffset;
    }
    return endOffset <= fileBytes;
  }

  private void write(ByteBuffer blocks, int offset) throws IOException {
    for (int attempt = 0; !tryExtendFile(offset + blocks.limit()); attempt++) {
      spares.waitForSpace(attempt);
    }
    getFile().write(blocks, offset);
    metrics.addWrittenBytes(blocks.limit());
  }

  private long getNextRecordPosition() {
    return SegmentFormat.toPosition(segmentNumber, frameOffset + frame.getSizeBytes());
  }

  private FileHandle getFile() {
    return Objects.requireNonNull(file);
  }
}
