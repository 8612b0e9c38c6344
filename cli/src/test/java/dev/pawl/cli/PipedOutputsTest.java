package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs {@code pawl outputs} as a process whose standard output is a pipe. */
@Tag("slow")
class PipedOutputsTest extends ClientCommandsTestBase {
  @Test
  void outputsThatStayInThePipeAreNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    Process process = createOutputsCommand("--timeout=5s", "--commit-on-read").start();
    try {
      assertThat(process.waitFor()).isEqualTo(1);
    } finally {
      process.destroy();
    }

    assertThat(countUncommittedOutputs()).as("outputs that nobody has read").isEqualTo(2);
  }

  @Test
  void outputThatIsAppendedAfterATornLineStartsItsOwn() throws IOException, InterruptedException {
    sendPayloads("truck", "a");
    Path file = writeFile("outputs.jsonl", "{\"id\":");

    for (int run = 0; run < 2; run++) {
      Process process =
          createOutputsCommand("--json")
              .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()))
              .start();
      assertThat(process.waitFor()).isZero();
    }

    List<String> lines = Files.readAllLines(file);
    assertThat(lines).hasSize(2).startsWith("{\"id\":");
    assertThat(lines.getLast()).startsWith("{").contains("truck");
  }

  @Test
  void blankCommandCommitsNothing() throws IOException {
    sendPayloads("truck", "a");

    for (String command : List.of("", " ")) {
      CommandResult result = run("outputs", stream, "--subscription=default", "--exec", command);
      assertThat(result.exitStatus()).isEqualTo(2);
      assertThat(result.err()).contains("--exec must not be blank");
    }

    assertThat(countUncommittedOutputs()).isEqualTo(1);
  }

  @Test
  void outputThatAnExitedReaderHasLeftIsNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a");

    assertThat(runPipeline("dd bs=1 count=1", "--commit-on-read")).isEqualTo(1);

    assertThat(countUncommittedOutputs()).isEqualTo(1);
  }

  @Test
  void outputsThatASlowReaderHasReadAreCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    assertThat(runPipeline("while read -r line; do sleep 0.5; done", "--commit-on-read")).isZero();

    assertThat(countUncommittedOutputs()).isZero();
  }

  @Test
  void outputsThatAFailedReaderHasReadAreNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    assertThat(runPipeline("cat; exit 1", "--timeout=5s")).isEqualTo(2);

    assertThat(countUncommittedOutputs()).as("outputs that nobody has handled").isEqualTo(2);
  }

  @Test
  void outputsInAFileAreCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");
    Path file = writeFile("outputs.jsonl", "");

    assertThat(createOutputsCommand("--json").redirectOutput(file.toFile()).start().waitFor())
        .isZero();

    assertThat(Files.readAllLines(file)).hasSize(2);
    assertThat(countUncommittedOutputs()).isZero();
  }

  /** Returns the exit status of {@code pawl outputs}, whose reader is {@code shellCommand}. */
  private int runPipeline(String shellCommand, String option)
      throws IOException, InterruptedException {
    ProcessBuilder reader = new ProcessBuilder("/bin/sh", "-c", shellCommand);
    List<Process> processes =
        ProcessBuilder.startPipeline(List.of(createOutputsCommand("--json", option), reader));
    try {
      return processes.getFirst().waitFor();
    } finally {
      processes.forEach(Process::destroy);
    }
  }

  private ProcessBuilder createOutputsCommand(String... options) {
    ProcessBuilder builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            Pawl.class.getName(),
            "outputs",
            stream,
            "--subscription=default",
            "--data-dir=" + cluster.getDirectory());
    builder.command().addAll(List.of(options));
    return builder.redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  private int countUncommittedOutputs() throws IOException {
    return run("outputs", stream, "--subscription", "default", "--json").parseRows().size();
  }
}
