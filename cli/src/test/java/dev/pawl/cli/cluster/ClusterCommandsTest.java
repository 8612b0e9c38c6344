package dev.pawl.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.cli.Pawl;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/operations.md, on real node processes. */
@Timeout(300)
@Tag("slow")
class ClusterCommandsTest {
  private static final String SMALL_NODES = " --set core-count=1 --set memory-mib=512";

  @TempDir Path directory;

  private record Result(int exitStatus, String out, String err) {}

  @AfterEach
  void killNodes() throws IOException {
    for (Path root : List.of(directory, directory.resolve("copy"))) {
      if (Files.exists(root.resolve("client.properties"))) {
        LocalCluster.open(root).killAll();
      }
    }
  }

  @Test
  void upRestartsOnlyNodesThatAreDown() throws IOException {
    assertThat(runPawl("cluster up --data-dir DIR --partitions 8" + SMALL_NODES))
        .contains("is healthy", "tenant create acme --data-dir " + directory);
    LocalCluster cluster = LocalCluster.open(directory);
    String firstPid = Files.readString(directory.resolve("node-1.pid"));
    String clusterId = getStatus().get("cluster_id").asText();

    cluster.kill(2);
    cluster.wipe(2);
    assertThat(getNodeFields("state")).containsExactly("up", "down", "up");
    assertThat(getStatus().get("healthy").asBoolean()).isFalse();

    runPawl("cluster up --data-dir DIR");
    assertThat(getNodeFields("state")).containsOnly("up");
    assertThat(directory.resolve("node-1.pid")).hasContent(firstPid);

    assertThat(runPawl("cluster down --data-dir DIR")).contains("Stopped 3 nodes");
    runPawl("cluster up --data-dir DIR");
    assertThat(getStatus().get("cluster_id").asText()).isEqualTo(clusterId);
  }

  @Test
  void onlyAPowerLossBesideAMissingNodeNeedsTheOverrideThatTheStatusNames() throws IOException {
    runPawl("cluster up --data-dir DIR --partitions 4" + SMALL_NODES);
    LocalCluster cluster = LocalCluster.open(directory);
    runPawl("tenant create before-kill --data-dir DIR");
    cluster.killAll();
    cluster.start(1);
    cluster.start(2);
    waitForStatus("Node 3 at");
    runPawl("tenant create after-kill --data-dir DIR");

    cluster.killAll();
    for (int nodeId : List.of(1, 2)) {
      cluster.deleteRestartMarker(nodeId);
      cluster.start(nodeId);
    }

    waitForStatus("pawl cluster proceed-without 3");
    runPawl("cluster proceed-without 3 --data-dir DIR");

    assertThat(runPawl("tenant create acme --data-dir DIR")).contains("acme");
  }

  @Test
  void overrideContinuesFromTheSurvivorOfALostMajority() throws IOException {
    runPawl("cluster up --data-dir DIR --partitions 4" + SMALL_NODES);
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.kill(1);
    cluster.kill(2);

    waitForStatus("--accept-data-loss");
    runPawl("cluster proceed-without 1 2 --accept-data-loss --data-dir DIR");
    // The survivor leads the catalog alone, but changes it only once it has a second voter.
    runPawl("tenant list --data-dir DIR");
    cluster.wipe(1);
    cluster.start(1);

    assertThat(runPawl("tenant create acme --data-dir DIR")).contains("acme");
  }

