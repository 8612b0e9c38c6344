package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.protocol.wire.Bytes;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores what {@link BackupFixtureGenerator} wrote. The fixtures are never regenerated. */
@Tag("slow")
class BackupFixtureTest extends ClientCommandsTestBase {
  /** Follows a manifest's magic and checksum. */
  private static final int VERSION_OFFSET = 8 + 64;

  @ParameterizedTest
  @CsvSource({
    "backup-format-2.zip, 2",
    "backup-release-0.2.0.zip, 2",
    "backup-release-0.3.0.zip, 3",
    "backup-format-4.zip, 4"
  })
  void restoresEverythingThatWasSaved(String archive, int formatVersion) throws Exception {
    String token;
    try (FileSystem zip =
            FileSystems.newFileSystem(Path.of(getClass().getResource(archive).toURI()));
        Stream<Path> paths = Files.walk(zip.getPath("backups"))) {
      token = Files.readString(zip.getPath("read-token.txt"));
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(path.toString()));
      }
    }
    Path manifest = directory.resolve("backups/manifests").toFile().listFiles()[0].toPath();
    assertThat(Bytes.getInt(Files.readAllBytes(manifest), VERSION_OFFSET)).isEqualTo(formatVersion);
    stream = "fixture/gps";
    module = "fixture/gps/appender";

    run("backup", "restore", "--target=" + directory.resolve("backups")).assertSuccess();

    assertThat(run("tenant", "quota", "fixture", "--json").parseColumn("timer_count"))
        .containsExactly("123456");
    run("instance", "list", module, "--token", token).assertFailure("suspended");
    run("token", "resume", "--tenant", "fixture").assertSuccess();
    assertThat(run("instance", "list", module, "--token", token, "--json").parseRows()).hasSize(38);
    assertThat(getState("trapped")).isEqualTo("second");
    assertThat(run("outputs", stream, "--json").parseRows()).hasSize(75);
    assertThat(run("dead-letter", "list", stream, "--json").parseColumn("key"))
        .containsExactly("trapped");

    if (formatVersion >= 3) {
      assertThat(run("subscription", "list", "fixture/narrow", "--json").parseRows().toString())
          .contains("https://alerts.invalid/");
      assertThat(run("stream", "slices", "fixture/narrow", "--json").parseRows()).hasSize(1);
      assertThat(run("outputs", "fixture/narrow", "--json").parseColumn("key"))
          .containsExactly("a");
    }

    module = "fixture/gps/counter";
    JsonNode instance = run("instance", "get", module, "bus-0", "--json").parseRecord();
    assertThat(decodeField(instance, "state_base64")).isEqualTo("{\"count\":20}");
    assertThat(instance.required("timers").toString()).containsAnyOf("4102444800000", "2100-01-01");
    assertThat(sendCsv(0, 75).parseColumn("applied_count")).containsExactly("1");
    assertThat(getState("bus-0")).isEqualTo("{\"count\":30}");
    run("tenant", "remove", "fixture", "--discard-unread").assertSuccess();
  }
}
