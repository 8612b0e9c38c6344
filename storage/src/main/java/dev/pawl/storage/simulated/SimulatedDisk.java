package dev.pawl.storage.simulated;

import dev.pawl.storage.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One node's disk in a single-threaded, deterministic simulation.
 *
 * <p>A boot calls {@link #createLoopStorage} once per loop, and ends with {@link #crash}, {@link
 * #wipe} or {@link #restore}. Objects of an ended boot write nothing and run no callback. Slowness,
 * a hang and fullness outlast a boot.
 */
public final class SimulatedDisk {
  private final Device device;
  private final Map<Integer, GroupImage> durableImages = new TreeMap<>();
  private final List<UnsyncedWrites> unsyncedWrites = new ArrayList<>();
  private Set<Integer> recoveredGroupIds = Set.of();
  private double trimProbability = 0.5;
  private boolean full;

  public SimulatedDisk(RandomGenerator random, Scheduler scheduler) {
    this.device = new Device(random, scheduler);
  }

  /** Returns the storage of one loop. {@code loop} runs callbacks in order, inline or later. */
  public Storage createLoopStorage(Executor loop) {
    return new SimulatedStorage(this, device, loop);
  }

  /** Cuts the power: each loop's log and each store lose a random suffix of unsynced writes. */
  public void crash() {
    unsyncedWrites.forEach(writes -> writes.persistRandomPrefix(getRandom()));
    restore(copy());
  }

  /** Ends the boot and empties the disk. */
  public void wipe() {
    restore(new Copy(Map.of()));
  }

  /** Returns what is durable now. The boot continues. */
  public Copy copy() {
    return new Copy(durableImages);
  }

  /** Ends the boot and replaces the disk's content with {@code copy}. */
  public void restore(Copy copy) {
    device.dropPendingTasks();
    unsyncedWrites.clear();
    durableImages.clear();
    copy.images.forEach((groupId, image) -> durableImages.put(groupId, image.copy()));
    Set<Integer> groupIds = new TreeSet<>();
    durableImages.forEach(
        (groupId, image) -> {
          if (!image.isEmpty()) {
            groupIds.add(groupId);
          }
        });
    recoveredGroupIds = Collections.unmodifiableSet(groupIds);
  }

  /** Makes the disk slow, by adding {@code extraLatencyNanos} to each later I/O; 0 heals it. */
  public void setExtraLatencyNanos(long extraLatencyNanos) {
    device.setExtraLatencyNanos(extraLatencyNanos);
  }

  /** While the disk is hung, no I/O completes. */
  public void setHung(boolean hung) {
    device.setHung(hung);
  }

  /** While the disk is full, {@link Storage#hasFreeSpace} is false; writes use the reserve. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Sets the probability that a release trims the log and its history; 0.5 by default. */
  public void setTrimProbability(double trimProbability) {
    this.trimProbability = trimProbability;
  }

  boolean isFull() {
    return full;
  }

  double getTrimProbability() {
    return trimProbability;
  }

  RandomGenerator getRandom() {
    return device.getRandom();
  }

  Set<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  UnsyncedWrites createUnsyncedWrites() {
    UnsyncedWrites writes = new UnsyncedWrites();
    unsyncedWrites.add(writes);
    return writes;
  }

  GroupImage copyDurableImage(int groupId) {
    return durableImages.getOrDefault(groupId, new GroupImage(0)).copy();
  }

  /** Applies a write. The first one of a generation removes both log and store of older ones. */
  void updateDurableImage(int groupId, int generation, Consumer<GroupImage> change) {
    GroupImage image = durableImages.get(groupId);
    if (image == null || image.generation() < generation) {
      image = new GroupImage(generation);
      durableImages.put(groupId, image);
    }
    if (image.generation() == generation) {
      change.accept(image);
    }
  }

  /** An immutable copy of a disk's durable content. */
  public static final class Copy {
    private final Map<Integer, GroupImage> images = new TreeMap<>();

    private Copy(Map<Integer, GroupImage> source) {
      source.forEach((groupId, image) -> images.put(groupId, image.copy()));
    }
  }
}
