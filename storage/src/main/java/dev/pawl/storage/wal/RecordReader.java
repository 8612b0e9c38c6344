package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.RECORD_HEADER_BYTES;

import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads and verifies records by position, for one request on one reader thread. */
final class RecordReader implements Closeable {
  private static final int MIN_READ_BYTES = 1024;
  private static final int MAX_GUESSED_BYTES = 64 << 10;

  private final WalDirectory directory;
  private final Segments segments;
  private final long walId;
  private final @Nullable Prefetcher prefetcher;
  private @Nullable FileChannel channel;
  private long channelSegmentNumber;
  private byte[] buffer = new byte[MIN_READ_BYTES];
  private int guessedBytes = MIN_READ_BYTES;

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
      try {
        return decode(readCached(position), position);
      } catch (MalformedDataException stale) {
        // Read-ahead that races with a direct write can leave old bytes in the page cache.
        return decode(readUncached(position), position);
      }
    } catch (MalformedDataException | NoSuchFileException error) {
      if (segmentNumber < segments.getFirstNumber()) {
        return null;
      }
      throw new DamagedDataException(describeRecord(position) + " is damaged or missing", error);
    }
  }

  String describeRecord(long position) {
    return "the record at offset " + SegmentFormat.getOffset(position) + " of " + getPath(position);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  private RecordCodec.Decoded decode(WireReader record, long position) {
    return RecordCodec.decode(SegmentFormat.readRecord(record, walId ^ position), position);
  }

  private WireReader readCached(long position) throws IOException {
    long segmentNumber = SegmentFormat.getSegmentNumber(position);
    if (channel == null || channelSegmentNumber != segmentNumber) {
      close();
      channel = FileChannel.open(getPath(position));
      channelSegmentNumber = segmentNumber;
    }
    if (prefetcher != null) {
      prefetcher.prefetch(channel, position);
    }
    int offset = SegmentFormat.getOffset(position);
    int readBytes = fillBuffer(channel, offset, guessedBytes);
    int recordBytes = SegmentFormat.getRecordBytes(buffer, 0);
    if (recordBytes > readBytes) {
      readBytes = fillBuffer(channel, offset, recordBytes);
    }
    guessedBytes = Math.clamp(2L * recordBytes, MIN_READ_BYTES, MAX_GUESSED_BYTES);
    return new WireReader(buffer, 0, readBytes);
  }

  private int fillBuffer(FileChannel source, int offset, int length) throws IOException {
    if (buffer.length < length) {
      buffer = new byte[length];
    }
    return Math.max(0, source.read(ByteBuffer.wrap(buffer, 0, length), offset));
  }

  private WireReader readUncached(long position) throws IOException {
    int offset = SegmentFormat.getOffset(position);
    try (BlockFile file = directory.openFile(getPath(position))) {
      byte[] header = file.read(offset, RECORD_HEADER_BYTES);
      return new WireReader(
          header.length < RECORD_HEADER_BYTES
              ? header
              : file.read(offset, SegmentFormat.getRecordBytes(header, 0)));
    }
  }

  private Path getPath(long position) {
    return directory.getSegmentPath(SegmentFormat.getSegmentNumber(position));
  }
}