  @Test
  void pipelineWhoseTwoStreamsHaveLostTheSameMessageIsNotHeld(@TempDir Path files)
      throws IOException {
    runPawl("cluster up --data-dir DIR --partitions 2" + SMALL_NODES);
    runPawl("tenant create acme --data-dir DIR");
    Path counter =
        Files.writeString(
            files.resolve("c.js"), "export function onMessage(m, c) { c.state.count = 1; }");
    Path relay =
        Files.writeString(
            files.resolve("r.js"), "export function onMessage(m, c) { c.send('b', 'k', 'x'); }");
    Path input = Files.writeString(files.resolve("input"), "{\"key\": \"k\", \"payload\": 1}");
    runPawl("module deploy acme/b/m " + counter + " --data-dir DIR");
    runPawl("module deploy acme/a/m " + relay + " --data-dir DIR");
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.kill(1);
    runPawl("send acme/a --data-dir DIR --file " + input);
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () -> runPawl("instance list acme/b/m --json --data-dir DIR").contains("\"k\"")))
        .isTrue();
    cluster.kill(2);

    waitForStatus("--accept-data-loss");
    assertThat(runPawl("cluster proceed-without 1 2 --accept-data-loss --data-dir DIR"))
        .contains("--pipelines");
    cluster.wipe(1);
    cluster.start(1);

    assertThat(runPawl("cluster status --pipelines --data-dir DIR"))
        .contains("held after a loss of data: 0");
    runPawl("send acme/a --data-dir DIR --file " + input);
    assertThat(runPawl("tenant accept-loss acme --data-dir DIR")).contains("Released 0 streams");
  }

  @Test
  void upNamesTheCommandThatContinuesAfterTwoDamagedDisks() throws IOException {
    runPawl("cluster up --data-dir DIR --partitions 2" + SMALL_NODES);
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.stop(3);
    runPawl("tenant create lost --data-dir DIR");
    cluster.stopAll();
    damageManifest(1);
    damageManifest(2);

    assertFails("cluster up --data-dir DIR", 1, "proceed-without 1 2 --accept-data-loss");

    JsonNode status = getStatus();
    assertThat(status.get("healthy").asBoolean()).isFalse();
    runPawl(status.at("/blockers/0/command").asText().replace("pawl ", "") + " --data-dir DIR");
    runPawl("cluster status --wait 2m --data-dir DIR");
    assertThat(runPawl("tenant list --data-dir DIR")).doesNotContain("lost");
    assertThat(directory.resolve("node-1/damaged-1")).isNotEmptyDirectory();
  }

  @Test
  void waitFailsWhileTheCodeOfAModuleIsLost() throws IOException {
    runPawl("cluster up --data-dir DIR --nodes 1 --partitions 1" + SMALL_NODES);
    Path script = Files.writeString(directory.resolve("m.js"), "export function onMessage() {}");
    runPawl("tenant create acme --data-dir DIR");
    runPawl("module deploy acme/s/m " + script + " --data-dir DIR");
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.stopAll();
    try (Stream<Path> blobs = Files.list(directory.resolve("node-1/data/blobs"))) {
      for (Path blob : blobs.toList()) {
        Files.delete(blob);
      }
    }
    cluster.startAll();

    assertFails("cluster status --wait 2m --data-dir DIR", 3, "code of a module");

    runPawl("module deploy acme/s/m " + script + " --data-dir DIR");
    waitForStatus("is healthy");
    runPawl("cluster status --wait 2m --data-dir DIR");
  }

  @Test
  void soleNodeWithDamagedDataIsNotReplacedByAnEmptyCluster() throws IOException {
    runPawl("cluster up --data-dir DIR --nodes 1 --partitions 2" + SMALL_NODES);
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.stopAll();
    damageManifest(1);

    assertFails("cluster up --data-dir DIR", 1, "replace the node-N/ directories with a copy");

    assertThat(cluster.findProcess(1)).isEmpty();
    cluster.startAll();
    assertFails("cluster init --data-dir DIR", 1, "has the damaged data of an earlier cluster");
    cluster.stopAll();
    Files.move(directory.resolve("node-1"), directory.resolve("saved"));
    assertThat(runPawl("cluster up --data-dir DIR --partitions 2")).contains("is healthy");
  }

  @Test
  void initFormsTlsClusterThatGrowsAndShrinks() throws IOException {
    int port = Ports.findFreeRange(5);
    runPawl(
        "cluster init --output DIR --set data-directory=data"
            + SMALL_NODES
            + " --node 127.0.0.1:%d@a --node 127.0.0.1:%d@b --node 127.0.0.1:%d@c"
                .formatted(port, port + 1, port + 2));
    LocalCluster.open(directory).startAll();
    assertThat(runPawl("cluster init --data-dir DIR --partitions 8")).contains("is healthy");
    assertThat(execute("cluster init --data-dir DIR").err).contains("exists already");

    List<String> addresses = List.of("127.0.0.1:" + (port + 3), "127.0.0.1:" + (port + 4));
    runPawl("cluster init --output DIR --node %s@a --node %s@b".formatted(addresses.toArray()));
    LocalCluster.open(directory).startAll();
    runPawl("node add " + String.join(" ", addresses) + " --data-dir DIR");
    runPawl("cluster status --wait 2m --data-dir DIR");
    assertThat(getNodeFields("zone")).containsExactly("a", "b", "c", "a", "b");

    runPawl("node drain 1 --data-dir DIR");
    assertThat(getNodeFields("state").getFirst()).isEqualTo("drained");
    runPawl("node remove 1 2 --data-dir DIR");
    assertThat(getNodeFields("id")).containsExactly("3", "4", "5");
  }

  @Test
  void copyOnOtherPortsNeverReachesTheOriginal() throws IOException {
    int port = Ports.findFreeRange(6);
    runPawl("cluster up --data-dir DIR --partitions 4 --base-port " + port + SMALL_NODES);
    runPawl("cluster down --data-dir DIR");
    copyCluster(port);
    runPawl("cluster up --data-dir DIR");

    assertFails("cluster up --data-dir DIR/copy", 1, "node set-address 3 127.0.0.1:" + (port + 5));
    Files.write(
        directory.resolve("copy/client.properties"),
        Files.readAllBytes(directory.resolve("client.properties")));
    assertThat(runPawl("node set-address 1 127.0.0.1:%d --data-dir DIR/copy".formatted(port + 3)))
        .contains("nodes [2, 3]");
    assertFails("tenant create copied --timeout 2s --data-dir DIR/copy", 1, "joined no cluster");
    assertFails("cluster status --data-dir DIR/copy", 1, "does not join");
    runPawl("node set-address 2 127.0.0.1:%d --data-dir DIR/copy".formatted(port + 4));
    runPawl("node set-address 3 127.0.0.1:%d --data-dir DIR/copy".formatted(port + 5));
    runPawl("cluster up --data-dir DIR/copy");
    runPawl("tenant create copied --data-dir DIR/copy");
    runPawl("cluster down --data-dir DIR/copy");
    runPawl("cluster up --data-dir DIR/copy");

    assertThat(runPawl("tenant list --data-dir DIR/copy")).contains("copied");
    assertThat(runPawl("tenant list --data-dir DIR")).doesNotContain("copied");
    assertThat(getStatus().get("healthy").asBoolean()).isTrue();
  }

  @Test
  void copyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal() throws IOException {
    int port = Ports.findFreeRange(6);
    runPawl("cluster up --data-dir DIR --partitions 4 --base-port " + port + SMALL_NODES);
    runPawl("cluster down --data-dir DIR");
    copyCluster(port);
    runPawl("cluster up --data-dir DIR");
    assertFails("cluster up --data-dir DIR/copy", 1, "node set-address 3");
    List<String> addresses = addRemovedNodesToCopy(port);

    assertThat(runPawl("node set-address 1 %s --data-dir DIR/copy".formatted(addresses.get(3))))
        .contains("nodes [2, 3]");

    assertThat(new ClusterDirectory(directory.resolve("copy")).readCredentials().addresses())
        .map(Object::toString)
        .containsExactlyInAnyOrderElementsOf(addresses.subList(3, 6));
  }

  @Test
  void stoppedCopyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal() throws IOException {
    int port = Ports.findFreeRange(6);
    runPawl("cluster up --data-dir DIR --partitions 4 --base-port " + port + SMALL_NODES);
    runPawl("cluster down --data-dir DIR");
    copyCluster(port);
    runPawl("cluster up --data-dir DIR");
    List<String> addresses = addRemovedNodesToCopy(port);
    LocalCluster.open(directory).stop(1);
    runPawl("tenant create original --data-dir DIR");

    Result result =
        execute("node set-address 1 %s --data-dir DIR/copy".formatted(addresses.get(3)));

    assertThat(getNodeFields("address").getFirst())
        .as("address of the original's node 1 after %s", result)
        .isEqualTo(addresses.getFirst());
    assertThat(result.err).contains("no member of a cluster answers");
  }

  @Test
  void setAddressRefusesARemovedNodeAtAConfiguredAddress() throws IOException {
    int port = Ports.findFreeRange(6);
    runPawl("cluster up --data-dir DIR --nodes 4 --partitions 2 --base-port " + port + SMALL_NODES);
    runPawl("node remove 4 --data-dir DIR");
    LocalCluster.open(directory).stop(1);
    runPawl("tenant create original --data-dir DIR");
    Files.createDirectory(directory.resolve("copy"));
    copyFiles(port, directory.resolve("config"));
    Files.copy(directory.resolve("client.properties"), directory.resolve("copy/client.properties"));

    Result result =
        execute("node set-address 1 127.0.0.1:%d --data-dir DIR/copy".formatted(port + 3));

    assertThat(getNodeFields("address").getFirst())
        .as("address of the original's node 1 after %s", result)
        .isEqualTo("127.0.0.1:" + port);
    assertThat(result.err).contains("node 4 answers at 127.0.0.1:" + (port + 3));
  }

  @Test
  void setAddressPrefersTheAddressOptionToTheDirectory() throws IOException {
    int port = Ports.findFreeRange(6);
    runPawl("cluster up --data-dir DIR --partitions 2 --base-port " + port + SMALL_NODES);
    runPawl("cluster down --data-dir DIR");
    copyCluster(port);
    runPawl("cluster up --data-dir DIR");
    assertFails("cluster up --data-dir DIR/copy", 1, "node set-address 3");
    LocalCluster.open(directory).stop(1);
    runPawl("tenant create original --data-dir DIR");
    String credentials = Files.readString(directory.resolve("client.properties"));

    Result result =
        execute(
            "node set-address 1 127.0.0.1:%d --address 127.0.0.1:%d,127.0.0.1:%d --data-dir DIR"
                .formatted(port + 3, port + 3, port + 4));

    assertThat(result.out).as(result.err).contains("nodes [2, 3]");
    assertThat(getNodeFields("address").getFirst()).isEqualTo("127.0.0.1:" + port);
    assertThat(directory.resolve("client.properties")).hasContent(credentials);

    // With an address of the directory's own cluster, the files are updated.
    runPawl(
        "node set-address 1 localhost:%d --address 127.0.0.1:%d --data-dir DIR"
            .formatted(port, port + 1));
    assertThat(new ClusterDirectory(directory).readCredentials().addresses())
        .map(Object::toString)
        .containsExactlyInAnyOrder(
            "localhost:" + port, "127.0.0.1:" + (port + 1), "127.0.0.1:" + (port + 2));
  }

  @Test
  void refusedSetAddressLeavesTheClusterUnchanged(@TempDir Path otherDirectory) throws IOException {
    int port = Ports.findFreeRange(4);
    formTlsCluster(port);
    LocalCluster.open(directory).stop(1);
    runPawl("cluster init --output %s --node 127.0.0.1:%d".formatted(otherDirectory, port));
    Path nodeAuthority = directory.resolve("config/node-1/ca.pem");
    Files.write(nodeAuthority, Files.readAllBytes(otherDirectory.resolve("ca.pem")));
    runPawl("tenant create acme --data-dir DIR");
    String move = "node set-address 1 127.0.0.1:%d --data-dir DIR".formatted(port + 3);

    assertFails(move, 1, "lacks the authority");
    assertThat(getNodeFields("address").getFirst()).isEqualTo("127.0.0.1:" + port);

    // A failure after the change must not claim that the command had no effect.
    Files.write(nodeAuthority, Files.readAllBytes(directory.resolve("ca.pem")));
    Files.move(directory.resolve("ca.key"), otherDirectory.resolve("saved.key"));
    assertFails(move, 1, "OUTCOME_UNKNOWN");
    Files.move(otherDirectory.resolve("saved.key"), directory.resolve("ca.key"));
    runPawl(move);
  }

  @Test
  void clusterMovesAlthoughOneDiskLacksTheNewestNode() throws IOException {
    int port = Ports.findFreeRange(8);
    formTlsCluster(port);
    LocalCluster.open(directory).stop(1);
    runPawl("cluster init --output DIR --node 127.0.0.1:" + (port + 3));
    LocalCluster.open(directory).start(4);
    runPawl("tenant create acme --data-dir DIR");
    runPawl("node add 127.0.0.1:%d --data-dir DIR".formatted(port + 3));
    runPawl("tenant create added --data-dir DIR");
    String listOnNewNode = "tenant list --data-dir DIR --address 127.0.0.1:" + (port + 3);
    assertThat(
            Polling.waitUntil(Duration.ofMinutes(1), () -> execute(listOnNewNode).exitStatus == 0))
        .as("node 4 has joined")
        .isTrue();
    LocalCluster.open(directory).stopAll();
    ClusterDirectory files = new ClusterDirectory(directory);
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      files.setAddress(
          nodeId, new Address("127.0.0.1", port + 3 + nodeId), files.listNodeAddresses());
    }
    LocalCluster.open(directory).startAll();
    for (Address address : files.listNodeAddresses()) {
      String moveUnknownNode = "node set-address 5 127.0.0.1:1 --data-dir DIR --address " + address;
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1), () -> execute(moveUnknownNode).err.contains("NOT_FOUND")))
          .as("the node at %s answers", address)
          .isTrue();
    }

    assertFails("node set-address 5 127.0.0.1:1 --data-dir DIR", 1, "NOT_FOUND");
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      runPawl(
          "node set-address %d 127.0.0.1:%d --data-dir DIR".formatted(nodeId, port + 3 + nodeId));
    }

    runPawl("cluster status --wait 2m --data-dir DIR");
  }

  private void formTlsCluster(int firstPort) throws IOException {
    runPawl(
        "cluster init --output DIR --set data-directory=data"
            + SMALL_NODES
            + " --node 127.0.0.1:%d --node 127.0.0.1:%d --node 127.0.0.1:%d"
                .formatted(firstPort, firstPort + 1, firstPort + 2));
    LocalCluster.open(directory).startAll();
    runPawl("cluster init --data-dir DIR --partitions 2");
  }

  /** Lists six addresses in the copy's credentials, as after the removal of nodes 4 to 6. */
  private List<String> addRemovedNodesToCopy(int port) throws IOException {
    List<String> addresses =
        IntStream.range(port, port + 6).mapToObj(number -> "127.0.0.1:" + number).toList();
    Path credentials = directory.resolve("copy/client.properties");
    Files.writeString(
        credentials,
        Files.readString(credentials)
            .replaceFirst("(?m)^address.*", "address=" + String.join(",", addresses)));
    Files.writeString(directory.resolve("copy/last-node-id"), "6");
    return addresses;
  }

  @Test
  void nodeMovesToANewAddressAndIsNotCountedOnceRemoved() throws IOException {
    int port = Ports.findFreeRange(6);
    runPawl("cluster up --data-dir DIR --nodes 4 --partitions 4 --base-port " + port + SMALL_NODES);
    String move = "node set-address 2 127.0.0.1:%d --data-dir DIR".formatted(port + 5);
    assertFails(move, 1, "node 2 still runs at");
    LocalCluster.open(directory).stop(2);
    runPawl(move);
    runPawl("cluster up --data-dir DIR");
    assertThat(getNodeFields("address").get(1)).isEqualTo("127.0.0.1:" + (port + 5));

    runPawl("node remove 2 --data-dir DIR");
    assertThat(runPawl("cluster up --data-dir DIR --nodes 3")).doesNotContain("of node 2");
    assertThat(runPawl("cluster down --data-dir DIR")).contains("Stopped 3 nodes");
    runPawl("cluster up --data-dir DIR --nodes 4");
    assertThat(getNodeFields("id")).containsExactly("1", "3", "4", "5");
  }

  /** A copy at that address has the same cluster id, and would take these clients' messages. */
  @Test
  void credentialsDropTheAddressOfARemovedNode() throws IOException {
    int port = Ports.findFreeRange(4);
    runPawl("cluster up --data-dir DIR --nodes 4 --partitions 2 --base-port " + port + SMALL_NODES);

    runPawl("node remove 4 --data-dir DIR");

    assertThat(new ClusterDirectory(directory).readCredentials().addresses())
        .map(Object::toString)
        .as("addresses in client.properties")
        .doesNotContain("127.0.0.1:" + (port + 3));
  }

  @Test
  void reportsBadInput() {
    assertFails("cluster status --data-dir DIR", 1, "holds no cluster");
    assertFails("cluster status --address nowhere --token t", 2, "'nowhere' is not host:port");
    assertFails("cluster init --output DIR", 2, "needs both --node and --output");
    assertFails("cluster up --data-dir DIR --nodes 0", 1, "node count 0 is not in 1..");
    assertFails("cluster up --data-dir DIR --set memory=1", 1, "unknown key 'memory'");
    assertFails("node run --config DIR/absent", 1, "does not exist");
  }

  /** Copies the stopped cluster, with the three ports after its own and no HTTP API. */
  private void copyCluster(int firstPort) throws IOException {
    copyFiles(firstPort, directory);
  }

  /** Like {@link #copyCluster}, for the files under {@code root} only. */
  private void copyFiles(int firstPort, Path root) throws IOException {
    List<Path> paths;
    try (Stream<Path> walk = Files.walk(root)) {
      paths = walk.toList();
    }
    for (Path path : paths) {
      Path copy = directory.resolve("copy").resolve(directory.relativize(path));
      Files.copy(path, copy);
      if (path.toString().endsWith(".properties")) {
        String text = Files.readString(path).replaceAll("http-address=.*", "");
        for (int port = firstPort; port < firstPort + 3; port++) {
          text = text.replace(":" + port, ":" + (port + 3));
        }
        Files.writeString(copy, text);
      }
    }
  }

  private void damageManifest(int nodeId) throws IOException {
    for (String name : List.of("MANIFEST", "MANIFEST.new")) {
      Path file = directory.resolve("node-" + nodeId + "/data/state/" + name);
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }
  }

  private void assertFails(String commandLine, int expectedStatus, String expectedMessage) {
    Result result = execute(commandLine);
    assertThat(result.err).contains(expectedMessage);
    assertThat(result.exitStatus).isEqualTo(expectedStatus);
  }

  private void waitForStatus(String expectedText) throws IOException {
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () -> execute("cluster status --data-dir DIR").out.contains(expectedText)))
        .as("the status contains '%s'", expectedText)
        .isTrue();
  }

  private List<String> getNodeFields(String field) throws IOException {
    return getStatus().get("nodes").findValuesAsText(field);
  }

  private JsonNode getStatus() throws IOException {
    return new ObjectMapper().readTree(runPawl("cluster status --json --data-dir DIR"));
  }

  private String runPawl(String commandLine) {
    Result result = execute(commandLine);
    assertThat(result.exitStatus).as("%s: %s", commandLine, result.err).isZero();
    return result.out;
  }

  private Result execute(String commandLine) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] arguments =
        Arrays.stream(commandLine.split(" "))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    int exitStatus = Pawl.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    return new Result(exitStatus, out.toString(), err.toString());
  }
}
