package dev.pawl.verify.faults;

import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects faults in shuffled rounds. A fault may start while nodes still recover from the previous
 * one, unless that one lost data. Runs on its own thread.
 */
final class FaultInjector {
  /** An owner is paused once it has this many instances per {@link #KEYS_PER_OWNER} keys. */
  private static final int INSTANCES_PER_OWNER = 30_000;

  static final int KEYS_PER_OWNER = 32_000;

  private static final Duration OWNER_PAUSE_TIME = Duration.ofSeconds(20);

  private interface Damage {
    /** Returns the damaged file. */
    Path apply(FileDamage files) throws IOException;
  }

  private final LocalCluster cluster;
  private final Workload workload;
  private final History history;
  private final RandomGenerator random;
  private final Consumer<String> progress;
  private final AtomicInteger faultCount = new AtomicInteger();
  private final Set<Path> damagedFiles = ConcurrentHashMap.newKeySet();

  FaultInjector(
      LocalCluster cluster, Workload workload, RandomGenerator random, Consumer<String> progress) {
    this.cluster = cluster;
    this.workload = workload;
    this.history = workload.history();
    this.random = random;
    this.progress = progress;
  }

  /** Thread-safe. */
  int getFaultCount() {
    return faultCount.get();
  }

  /** Returns whether {@code message} names a file that was damaged and not wiped. Thread-safe. */
  boolean namesDamagedFile(String message) {
    return damagedFiles.stream()
        .anyMatch(file -> message.contains(cluster.getDirectory().relativize(file).toString()));
  }

  /** Injects at least one fault, and returns when every replica is normal again. */
  void injectUntil(Set<Fault> faults, Deadline loadDeadline)
      throws IOException, InterruptedException {
    List<Fault> round = new ArrayList<>();
    do {
      if (round.isEmpty()) {
        round.addAll(EnumSet.copyOf(faults));
        Collections.shuffle(round, random);
      }
      sleepUpTo(4_000);
      requireAllRunning();
      Fault fault = round.removeLast();
      injectFault(fault, chooseNode(fault, loadDeadline));
    } while (!loadDeadline.hasPassed());
    cluster.waitUntilReady();
    requireAllRunning();
  }

  private int chooseNode(Fault fault, Deadline loadDeadline)
      throws IOException, InterruptedException {
    return switch (fault) {
      case KILL_CATALOG_LEADER -> cluster.waitUntilReady().getCatalogLeaderId();
      case PAUSE_OWNER -> waitForOwner(loadDeadline);
      default -> 1 + random.nextInt(cluster.getNodeIds().size());
    };
  }

  /** Returns the node with the most instances, once that has about its share of all keys. */
  private int waitForOwner(Deadline loadDeadline) throws IOException, InterruptedException {
    long requiredCount =
        (long) workload.keys().keyCount()
            * INSTANCES_PER_OWNER
            / KEYS_PER_OWNER
            / cluster.getNodeIds().size();
    while (true) {
      Map.Entry<Integer, Long> owner =
          workload.countInstancesByOwner(cluster.waitUntilReady()).entrySet().stream()
              .max(Map.Entry.comparingByValue())
              .orElse(Map.entry(0, -1L));
      if (owner.getValue() >= requiredCount) {
        progress.accept("node %d owns %d instances".formatted(owner.getKey(), owner.getValue()));
        return owner.getKey();
      }
      if (loadDeadline.hasPassed()) {
        throw new IOException(
            "no node owned %d instances when the load ended; raise --rate or --duration"
                .formatted(requiredCount));
      }
      Thread.sleep(500);
    }
  }

