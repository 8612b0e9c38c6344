package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Runs {@code pawl outputs} as a process whose standard output is a pipe. */
class PipedOutputsTest extends ClientCommandsTestBase {
  @Test
  @ExpectedFailure(value = "D15", message = "outputs that nobody has read")
  void outputsThatStayInThePipeAreNotCommitted() throws IOException, InterruptedException {
    sendPayloads("truck", "a", "b");

    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--class-path=" + System.getProperty("java.class.path"),
                Pawl.class.getName(),
                "outputs",
                stream,
                "--subscription=default",
                "--data-dir=" + cluster.getDirectory())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      process.waitFor();
    } finally {
      process.destroy();
    }

    assertThat(run("outputs", stream, "--subscription", "default", "--json").parseRows())
        .as("outputs that nobody has read")
        .hasSize(2);
  }
}
