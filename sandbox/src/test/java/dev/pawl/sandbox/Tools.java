package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;

/** Starts the external programs that tests need. */
final class Tools {
  private Tools() {}

  /** Starts {@code command}. If it is not installed, the test is skipped, or fails in CI. */
  static Process start(ProcessBuilder command) {
    try {
      return command.start();
    } catch (IOException e) {
      assertThat(System.getenv("CI")).withFailMessage(e.getMessage()).isNull();
      return abort("SKIPPED: " + e.getMessage());
    }
  }
}
