package dev.pawl.storage.simulated;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.Storage;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/** One loop's access to a simulated disk, until the next crash. */
final class SimulatedStorage implements Storage {
  private static final long FSYNC_NANOS = 500_000;
  private static final long READ_NANOS = 200_000;

  private final SimulatedDisk disk;
  private final Device device;
  private final Executor loop;
  private final IoQueue syncs;
  private final IoQueue reads;
  private final UnsyncedWrites logWrites;
  private final Map<Integer, OpenGroup> groups = new HashMap<>();

  private record OpenGroup(int generation, SimulatedLog log, SimulatedStore store) {}

  SimulatedStorage(SimulatedDisk disk, Device device, Executor loop) {
    this.disk = disk;
    this.device = device;
    this.syncs = new IoQueue(device, FSYNC_NANOS);
    this.reads = new IoQueue(device, READ_NANOS);
    this.logWrites = disk.createUnsyncedWrites();
    this.loop =
        task ->
            loop.execute(
                () -> {
                  if (syncs.isAlive()) {
                    task.run();
                  }
                });
  }

  @Override
  public Set<Integer> getRecoveredGroupIds() {
    return disk.getRecoveredGroupIds();
  }

  @Override
  public GroupLog openLog(int groupId) {
    return openGroup(groupId).log();
  }

  @Override
  public SnapshotStore openStore(int groupId) {
    return openGroup(groupId).store();
  }

  @Override
  public void deleteGroup(int groupId) {
    int generation = openGroup(groupId).generation() + 1;
    groups.put(groupId, createGroup(groupId, new GroupImage(generation)));
    logWrites.add(() -> disk.updateDurableImage(groupId, generation, group -> {}));
  }

  @Override
  public void sync(Runnable onDurable) {
    long writeCount = logWrites.getWriteCount();
    syncs.submit(
        () -> {
          logWrites.persist(writeCount);
          loop.execute(onDurable);
        });
  }

  @Override
  public boolean hasFreeSpace() {
    return !disk.isFull();
  }

  /** Runs {@code task} on the loop after the latency of a read. */
  void submitRead(Runnable task) {
    reads.submit(() -> loop.execute(task));
  }

  private OpenGroup openGroup(int groupId) {
    return groups.computeIfAbsent(groupId, id -> createGroup(id, disk.copyDurableImage(id)));
  }

  private OpenGroup createGroup(int groupId, GroupImage image) {
    int generation = image.generation();
    SimulatedLog log =
        new SimulatedLog(
            this,
            disk,
            image.log(),
            change ->
                logWrites.add(
                    () ->
                        disk.updateDurableImage(
                            groupId, generation, group -> change.accept(group.log()))));
    SimulatedStore store =
        new SimulatedStore(
            device,
            loop,
            image.store(),
            syncs.isAlive() ? disk.createUnsyncedWrites() : new UnsyncedWrites(),
            change ->
                disk.updateDurableImage(
                    groupId, generation, group -> change.accept(group.store())));
    return new OpenGroup(generation, log, store);
  }
}
