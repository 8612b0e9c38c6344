package dev.pawl.engine.state.rows;

import dev.pawl.storage.KeyRange;
import java.nio.ByteBuffer;

/**
 * The kinds of rows in a partition's key space. A key is the table's byte and big-endian fields.
 */
public enum Table {
  /** One row: the format version, the position and other counters. */
  HEADER('h'),
  /** One row: the results of the latest administrative changes. */
  CHANGES('c'),
  /** One row, if any erasure is pending: all of them. */
  ERASURES('e'),
  /** One row: the latest removals, and how far lost erasures are repeated. */
  LOSS_NOTES('L'),

  /** By stream: its usage and cursors. */
  STREAMS('s'),
  /** By page of the table of source marks. */
  MARKS('m'),
  /** One row: the names of named sources. */
  SOURCE_NAMES('N'),
  /** One row: the sequences that named sources skipped between their opens. */
  SOURCE_GAPS('G'),
  /** By page of the streams' totals of messages and fuel. */
  TOTALS('t'),
  /** By module and key: an instance's fields, timers and first page. */
  INSTANCES('i'),
  /** One row, if the log holds any state in place of the store: those instances. */
  LOGGED_STATES('l'),
  /** By module: the number of its instances on each version. */
  VERSION_COUNTS('v'),
  /** By module: the layout of each of those versions. */
  VERSION_LAYOUTS('V'),
  /** By module: the callbacks of both versions of its last rollout. */
  ROLLOUT_TOTALS('g'),
  /** By module, key length, key and page index: the further pages of a state. */
  PAGES('p'),
  /** By module, time and key: the stream of an instance that has timers. */
  WAKEUPS('w'),
  /** By stream, destination stream and partition: the bounds and size of a queue of an outbox. */
  OUTBOX_QUEUES('q'),
  /** By the same, and index: a message that waits to be forwarded. */
  OUTBOX_MESSAGES('f'),
  /** By sequence: the stream and size of an output or dead letter. */
  RETAINED_INDEX('r'),
  /** By sequence: its body. */
  RETAINED_BODIES('b'),
  /** By stream and sequence: the size of an output. */
  STREAM_OUTPUTS('o'),
  /** By stream and sequence: the size and module of a dead letter. */
  STREAM_DEAD_LETTERS('d');

  /** The offset in a key of its first field. */
  public static final int FIELDS_OFFSET = 1;

  private final byte prefix;

  Table(char prefix) {
    this.prefix = (byte) prefix;
  }

  /** Starts a key that has {@code fieldBytes} more bytes. */
  public ByteBuffer startKey(int fieldBytes) {
    return ByteBuffer.allocate(FIELDS_OFFSET + fieldBytes).put(prefix);
  }

  public byte[] createKey(long id) {
    return startKey(Long.BYTES).putLong(id).array();
  }

  public static long readId(byte[] key) {
    return ByteBuffer.wrap(key).getLong(FIELDS_OFFSET);
  }

  public KeyRange getRange() {
    return KeyRange.ofPrefix(new byte[] {prefix});
  }

  /** Returns the keys whose first field is {@code ownerId}, the id of a module or stream. */
  public KeyRange getRange(int ownerId) {
    return KeyRange.ofPrefix(startKey(Integer.BYTES).putInt(ownerId).array());
  }
}
