package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.ForeignDataException;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.simulated.Scheduler;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Binds the files of release 0.1.0 to their node. Both archives were written by that release. */
@Timeout(300)
@Tag("slow")
class Format1MigrationTest {
  @TempDir Path directory;
  @TempDir Path otherDirectory;

  @BeforeEach
  void extractFixtures() throws IOException {
    FormatFixture.extractArchive(1, directory);
    FormatFixture.extractArchive("format-1-other-cluster.zip", otherDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "wal", "wal/0000000000.wal", "wal/0000000002.wal"})
  void refusesFormat1FilesOfAnotherClusterBeforeMigrating(String name) throws IOException {
    checkReplacementIsRefused(name);
    assertThat(directory.resolve("data/format-1")).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "state/MANIFEST", "wal", "wal/0000000001.wal"})
  void migratedNodeRefusesFormat1FilesOfAnotherCluster(String name) throws IOException {
    migrate(directory);
    checkReplacementIsRefused(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "state", "state/MANIFEST", "wal"})
  void migratedNodeRefusesMigratedFilesOfAnotherCluster(String name) throws IOException {
    migrate(directory);
    migrate(otherDirectory);
    checkReplacementIsRefused(name);
  }

  /** Each seed cuts the power after another count of operations. */
  @Test
  void interruptedMigrationLosesNothingAndIsRefusedByTheOldRelease() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed), new StoppedScheduler());
      copyToDisk(directory.resolve("data"), SimulatedDisk.DIRECTORY.resolve("data"), disk);
      Path manifest = SimulatedDisk.DIRECTORY.resolve("data/state/MANIFEST");
      disk.failAfterChanges(seed % 25);
      try {
        disk.getStorage();
      } catch (UncheckedIOException failure) {
        assertThat(failure).hasMessageContaining("Input/output error");
      }

      disk.crash();

      if (Bytes.getInt(disk.readFile(manifest), 0) != 1) {
        assertThat(disk.listFiles(SimulatedDisk.DIRECTORY.resolve("data/format-2"))).hasSize(1);
      }
      assertThat(disk.createLoopStorage(_ -> {}).getRecoveredGroupIds()).contains(0, 1);
      assertThat(disk.getStorage().getMetrics().damagedFileCount()).isZero();
    }
  }

  private void checkReplacementIsRefused(String name) throws IOException {
    Path dataPath = directory.resolve("data");
    LocalPlatform.deleteRecursively(dataPath.resolve(name));
    Files.move(otherDirectory.resolve("data").resolve(name), dataPath.resolve(name));
    Map<Path, Integer> hashesBefore = FormatFixture.hashFiles(dataPath);

    assertThatThrownBy(() -> new FixtureNode(directory).close())
        .isInstanceOf(ForeignDataException.class);

    assertThat(FormatFixture.hashFiles(dataPath)).isEqualTo(hashesBefore);
  }

  private static void migrate(Path nodeDirectory) throws IOException {
    try (FixtureNode node = new FixtureNode(nodeDirectory);
        PawlClient client = node.connect(FixtureNode.OPERATOR_TOKEN)) {
      client.getAdmin().createTenant("migrated");
    }
  }

  private static void copyToDisk(Path source, Path target, SimulatedDisk disk) throws IOException {
    FileSystem files = disk.createPlatform().files();
    for (Path file : FormatFixture.listFiles(source)) {
      Path path = target.getRoot();
      for (Path name : target.resolve(source.relativize(file)).getParent()) {
        path = path.resolve(name);
        if (!files.exists(path)) {
          files.createDirectory(path);
          files.syncDirectory(path.getParent());
        }
      }
      byte[] content = Files.readAllBytes(file);
      FileOperations.tryWriteFile(files, path.resolve(file.getFileName()), content);
      files.syncDirectory(path);
    }
  }

  /** Opening a storage takes no simulated time. */
  private static final class StoppedScheduler implements Scheduler {
    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }
  }
}
