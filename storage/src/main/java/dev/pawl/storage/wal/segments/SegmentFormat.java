package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The layout of a segment file: a header block, then one frame per commit. Little-endian.
 *
 * <pre>
 * header  magic 4 | version 4 | directory id 8 | segment number 8 | capacity 4 | CRC32C 4 |
 *         cluster id 8 | node id 4 | CRC32C 4
 * frame   stamp 8 | checksum 4 | length of the records 4 | confirmed offset 4 | records |
 *         zeros to 4 KiB
 * record  checksum 4 | length of the body 4 | body
 * </pre>
 *
 * A <i>position</i> is the segment number above a 32-bit offset. A <i>stamp</i> is a position XOR
 * the random directory id, so neither the old content of a recycled file nor a payload passes as a
 * frame. A checksum is the CRC32C of the rest of its frame or record, XOR both halves of the stamp.
 * All frames before a frame's <i>confirmed offset</i> were durable when its write started. In a
 * segment's first frame, that offset is the end of the previous segment.
 *
 * <p>In format 1, the header ends with its first CRC32C, and a frame has no confirmed offset.
 */
public final class SegmentFormat {
  public static final int VERSION = 2;
  public static final int BLOCK_BYTES = FileSystem.BLOCK_BYTES;
  static final int HEADER_BYTES = 48;

  /** The part of the header that every version has. */
  static final int COMMON_HEADER_BYTES = 32;

  public static final int FIRST_FRAME_OFFSET = BLOCK_BYTES;
  static final int FRAME_CHECKSUM_OFFSET = 8;
  static final int FRAME_LENGTH_OFFSET = 12;
  static final int FRAME_CONFIRMED_OFFSET = 16;
  static final int FRAME_HEADER_BYTES = 20;
  static final int RECORD_LENGTH_OFFSET = 4;
  public static final int RECORD_HEADER_BYTES = 8;
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;
  static final int MAX_RECORD_BYTES = MAX_PAYLOAD_BYTES + BLOCK_BYTES;

  private static final int MAGIC = 0x4c574150;
  private static final int FORMAT_1_FRAME_HEADER_BYTES = 16;

  /**
   * The start of a segment file.
   *
   * @param capacityBytes the preallocated size; the last frame may extend the file beyond it
   */
  public record Header(int version, FileOwner owner, long segmentNumber, int capacityBytes) {
    int getFrameHeaderBytes() {
      return version == 1 ? FORMAT_1_FRAME_HEADER_BYTES : FRAME_HEADER_BYTES;
    }

    public void checkNumber(long expectedNumber, Path path) throws DamagedDataException {
      if (segmentNumber != expectedNumber) {
        throw new DamagedDataException(path + " has the header of segment " + segmentNumber);
      }
    }

    public long getStamp(int offset) {
      return owner.directoryId() ^ toPosition(segmentNumber, offset);
    }
  }

  private SegmentFormat() {}

