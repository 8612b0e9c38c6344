package dev.pawl.server.config;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String REQUIRED_LINES =
      """
      node-id = 7
      data-directory = data
      cluster-secret = cluster-secret-of-this-test
      operator-token = operator-token-of-this-test
      """;

  @TempDir Path directory;

  @Test
  void defaultsToLoopbackAndResolvesPathsFromFile() throws IOException {
    NodeConfig config = readConfig("");

    assertThat(config.bindAddress()).hasToString("127.0.0.1:7400");
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.toString()).doesNotContain("of-this-test");
  }

  @Test
  void derivesSizesFromCoresAndMemory() throws IOException {
    Resources resources = readConfig("core-count = 4\nmemory-mib = 3072").resources();

    assertThat(resources.loopCount()).isEqualTo(4);
    assertThat(resources.instanceMemoryBytes()).isEqualTo(768 * Resources.MIB);
    assertThat(resources.getJvmOptions()).contains("-Xmx2048m");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          adress = 127.0.0.1:1       | unknown key 'adress'
          node-id =                  | node-id is missing
          node-id = 0                | node-id is invalid: '0' is not an integer in 1..
          loop-count = many          | loop-count is invalid: 'many' is not an integer in 2..64
          address = localhost        | address 'localhost' is not host:port
          address = localhost:70000  | port 70000 is not in 1..65535
          peers = localhost:1        | 'localhost:1' is not id@host:port
          operator-token = short     | operator-token is invalid: its length 5 is not in 16..256
          tls-key = node.key         | must be set together
          instance-memory-mib = 999999999 | instance-memory-mib 999999999 exceeds
          """)
  void namesFileAndCause(String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(line))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("node.properties", expectedMessage);
  }

  @Test
  void readsAFileThatWindowsSaved() throws IOException {
    String text = "\uFEFF" + REQUIRED_LINES.replace("\n", "\r\n");
    Path file = Files.writeString(directory.resolve("node.properties"), text, UTF_16LE);

    assertThat(NodeConfig.read(file).nodeId()).isEqualTo(7);
  }

  private NodeConfig readConfig(String extraLines) throws IOException {
    return NodeConfig.read(
        Files.writeString(directory.resolve("node.properties"), REQUIRED_LINES + extraLines));
  }
}
