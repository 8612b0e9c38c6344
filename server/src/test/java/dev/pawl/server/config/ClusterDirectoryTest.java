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

class ClusterDirectoryTest {
  @TempDir Path root;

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
    assertThat(added.clusterSecret()).isEqualTo(configs.getFirst().clusterSecret());
    assertThat(added.resources().loopCount()).isEqualTo(5);
    assertThat(added.dataDirectory()).isEqualTo(root.resolve("config/node-3/data"));
    assertThat(added.peers()).containsEntry(2, new Address("::1", 7402));
    assertThat(added.tls().caCertificate()).hasSameTextualContentAs(root.resolve("ca.pem"));
    assertThat(directory.readCredentials().addresses()).hasSize(3);
    assertThat(directory.readCredentials().token()).isEqualTo(added.operatorToken());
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

  private static NewNode createNode(String address, String zone) {
    return new NewNode(Address.parse(address), zone, null);
  }
}
