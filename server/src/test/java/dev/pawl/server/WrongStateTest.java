package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a directory in which release 0.1.0 has run one message of a module that stores {@code
 * (i64.or (i64.extend_i32_s (i32.shl (i32.const 1) (i32.const 0))) (i64.const 0x700000000))}. That
 * release lost the upper half.
 */
@Timeout(300)
class WrongStateTest {
  private static final long EXPECTED_VALUE = 0x700000001L;

  @Test
  void replayExposesAStateThatRelease010ComputedWrongly(@TempDir Path directory)
      throws IOException {
    FormatFixture.extractArchive("format-1-wrong-state.zip", directory);
    try (FixtureNode node = new FixtureNode(directory);
        PawlClient client = node.connect(FixtureNode.OPERATOR_TOKEN)) {
      Replay replay = client.getAdmin().replayInstance("acme", "events", "shift", "key");

      assertThat(Bytes.getLong(replay.replayedState(), 0)).isEqualTo(EXPECTED_VALUE);
      assertThat(
              Bytes.getLong(
                  client.getAdmin().getInstance("acme", "events", "shift", "key").state(), 0))
          .as("state after the upgrade")
          .isEqualTo(EXPECTED_VALUE & 0xffffffffL);
    }
  }
}
