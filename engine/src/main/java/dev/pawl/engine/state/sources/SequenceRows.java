package dev.pawl.engine.state.sources;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.InstanceCollector;
import dev.pawl.engine.state.instances.InstanceTable;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * Keeps each key's {@link KeySequences} in the {@link InstanceCache}, which loads, flushes and
 * evicts them like instances. A row has the layout of an instance: its module id is derived from
 * the stream's id, its key is a 128-bit keyed hash of the message's key, and its state is the
 * sequences.
 */
public final class SequenceRows {
  public static final int DIGEST_BYTES = 2 * Long.BYTES;

  /** What a row counts toward the tenant's state besides its ranges. */
  private static final int OVERHEAD_BYTES = 32;

  private static final long GENERATION = 1;

  private final Streams streams;
  private final InstanceTable table;
  private final InstanceCollector collector;
  private final KeySequences sequences = new KeySequences();
  private final WireReader effects = new WireReader(Bytes.EMPTY);
  private final WireWriter encoded = new WireWriter();
  private final Slice digest = new Slice();

  public SequenceRows(Streams streams, InstanceCache instances) {
    this.streams = streams;
    table = instances.getTable();
    collector = instances.getCollector();
  }

  /** Returns the id under which a stream's rows are kept, where an instance has its module's. */
  public static int getOwnerId(int streamId) {
    return -streamId;
  }

  public static KeySequences decode(byte[] row, long epoch, KeySequences sequences) {
    return sequences.decode(row, Instances.getStateOffset(row), Instances.getEndOffset(row), epoch);
  }

  /**
   * Shortens the effects of a record that {@linkplain LogRecord#isSequenceRecord changes a row}.
   */
  public static Slice viewDigest(Slice effects) {
    return effects.wrap(effects.getArray(), effects.getOffset(), DIGEST_BYTES);
  }

  /** Applies a {@link LogRecord#isSequenceRecord}. A row that exists must be in memory. */
  public void apply(LogRecord record, byte[] entry) {
    int ownerId = getOwnerId(record.getStreamId());
    int slot = editRow(ownerId, viewDigest(record.viewEffects(entry, digest)));
    byte[] row = table.get(slot);
    boolean isNew = !Instances.exists(row);
    if (isNew != record.isFirstSequence()) {
      throw new IllegalStateException(
          "sequence %d of stream %d has isFirstSequence=%s, unlike its key's row"
              .formatted(record.getValue(), record.getStreamId(), record.isFirstSequence()));
    }
    encoded.truncate(0);
    switch (record.getType()) {
      case NOTE_SEQUENCE_REUSE -> {
        decode(row, record.getValue(), sequences).suspectReuse();
        sequences.encode(encoded, /* dropsOtherHashes= */ false);
      }
      case ERASE_PAYLOAD_HASHES -> encodeWithoutHashes(decode(row, 0, sequences), encoded);
      default -> addSequence(row, record.getValue(), record.openEffects(entry, effects));
    }
    writeState(record.getTenantId(), record.getStreamId(), slot);
  }

  /** Returns what an erasure leaves of a row's state. */
  public static byte[] erasePayloadHashes(byte[] state) {
    if (KeySequences.isRangesOnly(state, 0, state.length)) {
      return state;
    }
    WireWriter writer = new WireWriter();
    encodeWithoutHashes(new KeySequences().decode(state, 0, state.length, 0), writer);
    return writer.toByteArray();
  }

  private static void encodeWithoutHashes(KeySequences decoded, WireWriter writer) {
    decoded.dropHashes();
    decoded.encode(writer, /* dropsOtherHashes= */ true);
  }

  private void addSequence(byte[] row, long sequence, WireReader fields) {
    fields.skip(DIGEST_BYTES);
    boolean hasHash = fields.hasRemaining();
    int payloadHash = hasHash ? fields.readInt() : 0;
    long epoch = fields.hasRemaining() ? fields.readVarint() : 0;
    decode(row, epoch, sequences).add(sequence);
    if (hasHash) {
      sequences.addHash(sequence, payloadHash);
    } else if (sequences.tryEncodeRangesOnly(encoded)) {
      return;
    }
    sequences.encode(encoded, /* dropsOtherHashes= */ epoch > 0);
  }

  /** Creates the row of a key that has none. */
  public void restore(StreamState stream, Slice keyDigest, byte[] encodedRanges) {
    encoded.truncate(0);
    encoded.writeRaw(encodedRanges, 0, encodedRanges.length);
    writeState(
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
  private void writeState(int tenantId, int streamId, int slot) {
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

  public void releaseEntry() {
    digest.clear();
    effects.wrap(Bytes.EMPTY, 0, 0);
  }
}
