package dev.pawl.storage.wal.reader;

import static dev.pawl.storage.wal.segments.SegmentFormat.RECORD_HEADER_BYTES;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.wal.segments.RecordCodec;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads and verifies records by position, for one request on one reader thread. */
final class RecordReader implements Closeable {
  private static final int MIN_READ_BYTES = 1024;
  private static final int MAX_GUESSED_BYTES = 128 << 10;

  /**
   * A group's records are this large only on a busy node. They are efficient to read alone, and
   * read-ahead would load every other group's records from a disk that has no time to spare.
   */
  private static final int MIN_UNCACHED_BYTES = 12 << 10;

  private final WalDirectory directory;
  private final Segments segments;
  private final long walId;
  private final @Nullable Prefetcher prefetcher;
  private @Nullable FileHandle cachedFile;
  private long cachedSegmentNumber;
  private byte[] buffer = new byte[MIN_READ_BYTES];
  private int lastRecordBytes;

  /** The largest recent size, since a busy group also has a few small records. */
  private int recentRecordBytes = 2 * MIN_UNCACHED_BYTES;

  RecordReader(
      WalDirectory directory, Segments segments, long walId, @Nullable Prefetcher prefetcher) {
    this.directory = directory;
    this.segments = segments;
    this.walId = walId;
    this.prefetcher = prefetcher;
  }

  /** Returns the record at {@code position}, or null if its segment was reclaimed. */
  RecordCodec.@Nullable Decoded read(long position) throws IOException {
    long segmentNumber = SegmentFormat.getSegmentNumber(position);
    if (segmentNumber < segments.getFirstNumber()) {
      return null;
    }
    try {
      if (recentRecordBytes >= MIN_UNCACHED_BYTES) {
        return decode(readUncached(position), position);
      }
      try {
        return decode(readCached(position), position);
      } catch (MalformedDataException stale) {
        // Read-ahead that races with a direct write can leave old bytes in the page cache.
        return decode(readUncached(position), position);
      }
    } catch (MalformedDataException | DamagedDataException error) {
      if (segmentNumber < segments.getFirstNumber()) {
        return null;
      }
      DamagedDataException damage =
          new DamagedDataException(describeRecord(position) + " is damaged or missing", error);
      segments.markDamaged(segmentNumber, damage);
      throw damage;
    }
  }

  String describeRecord(long position) {
    return "the record at offset " + SegmentFormat.getOffset(position) + " of " + getPath(position);
  }

  @Override
  public void close() throws IOException {
    if (cachedFile != null) {
      cachedFile.close();
      cachedFile = null;
    }
  }

  private RecordCodec.Decoded decode(WireReader record, long position) {
    return RecordCodec.decode(SegmentFormat.readRecord(record, walId ^ position), position);
  }

  private WireReader readCached(long position) throws IOException {
    long segmentNumber = SegmentFormat.getSegmentNumber(position);
    if (cachedFile == null || cachedSegmentNumber != segmentNumber) {
      close();
      cachedFile =
          FileOperations.openStored(directory.files(), getPath(position), FileSystem.Access.READ);
      cachedSegmentNumber = segmentNumber;
    }
    if (prefetcher != null) {
      prefetcher.prefetch(cachedFile, position);
    }
    int offset = SegmentFormat.getOffset(position);
    int readBytes = fillBuffer(cachedFile, offset, guessRecordBytes());
    int recordBytes = SegmentFormat.getRecordBytes(buffer, 0);
    if (recordBytes > readBytes) {
      readBytes = fillBuffer(cachedFile, offset, recordBytes);
    }
    onRecordRead(recordBytes);
    return new WireReader(buffer, 0, readBytes);
  }

  private void onRecordRead(int recordBytes) {
    lastRecordBytes = recordBytes;
    recentRecordBytes = Math.max(recordBytes, recentRecordBytes - recentRecordBytes / 4);
  }

  private int guessRecordBytes() {
    return Math.clamp(lastRecordBytes + lastRecordBytes / 4L, MIN_READ_BYTES, MAX_GUESSED_BYTES);
  }

  private int fillBuffer(FileHandle source, int offset, int length) throws IOException {
    if (buffer.length < length) {
      buffer = new byte[length];
    }
    return source.read(offset, buffer, length);
  }

  private WireReader readUncached(long position) throws IOException {
    int offset = SegmentFormat.getOffset(position);
    try (FileHandle file = directory.openFile(getPath(position))) {
      byte[] bytes = file.readBytes(offset, guessRecordBytes());
      if (bytes.length >= RECORD_HEADER_BYTES) {
        onRecordRead(SegmentFormat.getRecordBytes(bytes, 0));
        bytes = lastRecordBytes > bytes.length ? file.readBytes(offset, lastRecordBytes) : bytes;
      }
      return new WireReader(bytes);
    }
  }

  private Path getPath(long position) {
    return directory.getSegmentPath(SegmentFormat.getSegmentNumber(position));
  }
}
