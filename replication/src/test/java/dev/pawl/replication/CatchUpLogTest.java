package dev.pawl.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.Storage;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What a follower that catches up needs from its leader's log. */
class CatchUpLogTest {
  private final EventQueue events = new EventQueue();
  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), events);

  /** The entry that is not synced survives the crash only if a read has waited for a commit. */
  @Test
  void readsOfDurableEntriesDoNotEachWaitForACommit() {
    Storage storage = openStorage();
    GroupLog log = storage.openLog(1);
    appendEntries(storage, 4);
    List<LogEntry> entries = new ArrayList<>();
    log.read(1, 1, entries::addAll);
    events.runUntil(1_000, () -> entries.size() == 1);

    log.append(new LogEntry(5, 1, LogEntry.COMMAND, new byte[1]));
    log.read(2, 1, entries::addAll);
    events.runUntil(1_000, () -> entries.size() == 2);
    disk.crash();

    assertThat(entries).extracting(LogEntry::index).containsExactly(1L, 2L);
    assertThat(openStorage().openLog(1).getLastIndex()).isEqualTo(4);
  }

  @Test
  void entriesAfterASnapshotOutliveAHistoryAgeOfZeroForALimitedTime() {
    disk.setConfig(
        SimulatedDisk.SMALL_CONFIG
            .withHistory(Duration.ZERO, 256 << 20)
            .withPurgeDelay(Duration.ofMinutes(10)));
    Storage storage = openStorage();
    GroupLog log = storage.openLog(1);
    log.setExtendedRetention(true);
    appendEntries(storage, 100);
    log.release(100);
    appendEntries(storage, 100);
    assertThat(log.getBaseIndex()).isZero();

    events.runUntil(125_000, () -> false);
    appendEntries(storage, 100);
    assertThat(log.getBaseIndex()).isEqualTo(100);
  }

  private Storage openStorage() {
    return disk.createLoopStorage(task -> events.schedule(0, task));
  }

  private void appendEntries(Storage storage, int count) {
    GroupLog log = storage.openLog(1);
    for (int remaining = count; remaining > 0; remaining--) {
      log.append(new LogEntry(log.getLastIndex() + 1, 1, LogEntry.COMMAND, new byte[1_000]));
      storage.sync(() -> {});
      events.runUntil(50, () -> false);
    }
  }
}
