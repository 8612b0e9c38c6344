package dev.pawl.engine.state;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.RolloutCounts;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** The {@link RolloutCounts} of each module's last rollout, each stored as one encoded row. */
public final class RolloutTotals implements RowKind {
  private final Int2ObjectHashMap<RolloutCounts> countsByModuleId = new Int2ObjectHashMap<>();
  private final IntHashSet changedModuleIds = new IntHashSet();

  public RolloutCounts getCounts(int moduleId) {
    return countsByModuleId.getOrDefault(moduleId, RolloutCounts.NONE);
  }

  public void add(int moduleId, byte[] encodedCounts) {
    countsByModuleId.put(moduleId, getCounts(moduleId).add(decodeCounts(encodedCounts)));
    changedModuleIds.add(moduleId);
  }

  private static RolloutCounts decodeCounts(byte[] encoded) {
    return RecordCodec.read(new WireReader(encoded), RolloutCounts.class);
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.ROLLOUT_TOTALS, this::loadCounts));
  }

  private void loadCounts(KeyValue row) {
    countsByModuleId.put((int) Table.readId(row.key()), decodeCounts(row.value()));
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    for (int moduleId : changedModuleIds) {
      RolloutCounts counts = countsByModuleId.get(moduleId);
      byte[] rowKey = Table.ROLLOUT_TOTALS.createKey(moduleId);
      if (counts == null) {
        batch.delete(rowKey);
      } else {
        batch.put(rowKey, RecordCodec.encode(RolloutCounts.class, counts));
      }
    }
    changedModuleIds.clear();
  }

  @Override
  public void dropModule(StreamState stream, int moduleId) {
    if (countsByModuleId.remove(moduleId) != null) {
      changedModuleIds.add(moduleId);
    }
  }
}
