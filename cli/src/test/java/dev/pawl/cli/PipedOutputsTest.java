package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs {@code pawl outputs} as a process whose standard output is a pipe. */
class PipedOutputsTest extends ClientCommandsTestBase {
  @Test
  void outputsThatStayInThePipeAreNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    Process process = createOutputsCommand("--timeout=5s").start();
    try {
      assertThat(process.waitFor()).isEqualTo(1);
    } finally {
      process.destroy();
    }

    assertThat(countUncommittedOutputs()).as("outputs that nobody has read").isEqualTo(2);
  }

  @Test
  void outputThatAnExitedReaderHasLeftIsNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a");

    assertThat(runPipeline("dd bs=1 count=1")).isEqualTo(1);

    assertThat(countUncommittedOutputs()).isEqualTo(1);
  }

  @Test
  void outputsThatASlowReaderHasReadAreCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    assertThat(runPipeline("while read -r line; do sleep 0.5; done")).isZero();

    assertThat(countUncommittedOutputs()).isZero();
  }

  @Test
  @ExpectedFailure(value = "D15", message = "outputs that nobody has handled")
  void outputsThatAFailedReaderHasReadAreNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    runPipeline("cat; exit 1");

    assertThat(countUncommittedOutputs()).as("outputs that nobody has handled").isEqualTo(2);
  }

  /** Returns the exit status of {@code pawl outputs}, whose reader is {@code shellCommand}. */
  private int runPipeline(String shellCommand) throws IOException, InterruptedException {
    ProcessBuilder reader = new ProcessBuilder("/bin/sh", "-c", shellCommand);
    List<Process> processes =
        ProcessBuilder.startPipeline(List.of(createOutputsCommand("--json"), reader));
    try {
      return processes.getFirst().waitFor();
    } finally {
      processes.forEach(Process::destroy);
    }
  }

  private ProcessBuilder createOutputsCommand(String option) {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            Pawl.class.getName(),
            "outputs",
            stream,
            "--subscription=default",
            "--data-dir=" + cluster.getDirectory(),
            option)
        .redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  private int countUncommittedOutputs() throws IOException {
    return run("outputs", stream, "--subscription", "default", "--json").parseRows().size();
  }
}
