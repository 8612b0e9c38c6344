package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.local.LocalFileSystem;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Some file systems, such as ramfs, report 0 as their size and as their free space. */
class ZeroSizeVolumeTest {
  @Test
  void storageAcceptsWritesOrRefusesToOpen(@TempDir Path directory) throws IOException {
    LocalFileSystem files =
        new LocalFileSystem(directory) {
          @Override
          public long getTotalBytes() {
            return 0;
          }

          @Override
          public long getFreeBytes() {
            return 0;
          }
        };

    try (NodeStorage storage =
        NodeStorage.open(
            LocalPlatform.create(files),
            directory,
            DiskNode.SMALL_CONFIG,
            Format1Check.NONE,
            _ -> {})) {
      assertThat(storage.createLoopStorage(_ -> {}).hasFreeSpace()).as("hasFreeSpace").isTrue();
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContainingAll(directory.toString(), "size");
    }
  }
}
