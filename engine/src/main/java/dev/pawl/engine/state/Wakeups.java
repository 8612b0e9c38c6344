package dev.pawl.engine.state;

import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.IntHashSet;

/**
 * One {@link Wakeup} for each instance that has timers, whether or not it is in memory.
 *
 * <p>A wake-up may precede the instance's earliest deadline. So a guest that postpones a timer with
 * every message, which is the usual way to notice silence, does not touch this index.
 */
public final class Wakeups {
  private final TreeSet<Wakeup> scheduled = new TreeSet<>();

  /** Whether each changed wake-up was added or removed since the last flush. */
  private final TreeMap<Wakeup, Boolean> changes = new TreeMap<>();

  private final IntHashSet droppedModuleIds = new IntHashSet();

  void add(Wakeup wakeup) {
    scheduled.add(wakeup);
    recordChange(wakeup, true);
  }

  void remove(Wakeup wakeup) {
    scheduled.remove(wakeup);
    recordChange(wakeup, false);
  }

  private void recordChange(Wakeup wakeup, boolean isAdded) {
    if (changes.remove(wakeup) == null) {
      changes.put(wakeup, isAdded);
    }
  }

  public long getEarliestMillis() {
    return scheduled.isEmpty() ? Instances.NO_WAKEUP : scheduled.first().timeMillis();
  }

  /** Hands the earliest wake-up to the leader, which handles it or calls {@link #restore}. */
  public Wakeup takeEarliest() {
    return scheduled.removeFirst();
  }

  /** Schedules a wake-up that is already stored, or recorded as added. */
  public void restore(Wakeup wakeup) {
    scheduled.add(wakeup);
  }

  void dropModule(int moduleId) {
    droppedModuleIds.add(moduleId);
  }

  void load(KeyValue row) {
    ByteBuffer fields = ByteBuffer.wrap(row.key()).position(Table.FIELDS_OFFSET);
    int moduleId = fields.getInt();
    long timeMillis = fields.getLong();
    byte[] key = new byte[fields.remaining()];
    fields.get(key);
    restore(new Wakeup(timeMillis, new WireReader(row.value()).readCount(), moduleId, key));
  }

  void collectChanges(WriteBatch batch) {
    changes.forEach(
        (wakeup, isAdded) -> {
          byte[] rowKey =
              Table.WAKEUPS
                  .startKey(Integer.BYTES + Long.BYTES + wakeup.key().length)
                  .putInt(wakeup.moduleId())
                  .putLong(wakeup.timeMillis())
                  .put(wakeup.key())
                  .array();
          if (isAdded) {
            batch.put(rowKey, new WireWriter().writeVarint(wakeup.streamId()).toByteArray());
          } else {
            batch.delete(rowKey);
          }
        });
    changes.clear();
    if (!droppedModuleIds.isEmpty()) {
      scheduled.removeIf(wakeup -> droppedModuleIds.contains(wakeup.moduleId()));
      droppedModuleIds.forEach(
          moduleId -> batch.deleteRange(Table.WAKEUPS.getModuleRange(moduleId)));
      droppedModuleIds.clear();
    }
  }
}
