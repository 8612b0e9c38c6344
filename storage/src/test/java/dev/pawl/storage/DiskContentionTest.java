package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.disk.DiskContention;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskContentionTest {
  private static final Duration WRITE_DURATION = Duration.ofMillis(1);

  private final SimulatedNode node = new SimulatedNode(1);
  private final DiskContention contention = new DiskContention(node);

  @Test
  void pausesWritersOnlyWhileCommitsAreSlowerThanUsual() {
    recordCommits(1000, 2);
    assertThat(contention.getPause(WRITE_DURATION)).isZero();
    recordCommits(10, 40);
    assertThat(contention.getPause(WRITE_DURATION)).isEqualTo(Duration.ofMillis(4));
    node.runFor(Duration.ofSeconds(1));
    assertThat(contention.getPause(WRITE_DURATION)).isZero();
    recordCommits(5000, 40);
    assertThat(contention.getPause(WRITE_DURATION)).isZero();
  }

  private void recordCommits(int count, int latencyMillis) {
    for (int remaining = count; remaining > 0; remaining--) {
      contention.recordCommit(Duration.ofMillis(latencyMillis).toNanos());
    }
  }
}
