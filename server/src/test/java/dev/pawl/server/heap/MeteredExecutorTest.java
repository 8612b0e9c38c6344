package dev.pawl.server.heap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MeteredExecutorTest {
  private static final int MIB = 1 << 20;

  private final MeteredExecutor executor = new MeteredExecutor("metered-", 1, 8 * MIB);

  @Test
  void aTaskIsChargedForItsOwnAllocationsUpToTheMaximum() {
    assertThat(executor.getUsedBytes()).isZero();
    assertThat(measureTask(16 * MIB)).isEqualTo(8 * MIB);
    assertThat(measureTask(2 * MIB)).isBetween(2L * MIB, 4L * MIB);
  }

  /** Returns the charge that another thread sees while a task holds {@code sizeBytes}. */
  private long measureTask(int sizeBytes) {
    CompletableFuture<byte[]> allocated = new CompletableFuture<>();
    CompletableFuture<Long> measured = allocated.thenApplyAsync(_ -> executor.getUsedBytes());
    executor.execute(
        () -> {
          allocated.complete(new byte[sizeBytes]);
          measured.join();
        });
    return measured.join();
  }
}
