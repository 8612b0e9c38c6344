package dev.pawl.storage.state;

import java.nio.ByteBuffer;

/**
 * The row that says where a group's rows are. Its key is the group id.
 *
 * @param generation how many times the group was deleted; the WAL records the same number
 */
record GroupMetadata(int groupId, int generation, Keyspace keyspace) {
  static GroupMetadata decode(byte[] key, byte[] value) {
    ByteBuffer fields = ByteBuffer.wrap(value);
    return new GroupMetadata(
        ByteBuffer.wrap(key).getInt(), fields.getInt(), new Keyspace(fields.getInt()));
  }

  void addTo(BatchEncoder batch) {
    batch.put(
        Keyspace.METADATA,
        ByteBuffer.allocate(Integer.BYTES).putInt(groupId).array(),
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(generation).putInt(keyspace.id()).array());
  }
}
