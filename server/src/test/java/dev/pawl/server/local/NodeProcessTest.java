package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.server.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  private static final LocalClusterSpec SPEC = LocalClusterSpec.ofNodes(1).withSmallFootprint();

  @TempDir Path directory;

  @Test
  void leavesProcessThatReusedNodesId() throws IOException {
    LocalConfiguration.addMissingNodes(new ClusterDirectory(directory), 0, SPEC);
    Process unrelated = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(directory.resolve("node-1.pid"), unrelated.pid() + "\n");

      assertThat(LocalCluster.open(directory).stopAll()).isZero();
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void reportsLogOfNodeThatCannotStart() throws IOException {
    Files.writeString(directory.resolve("node-1"), "a file in place of the data directory");

    assertThatThrownBy(() -> LocalCluster.up(directory, SPEC))
        .hasMessageContainingAll("has exited", "node-1.log", "The node cannot start");
  }

  @Test
  void refusesBasePortInUse() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      LocalClusterSpec spec = new LocalClusterSpec(1, socket.getLocalPort(), 1, false, Map.of());

      assertThatThrownBy(() -> LocalCluster.up(directory, spec))
          .hasMessageContaining("another process uses 127.0.0.1:" + socket.getLocalPort());
    }
  }
}
