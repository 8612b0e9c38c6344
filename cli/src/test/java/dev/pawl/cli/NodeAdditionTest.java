package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("slow")
class NodeAdditionTest {
  @TempDir Path directory;

  @AfterEach
  void killNodes() throws IOException {
    LocalCluster.open(directory).killAll();
  }

  @Test
  void soleNodeGetsTheAddedNodeAsAPeer() throws IOException {
    int port = Ports.findFreeRange(2);
    run("cluster init --output DIR --set data-directory=data --set core-count=1 --set memory-mib=512"
            + " --node 127.0.0.1:"
            + port)
        .assertSuccess();
    LocalCluster.open(directory).startAll();
    run("cluster init --data-dir DIR --partitions 2").assertSuccess();
    run("cluster init --output DIR --node 127.0.0.1:" + (port + 1)).assertSuccess();
    LocalCluster.open(directory).start(2);

    run("node add 127.0.0.1:" + (port + 1) + " --data-dir DIR").assertSuccess();

    assertThat(new ClusterDirectory(directory).readNodeConfigs().getFirst().peers()).containsKey(2);
  }

  private CommandResult run(String commandLine) {
    return CommandResult.execute(commandLine.replace("DIR", directory.toString()).split(" "));
  }
}
