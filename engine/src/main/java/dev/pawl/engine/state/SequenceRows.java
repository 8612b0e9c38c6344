package dev.pawl.engine.state;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.WireWriter;

/**
 * Keeps each key's {@link SequenceRanges} in the {@link InstanceCache}, which loads, flushes and
 * evicts them like instances. A row has the layout of an instance: its module id is derived from
 * the stream's id, its key is a 128-bit keyed hash of the message's key, and its state is the
 * ranges.
 */
public final class SequenceRows {
  public static final int DIGEST_BYTES = 2 * Long.BYTES;

  /** What a row counts toward the tenant's state besides its ranges. */
  private static final int OVERHEAD_BYTES = 32;

  private static final long GENERATION = 1;

  private final Streams streams;
  private final InstanceTable table;
  private final InstanceCollector collector;
  private final SequenceRanges ranges = new SequenceRanges();
  private final WireWriter encoded = new WireWriter();
  private final Slice digest = new Slice();

  SequenceRows(PartitionState state) {
    streams = state.getStreams();
    table = state.getInstances().getTable();
    collector = state.getInstances().getCollector();
  }

  /** Returns the id under which a stream's rows are kept, where an instance has its module's. */
  public static int getOwnerId(int streamId) {
    return -streamId;
  }

  public static boolean isOwnerId(int moduleId) {
    return moduleId < 0;
  }

  public static SequenceRanges decode(byte[] row, SequenceRanges ranges) {
    return ranges.decode(row, Instances.getStateOffset(row), row.length);
  }

  /** Applies a {@link RecordType#KEY_SEQUENCE}. A row that exists must be in memory. */
  void apply(LogRecord record, byte[] entry) {
    int ownerId = getOwnerId(record.getStreamId());
    int slot = editRow(ownerId, record.viewEffects(entry, digest));
    byte[] row = table.get(slot);
    boolean isNew = !Instances.exists(row);
    if (isNew != record.isFirstSequence()) {
      throw new IllegalStateException(
          "sequence %d of stream %d has isFirstSequence=%s, unlike its key's row"
              .formatted(record.getValue(), record.getStreamId(), record.isFirstSequence()));
    }
    decode(row, ranges).add(record.getValue());
    encoded.truncate(0);
    ranges.encode(encoded);
    writeRanges(record.getTenantId(), record.getStreamId(), slot);
  }

  /** Creates the row of a key that has none. */
  void restore(StreamState stream, Slice keyDigest, byte[] encodedRanges) {
    encoded.truncate(0);
    encoded.writeRaw(encodedRanges, 0, encodedRanges.length);
    writeRanges(
        stream.getTenantId(), stream.getId(), editRow(getOwnerId(stream.getId()), keyDigest));
  }

  private int editRow(int ownerId, Slice keyDigest) {
    int slot = table.find(ownerId, keyDigest);
    if (slot == InstanceTable.NO_SLOT) {
      slot = table.insert(Instances.createAbsent(ownerId, keyDigest), 0);
    }
    collector.collectBeforeChange(slot);
    return slot;
  }

  /** Makes {@link #encoded} the state of the row in {@code slot}. */
  private void writeRanges(int tenantId, int streamId, int slot) {
    byte[] row = table.get(slot);
    boolean isNew = !Instances.exists(row);
    int oldSize = Instances.getStateSize(row);
    if (encoded.getSize() != oldSize) {
      row = Instances.resize(row, encoded.getSize(), 0);
      Instances.setGeneration(row, GENERATION);
      table.replace(slot, row);
      ResourceUsage usage =
          streams.getModuleUsage(streams.edit(tenantId, streamId), getOwnerId(streamId));
      usage.add(Resource.SEQUENCED_KEYS, isNew ? 1 : 0);
      usage.add(Resource.STATE_BYTES, encoded.getSize() - oldSize + (isNew ? OVERHEAD_BYTES : 0));
    }
    System.arraycopy(encoded.getArray(), 0, row, Instances.getStateOffset(row), encoded.getSize());
    collector.markDirty(row, Delta.getPages(0, Math.max(oldSize, encoded.getSize())));
    table.setFlags(slot, InstanceTable.DIRTY | InstanceTable.REFERENCED);
    table.clearFlags(slot, InstanceTable.EXPENDABLE);
  }

  void releaseEntry() {
    digest.clear();
  }
}
