package dev.pawl.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class UnavailableMarkTest {
  /** Only the missing mark may show that the input has changed. */
  @Test
  void sourceSendsNothingUntilEveryPartitionHasShownItsMark(@TempDir Path directory)
      throws IOException {
    Path module =
        Files.writeString(
            directory.resolve("m.wat"),
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    Path input =
        Files.writeString(
            directory.resolve("input.csv"),
            IntStream.range(0, 200)
                .mapToObj(index -> "k" + index + ",1\n")
                .collect(joining("", "id,n\n", "")));
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(5).withSmallFootprint().withPartitionCount(30))) {
      String connection = "--data-dir=" + cluster.getDirectory();
      CommandResult.execute("tenant", "create", "acme", connection).assertSuccess();
      CommandResult.execute("module", "deploy", "acme/gps/m", module.toString(), connection)
          .assertSuccess();
      cluster.kill(4);
      cluster.kill(5);

      CommandResult result =
          CommandResult.execute(
              "send",
              "acme/gps",
              "--file=" + input,
              "--key-field=id",
              "--source=log",
              "--timeout=5s",
              connection);

      result.assertFailure("error:");
      assertThat(result.out()).isEmpty();
    }
  }
}
