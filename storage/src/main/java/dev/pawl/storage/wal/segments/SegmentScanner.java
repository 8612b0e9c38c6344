package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.BLOCK_BYTES;
import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOwner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replays a segment, and tells a torn tail from damage.
 *
 * <p>The first invalid frame is damage if a later frame confirms it, and a torn tail otherwise. An
 * idle writer appends an empty frame, which confirms its last commit. The replay resumes at a
 * checkpoint that follows damage, and otherwise ends before the damage.
 */
public final class SegmentScanner {
  /**
   * The state after the last frame that is kept.
   *
   * @param confirmedOffset the frames from here may not be durable
   * @param endOffset the offset that follows that frame
   * @param damage damage to the segment on which {@code index} does not depend
   * @param hasLostCommits whether {@code damage} has made confirmed frames from {@code endOffset}
   *     on unusable
   */
  public record Result(
      SegmentFormat.Header header,
      WalIndex index,
      int confirmedOffset,
      int endOffset,
      @Nullable DamagedDataException damage,
      boolean hasLostCommits) {
    /** Returns false for a segment that is only prepared, or whose first frame is torn. */
    boolean hasFrames() {
      return endOffset > FIRST_FRAME_OFFSET;
    }

    /** Returns this state as the last before {@code cause}, or throws that if it is unusable. */
    Result withLostCommits(DamagedDataException cause) throws DamagedDataException {
      if (!hasFrames() || header.version() == 1) {
        throw cause;
      }
      return new Result(
          header, index, confirmedOffset, endOffset, cause, /* hasLostCommits= */ true);
    }
  }

  private final byte[] bytes;
  private final SegmentFormat.Header header;
  private WalIndex index = new WalIndex();
  private @Nullable DamagedDataException damage;

  /** Damage to a frame that no checkpoint has followed yet. */
  private @Nullable DamagedDataException indexDamage;

  private SegmentScanner(byte[] bytes, SegmentFormat.Header header) {
    this.bytes = bytes;
    this.header = header;
  }

  /** Scans {@code bytes}, the whole content of {@code path}. */
  public static Result scan(byte[] bytes, Path path) throws IOException {
    return new SegmentScanner(bytes, SegmentFormat.decodeHeader(bytes, path)).scanFrames(path);
  }

  /**
   * Scans segment {@code number} of {@code owner}, whose header has {@code headerDamage}. A file
   * without frames counts as prepared only if its header still identifies it, since an overwritten
   * active segment has no frames either.
   */
  static Result scanWithoutHeader(
      byte[] bytes, Path path, FileOwner owner, long number, DamagedDataException headerDamage)
      throws DamagedDataException {
    SegmentFormat.Header header =
        new SegmentFormat.Header(
            SegmentFormat.VERSION,
            owner,
            number,
            Math.max(bytes.length, FIRST_FRAME_OFFSET + BLOCK_BYTES));
    SegmentScanner scanner = new SegmentScanner(bytes, header);
    scanner.damage = headerDamage;
    Result result = scanner.scanFrames(path);
    if (!result.hasFrames()
        && (scanner.getFrameBytes(FIRST_FRAME_OFFSET) > 0
            || !SegmentFormat.isHeaderOf(bytes, header))) {
      throw headerDamage;
    }
    return result;
  }

  private Result scanFrames(Path path) throws DamagedDataException {
    int syncedOffset = findSyncedOffset();
    int offset = FIRST_FRAME_OFFSET;
    int confirmedOffset = offset;
    Result prefix = null;
    while (true) {
      if (isFrameValid(offset)) {
        confirmedOffset = getConfirmedOffset(offset);
        offset = replayFrame(path, offset);
      } else if (offset < syncedOffset) {
        if (indexDamage == null) {
          indexDamage = createFrameDamage(path, offset);
          damage = indexDamage;
          prefix =
              new Result(
                  header, index, confirmedOffset, offset, damage, /* hasLostCommits= */ false);
        }
        offset += BLOCK_BYTES;
      } else {
        break;
      }
    }
    if (indexDamage != null) {
      return Objects.requireNonNull(prefix).withLostCommits(indexDamage);
    }

    // A segment is named once its size is durable, and in format 1 also its first frame.
    if (offset == FIRST_FRAME_OFFSET && header.version() == 1) {
      throw createFrameDamage(path, offset);
    }
    if (bytes.length < header.capacityBytes()) {
      damage =
          new DamagedDataException(
              path + " has " + bytes.length + " bytes, expected " + header.capacityBytes());
      if (offset + BLOCK_BYTES > bytes.length || getFrameBytes(offset) > 0) {
        return new Result(
                header, index, confirmedOffset, offset, damage, /* hasLostCommits= */ false)
            .withLostCommits(damage);
      }
    }
    return new Result(header, index, confirmedOffset, offset, damage, /* hasLostCommits= */ false);
  }

  /** Returns the highest offset that any frame confirms. */
  private int findSyncedOffset() {
    int syncedOffset = FIRST_FRAME_OFFSET;
    for (int offset = FIRST_FRAME_OFFSET; offset < bytes.length; offset += BLOCK_BYTES) {
      if (getFrameBytes(offset) > 0) {
        syncedOffset = Math.max(syncedOffset, getConfirmedOffset(offset));
      }
    }
    return syncedOffset;
  }

  private static DamagedDataException createFrameDamage(Path path, int offset) {
    return new DamagedDataException(describeFrame(path, offset) + " was synced and is damaged");
  }

  /** Returns the offset of the next frame. */
  private int replayFrame(Path path, int offset) throws DamagedDataException {
    int end = offset + getFrameBytes(offset);
    try {
      replayRecords(new WireReader(bytes, offset + header.getFrameHeaderBytes(), end));
    } catch (MalformedDataException | IllegalArgumentException error) {
      throw new DamagedDataException(describeFrame(path, offset) + " is malformed", error);
    }
    return SegmentFormat.roundUpToBlock(end);
  }

  private void replayRecords(WireReader records) {
    while (records.hasRemaining()) {
      int offset = records.getPosition();
      WireReader body = SegmentFormat.readRecord(records, header.getStamp(offset));
      if (offset == FIRST_FRAME_OFFSET + header.getFrameHeaderBytes()
          || RecordCodec.isCheckpoint(body)) {
        index = RecordCodec.decodeCheckpoint(body);
        indexDamage = null;
      } else if (indexDamage == null) {
        long position = SegmentFormat.toPosition(header.segmentNumber(), offset);
        WalRecord record = RecordCodec.decode(body, position).record();
        index.getGroup(record.groupId()).apply(record, position);
      }
    }
  }

  /**
   * The field shares a sector with the stamp, so a torn frame's is valid too. A format 1 frame was
   * written only after all earlier ones were durable.
   */
  private int getConfirmedOffset(int offset) {
    return header.version() == 1
        ? offset
        : Math.clamp(
            Bytes.getInt(bytes, offset + SegmentFormat.FRAME_CONFIRMED_OFFSET) & -BLOCK_BYTES,
            FIRST_FRAME_OFFSET,
            offset);
  }

  private int getFrameBytes(int offset) {
    return SegmentFormat.getFrameBytes(bytes, offset, header.getStamp(offset), header);
  }

  private boolean isFrameValid(int offset) {
    return SegmentFormat.isFrameValid(bytes, offset, header.getStamp(offset), header);
  }

  static String describeFrame(Path path, int offset) {
    return "the frame at offset " + offset + " of " + path;
  }
}
