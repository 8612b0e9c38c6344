package dev.pawl.storage.wal.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.SimulatedNode;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalDirectoryTest {
  /** Recovery scans down from the highest number, and reports a missing segment as damage. */
  @Test
  void powerLossDuringTheDeletionOfPreparedSegmentsLeavesNoGap() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedDisk disk = new SimulatedNode(seed).getDisk();
      WalDirectory directory = openDirectory(disk);
      for (long number = 0; number <= 2; number++) {
        directory.files().createFile(directory.getSegmentPath(number));
      }
      directory.sync();

      directory.deleteUnusedFiles(0, 0);
      disk.crash();

      assertThat(List.of(0L, 1L, 2L))
          .as("seed %d", seed)
          .startsWith(openDirectory(disk).listSegmentNumbers().toArray(Long[]::new));
    }
  }

  private static WalDirectory openDirectory(SimulatedDisk disk) {
    return new WalDirectory(disk.createPlatform().files(), Path.of("/"));
  }
}
