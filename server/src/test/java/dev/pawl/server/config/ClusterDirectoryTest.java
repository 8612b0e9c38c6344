package dev.pawl.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.server.config.ClusterDirectory.NewNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterDirectoryTest {
  private static final String ROTATED_SECRET = "ab".repeat(32);

  @TempDir Path root;

  @Test
  void setAddressKeepsTheNodesWhoseFilesAreElsewhere() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    Files.delete(directory.getConfigFile(1));

    directory.setAddress(2, Address.parse("127.0.0.1:7409"), directory.listNodeAddresses());

    assertThat(directory.readCredentials().addresses())
        .containsExactly(Address.parse("127.0.0.1:7401"), Address.parse("127.0.0.1:7409"));
  }

  @Test
  void addressOfARemovedNodeDoesNotReturn() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);

    directory.removeNodes(List.of(2), Map.of());
    directory.addNodes(List.of(createNode("127.0.0.1:7403", "")), false, Map.of());
    Files.delete(directory.getConfigFile(1));
    directory.setAddress(3, Address.parse("127.0.0.1:7409"), directory.listNodeAddresses());

    assertThat(directory.readCredentials().addresses())
        .containsExactly(Address.parse("127.0.0.1:7401"), Address.parse("127.0.0.1:7409"));
  }

  @Test
  void newNodeMayTakeTheAddressOfARemovedOne() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    Address address = Address.parse("127.0.0.1:7402");
    directory.removeNodes(List.of(2), Map.of());

    NodeConfig added =
        directory.addNodes(List.of(createNode(address.toString(), "")), false, Map.of()).getFirst();

    assertThat(added.peers()).containsOnlyKeys(1, 3).containsEntry(3, address);
    assertThat(directory.readCredentials().addresses()).hasSize(2).contains(address);
  }

  @Test
  void removalDropsTheAddressOfANodeWhoseFilesAreElsewhere() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    Files.delete(directory.getConfigFile(2));

    directory.removeNodes(List.of(2), Map.of(2, Address.parse("127.0.0.1:7402")));

    assertThat(directory.readCredentials().addresses())
        .containsExactly(Address.parse("127.0.0.1:7401"));
  }

  @Test
  void removalKeepsAnAddressThatAnotherMemberHas() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);

    directory.removeNodes(List.of(2), Map.of(3, Address.parse("127.0.0.1:7402")));

    assertThat(directory.readCredentials().addresses()).hasSize(2);
  }

  @Test
  void removalKeepsTheOwnerAndPermissionsOfTheCredentials() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    Path file = root.resolve("client.properties");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 1234);
      Files.setAttribute(file, "unix:gid", 1235);
    }
    Map<String, Object> expected = Files.readAttributes(file, "unix:uid,gid,permissions");

    directory.removeNodes(List.of(2), Map.of());

    assertThat(directory.readCredentials().addresses()).hasSize(1);
    assertThat(Files.readAttributes(file, "unix:uid,gid,permissions")).isEqualTo(expected);
  }

  @Test
  void removalNeverEmptiesTheCredentials() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);

    assertThatThrownBy(() -> directory.removeNodes(List.of(1, 2), Map.of()))
        .hasMessageContaining("lists no other node");
    assertThat(directory.readCredentials().addresses()).hasSize(2);
  }

  @Test
  void laterNodeSharesSecretsAndSettings() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.addNodes(
        List.of(createNode("127.0.0.1:7401", "a"), createNode("[::1]:7402", "b")),
        true,
        Map.of("loop-count", "5", "data-directory", "data"));
    directory.addNodes(List.of(createNode("localhost:7403", "")), false, Map.of());

    List<NodeConfig> configs = directory.readNodeConfigs();
    NodeConfig added = configs.get(2);
    assertThat(configs).extracting(NodeConfig::zone).containsExactly("a", "b", "");
    assertThat(added.nodeId()).isEqualTo(3);
    assertThat(added.clusterSecrets()).isEqualTo(configs.getFirst().clusterSecrets());
    assertThat(added.resources().loopCount()).isEqualTo(5);
    assertThat(added.dataDirectory()).isEqualTo(root.resolve("config/node-3/data"));
    assertThat(added.peers()).containsEntry(2, new Address("::1", 7402));
    assertThat(added.tls().caCertificate()).hasSameTextualContentAs(root.resolve("ca.pem"));
    assertThat(directory.readCredentials().addresses()).hasSize(3);
    assertThat(directory.readCredentials().token()).isEqualTo(added.operatorTokens().getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void idIsNotReusedAfterItsFilesWereMovedAway(int movedId) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    for (int id = 1; id <= 3; id++) {
      directory.addNodes(List.of(createNode("10.0.0." + id + ":7400", "")), true, Map.of());
    }
    Files.move(directory.getConfigDirectory(movedId), root.resolve("moved"));
    List<NodeConfig> before = directory.readNodeConfigs();

    List<NodeConfig> added =
        directory.addNodes(
            List.of(createNode("10.0.0.4:7400", ""), createNode("10.0.0.5:7400", "")),
            true,
            Map.of());

    assertThat(added).extracting(NodeConfig::nodeId).containsExactly(4, 5);
    assertThat(directory.readNodeConfigs().subList(0, 2)).isEqualTo(before);
    assertThat(directory.readCredentials().addresses()).hasSize(5);
  }

  @Test
  void filesWithoutCredentialsAreNotReplaced() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    List<NewNode> nodes = List.of(createNode("10.0.0.1:7400", ""));
    directory.addNodes(nodes, true, Map.of());
    String key = Files.readString(root.resolve("ca.key"));
    Files.delete(root.resolve("client.properties"));

    assertThatThrownBy(() -> directory.addNodes(nodes, true, Map.of()))
        .hasMessageContaining("no client.properties");
    assertThat(root.resolve("ca.key")).hasContent(key);
  }

  @ParameterizedTest
  @CsvSource({"0.0.0.0:7480, 0.0.0.0:7480", "10.0.0.1:7480, 10.0.0.2:7480"})
  void laterNodeListensAsTheFirstDoes(String httpAddress, String expected) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.addNodes(
        List.of(createNode("10.0.0.1:7400", "")),
        true,
        Map.of("bind-address", "0.0.0.0:7400", "http-address", httpAddress));

    NodeConfig added =
        directory.addNodes(List.of(createNode("10.0.0.2:7500", "")), true, Map.of()).getFirst();

    assertThat(added.bindAddress()).hasToString("0.0.0.0:7500");
    assertThat(added.httpAddress()).hasToString(expected);
  }

  @Test
  void listenAddressOfAnotherMachineMustBeGiven() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.addNodes(
        List.of(createNode("10.0.0.1:7400", "")), true, Map.of("http-address", "10.9.0.1:80"));
    List<NewNode> nodes = List.of(createNode("10.0.0.2:7400", ""));

    assertThatThrownBy(() -> directory.addNodes(nodes, true, Map.of()))
        .hasMessageContaining("--set http-address");
    assertThat(
            directory
                .addNodes(nodes, true, Map.of("http-address", "10.9.0.2:80"))
                .getFirst()
                .httpAddress())
        .hasToString("10.9.0.2:80");
  }

  @Test
  void onlyOwnerCanReadSecrets() throws IOException {
    new ClusterDirectory(root).addNodes(List.of(createNode("127.0.0.1:7401", "")), true, Map.of());

    for (String file :
        List.of(
            "ca.key",
            "client.properties",
            "config/node-1/node.key",
            "config/node-1/node.properties")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(file))))
          .as(file)
          .isEqualTo("rw-------");
    }
  }

  @Test
  void writesNothingForInvalidInput() {
    ClusterDirectory directory = new ClusterDirectory(root);
    NewNode node = createNode("127.0.0.1:7401", "");

    assertThatThrownBy(() -> directory.addNodes(List.of(node, node), true, Map.of()))
        .hasMessage("two nodes have the address 127.0.0.1:7401");
    assertThatThrownBy(() -> directory.addNodes(List.of(node), true, Map.of("memory", "1")))
        .hasMessageContaining("unknown key 'memory'");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void laterNodeDoesNotGetReplacedToken() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    setProperty(root.resolve("client.properties"), "token", ROTATED_SECRET);
    assertThatThrownBy(() -> addThirdNode(directory)).hasMessageContaining("has the token of");
    setProperty(directory.getConfigFile(2), "operator-token", ROTATED_SECRET);

    assertThat(addThirdNode(directory).operatorTokens()).containsExactly(ROTATED_SECRET);
    assertThat(directory.readCredentials().token()).isEqualTo(ROTATED_SECRET);
  }

  @Test
  void laterNodeDoesNotGetReplacedClusterSecret() throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    setProperty(directory.getConfigFile(2), "cluster-secret", ROTATED_SECRET);

    assertThatThrownBy(() -> addThirdNode(directory)).hasMessageContaining("different secrets");
    Files.delete(directory.getConfigFile(1));
    assertThat(addThirdNode(directory).clusterSecrets()).containsExactly(ROTATED_SECRET);
  }

  @Test
  void replacedAuthorityIssuesNoCertificate(@TempDir Path rotatedRoot) throws IOException {
    ClusterDirectory directory = createTwoNodes(root);
    createTwoNodes(rotatedRoot);
    String rotatedAuthority = Files.readString(rotatedRoot.resolve("ca.pem"));
    Path trustFile = directory.getConfigDirectory(2).resolve("ca.pem");
    Files.writeString(trustFile, rotatedAuthority);

    assertThatThrownBy(
            () ->
                directory.setAddress(
                    2, Address.parse("127.0.0.1:7409"), directory.listNodeAddresses()))
        .hasMessageContaining("lacks the authority");
    assertThatThrownBy(() -> addThirdNode(directory)).hasMessageContaining("lacks the authority");
    assertThat(trustFile).hasContent(rotatedAuthority);
  }

  private static ClusterDirectory createTwoNodes(Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.addNodes(
        List.of(createNode("127.0.0.1:7401", ""), createNode("127.0.0.1:7402", "")),
        true,
        Map.of());
    return directory;
  }

  private static NodeConfig addThirdNode(ClusterDirectory directory) throws IOException {
    return directory.addNodes(List.of(createNode("127.0.0.1:7403", "")), true, Map.of()).getFirst();
  }

  private static void setProperty(Path file, String key, String value) throws IOException {
    Settings.read(file).with(key, value).write("");
  }

  private static NewNode createNode(String address, String zone) {
    return new NewNode(Address.parse(address), zone, null);
  }
}
