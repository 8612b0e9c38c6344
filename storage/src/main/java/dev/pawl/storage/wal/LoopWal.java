package dev.pawl.storage.wal;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.wal.reader.WalReaders;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalRecord;
import dev.pawl.storage.wal.writer.GroupCommitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's access to the WAL. It collects records, and the writer thread copies payloads. */
public final class LoopWal {
  /** Learns, on the loop, that an entry which a group has not released is damaged. */
  public interface DamageListener {
    void onLogDamaged(int groupId, DamagedDataException damage);
  }

  private final Executor loop;
  private final DamageListener damageListener;
  private final GroupCommitter committer;
  private final WalReaders readers;
  private final Map<Integer, LogState> unopenedStates;
  private final Map<Integer, WalLog> openLogs = new HashMap<>();

  /** Only the first one runs, which bounds their memory. */
  private final SequencedMap<Integer, Relocation> relocationsByGroupId = new LinkedHashMap<>();

  private List<WalRecord> records = new ArrayList<>();

  LoopWal(
      Executor loop,
      DamageListener damageListener,
      GroupCommitter committer,
      WalReaders readers,
      Map<Integer, LogState> unopenedStates) {
    this.loop = loop;
    this.damageListener = damageListener;
    this.committer = committer;
    this.readers = readers;
    this.unopenedStates = unopenedStates;
  }

  public GroupLog openLog(int groupId) {
    return openLogs.computeIfAbsent(groupId, this::createLog);
  }

  /** Deletes a group's log, and returns the group's new generation. */
  public int deleteLog(int groupId) {
    LogState state = openLogs.computeIfAbsent(groupId, this::createLog).delete();
    openLogs.remove(groupId);
    submit(() -> {});
    unopenedStates.put(groupId, state);
    return state.getGeneration();
  }

  public void sync(Runnable onDurable) {
    submit(() -> loop.execute(onDurable));
  }

  public void syncAndConfirm(Runnable onDurable) {
    submit(
        new GroupCommitter.Completion() {
          @Override
          public boolean needsConfirmation() {
            return true;
          }

          @Override
          public void onDurable() {
            loop.execute(onDurable);
          }
        });
  }

  void add(WalRecord record) {
    records.add(record);
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  void reportDamage(int groupId, DamagedDataException damage) {
    damageListener.onLogDamaged(groupId, damage);
  }

  boolean hasRelocation(int groupId) {
    return relocationsByGroupId.containsKey(groupId);
  }

  void addRelocation(int groupId, Relocation relocation) {
    relocationsByGroupId.put(groupId, relocation);
    if (relocationsByGroupId.size() == 1) {
      relocation.readNextChunk();
    }
  }

  void finishRelocation() {
    relocationsByGroupId.pollFirstEntry();
    if (!relocationsByGroupId.isEmpty()) {
      relocationsByGroupId.sequencedValues().getFirst().readNextChunk();
    }
  }

  WalReaders getReaders() {
    return readers;
  }

  /** Runs {@code update} on the writer thread, after the records added so far. */
  void updateGroup(int groupId, Consumer<GroupIndex> update) {
    submit(
        new GroupCommitter.Completion() {
          @Override
          public void onApplied(WalIndex index) {
            update.accept(index.getGroup(groupId));
          }

          @Override
          public void onDurable() {}
        });
  }

  /** Passes the group as of now to {@code reader}, once all of its records are on disk. */
  void copyGroup(int groupId, Consumer<GroupIndex> reader) {
    submit(
        new GroupCommitter.Completion() {
          private @Nullable GroupIndex copy;

          @Override
          public void onApplied(WalIndex index) {
            copy = index.getGroup(groupId).copy();
          }

          @Override
          public void onDurable() {
            reader.accept(Objects.requireNonNull(copy));
          }
        });
  }

  private WalLog createLog(int groupId) {
    LogState state = Objects.requireNonNullElseGet(unopenedStates.remove(groupId), LogState::new);
    WalLog log = new WalLog(groupId, state, this);
    updateGroup(groupId, group -> group.setOpenLog(log));
    return log;
  }

  private void submit(GroupCommitter.Completion completion) {
    List<WalRecord> batch = records;
    records = new ArrayList<>(batch.size());
    committer.submit(batch, completion);
  }
}
