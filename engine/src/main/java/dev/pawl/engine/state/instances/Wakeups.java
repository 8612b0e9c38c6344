package dev.pawl.engine.state.instances;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.StoredQueue;
import dev.pawl.engine.state.rows.StoredQueues;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import java.util.Comparator;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One {@link Wakeup} for each instance that has timers, whether or not it is in memory. Each module
 * has its own queue, so the due timers of a tenant that must wait do not hide those of others.
 *
 * <p>A wake-up may precede the instance's earliest deadline. So a guest that postpones a timer with
 * every message, which is the usual way to notice silence, does not touch this index.
 */
public final class Wakeups implements RowKind {
  private final Streams streams;
  private final StoredQueues queues;
  private final Runnable onHeadLoaded;
  private final Int2ObjectHashMap<ModuleWakeups> wakeupsByModuleId = new Int2ObjectHashMap<>();
  private final TreeSet<ModuleWakeups> schedule =
      new TreeSet<>(
          Comparator.comparingLong((ModuleWakeups module) -> module.scheduledMillis)
              .thenComparingInt(ModuleWakeups::getModuleId));

  public Wakeups(Streams streams, StoredQueues queues, Runnable onHeadLoaded) {
    this.streams = streams;
    this.queues = queues;
    this.onHeadLoaded = onHeadLoaded;
  }

  public void add(Wakeup wakeup) {
    ModuleWakeups module = wakeupsByModuleId.get(wakeup.moduleId());
    if (module == null) {
      module = addModule(wakeup.streamId(), wakeup.moduleId(), /* hasStoredRows= */ false);
    }
    module.queue.add(wakeup);
    if (!module.isTaken && wakeup.timeMillis() < module.scheduledMillis) {
      reschedule(module, wakeup.timeMillis());
    }
  }

  public void remove(Wakeup wakeup) {
    requireNonNull(wakeupsByModuleId.get(wakeup.moduleId())).queue.remove(wakeup);
  }

  private ModuleWakeups addModule(int streamId, int moduleId, boolean hasStoredRows) {
    ModuleWakeups module =
        new ModuleWakeups(queues, streamId, moduleId, hasStoredRows, onHeadLoaded);
    wakeupsByModuleId.put(moduleId, module);
    return module;
  }

  private void reschedule(ModuleWakeups module, long timeMillis) {
    schedule.remove(module);
    module.scheduledMillis = timeMillis;
    if (timeMillis != Instances.NO_WAKEUP) {
      schedule.add(module);
    }
  }

  /** Returns whether some module has had timers since it was loaded or deployed. */
  public boolean hasTimers() {
    return !wakeupsByModuleId.isEmpty();
  }

  /** Returns a time that no wake-up precedes, except those of taken modules. */
  public long getEarliestMillis() {
    return schedule.isEmpty() ? Instances.NO_WAKEUP : schedule.first().scheduledMillis;
  }

  /** Hands the module with the earliest time to the leader, which later calls {@link #restore}. */
  public ModuleWakeups takeEarliest() {
    ModuleWakeups module = schedule.first();
    reschedule(module, Instances.NO_WAKEUP);
    module.isTaken = true;
    return module;
  }

  /** Schedules a taken module for its first remaining wake-up. */
  public void restore(ModuleWakeups module) {
    module.isTaken = false;
    reschedule(module, module.getEarliestMillis());
  }

  @Override
  public void onLoaded() {
    for (StreamState stream : streams.list()) {
      for (int moduleId : stream.getModuleIds()) {
        if (streams.getModuleUsage(stream, moduleId).get(Resource.TIMERS) > 0) {
          restore(addModule(stream.getId(), moduleId, /* hasStoredRows= */ true));
        }
      }
    }
  }

  @Override
  public void dropModule(StreamState stream, int moduleId) {
    ModuleWakeups module = wakeupsByModuleId.remove(moduleId);
    if (module != null) {
      reschedule(module, Instances.NO_WAKEUP);
      module.queue.drop();
    }
  }

  @Override
  public long getSizeBytes() {
    return StoredQueue.estimateIdleBytes(
        wakeupsByModuleId.size(), streams.getTotal().get(Resource.TIMERS));
  }
}
