package dev.pawl.storage.wal.writer;

import static dev.pawl.storage.wal.segments.SegmentFormat.BLOCK_BYTES;

import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that gives the next segment its header and its durable name in advance, so that no
 * commit waits for the file system's journal.
 */
public final class SegmentPreparer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentPreparer.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final WalDirectory directory;
  private final SparePool spares;
  private final BackgroundTasks tasks;
  private final DamageCounter damageCounter;
  private final Threads.Pool thread;
  private final Threads.Signal attempts;
  private final ByteBuffer block;
  private volatile FileOwner owner;
  private volatile SegmentFormat.@Nullable Header preparedHeader;
  private volatile long preparedStaleDeadlineNanos = Long.MAX_VALUE;
  private long takenStaleDeadlineNanos = Long.MAX_VALUE;
  private volatile boolean isOutOfSpace;
  private volatile boolean isStopping;

  public SegmentPreparer(
      WalDirectory directory, FileOwner owner, SparePool spares, StorageContext context) {
    this.directory = directory;
    this.owner = owner;
    this.spares = spares;
    tasks = context.tasks();
    damageCounter = context.damageCounter();
    thread = context.threads().createPool("wal-preparer", 1);
    attempts = context.threads().createSignal();
    block = directory.files().allocateBuffer(BLOCK_BYTES);
  }

  FileOwner getOwner() {
    return owner;
  }

  /** Sets the owner that later segments name. Any thread may call it. */
  public void setOwner(FileOwner owner) {
    this.owner = owner;
  }

  /** Starts to prepare the segment that the next {@link #takeSegment} returns. */
  public void requestSegment(long number) {
    thread.execute(() -> tasks.run(() -> prepareSegment(number)));
  }

  boolean hasSegment() {
    return preparedHeader != null;
  }

  /** Returns the earlier {@link SparePool.Spare#staleDeadlineNanos} of the last two segments. */
  long getStaleDeadlineNanos() {
    return Math.min(takenStaleDeadlineNanos, preparedStaleDeadlineNanos);
  }

  /** Returns the next segment, and requests its successor. On a full disk it waits for space. */
  SegmentFormat.Header takeSegment() throws IOException {
    while (true) {
      tasks.waitUntil(() -> preparedHeader != null || (isStopping && isOutOfSpace), attempts);
      SegmentFormat.Header header = preparedHeader;
      if (header == null) {
        throw createNoSpaceException();
      }
      preparedHeader = null;
      takenStaleDeadlineNanos = preparedStaleDeadlineNanos;
      Path path = directory.getSegmentPath(header.segmentNumber());
      if (!FileOperations.hasMinimumSize(directory.files(), path, header.capacityBytes())) {
        damageCounter.recordUnusedFile(path);
      } else if (header.owner().equals(owner)) {
        requestSegment(header.segmentNumber() + 1);
        return header;
      }
      spares.recycleOrDelete(path, takenStaleDeadlineNanos);
      requestSegment(header.segmentNumber());
    }
  }

  /** Creates a segment without frames on the calling thread, or returns null if it does not fit. */
  public SegmentFormat.@Nullable Header tryCreateSegment(long number) throws IOException {
    SparePool.Spare spare = spares.tryTakeSpare(damageCounter);
    if (spare == null) {
      return null;
    }
    SegmentFormat.Header header =
        new SegmentFormat.Header(SegmentFormat.VERSION, owner, number, spare.capacityBytes());
    try (FileHandle file = directory.openFile(spare.path())) {
      file.write(block.clear().put(0, SegmentFormat.encodeHeader(header)), 0);
      file.sync();
    }
    directory.files().rename(spare.path(), directory.getSegmentPath(number));
    directory.sync();
    preparedStaleDeadlineNanos = spare.staleDeadlineNanos();
    return header;
  }

  public IOException createNoSpaceException() {
    return new IOException("no space left for a WAL segment in " + directory.path());
  }

  /** Makes {@link #takeSegment} fail instead of waiting for space. */
  public void stopWaitingForSpace() {
    isStopping = true;
  }

  boolean isStopping() {
    return isStopping;
  }

  @Override
  public void close() {
    thread.close();
  }

  private void prepareSegment(long number) throws IOException {
    SegmentFormat.Header header = tryCreateSegment(number);
    if (header == null) {
      if (!isOutOfSpace) {
        LOGGER.warn("No space left for a WAL segment in {}; waiting for space", directory.path());
      }
      thread.schedule(RETRY_DELAY, () -> tasks.run(() -> prepareSegment(number)));
    }
    preparedHeader = header;
    isOutOfSpace = header == null;
    attempts.raise();
  }
}
