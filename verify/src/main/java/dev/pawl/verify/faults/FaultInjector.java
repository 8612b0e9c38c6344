package dev.pawl.verify.faults;

import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects every kind of fault in shuffled rounds. A fault may start while nodes still recover from
 * the previous one, unless that one lost data. Runs on its own thread.
 */
final class FaultInjector {
  private enum Fault {
    KILL_ONE,
    KILL_ALL_BUT_ONE,
    KILL_ALL,
    PAUSE,
    SLOW_DOWN,
    WIPE_DISK,
    RESTORE_OLD_DISK
  }

  private final LocalCluster cluster;
  private final History history;
  private final RandomGenerator random;
  private final Consumer<String> onFault;

  FaultInjector(
      LocalCluster cluster, History history, RandomGenerator random, Consumer<String> onFault) {
    this.cluster = cluster;
    this.history = history;
    this.random = random;
    this.onFault = onFault;
  }

  /** Injects at least one fault, and returns when every replica is normal again. */
  void injectUntil(Deadline loadDeadline) throws IOException, InterruptedException {
    List<Fault> round = new ArrayList<>();
    do {
      if (round.isEmpty()) {
        Collections.addAll(round, Fault.values());
        Collections.shuffle(round, random);
      }
      sleepUpTo(4_000);
      requireAllRunning();
      injectFault(round.removeLast(), 1 + random.nextInt(cluster.getNodeIds().size()));
    } while (!loadDeadline.hasPassed());
    cluster.waitUntilReady();
    requireAllRunning();
  }

  private void injectFault(Fault fault, int nodeId) throws IOException, InterruptedException {
    onFault.accept(fault == Fault.KILL_ALL ? fault.name() : fault + ", node " + nodeId);
    switch (fault) {
      case KILL_ONE -> {
        cluster.kill(nodeId);
        sleepUpTo(3_000);
        cluster.start(nodeId);
      }
      case KILL_ALL_BUT_ONE -> killOtherNodes(nodeId);
      case KILL_ALL -> {
        cluster.killAll();
        cluster.startAll();
      }
      case PAUSE -> {
        cluster.pause(nodeId);
        sleepUpTo(6_000);
        cluster.resume(nodeId);
      }
      case SLOW_DOWN -> {
        Duration pauseTime = Duration.ofMillis(random.nextInt(50, 1_000));
        try (var _ = cluster.slowDown(nodeId, pauseTime, Duration.ofMillis(50))) {
          sleepUpTo(5_000);
        }
      }
      case WIPE_DISK -> {
        cluster.kill(nodeId);
        cluster.wipe(nodeId);
        startAndWait(nodeId);
      }
      case RESTORE_OLD_DISK -> restoreOldDisk(nodeId);
    }
  }

  private void killOtherNodes(int survivorId) throws IOException, InterruptedException {
    for (int nodeId : cluster.getNodeIds()) {
      if (nodeId != survivorId) {
        cluster.kill(nodeId);
      }
    }
    history.beginOutage();
    sleepUpTo(2_000);
    history.endOutage();
    cluster.startAll();
  }

  private void restoreOldDisk(int nodeId) throws IOException, InterruptedException {
    Path dataDirectory = cluster.getDataDirectory(nodeId);
    Path copyDirectory = cluster.getDirectory().resolve("old-disk");
    cluster.kill(nodeId);
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copyDirectory.resolve(dataDirectory.relativize(path)));
      }
    }
    startAndWait(nodeId);
    sleepUpTo(2_000);
    cluster.kill(nodeId);
    cluster.wipe(nodeId);
    Files.move(copyDirectory, dataDirectory);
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
    Thread.sleep(random.nextInt(maxMillis / 4, maxMillis));
  }
}
