package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalGrowthTest {
  @Test
  void firstNodeGetsTheAddedNodesAsPeers(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    LocalConfiguration.addMissingNodes(directory, 0, LocalClusterSpec.ofNodes(1));

    LocalConfiguration.addMissingNodes(directory, 1, LocalClusterSpec.ofNodes(3));

    assertThat(directory.readNodeConfigs().getFirst().peers()).containsKeys(2, 3);
  }
}
