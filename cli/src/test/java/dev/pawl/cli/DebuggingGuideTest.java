package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DebuggingGuideTest {
  @TempDir Path directory;

  /** Returns the lines of a page from {@code start} up to and including {@code end}. */
  private static String readCommands(String page, String start, String end) throws IOException {
    String text = Files.readString(Path.of("../docs", page));
    int startIndex = text.indexOf(start);
    return text.substring(startIndex, text.indexOf(end, startIndex) + end.length()) + "\n";
  }

  @Test
  void correctedRuleSetsItsTimerForAnUnknownSpeed() throws Exception {
    String commands =
        readCommands("developing-a-rule.md", "cat > speeding.js", "> limits.json")
            + readCommands("debugging-an-alert.md", "sed -e", "> fixed.js");
    Process shell = new ProcessBuilder("sh", "-ec", commands).directory(directory.toFile()).start();
    assertThat(shell.waitFor()).isZero();
    String report = "{\"key\": \"truck-1\", \"payload\": {\"speed_kph\": %s}}\n";
    Path input =
        Files.writeString(
            directory.resolve("reports.jsonl"),
            report.formatted(95).repeat(2)
                + report.formatted(655.35).repeat(12)
                + report.formatted("\"96\""));

    CommandResult result =
        CommandResult.execute(
            "module",
            "run",
            directory.resolve("fixed.js").toString(),
            "--config=" + directory.resolve("limits.json"),
            "--input=" + input,
            "--interval=1m");

    assertThat(result.out())
        .contains("{\"alert\":\"speeding\",\"speed_kph\":96}", "outputs: 1, traps: 0");
  }
}
