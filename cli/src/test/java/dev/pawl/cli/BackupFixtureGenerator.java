package dev.pawl.cli;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Writes {@code target/backup.zip}, which {@link BackupFixtureTest} restores, in the current
 * format. It runs only when it is named with {@code -Dtest}.
 */
class BackupFixtureGenerator extends ClientCommandsTestBase {
  private static final String COUNTER =
      """
      export function onMessage(message, context) {
        context.state.count = (context.state.count ?? 0) + Number(pawl.config.text());
        context.setTimer(7, 4102444800000);
      }
      export function onTimer() {}
      """;

  @Test
  void generateFixture() throws IOException {
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    stream = "fixture/gps";
    module = "fixture/gps/appender";
    run("tenant", "create", "fixture").assertSuccess();
    run("tenant", "quota", "fixture", "--timer-count", "123456").assertSuccess();
    deployAppender('!').assertSuccess();
    String counter = "fixture/gps/counter";
    run("module", "deploy", counter, writeFile("counter.js", COUNTER).toString()).assertSuccess();
    run("module", "config", "set", counter, writeFile("config", "10").toString()).assertSuccess();
    sendCsv(0, 74).assertSuccess();
    sendPayloads("trapped", "!first", "second");
    String script =
        writeFile("echo.js", "export const onMessage = (m, c) => c.emit(m.text());").toString();
    run("module", "deploy", "fixture/narrow/echo", script, "--slices", "1").assertSuccess();
    String message = writeFile("narrow.jsonl", "{\"key\": \"a\", \"payload\": \"b\"}").toString();
    run("send", "fixture/narrow", "--file", message).assertSuccess();
    run(
            "subscription",
            "create",
            "fixture/narrow",
            "alerts",
            "--webhook",
            "https://alerts.invalid/")
        .assertSuccess();
    String token =
        run("token", "create", "fixture", "--role", "read", "--json")
            .parseColumn("token")
            .getFirst();
    run("backup", "create", "--target=" + directory.resolve("backups")).assertSuccess();

    Path archive = Path.of("target", "backup.zip");
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true));
        Stream<Path> paths = Files.walk(directory.resolve("backups"))) {
      Files.writeString(zip.getPath("read-token.txt"), token);
      for (Path path : paths.toList()) {
        Files.copy(path, zip.getPath(directory.relativize(path).toString()));
      }
    }
  }
}
