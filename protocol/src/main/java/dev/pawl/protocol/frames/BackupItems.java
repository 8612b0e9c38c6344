package dev.pawl.protocol.frames;

import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The encoding of a list of {@link BackupItem}s. */
public final class BackupItems {
  private BackupItems() {}

  /** Encodes each item after its length, a little-endian integer of 4 bytes. */
  public static byte[] encodeAll(List<BackupItem> items) {
    WireWriter writer = new WireWriter();
    for (BackupItem item : items) {
      byte[] encoded = RecordCodec.encode(BackupItem.class, item);
      writer.writeInt(encoded.length).writeRaw(encoded, 0, encoded.length);
    }
    return writer.toByteArray();
  }

  /** The inverse of {@link #encodeAll}. */
  public static List<BackupItem> decodeAll(byte[] encoded) {
    List<BackupItem> items = new ArrayList<>();
    for (int offset = 0; offset < encoded.length; ) {
      int start = offset + Integer.BYTES;
      offset = start + Bytes.getInt(encoded, offset);
      items.add(RecordCodec.decode(BackupItem.class, Arrays.copyOfRange(encoded, start, offset)));
    }
    return items;
  }
}
