package dev.pawl.verify.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Removals of the second of three new WAL segments, the first of which has lost commits. */
class RetentionMonitorTest {
  private static final Path WAL = SimulatedDisk.DIRECTORY.resolve("data/wal");
  private static final Path QUARANTINE = SimulatedDisk.DIRECTORY.resolve("damaged-1");
  private static final Path SEGMENT = WAL.resolve("2.wal");

  private final Environment environment = new Environment(1);
  private final Cluster cluster = new Cluster(environment, Scenario.draw(environment, false));
  private final FileSystem files =
      cluster.getMachines().getFirst().getDisk().createPlatform().files();

  @BeforeEach
  void createFiles() throws IOException {
    for (Path directory : List.of(SimulatedDisk.DIRECTORY, WAL.getParent(), WAL, QUARANTINE)) {
      files.createDirectory(directory);
    }
    for (String name : List.of("1.wal", "1.lost-commits", "2.wal", "3.wal")) {
      files.createFile(WAL.resolve(name));
    }
  }

  @Test
  void acceptsAMoveToTheQuarantine() throws IOException {
    files.rename(SEGMENT, QUARANTINE.resolve("2.wal"));

    assertThatCode(() -> environment.runFor(1)).doesNotThrowAnyException();
  }

  @Test
  void reportsAMoveToTheQuarantineWithoutLostCommits() throws IOException {
    files.delete(WAL.resolve("1.lost-commits"));
    files.rename(SEGMENT, QUARANTINE.resolve("2.wal"));

    assertRemovalIsReported();
  }

  @Test
  void reportsADeletion() throws IOException {
    files.delete(SEGMENT);

    assertRemovalIsReported();
  }

  @Test
  void reportsARecycledSegment() throws IOException {
    files.rename(SEGMENT, WAL.resolve("2.spare"));

    assertRemovalIsReported();
  }

  private void assertRemovalIsReported() {
    assertThatThrownBy(() -> environment.runFor(1))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("removed " + SEGMENT);
  }
}
