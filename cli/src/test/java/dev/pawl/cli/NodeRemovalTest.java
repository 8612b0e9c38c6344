package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("slow")
class NodeRemovalTest {
  @TempDir Path directory;

  @AfterEach
  void killNodes() throws IOException {
    LocalCluster.open(directory).killAll();
  }

  /** Node 3 has never heard of node 4, whose replicas have nowhere else to go. */
  @Test
  void removalIsNotFinishedBecauseACutOffNodeDoesNotListTheNode() throws IOException {
    int port = Ports.findFreeRange(4);
    run("cluster init --output DIR --set data-directory=data --set core-count=1 --set memory-mib=512"
            + " --set replace-after-seconds=3 --node 127.0.0.1:%d --node 127.0.0.1:%d --node 127.0.0.1:%d"
                .formatted(port, port + 1, port + 2))
        .assertSuccess();
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.startAll();
    run("cluster init --data-dir DIR --partitions 4").assertSuccess();
    cluster.stop(3);
    run("cluster init --output DIR --node 127.0.0.1:" + (port + 3)).assertSuccess();
    LocalCluster.open(directory).start(4);
    run("node add 127.0.0.1:" + (port + 3) + " --data-dir DIR").assertSuccess();
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2), () -> getReplicaCounts().getLast().equals("4")))
        .isTrue();
    Path config = directory.resolve("config/node-3/node.properties");
    Files.writeString(
        config, Files.readString(config).replace("cluster-secret=", "cluster-secret=x"));
    cluster.start(3);
    Path clientConfig = directory.resolve("client.properties");
    Files.writeString(
        clientConfig,
        Files.readString(clientConfig)
            .replaceAll("(?m)^address.*", "address=127.0.0.1:" + (port + 2)));

    run("node remove 3 4 --data-dir DIR").assertFailure("INVALID_ARGUMENT", "add a node first");
    run("node remove 4 --timeout 3s --data-dir DIR")
        .assertFailure("OUTCOME_UNKNOWN", "Node 4 has 4 replicas left");
  }

  private List<String> getReplicaCounts() throws IOException {
    return run("cluster status --json --data-dir DIR").parseRecord().findValuesAsText("replicas");
  }

  private CommandResult run(String commandLine) {
    return CommandResult.execute(commandLine.replace("DIR", directory.toString()).split(" "));
  }
}
