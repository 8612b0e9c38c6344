package dev.pawl.storage.wal.writer;

import static dev.pawl.storage.wal.segments.SegmentFormat.BLOCK_BYTES;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.wal.segments.FrameBuffer;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.RecordCodec;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalDirectory;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalMetrics;
import dev.pawl.storage.wal.segments.WalRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BiConsumer;

/** Fills frames, and appends them to the active segment. Writer thread only. */
public final class SegmentWriter implements AutoCloseable {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Lets a small segment outgrow its file, instead of holding little but its checkpoint. */
  private static final int MIN_SEGMENT_TO_CHECKPOINT_RATIO = 4;

  private final WalDirectory directory;
  private final SegmentPreparer preparer;
  private final StorageContext context;
  private final WalMetrics metrics;
  private final ActiveSegmentFile activeFile;
  private final FramePipeline pipeline;
  private final WireWriter fields = new WireWriter();
  private FrameBuffer frame;

  /** The active segment. Any thread may read it. */
  private volatile SegmentFormat.Header header;

  /** The position that follows the last confirmed frame. Any thread may read it. */
  private volatile long durablePosition;

  private Path path;
  private long fileBytes;
  private int frameOffset;
  private int limitOffset;
  private long recordBytes;
  private long lastCommitNanos;
  private boolean tailMarked = true;
  private boolean hasStartedSegment;

  /**
   * Continues after the segment {@code lastHeader}, whose durable frames end at {@code endOffset}.
   * Start a new segment before adding a record.
   */
  public SegmentWriter(
      WalDirectory directory,
      SegmentFormat.Header lastHeader,
      int endOffset,
      SegmentPreparer preparer,
      BiConsumer<Long, DamagedDataException> onSegmentDamaged,
      WalMetrics metrics,
      StorageContext context) {
    this.directory = directory;
    this.preparer = preparer;
    this.metrics = metrics;
    this.context = context;
    header = lastHeader;
    path = directory.getSegmentPath(lastHeader.segmentNumber());
    frameOffset = endOffset;
    durablePosition = SegmentFormat.toPosition(lastHeader.segmentNumber(), endOffset);
    activeFile =
        new ActiveSegmentFile(
            directory, damage -> onSegmentDamaged.accept(getSegmentNumber(), damage));
    pipeline = new FramePipeline(directory, activeFile, metrics, context);
    frame = pipeline.acquireBuffer();
  }

  /**
   * Moves to the prepared segment, once all frames of the active one are durable. So only the
   * newest segment with a frame can have a torn tail.
   */
  void startNextSegment(WalIndex index) throws IOException {
    commit();
    beginStall();
    startSegment(preparer.takeSegment(), index);
  }

  /** Starts the first frame of a prepared segment, with a checkpoint. */
  public void startSegment(SegmentFormat.Header prepared, WalIndex index) {
    header = prepared;
    hasStartedSegment = true;
    path = directory.getSegmentPath(prepared.segmentNumber());
    int capacityBytes = prepared.capacityBytes();
    fileBytes = capacityBytes;
    frameOffset = SegmentFormat.FIRST_FRAME_OFFSET;
    addCheckpoint(index);
    limitOffset =
        Math.max(
            SegmentFormat.getLimitOffset(capacityBytes),
            (frameOffset + frame.getSizeBytes()) * MIN_SEGMENT_TO_CHECKPOINT_RATIO);
  }

  /**
   * Returns false while the active segment is the recovered one. That is never written again, so no
   * frame that recovery discarded can return.
   */
  boolean isWritable() {
    return hasStartedSegment;
  }

  /** Returns whether {@link #startNextSegment} would not wait for a file. */
  boolean hasNextSegment() {
    return preparer.hasSegment();
  }

  /**
   * Returns whether the active segment is the recovered one or one of an old owner, or whether it
   * delays the removal of a recycled file's old content.
   */
  boolean isSegmentOutdated() {
    return !isWritable()
        || !header.owner().equals(preparer.getOwner())
        || context.clock().getMonotonicNanos() >= preparer.getStaleDeadlineNanos();
  }

