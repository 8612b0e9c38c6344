package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest extends StorageContract<SimulatedNode> {
  @Override
  SimulatedNode createNode() {
    return new SimulatedNode(1);
  }

  @Test
  void crashKeepsAnySubsetOfUnsyncedSectorsAndNames() throws IOException {
    Path first = Path.of("/first");
    Path second = Path.of("/second");
    Set<String> contents = new HashSet<>();
    Set<List<Path>> names = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedDisk disk = new SimulatedNode(seed).getDisk();
      FileSystem files = disk.createPlatform().files();
      assertThat(FileOperations.tryWriteFile(files, first, new byte[1024])).isTrue();
      files.syncDirectory(first.getRoot());
      try (FileHandle file = files.open(first, FileSystem.Access.WRITE)) {
        file.write(ByteBuffer.wrap(new byte[] {1}), 0);
        file.write(ByteBuffer.wrap(new byte[] {1}), 512);
      }
      files.rename(first, second);
      files.createFile(Path.of("/third"));
      disk.crash();
      names.add(disk.listFiles(first.getRoot()));
      byte[] bytes = disk.readFile(disk.listFiles(first.getRoot()).getFirst());
      contents.add(bytes[0] + "," + bytes[512]);
    }
    assertThat(contents).containsExactlyInAnyOrder("0,0", "0,1", "1,0", "1,1");
    assertThat(names).hasSize(4);
  }

  @Test
  void hangDelaysCallbacksAndCrashDropsThem() {
    List<String> events = new ArrayList<>();
    node.getStorage().sync(() -> events.add("before crash"));
    node.restart();
    node.getDisk().setHung(true);
    node.appendEntries(1, 1, 1, 1);
    node.getStorage().sync(() -> events.add("after crash"));
    node.runFor(Duration.ofSeconds(10));
    assertThat(events).isEmpty();

    node.getDisk().setHung(false);
    node.runFor(Duration.ofSeconds(10));
    assertThat(events).containsExactly("after crash");
  }

  @Test
  void slowDiskDelaysSyncs() {
    node.getDisk().setExtraLatencyNanos(1_000_000_000);
    node.appendEntries(1, 1, 1, 1);
    node.syncLogs();
    assertThat(node.getMonotonicNanos()).isGreaterThan(1_000_000_000);
  }

  /** Otherwise the first commit in that file would wait for all of its zeros. */
  @Test
  void preparedSegmentFileIsSynced() {
    node.getStorage();
    node.runFor(Duration.ofSeconds(1));
    assertThat(node.listFiles("data/wal", ".wal"))
        .as("the created, the active and the prepared segment")
        .hasSize(3)
        .noneMatch(node.getDisk()::hasUnsyncedChanges);
  }

  @Test
  void restoresOldCopyAndWipes() {
    node.appendEntries(1, 1, 2, 1);
    node.syncLogs();
    SimulatedDisk.Copy copy = node.getDisk().copy();
    node.appendEntries(1, 1, 2, 1);
    node.syncLogs();

    node.getDisk().wipe();
    node.restart();
    assertThat(node.getStorage().getRecoveredGroupIds()).isEmpty();

    node.getDisk().restore(copy);
    node.restart();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(2);
  }

  @Test
  void repeatsExactlyFromOneSeed() {
    SimulatedNode other = createNode();
    new LogModelChecker(node, 5).runOperations(500);
    new LogModelChecker(other, 5).runOperations(500);
    assertThat(other.getMonotonicNanos()).isPositive().isEqualTo(node.getMonotonicNanos());
    assertThat(other.getLog(0).getBaseIndex()).isEqualTo(node.getLog(0).getBaseIndex());
  }
}
