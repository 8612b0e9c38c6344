package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored completion does not end the copy of a newer gap, whose only source is down. */
class StoredHistoryCompletionTest {
  private final TestCluster cluster = new TestCluster(1, 3, TestCluster.SMALL_CONFIG);
  private final TestNode first = cluster.getNode(1);
  private final TestNode source = cluster.getNode(2);
  private final TestNode copier = cluster.getNode(3);

  @BeforeEach
  void startGroup() {
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofHours(1), 256 << 20));
      node.restart();
    }
    cluster.bootstrap(GROUP, cluster.getNodes());
    cluster.getNodes().forEach(StoredHistoryCompletionTest::enableCopies);
    cluster.commitCommands(10);
    cluster.runFor(2_000);
  }

  @Test
  void gapOfALaterSnapshotWaitsForItsSource() {
    copier.kill();
    cluster.commitCommands(500);
    cluster.runFor(60_000);
    copier.start();
    cluster.runFor(10_000);
    source.kill();
    // Entry 101 is the last that node 1 can send.
    WalDamage.flipBitInPayload(first.disk, first.readEntry(GROUP, 100).payload());
    enableCopies(copier);

    checkCopyWaitsForSource();
  }

  @Test
  void laterDamageWaitsForItsSource() {
    cluster.commitCommands(500);
    cluster.runFor(60_000);
    source.kill();
    byte[] payload = first.readEntry(GROUP, 100).payload();
    WalDamage.flipBitInPayload(first.disk, payload);
    WalDamage.flipBitInPayload(copier.disk, payload);

    checkCopyWaitsForSource();
  }

  private void checkCopyWaitsForSource() {
    cluster.runFor(300_000);
    assertThat(copier.getStatus(GROUP).isCopyingHistory()).isTrue();

    source.start();
    enableCopies(source);
    cluster.waitUntil("the history is copied", () -> !copier.getStatus(GROUP).isCopyingHistory());
    assertThat(copier.readEntry(GROUP, 100)).isNotNull();
  }

  private static void enableCopies(TestNode node) {
    node.getHost().setHistoryCopyEnabled(true);
    node.getHost().setHistoryCompletionStored(true);
  }
}
