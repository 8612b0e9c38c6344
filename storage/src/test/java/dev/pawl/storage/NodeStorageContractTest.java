package dev.pawl.storage;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class NodeStorageContractTest extends StorageContract<DiskNode> {
  @TempDir Path directory;

  @Override
  DiskNode createNode() {
    return new DiskNode(directory, DiskNode.SMALL_CONFIG.withHistory(Duration.ofDays(1), 2 << 20));
  }
}
