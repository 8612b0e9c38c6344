package dev.pawl.replication.quorum;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The time for which a replica has been normal without a poll, across proven restarts. Only a hard
 * state that has one can be {@linkplain dev.pawl.replication.recovery.RestartProof proven}.
 *
 * @param continuityId see {@link dev.pawl.storage.Storage#getContinuityId}; under any other, the
 *     lineage has ended
 * @param id random, and not {@link #NO_ID}
 * @param idsByPeerId the lineages of the peers that this replica can confirm
 * @param trustedClockOffsetMillis the wall clock minus the monotonic one, while a quorum's clocks
 *     agree with it. The monotonic clock outlives a process, as the restart marker does
 */
public record Lineage(
    long continuityId,
    long id,
    Map<Integer, Long> idsByPeerId,
    @Nullable Long trustedClockOffsetMillis) {
  public static final long NO_ID = 0;

  public Lineage {
    idsByPeerId = Collections.unmodifiableMap(new TreeMap<>(idsByPeerId));
  }

  public long getPeerLineageId(int nodeId) {
    return idsByPeerId.getOrDefault(nodeId, NO_ID);
  }

  public Lineage withPeer(int nodeId, long lineageId) {
    Map<Integer, Long> ids = new TreeMap<>(idsByPeerId);
    ids.put(nodeId, lineageId);
    return new Lineage(continuityId, id, ids, trustedClockOffsetMillis);
  }

  public Lineage withoutPeers(IntPredicate isForgotten) {
    Map<Integer, Long> ids = new TreeMap<>(idsByPeerId);
    ids.keySet().removeIf(isForgotten::test);
    return new Lineage(continuityId, id, ids, trustedClockOffsetMillis);
  }

  public Lineage withTrustedClockOffset(@Nullable Long offsetMillis) {
    return new Lineage(continuityId, id, idsByPeerId, offsetMillis);
  }

  public void writeTo(WireWriter writer) {
    writer.writeLong(continuityId).writeLong(id).writeVarint(idsByPeerId.size());
    idsByPeerId.forEach((nodeId, lineageId) -> writer.writeVarint(nodeId).writeLong(lineageId));
    writer.writeBoolean(trustedClockOffsetMillis != null);
    if (trustedClockOffsetMillis != null) {
      writer.writeLong(trustedClockOffsetMillis);
    }
  }

  public static Lineage readFrom(WireReader reader) {
    long continuityId = reader.readLong();
    long id = reader.readLong();
    Map<Integer, Long> ids = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      ids.put(reader.readCount(), reader.readLong());
    }
    return new Lineage(continuityId, id, ids, reader.readBoolean() ? reader.readLong() : null);
  }
}
