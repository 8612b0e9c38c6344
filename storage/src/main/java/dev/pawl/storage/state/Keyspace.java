package dev.pawl.storage.state;

import dev.pawl.storage.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The RocksDB keys that start with one 4-byte, big-endian id: one incarnation of a group's rows. A
 * snapshot is staged in a new keyspace, and installed by pointing the group's metadata at it.
 */
record Keyspace(int id) {
  static final int PREFIX_BYTES = Integer.BYTES;

  /** Holds the format version and each group's {@link GroupMetadata}. */
  static final Keyspace METADATA = new Keyspace(0);

  static Keyspace ofStoredKey(byte[] storedKey) {
    return new Keyspace(ByteBuffer.wrap(storedKey).getInt());
  }

  static byte[] removePrefix(byte[] storedKey) {
    return Arrays.copyOfRange(storedKey, PREFIX_BYTES, storedKey.length);
  }

  byte[] addPrefix(byte[] key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length).putInt(id).put(key).array();
  }

  KeyRange addPrefix(KeyRange range) {
    return new KeyRange(addPrefix(range.start()), addPrefix(range.end()));
  }

  /** Returns all stored keys of this keyspace. */
  KeyRange getStoredRange() {
    return new KeyRange(addPrefix(new byte[0]), new Keyspace(id + 1).addPrefix(new byte[0]));
  }
}
