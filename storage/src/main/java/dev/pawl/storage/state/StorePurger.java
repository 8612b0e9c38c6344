package dev.pawl.storage.state;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.disk.BackgroundTasks;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Removes erased rows from the store's files. A purge merges all runs of a group. It waits for half
 * of the history's age, during which the WAL has that data anyway, so that many erasures share it.
 */
record StorePurger(
    Supplier<List<GroupRuns>> groups,
    LongConsumer onErasure,
    RunFiles files,
    StoreThreads threads,
    StorageConfig config,
    Clock clock) {
  void start() {
    scheduleCheck(this::purgeDueGroups);
    scheduleCheck(this::truncateStaleTails);
  }

  /** Returns the time of the erasure that a batch completes, or {@link WriteBatch#NO_PURGE}. */
  long registerPurge(WriteBatch batch) {
    long requestedMillis = Math.min(batch.getPurgeMillis(), batch.getRowPurgeMillis());
    if (requestedMillis == WriteBatch.NO_PURGE) {
      return WriteBatch.NO_PURGE;
    }
    long nowMillis = clock.getEpochMillis();
    if (batch.getPurgeMillis() != WriteBatch.NO_PURGE) {
      onErasure.accept(Math.min(batch.getPurgeMillis(), nowMillis));
    }
    return Math.min(requestedMillis, nowMillis);
  }

  private void purgeDueGroups() {

    purgeNext(
        groups.get().stream().filter(it -> isPurgeDue(it.getPurgeMillis())).toList().iterator());
  }

  /** A {@code purgeMillis} in the future has an unknown age, and an early purge loses nothing. */
  private boolean isPurgeDue(long purgeMillis) {
    long ageMillis = clock.getEpochMillis() - purgeMillis;
    return purgeMillis != WriteBatch.NO_PURGE
        && (ageMillis < 0 || ageMillis >= config.historyAge().toMillis() / 2);
  }

  /** One group at a time leaves a thread to the merges that writes depend on. */
  private void purgeNext(Iterator<GroupRuns> dueGroups) {
    if (dueGroups.hasNext()) {
      dueGroups.next().requestPurge(() -> purgeNext(dueGroups));
    } else {
      scheduleCheck(this::purgeDueGroups);
    }
  }

  /** A file is recycled across groups, so any run may be followed by another group's old rows. */
  private void truncateStaleTails() throws IOException {
    for (GroupRuns group : groups.get()) {
      for (Run run : group.retainRuns()) {
        files.truncateStaleTail(run.getFile(), run.getDescriptor().getFileBytes());
        run.release();
      }
    }
    scheduleCheck(this::truncateStaleTails);
  }

  private void scheduleCheck(BackgroundTasks.Task check) {
    threads.schedule(StoreThreads.Pool.MERGE, config.getPurgeInterval(), check);
  }
}
