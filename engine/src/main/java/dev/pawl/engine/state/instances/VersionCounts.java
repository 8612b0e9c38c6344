package dev.pawl.engine.state.instances;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * How many instances are on each version of a module. Instances convert lazily, so only these
 * counts show at once what a deploy or rollback means for the idle ones.
 *
 * <pre>
 * row: | version, instance count and failed count, until the end |
 * </pre>
 */
public final class VersionCounts implements RowKind {
  /** The instances on one version. */
  public static final class Count {
    private final int version;
    private long instanceCount;
    private long failedCount;

    private Count(int version) {
      this.version = version;
    }

    public int getVersion() {
      return version;
    }

    public long getInstanceCount() {
      return instanceCount;
    }

    /** Returns how many of the instances an {@code on_upgrade} has trapped on. */
    public long getFailedCount() {
      return failedCount;
    }
  }

  private final Int2ObjectHashMap<List<Count>> countsByModuleId = new Int2ObjectHashMap<>();
  private final IntHashSet changedModuleIds = new IntHashSet();
  private boolean hasNewVersion;

  /** Returns whether a version has got its first instance since the last call. */
  public boolean pollNewVersion() {
    boolean result = hasNewVersion;
    hasNewVersion = false;
    return result;
  }

  /** Returns a count for each version that has an instance. */
  public List<Count> listCounts(int moduleId) {
    return List.copyOf(countsByModuleId.getOrDefault(moduleId, List.of()));
  }

  /** Counts {@code amount} more instances with these two fields; see {@link Instances}. */
  public void addInstances(int moduleId, int version, int attemptedVersion, int amount) {
    List<Count> counts = getOrCreateCounts(moduleId);
    int index = 0;
    while (index < counts.size() && counts.get(index).version != version) {
      index++;
    }
    if (index == counts.size()) {
      counts.add(new Count(version));
      hasNewVersion = true;
    }
    Count count = counts.get(index);
    count.instanceCount += amount;
    count.failedCount += attemptedVersion == version ? 0 : amount;
    if (count.instanceCount == 0) {
      counts.remove(index);
    }
    changedModuleIds.add(moduleId);
  }

  private List<Count> getOrCreateCounts(int moduleId) {
    return countsByModuleId.computeIfAbsent(moduleId, (int _) -> new ArrayList<>(1));
  }

  /** Format 1 has no counts, so its instances are scanned, until the first flush stores them. */
  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(
        formatVersion == 1
            ? new TableLoad(Table.INSTANCES, this::countStoredInstance)
            : new TableLoad(Table.VERSION_COUNTS, this::loadCounts));
  }

  private void countStoredInstance(KeyValue headRow) {
    byte[] fields = InstanceRows.readFields(headRow);
    addInstances(
        Instances.getModuleId(fields),
        Instances.getModuleVersion(fields),
        Instances.getAttemptedVersion(fields),
        1);
  }

  private void loadCounts(KeyValue row) {
    List<Count> counts = getOrCreateCounts((int) Table.readId(row.key()));
    for (WireReader reader = new WireReader(row.value()); reader.hasRemaining(); ) {
      Count count = new Count(reader.readCount());
      count.instanceCount = reader.readVarint();
      count.failedCount = reader.readVarint();
      counts.add(count);
    }
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    for (int moduleId : changedModuleIds) {
      WireWriter row = new WireWriter();
      for (Count count : listCounts(moduleId)) {
        row.writeVarint(count.version);
        row.writeVarint(count.instanceCount).writeVarint(count.failedCount);
      }
      byte[] rowKey = Table.VERSION_COUNTS.createKey(moduleId);
      if (row.getSize() > 0) {
        batch.put(rowKey, row.toByteArray());
      } else {
        countsByModuleId.remove(moduleId);
        batch.delete(rowKey);
      }
    }
    changedModuleIds.clear();
  }

  @Override
  public void dropModule(StreamState stream, int moduleId) {
    countsByModuleId.remove(moduleId);
    changedModuleIds.add(moduleId);
  }
}