  private void injectFault(Fault fault, int nodeId) throws IOException, InterruptedException {
    int number = faultCount.incrementAndGet();
    progress.accept(
        "fault " + number + ": " + fault + (fault == Fault.KILL_ALL ? "" : ", node " + nodeId));
    switch (fault) {
      case KILL_ONE, KILL_CATALOG_LEADER -> {
        killNode(nodeId);
        sleepUpTo(3_000);
        cluster.start(nodeId);
      }
      case KILL_ALL_BUT_ONE -> killOtherNodes(nodeId);
      case KILL_ALL -> {
        cluster.killAll();
        for (int killedId : cluster.getNodeIds()) {
          killNode(killedId);
        }
        cluster.startAll();
      }
      case PAUSE -> pauseNode(nodeId, drawDuration(6_000));
      case PAUSE_OWNER -> pauseNode(nodeId, OWNER_PAUSE_TIME);
      case SLOW_DOWN -> {
        Duration pauseTime = Duration.ofMillis(random.nextInt(50, 1_000));
        try (var _ = cluster.slowDown(nodeId, pauseTime, Duration.ofMillis(50))) {
          sleepUpTo(5_000);
        }
      }
      case WIPE_DISK -> wipeDisk(nodeId);
      case RESTORE_OLD_DISK -> restoreOldDisk(nodeId);
      case TEAR_WAL_TAIL -> damageFiles(nodeId, FileDamage::tearWalTail);
      case FLIP_WAL_BITS -> damageFiles(nodeId, FileDamage::flipWalBits);
      case FLIP_STATE_BITS -> damageFiles(nodeId, FileDamage::flipStateBits);
    }
  }

  /** Half of the kills also delete the restart marker, as a reboot does. */
  private void killNode(int nodeId) throws IOException {
    cluster.kill(nodeId);
    if (random.nextBoolean()) {
      cluster.deleteRestartMarker(nodeId);
    }
  }

  private void pauseNode(int nodeId, Duration pauseTime) throws IOException, InterruptedException {
    cluster.pause(nodeId);
    Thread.sleep(pauseTime);
    cluster.resume(nodeId);
  }

  private void wipeDisk(int nodeId) throws IOException {
    killNode(nodeId);
    cluster.wipe(nodeId);
    damagedFiles.removeIf(file -> file.startsWith(cluster.getDataDirectory(nodeId)));
    startAndWait(nodeId);
  }

  /**
   * Runs the node on damaged files, at which it must not stop. Damage that it has not found is
   * wiped, so that no later fault loses a second copy.
   */
  private void damageFiles(int nodeId, Damage damage) throws IOException, InterruptedException {
    cluster.waitUntilReady();
    long quarantineCount = countQuarantines(nodeId);
    var files = new FileDamage(cluster.getDataDirectory(nodeId), random);
    sleepUpTo(1_000);
    killNode(nodeId);
    damagedFiles.add(damage.apply(files));
    cluster.start(nodeId);

    cluster.waitUntilReady(this::requireAllRunning);
    sleepUpTo(8_000);
    boolean hasQuarantined = countQuarantines(nodeId) > quarantineCount;
    cluster.waitUntilReady(this::requireAllRunning);

    if (hasQuarantined) {
      progress.accept("node " + nodeId + " found the damage");
    } else {
      progress.accept("node " + nodeId + " ran on the damaged files");
      wipeDisk(nodeId);
    }
  }

  /** Reads the log, because a node deletes quarantined data once its replicas are rebuilt. */
  private long countQuarantines(int nodeId) throws IOException {
    try (Stream<String> lines =
        Files.lines(cluster.getLogFile(nodeId), StandardCharsets.ISO_8859_1)) {
      return lines.filter(line -> line.contains("Moved damaged data")).count();
    }
  }

  private void killOtherNodes(int survivorId) throws IOException, InterruptedException {
    for (int nodeId : cluster.getNodeIds()) {
      if (nodeId != survivorId) {
        killNode(nodeId);
      }
    }
    history.beginOutage();
    sleepUpTo(2_000);
    history.endOutage();
    cluster.startAll();
  }

  private void restoreOldDisk(int nodeId) throws IOException, InterruptedException {
    Path copyDirectory = cluster.getDirectory().resolve("old-disk");
    killNode(nodeId);
    cluster.copyData(nodeId, copyDirectory);
    startAndWait(nodeId);
    sleepUpTo(2_000);
    killNode(nodeId);
    cluster.restoreData(nodeId, copyDirectory);
    startAndWait(nodeId);
  }

  private void startAndWait(int nodeId) throws IOException {
    cluster.start(nodeId);
    cluster.waitUntilReady();
  }

  private void requireAllRunning() throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      if (cluster.findProcess(nodeId).isEmpty()) {
        throw new IOException("node " + nodeId + " exited by itself");
      }
    }
  }

  private void sleepUpTo(int maxMillis) throws InterruptedException {
    Thread.sleep(drawDuration(maxMillis));
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofMillis(random.nextInt(maxMillis / 4, maxMillis));
  }
}
