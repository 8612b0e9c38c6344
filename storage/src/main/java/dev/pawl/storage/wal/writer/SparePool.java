package dev.pawl.storage.wal.writer;

import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalDirectory;
import dev.pawl.storage.wal.segments.WalMetrics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Files that are ready to become segments. The reclaimer fills the pool, and the preparer drains
 * it.
 *
 * <p>A commit is fastest in blocks that were written before, so old segments are recycled. While
 * there is none, a lightly loaded WAL gets small zero-filled files, and a busy one gets large files
 * that are only allocated, because zeros would double its writes. See journal/storage.md.
 */
public final class SparePool {
  private static final int MAX_ZERO_WRITE_BYTES = 1 << 20;
  private static final int MIN_SEGMENT_BYTES = 64 << 10;
  private static final int MAX_SEGMENT_BYTES = 64 << 20;
  private static final int MAX_SPARE_COUNT = 2;
  private static final long BUSY_BYTES_PER_SECOND = 16 << 20;

  /**
   * A file of at least {@code capacityBytes}.
   *
   * @param staleDeadlineNanos when its old content must be gone, since it may have been erased
   */
  record Spare(Path path, int capacityBytes, long staleDeadlineNanos) {
    /** Describes a new file. */
    Spare(Path path, int capacityBytes) {
      this(path, capacityBytes, Long.MAX_VALUE);
    }
  }

  private final WalDirectory directory;
  private final FileSystem files;
  private final WalMetrics metrics;
  private final int largeBytes;
  private final int smallBytes;
  private final Queue<Spare> spares = new ConcurrentLinkedQueue<>();
  private final AtomicLong nextSpareId = new AtomicLong();
  private @Nullable ByteBuffer zeros;
  private volatile boolean busy;

  public SparePool(WalDirectory directory, long logBytes, WalMetrics metrics) {
    this.directory = directory;
    this.files = directory.files();
    this.metrics = metrics;
    this.largeBytes =
        Integer.highestOneBit(Math.clamp(logBytes / 16, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
    this.smallBytes = Math.max(MIN_SEGMENT_BYTES, largeBytes / 8);
  }

  /** Sizes later spares for a WAL that wrote {@code writtenBytes} in {@code elapsedNanos}. */
  void recordWriteRate(long writtenBytes, long elapsedNanos) {
    busy = writtenBytes * 1e9 > BUSY_BYTES_PER_SECOND * (double) elapsedNanos;
  }

  /** Returns a recycled file, or else a new one, or null if none fits. */
  @Nullable Spare tryTakeSpare(DamageCounter damageCounter) throws IOException {
    Spare spare = spares.poll();
    if (spare != null) {
      if (FileOperations.hasMinimumSize(files, spare.path, spare.capacityBytes)) {
        clearTail(spare);
        return spare;
      }
      damageCounter.recordUnusedFile(spare.path);
      files.delete(spare.path);
    }
    boolean isBusy = busy;
    spare = new Spare(createPath(), isBusy ? largeBytes : smallBytes);
    if (!FileOperations.tryCreateFile(files, spare.path, spare.capacityBytes)) {
      return FileOperations.tryCreateFile(files, spare.path, MIN_SEGMENT_BYTES)
          ? new Spare(spare.path, MIN_SEGMENT_BYTES)
          : null;
    }
    if (!isBusy) {
      fillWithZeros(spare);
    }
    return spare;
  }

  /** Keeps an expired segment as a spare if the pool needs it, and deletes it otherwise. */
  void recycleOrDelete(Path segment, long staleDeadlineNanos) throws IOException {
    FileSystem.Attributes attributes = files.findAttributes(segment);
    long sizeBytes = attributes == null ? 0 : attributes.sizeBytes();
    if (spares.size() >= MAX_SPARE_COUNT || sizeBytes < (busy ? largeBytes : smallBytes)) {
      files.delete(segment);
      return;
    }
    Spare spare =
        new Spare(
            createPath(), sizeBytes >= largeBytes ? largeBytes : smallBytes, staleDeadlineNanos);
    files.rename(segment, spare.path);
    directory.sync();
    spares.add(spare);
  }

  void deleteStaleSpares(long nowNanos) throws IOException {
    for (Spare spare : List.copyOf(spares)) {
      if (nowNanos >= spare.staleDeadlineNanos && spares.remove(spare)) {
        files.delete(spare.path);
      }
    }
  }

  /** Removes the old content that even a full segment may not overwrite. Most of it is zeros. */
  private void clearTail(Spare spare) throws IOException {
    try (FileHandle file = directory.openFile(spare.path)) {
      if (file.getSizeBytes() > spare.capacityBytes) {
        file.truncate(spare.capacityBytes);
      }
      int offset = SegmentFormat.getLimitOffset(spare.capacityBytes);
      int usedBytes = measureUsedBytes(file, offset, spare.capacityBytes - offset);
      writeZeros(file, offset, offset + SegmentFormat.roundUpToBlock(usedBytes));
    }
  }

  /** Returns the length of a range without its trailing zeros. */
  private static int measureUsedBytes(FileHandle file, int offset, int length) {
    try {
      byte[] bytes = file.readBytes(offset, length);
      int usedBytes = bytes.length;
      while (usedBytes > 0 && bytes[usedBytes - 1] == 0) {
        usedBytes--;
      }
      return usedBytes;
    } catch (IOException unreadable) {
      return length;
    }
  }

  /** Overwrites the file, so that later commits change no file system metadata. */
  private void fillWithZeros(Spare spare) throws IOException {
    try (FileHandle file = directory.openFile(spare.path)) {
      writeZeros(file, 0, spare.capacityBytes);
    }
  }

  private void writeZeros(FileHandle file, int startOffset, int endOffset) throws IOException {
    int writeBytes = Math.min(smallBytes, MAX_ZERO_WRITE_BYTES);
    if (zeros == null) {
      zeros = files.allocateBuffer(writeBytes);
    }
    for (int offset = startOffset; offset < endOffset; offset += writeBytes) {
      file.write(zeros.clear().limit(Math.min(writeBytes, endOffset - offset)), offset);
    }
    metrics.addWrittenBytes(endOffset - startOffset);
  }

  private Path createPath() {
    return directory.getSparePath(nextSpareId.getAndIncrement());
  }
}
