package dev.pawl.engine.changes;

import dev.pawl.engine.log.SplitMix;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.RowKind.TableLoad;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The first results of a partition's latest administrative changes.
 *
 * <pre>
 * row:    | count of all changes | oldest first: nonce u64, result length, result |
 * result: | a failure | or | 0 u8 | position of a success | or nothing, before cluster version 6
 * </pre>
 */
public final class ChangeResults implements RowKind {
  /** The number of successes that fit. A failure takes more room, for its message. */
  public static final int MAX_COUNT = 1_024;

  private static final int OVERHEAD_BYTES = 96;

  private final SequencedMap<Long, byte[]> resultsByNonce = new LinkedHashMap<>();
  private long decidedCount;
  private int sizeBytes;
  private boolean isDirty;

  /** Returns the {@link ChangeId#position} of a change that begins now. */
  public long getDecidedCount() {
    return decidedCount;
  }

  /** Returns the effects of the change's {@code DECIDE_CHANGE} record, if it is remembered. */
  public byte @Nullable [] findResult(ChangeId changeId) {
    return resultsByNonce.get(changeId.nonce());
  }

  /** No encoded failure starts with 0, which is the number of no field. */
  static byte[] encodeSuccess(long position) {
    return new WireWriter().writeByte(0).writeVarint(position).toByteArray();
  }

  static boolean isSuccess(byte[] result) {
    return result.length == 0 || result[0] == 0;
  }

  /** Returns the position at which the change has succeeded, or 0 if that is unknown. */
  long getSuccessPosition(long nonce) {
    byte[] result = resultsByNonce.get(nonce);
    if (result == null || result.length == 0 || !isSuccess(result)) {
      return 0;
    }
    WireReader reader = new WireReader(result);
    reader.readByte();
    return reader.readVarint();
  }

  private static int computeCostBytes(byte[] result) {
    return OVERHEAD_BYTES + (isSuccess(result) ? 0 : result.length);
  }

  /**
   * Returns how many changes were decided up to and including this one, or 0 if it is forgotten.
   */
  public long getDecisionNumber(long nonce) {
    long number = decidedCount;
    for (long decidedNonce : resultsByNonce.sequencedKeySet().reversed()) {
      if (decidedNonce == nonce) {
        return number;
      }
      number--;
    }
    return 0;
  }

  /** Returns whether a change without a result may have been decided nevertheless. */
  public boolean mayHaveForgotten(ChangeId changeId) {
    return changeId.position() < decidedCount - resultsByNonce.size();
  }

  void add(long nonce, byte[] result) {
    put(nonce, result);
    decidedCount++;
    isDirty = true;
    while (sizeBytes > MAX_COUNT * OVERHEAD_BYTES) {
      sizeBytes -= computeCostBytes(resultsByNonce.sequencedValues().removeFirst());
    }
  }

  /** The result stays under an unused nonce, since positions follow from the number of results. */
  void releaseNonce(long nonce) {
    if (!resultsByNonce.containsKey(nonce)) {
      return;
    }
    long unusedNonce = SplitMix.mix(nonce + decidedCount);
    while (resultsByNonce.containsKey(unusedNonce)) {
      unusedNonce++;
    }
    SequencedMap<Long, byte[]> earlierResults = new LinkedHashMap<>(resultsByNonce);
    resultsByNonce.clear();
    for (Map.Entry<Long, byte[]> result : earlierResults.entrySet()) {
      resultsByNonce.put(
          result.getKey() == nonce ? unusedNonce : result.getKey(), result.getValue());
    }
    isDirty = true;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.CHANGES, this::load));
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    if (isDirty) {
      WireWriter row = new WireWriter().writeVarint(decidedCount);
      resultsByNonce.forEach((nonce, result) -> row.writeLong(nonce).writeSized(result));
      batch.put(Table.CHANGES.createKey(0), row.toByteArray());
      isDirty = false;
    }
  }

  private void load(KeyValue row) {
    WireReader reader = new WireReader(row.value());
    decidedCount = reader.readVarint();
    while (reader.hasRemaining()) {
      put(reader.readLong(), reader.readSized());
    }
  }

  private void put(long nonce, byte[] stored) {
    byte[] result = removeTrapReason(stored);
    isDirty |= result.length != stored.length;
    resultsByNonce.put(nonce, result);
    sizeBytes += computeCostBytes(result);
  }

  /**
   * A leader of cluster version 2 ends a {@link ErrorCode#CALLBACK_TRAPPED} with the guest's text.
   * That may quote a key or a payload, and no erasure would find it here.
   */
  private static byte[] removeTrapReason(byte[] result) {
    if (isSuccess(result)) {
      return result;
    }
    Failure failure = RecordCodec.decode(Failure.class, result);
    int reasonIndex = failure.message().indexOf(": ");
    return failure.code() == ErrorCode.CALLBACK_TRAPPED && reasonIndex >= 0
        ? RecordCodec.encode(
            Failure.class, Failure.of(failure.code(), failure.message().substring(0, reasonIndex)))
        : result;
  }
}
