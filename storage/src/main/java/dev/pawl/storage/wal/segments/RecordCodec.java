package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.LogEntry;
import java.util.Arrays;

/**
 * Encodes the body of a record: a kind byte, then varints unless noted.
 *
 * <pre>
 * 0..63 entry       group, index, term, type (byte), distance to each of `kind` children, payload
 * 64    hard state  group, bytes
 * 65    reset       group, base index, base term
 * 66    delete      group, new generation
 * 67    checkpoint  see WalIndex
 * 68    relocate    group, first index
 * 128.. copy        as an entry, with `kind` - 128 children
 * </pre>
 */
public final class RecordCodec {
  private static final int HARD_STATE = 64;
  private static final int RESET = 65;
  private static final int DELETE = 66;
  private static final int CHECKPOINT = 67;
  private static final int RELOCATE = 68;
  private static final int COPY_FLAG = 128;

  /** A decoded record; only an entry has {@code childPositions}. */
  public record Decoded(WalRecord record, long[] childPositions) {}

  private RecordCodec() {}

  /** Writes a record up to its payload, and returns the payload so that it is copied only once. */
  public static byte[] encode(
      WalRecord record, GroupIndex group, long position, WireWriter writer) {
    long groupId = Integer.toUnsignedLong(record.groupId());
    switch (record) {
      case WalRecord.Entry entryRecord -> {
        LogEntry entry = entryRecord.entry();
        int childCount = group.getNextChildCount();
        int flags = record instanceof WalRecord.Copy ? COPY_FLAG : 0;
        writer.writeByte(flags | childCount).writeVarint(groupId);
        writer.writeVarint(entry.index()).writeVarint(entry.term()).writeByte(entry.type());
        for (int level = 0; level < childCount; level++) {
          writer.writeVarint(position - group.getRootPosition(level));
        }
        return entry.payload();
      }
      case WalRecord.SaveHardState save -> {
        writer.writeByte(HARD_STATE).writeVarint(groupId);
        return save.hardState();
      }
      case WalRecord.Reset reset -> {
        writer.writeByte(RESET).writeVarint(groupId);
        writer.writeVarint(reset.baseIndex()).writeVarint(reset.baseTerm());
      }
      case WalRecord.Relocate relocate ->
          writer.writeByte(RELOCATE).writeVarint(groupId).writeVarint(relocate.firstIndex());
      case WalRecord.Delete delete ->
          writer.writeByte(DELETE).writeVarint(groupId).writeVarint(delete.newGeneration());
    }
    return Bytes.EMPTY;
  }

  public static Decoded decode(WireReader body, long position) {
    int kind = body.readByte();
    int childCount = kind & ~COPY_FLAG;
    boolean isEntry = childCount < HARD_STATE;
    if (!isEntry && kind > DELETE && kind != RELOCATE) {
      throw new MalformedDataException("unexpected record kind " + kind);
    }
    int groupId = (int) body.readVarint();
    long[] childPositions = new long[isEntry ? childCount : 0];
    WalRecord record =
        switch (kind) {
          case HARD_STATE -> new WalRecord.SaveHardState(groupId, readPayload(body));
          case RESET -> new WalRecord.Reset(groupId, body.readVarint(), body.readVarint());
          case DELETE -> new WalRecord.Delete(groupId, body.readCount());
          case RELOCATE -> new WalRecord.Relocate(groupId, body.readVarint());
          default -> {
            long index = body.readVarint();
            long term = body.readVarint();
            byte type = (byte) body.readByte();
            for (int level = 0; level < childPositions.length; level++) {
              childPositions[level] = position - body.readVarint();
            }
            LogEntry entry = new LogEntry(index, term, type, readPayload(body));
            yield kind < COPY_FLAG
                ? new WalRecord.Append(groupId, entry)
                : new WalRecord.Copy(groupId, entry);
          }
        };
    return new Decoded(record, childPositions);
  }

  public static void encodeCheckpoint(WalIndex index, WireWriter writer) {
    index.encode(writer.writeByte(CHECKPOINT));
  }

  public static boolean isCheckpoint(WireReader body) {
    return body.hasRemaining() && body.getArray()[body.getPosition()] == CHECKPOINT;
  }

  public static WalIndex decodeCheckpoint(WireReader body) {
    if (body.readByte() != CHECKPOINT) {
      throw new MalformedDataException("expected a checkpoint record");
    }
    return WalIndex.decode(body);
  }

  private static byte[] readPayload(WireReader body) {
    int start = body.skip(body.getRemaining());
    return Arrays.copyOfRange(body.getArray(), start, body.getPosition());
  }
}
