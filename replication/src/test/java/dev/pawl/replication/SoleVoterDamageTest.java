package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts a sole voter's power at an acknowledgement, and damages each block of its WAL in turn. */
class SoleVoterDamageTest {
  private static final int BLOCK_BYTES = 4096;

  /** In a frame's stamp, its checksum and its first record. */
  private static final int[] DAMAGED_OFFSETS = {0, 8, 30};

  private final TestCluster cluster = TestCluster.startPlacedGroup(1, 1);
  private final TestNode node = cluster.getNode(1);

  /** The later ones follow the start of a new segment. */
  private static IntStream getCommitCounts() {
    return IntStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("getCommitCounts")
  void acknowledgedEntryIsKeptOrItsLossIsReported(int commitCount) {
    GroupChecker checker = cluster.getChecker(GROUP);
    for (int count = 0; count < commitCount; count++) {
      long initialCount = checker.getAcknowledgementCount();
      cluster.submit(GROUP, HashChainMachine::write);
      cluster.waitUntil("a commit", () -> checker.getAcknowledgementCount() > initialCount);
    }
    long acknowledgedIndex = node.getStatus(GROUP).commitIndex();
    node.powerOff();
    SimulatedDisk.Copy copy = node.disk.copy();

    for (Path file : node.disk.listFiles(SimulatedDisk.DIRECTORY.resolve("data/wal"))) {
      node.disk.restore(copy);
      byte[] bytes = node.disk.readFile(file);
      for (int blockOffset = 0; blockOffset < bytes.length; blockOffset += BLOCK_BYTES) {
        for (int offset : bytes[blockOffset] == 0 ? new int[] {0} : DAMAGED_OFFSETS) {
          node.disk.restore(copy);
          node.disk.flipBit(file, blockOffset + offset);
          checkRestart(acknowledgedIndex, "offset " + (blockOffset + offset) + " of " + file);
        }
      }
    }
  }

  private void checkRestart(long acknowledgedIndex, String damage) {
    node.start();
    node.getHost().openGroup(GROUP);
    ReplicaStatus status = node.getStatus(GROUP);
    node.powerOff();

    assertThat(status.lastIndex() >= acknowledgedIndex || status.hasLostData())
        .as("entry %d is kept or reported after damage at %s", acknowledgedIndex, damage)
        .isTrue();
  }
}