  public static byte[] encodeHeader(Header header) {
    WireWriter writer = new WireWriter().writeInt(MAGIC).writeInt(header.version);
    writer.writeLong(header.owner.directoryId()).writeLong(header.segmentNumber);
    writer.writeInt(header.capacityBytes);
    writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getSize()));
    writer.writeLong(header.owner.clusterId()).writeInt(header.owner.nodeId());
    return writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getSize())).toByteArray();
  }

  /** Checks the checksum before the version, so that a flipped bit is not taken for a release. */
  static Header decodeHeader(byte[] bytes, Path path) throws IOException {
    checkHeader(bytes, COMMON_HEADER_BYTES, path);
    WireReader reader = new WireReader(bytes, Integer.BYTES, bytes.length);
    int version = reader.readInt();
    if (version < 1 || version > VERSION) {
      throw new UnsupportedFormatException(path, version, VERSION);
    }
    long directoryId = reader.readLong();
    long segmentNumber = reader.readLong();
    int capacityBytes = reader.readInt();
    if (version == 1) {
      return new Header(1, FileOwner.ofDirectory(directoryId), segmentNumber, capacityBytes);
    }
    checkHeader(bytes, HEADER_BYTES, path);
    reader.skip(Integer.BYTES);
    FileOwner owner = new FileOwner(directoryId, reader.readLong(), reader.readInt());
    return new Header(version, owner, segmentNumber, capacityBytes);
  }

  /**
   * Returns whether the damaged header block in {@code bytes} has the directory id or the number of
   * {@code header}.
   */
  static boolean isHeaderOf(byte[] bytes, Header header) {
    WireReader reader = new WireReader(bytes, 2 * Integer.BYTES, bytes.length);
    return reader.readLong() == header.owner.directoryId()
        || reader.readLong() == header.segmentNumber;
  }

  /**
   * Returns the size of the frame at {@code bytes[index]} without its padding, or 0 if no frame
   * with {@code stamp} starts there. It does not verify the frame.
   */
  static int getFrameBytes(byte[] bytes, int index, long stamp, Header header) {
    if (index > bytes.length - header.getFrameHeaderBytes()
        || Bytes.getLong(bytes, index) != stamp) {
      return 0;
    }
    int length = Bytes.getInt(bytes, index + FRAME_LENGTH_OFFSET);
    return length < 0 || length > 2 * MAX_RECORD_BYTES ? 0 : header.getFrameHeaderBytes() + length;
  }

  /** Returns whether {@code bytes} holds the whole frame that starts at {@code index}, intact. */
  static boolean isFrameValid(byte[] bytes, int index, long stamp, Header header) {
    int frameBytes = getFrameBytes(bytes, index, stamp, header);
    return frameBytes > 0
        && frameBytes <= bytes.length - index
        && (Bytes.getInt(bytes, index + FRAME_CHECKSUM_OFFSET) ^ Long.hashCode(stamp))
            == computeChecksum(bytes, index + FRAME_LENGTH_OFFSET, index + frameBytes);
  }

  /** Returns the size of the record at {@code offset}, header included, without verifying it. */
  public static int getRecordBytes(byte[] bytes, int offset) {
    int length = Bytes.getInt(bytes, offset + RECORD_LENGTH_OFFSET);
    if (length <= 0 || length > MAX_RECORD_BYTES) {
      throw new MalformedDataException("record length " + length + " is out of range");
    }
    return RECORD_HEADER_BYTES + length;
  }

  /** Consumes and verifies the next record of {@code records}, and returns its body. */
  public static WireReader readRecord(WireReader records, long stamp) {
    byte[] bytes = records.getArray();
    int start = records.skip(RECORD_HEADER_BYTES);
    records.skip(getRecordBytes(bytes, start) - RECORD_HEADER_BYTES);
    int checksum = computeChecksum(bytes, start + RECORD_LENGTH_OFFSET, records.getPosition());
    if (Bytes.getInt(bytes, start) != (checksum ^ Long.hashCode(stamp))) {
      throw new MalformedDataException("record checksum mismatch");
    }
    return new WireReader(bytes, start + RECORD_HEADER_BYTES, records.getPosition());
  }

  public static int computeChecksum(byte[] bytes, int start, int end) {
    return Checksums.compute(bytes, start, end - start);
  }

  public static long toPosition(long segmentNumber, int offset) {
    return (segmentNumber << Integer.SIZE) + offset;
  }

  public static long getSegmentNumber(long position) {
    return position >>> Integer.SIZE;
  }

  public static int getOffset(long position) {
    return (int) position;
  }

  /**
   * Returns the offset at which a segment is full. The rest is for the last record and the tail
   * mark, which a full disk could not add.
   */
  public static int getLimitOffset(int capacityBytes) {
    return capacityBytes - Math.max(BLOCK_BYTES, capacityBytes / 64);
  }

  public static int roundUpToBlock(int sizeBytes) {
    return (sizeBytes + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }

  private static void checkHeader(byte[] bytes, int length, Path path) throws DamagedDataException {
    int checksumOffset = length - Integer.BYTES;
    if (bytes.length < length
        || Bytes.getInt(bytes, 0) != MAGIC
        || Bytes.getInt(bytes, checksumOffset) != computeChecksum(bytes, 0, checksumOffset)) {
      throw new DamagedDataException("the header of " + path + " is damaged");
    }
  }
}
