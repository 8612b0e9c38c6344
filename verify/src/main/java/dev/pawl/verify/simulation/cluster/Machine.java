package dev.pawl.verify.simulation.cluster;

import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.simulated.Scheduler;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What outlasts a node's process: its identity, disk and wall clock. */
public final class Machine implements Scheduler {
  static final int MAX_CLOCK_OFFSET_MILLIS = 100;

  private static final long MIN_START_FREE_BYTES = 256 << 10;

  private final Environment environment;
  private final Cluster cluster;
  private final NodeSpec spec;
  private final SimulatedDisk disk;
  private final RetentionMonitor retention;
  private final int clockOffsetMillis;
  private final MachineClock rawClock;
  private final Clock wallClock;
  private boolean hasFlippedBit;
  private @Nullable NodeProcess process;

  Machine(Environment environment, Cluster cluster, int id) {
    this.environment = environment;
    this.cluster = cluster;
    this.spec = new NodeSpec(id, "node-" + id + ":1", "");
    this.disk = new SimulatedDisk(environment.getRandom(), this);
    this.retention =
        new RetentionMonitor(
            environment, this, cluster.getScenario().storage(), cluster.getHistoryMonitor());
    disk.setRemovalListener(retention::checkRemoval);
    this.clockOffsetMillis =
        environment.getRandom().nextInt(-MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS);
    rawClock = new MachineClock(environment, clockOffsetMillis);
    wallClock = cluster.getScenario().filtersClockJumps() ? rawClock.createFilter() : rawClock;
  }

  public int getId() {
    return spec.id();
  }

  public NodeSpec getSpec() {
    return spec;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public @Nullable NodeProcess findProcess() {
    return process;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    environment.schedule(delayNanos, task);
  }

  @Override
  public long getMonotonicNanos() {
    return environment.getNowNanos();
  }

  @Override
  public long getEpochMillis() {
    long epochMillis = wallClock.getEpochMillis();
    retention.recordClockError(epochMillis - environment.getEpochMillis() - clockOffsetMillis);
    return epochMillis;
  }

  MachineClock getRawClock() {
    return rawClock;
  }

  /** Returns the clock behind {@link #getEpochMillis}. */
  Clock getWallClock() {
    return wallClock;
  }

  public void setClockJumpMillis(long clockJumpMillis) {
    rawClock.ownJumpMillis = clockJumpMillis;
  }

  public void start() {
    if (process == null) {
      environment.addTrace("start " + this);
      if (disk.getFreeBytes() < MIN_START_FREE_BYTES) {
        disk.setFreeBytes(MIN_START_FREE_BYTES);
      }
      disk.setFatalErrorHandler(Machine::throwUnexpected);
      process = new NodeProcess(environment, cluster, this);
    }
  }

  /**
   * Kills the process, and half of the time also cuts the power, which loses the restart marker.
   */
  public void crash() {
    stopProcess(environment.drawBoolean(0.5));
  }

  /** Kills the process; see {@link SimulatedDisk#moveToOtherMachine}. */
  public SimulatedDisk.Copy moveToOtherMachine() {
    stopProcess(false);
    environment.addTrace("move " + this + " to another machine");
    return disk.moveToOtherMachine();
  }

  /** Makes the running process's next fsync fail, at which it exits. */
  public void failNextFsync() {
    if (process != null) {
      disk.failNextSync();
      disk.setFatalErrorHandler(
          error -> {
            if (!String.valueOf(error.getMessage()).contains("simulated fsync")) {
              throwUnexpected(error);
            }
            stopProcess(false);
          });
    }
  }

  boolean mayHaveExpiredHistory() {
    return retention.mayHaveExpiredHistory();
  }

  public void wipeDisk() {
    cluster.getBlobMonitor().onDataLost(this);
    disk.wipe();
    cluster.getHistoryMonitor().onDataLost();
  }

  public void restoreDisk(SimulatedDisk.Copy copy) {
    cluster.getBlobMonitor().onDataLost(this);
    disk.restore(copy);
    cluster.getHistoryMonitor().onDataLost();
  }

  /** Flips a bit of a random file, in a byte that is not padding. */
  public void flipBit() {
    List<Path> files = disk.listFiles(SimulatedDisk.DIRECTORY.resolve("data"));
    if (files.isEmpty()) {
      return;
    }
    Path file = environment.drawElement(files);
    byte[] bytes = disk.readFile(file);
    int[] offsets = IntStream.range(0, bytes.length).filter(offset -> bytes[offset] != 0).toArray();
    if (offsets.length > 0) {
      int offset = offsets[environment.getRandom().nextInt(offsets.length)];
      environment.addTrace("flip a bit at offset " + offset + " of " + file + " on " + this);
      cluster.getBlobMonitor().onDataLost(this);
      disk.flipBit(file, offset);
      hasFlippedBit = true;
      cluster.getHistoryMonitor().onDataLost();
    }
  }

  /** Returns whether this disk, or a copy of it, may have damage that has not been found yet. */
  public boolean hasFlippedBit() {
    return hasFlippedBit;
  }

  /** Peers see their connections close, or else only silence. */
  public void stopProcess(boolean losesPower) {
    if (process == null) {
      return;
    }
    cluster.inspectReplicas(); // It may have reported what the last inspection did not see.
    process.stop();
    process = null;
    if (losesPower) {
      disk.crash();
    } else {
      disk.kill();
    }
    boolean closesConnections = environment.drawBoolean(0.5);
    environment.addTrace(
        (losesPower ? "crash " : "kill ") + this + (closesConnections ? "" : " silently"));
    if (closesConnections) {
      cluster.getMachines().forEach(peer -> cluster.reportDisconnect(this, peer));
    }
  }

  private static void throwUnexpected(Throwable error) {
    throw new IllegalStateException(error);
  }

  @Override
  public String toString() {
    return "node " + getId();
  }
}
