package dev.pawl.server;

import static dev.pawl.server.FormatFixture.STREAM;
import static dev.pawl.server.FormatFixture.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real client and node, whose wall clock jumps an hour ahead and is corrected. */
@Timeout(180)
class ClockJumpTest {
  private static final List<Message> BATCH = List.of(FormatFixture.createMessage("key", "a"));

  @Test
  void sourcesAndIdempotencyKeysAreUnaffected(@TempDir Path directory) throws IOException {
    FormatFixture.extractArchive(1, directory);
    try (FixtureNode node = new FixtureNode(directory)) {
      long nowMillis = System.currentTimeMillis();
      for (long errorMillis : List.of(0L, Duration.ofHours(1).toMillis(), 0L)) {
        node.setEpochMillis(nowMillis + errorMillis);
        try (PawlClient client = node.connect(FixtureNode.OPERATOR_TOKEN);
            Producer producer = client.createProducer()) {
          int streamId = client.findStream(TENANT, STREAM).id();
          assertThat(producer.openSource(streamId, "file").getMarks()).isNotEmpty();
          assertThat(producer.sendBatch(streamId, BATCH).join())
              .containsExactly(new SendResult(SendStatus.APPLIED, null));
          // The key was claimed by the release that wrote the data, at a much earlier time.
          String key = FormatFixture.LOGGED;
          assertThat(producer.sendIdempotent(streamId, key, FormatFixture.createBatch(key)).join())
              .containsExactly(new SendResult(SendStatus.DUPLICATE, null));
        }
      }
    }
  }
}