  long getSegmentNumber() {
    return header.segmentNumber();
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  /** Returns the preallocated size of the active segment. */
  public int getCapacityBytes() {
    return header.capacityBytes();
  }

  /** Returns the size that the active segment's file keeps if it is sealed now. */
  int getSegmentBytes() {
    return frameOffset < SegmentFormat.getLimitOffset(getCapacityBytes())
        ? frameOffset
        : Math.max(frameOffset, getCapacityBytes());
  }

  /** Returns the total size of the records that {@link #addRecord} has added. */
  long getRecordBytes() {
    return recordBytes;
  }

  boolean isSegmentFull() {
    return frameOffset >= limitOffset;
  }

  boolean isFrameFull() {
    return frame.getSizeBytes() >= Math.min(MAX_FRAME_BYTES, limitOffset - frameOffset);
  }

  /** Adds a record to the current frame, and applies it to {@code group}. */
  void addRecord(WalRecord record, GroupIndex group) {
    int offset = frameOffset + frame.getSizeBytes();
    long position = SegmentFormat.toPosition(getSegmentNumber(), offset);
    fields.truncate(0);
    byte[] payload = RecordCodec.encode(record, group, position, fields);
    frame.addRecord(header.getStamp(offset), fields, payload);
    recordBytes += fields.getSize() + payload.length;
    group.apply(record, position);
  }

  void addCheckpoint(WalIndex index) {
    fields.truncate(0);
    RecordCodec.encodeCheckpoint(index, fields);
    frame.addRecord(header.getStamp(frameOffset + frame.getSizeBytes()), fields, Bytes.EMPTY);
  }

  /**
   * Commits a frame with only a checkpoint, unless the disk is full. The current frame must be
   * empty.
   */
  void commitCheckpointIfItFits(WalIndex index) throws IOException {
    addCheckpoint(index);
    if (tryExtendFile(frameOffset + SegmentFormat.roundUpToBlock(frame.getSizeBytes()))) {
      submitFrame();
    } else {
      frame = pipeline.acquireBuffer();
    }
  }

  /** Starts to make the current frame durable, if it has records. */
  public void commit() throws IOException {
    if (!frame.isEmpty()) {
      submitFrame();
    }
  }

  /** See {@link FramePipeline#runWhenDurable}. It does not cover the current frame. */
  void runWhenDurable(Runnable callback) {
    pipeline.runWhenDurable(callback);
  }

  /** Returns the time since the last commit began, or 0 while a frame is in flight. */
  long getIdleNanos() {
    return pipeline.getInFlightCount() > 0
        ? 0
        : context.clock().getMonotonicNanos() - lastCommitNanos;
  }

  boolean isTailMarked() {
    return tailMarked;
  }

  /**
   * Appends an empty frame, which proves to recovery that all commits completed. It is omitted if
   * the disk is full.
   */
  void markTail() throws IOException {
    awaitDurable();
    if (tryExtendFile(frameOffset + BLOCK_BYTES)) {
      submitFrame();
    }
    tailMarked = true;
  }

  /** Like {@link #markTail}, but on a full disk it waits for space. */
  void confirmCommits() throws IOException {
    if (!tailMarked) {
      awaitDurable();
      submitFrame();
      tailMarked = true;
    }
  }

  /** Waits for all frames in flight. */
  void awaitDurable() throws IOException {
    pipeline.awaitInFlightCount(0);
  }

  @Override
  public void close() {
    pipeline.close();
  }

  private void submitFrame() throws IOException {
    int endOffset = frameOffset + SegmentFormat.roundUpToBlock(frame.getSizeBytes());
    if (!tryExtendFile(endOffset)) {
      awaitSpace(endOffset);
    }
    ByteBuffer blocks = frame.finish(header.getStamp(frameOffset), getConfirmedOffset());
    lastCommitNanos = context.clock().getMonotonicNanos();
    pipeline.submit(new FramePipeline.Frame(frame, blocks, path, frameOffset));
    long endPosition = SegmentFormat.toPosition(getSegmentNumber(), endOffset);
    pipeline.runWhenDurable(() -> durablePosition = endPosition);
    frame = pipeline.acquireBuffer();
    frameOffset = endOffset;
    tailMarked = false;
  }

  /** Only a segment's first frame may name an offset in the previous segment. */
  private int getConfirmedOffset() {
    long position = durablePosition;
    boolean isInActiveSegment = SegmentFormat.getSegmentNumber(position) == getSegmentNumber();
    return isInActiveSegment || frameOffset == SegmentFormat.FIRST_FRAME_OFFSET
        ? SegmentFormat.getOffset(position)
        : SegmentFormat.FIRST_FRAME_OFFSET;
  }

  private void awaitSpace(int endOffset) throws IOException {
    beginStall();
    while (!tryExtendFile(endOffset)) {
      if (preparer.isStopping()) {
        throw preparer.createNoSpaceException();
      }
      context.threads().sleep(RETRY_DELAY);
    }
  }

  /** Empties the pipeline, and reports the time until the next frame as a pending commit. */
  private void beginStall() throws IOException {
    awaitDurable();
    metrics.setPendingSince(context.clock().getMonotonicNanos());
  }

  private boolean tryExtendFile(int endOffset) throws IOException {
    if (endOffset > fileBytes && activeFile.tryAllocate(path, fileBytes, endOffset)) {
      fileBytes = endOffset;
    }
    return endOffset <= fileBytes;
  }
}
