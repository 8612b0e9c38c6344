package dev.pawl.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.DiskNode;
import dev.pawl.storage.SimulatedNode;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoryTest {
  @Test
  void onlyOwnerCanReadData(@TempDir Path root) throws IOException {
    new DiskNode(root, DiskNode.SMALL_CONFIG).close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("data"))))
        .isEqualTo("rwx------");
  }

  /** Otherwise release 0.1.0 could open files of format 2, and would treat them as damaged. */
  @Test
  void raisedFormatVersionSurvivesAPowerLoss() throws IOException {
    Path dataPath = SimulatedDisk.DIRECTORY.resolve("data");
    for (int seed = 0; seed < 30; seed++) {
      SimulatedDisk disk = new SimulatedNode(seed).getDisk();
      disk.getStorage();
      disk.kill();
      FileSystem files = disk.createPlatform().files();
      files.rename(dataPath.resolve("format-2"), dataPath.resolve("format-1"));
      files.syncDirectory(dataPath);

      disk.getStorage();
      disk.crash();

      assertThat(disk.listFiles(dataPath)).contains(dataPath.resolve("format-2"));
    }
  }
}
