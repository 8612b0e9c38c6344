package dev.pawl.bench.tenants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.util.List;

/** Prepares the oracles that tests need. */
public final class Oracles {
  private Oracles() {}

  /** If the language's tool is not installed, the test is skipped, or fails in CI. */
  public static void require(Language language) throws IOException, InterruptedException {
    try {
      OraclePrograms.SHARED.prepare(List.of(language));
    } catch (PawlException e) {
      assertThat(System.getenv("CI")).withFailMessage(e.getMessage()).isNull();
      abort("SKIPPED: " + e.getMessage());
    }
  }
}
