package dev.pawl.storage.wal;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The layout of a segment file: a header block, then one frame per commit. Little-endian.
 *
 * <pre>
 * header  magic 4 | version 4 | WAL id 8 | segment number 8 | capacity 4 | CRC32C 4
 * frame   stamp 8 | checksum 4 | length of the records 4 | records | zeros to 4 KiB
 * record  checksum 4 | length of the body 4 | body
 * </pre>
 *
 * A <i>position</i> is the segment number above a 32-bit offset. A <i>stamp</i> is a position XOR
 * the random WAL id, so neither the old content of a recycled file nor a payload passes as a frame.
 * A checksum is the CRC32C of the rest of its frame or record, XOR both halves of the stamp.
 */
final class SegmentFormat {
  static final int VERSION = 1;
  static final int BLOCK_BYTES = 4096;
  static final int HEADER_BYTES = 32;
  static final int FIRST_FRAME_OFFSET = BLOCK_BYTES;
  static final int FRAME_CHECKSUM_OFFSET = 8;
  static final int FRAME_LENGTH_OFFSET = 12;
  static final int FRAME_HEADER_BYTES = 16;
  static final int RECORD_LENGTH_OFFSET = 4;
  static final int RECORD_HEADER_BYTES = 8;
  static final int MAX_PAYLOAD_BYTES = 64 << 20;
  static final int MAX_RECORD_BYTES = MAX_PAYLOAD_BYTES + BLOCK_BYTES;

  private static final int MAGIC = 0x4c574150;
  private static final int HEADER_CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;

  /**
   * The start of a segment file.
   *
   * @param capacityBytes the preallocated size; the last frame may extend the file beyond it
   */
  record Header(long walId, long segmentNumber, int capacityBytes) {}

  private SegmentFormat() {}

  static byte[] encodeHeader(Header header) {
    WireWriter writer = new WireWriter().writeInt(MAGIC).writeInt(VERSION);
    writer.writeLong(header.walId).writeLong(header.segmentNumber).writeInt(header.capacityBytes);
    return writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getSize())).toByteArray();
  }

  /** Checks the checksum before the version, so that a flipped bit is not taken for a release. */
  static Header decodeHeader(byte[] bytes, Path path) throws IOException {
    WireReader reader = new WireReader(bytes);
    if (bytes.length < HEADER_BYTES
        || reader.readInt() != MAGIC
        || Bytes.getInt(bytes, HEADER_CHECKSUM_OFFSET)
            != computeChecksum(bytes, 0, HEADER_CHECKSUM_OFFSET)) {
      throw new DamagedDataException("the header of " + path + " is damaged");
    }
    int version = reader.readInt();
    if (version != VERSION) {
      throw new UnsupportedFormatException(path, version, VERSION);
    }
    return new Header(reader.readLong(), reader.readLong(), reader.readInt());
  }

  /** Returns the size of the record at {@code offset}, header included, without verifying it. */
  static int getRecordBytes(byte[] bytes, int offset) {
    int length = Bytes.getInt(bytes, offset + RECORD_LENGTH_OFFSET);
    if (length <= 0 || length > MAX_RECORD_BYTES) {
      throw new MalformedDataException("record length " + length + " is out of range");
    }
    return RECORD_HEADER_BYTES + length;
  }

  /** Consumes and verifies the next record of {@code records}, and returns its body. */
  static WireReader readRecord(WireReader records, long stamp) {
    byte[] bytes = records.getArray();
    int start = records.skip(RECORD_HEADER_BYTES);
    records.skip(getRecordBytes(bytes, start) - RECORD_HEADER_BYTES);
    int checksum = computeChecksum(bytes, start + RECORD_LENGTH_OFFSET, records.getPosition());
    if (Bytes.getInt(bytes, start) != (checksum ^ Long.hashCode(stamp))) {
      throw new MalformedDataException("record checksum mismatch");
    }
    return new WireReader(bytes, start + RECORD_HEADER_BYTES, records.getPosition());
  }

  static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }

  static long toPosition(long segmentNumber, int offset) {
    return (segmentNumber << Integer.SIZE) + offset;
  }

  static long getSegmentNumber(long position) {
    return position >>> Integer.SIZE;
  }

  static int getOffset(long position) {
    return (int) position;
  }

  static int roundUpToBlock(int sizeBytes) {
    return (sizeBytes + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }
}
