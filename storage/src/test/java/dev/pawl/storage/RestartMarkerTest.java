package dev.pawl.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RestartMarkerTest {
  private static final Duration LIFETIME = Duration.ofSeconds(30);
  private static final int GROUP = 1;

  private final SimulatedNode node = new SimulatedNode(1);
  private final SimulatedDisk disk = node.getDisk();

  @Test
  void killKeepsTheContinuityAndPowerLossEndsIt() {
    long continuityId = commitEntry();

    node.kill();
    assertThat(getContinuityId()).isEqualTo(continuityId);
    node.kill();
    assertThat(commitEntry()).isEqualTo(continuityId);
    node.restart();

    assertThat(getContinuityId()).isNotEqualTo(continuityId);
    assertThat(node.getLog(GROUP).hasLostCommits()).isFalse();
  }

  @Test
  void markerExpiresAfterItsLastRenewal() {
    long continuityId = commitEntry();
    for (int count = 0; count < 2; count++) {
      node.runFor(LIFETIME.minusSeconds(1));
      node.kill();
      assertThat(getContinuityId()).isEqualTo(continuityId);
    }

    node.runFor(LIFETIME);
    node.kill();

    assertThat(getContinuityId()).isNotEqualTo(continuityId);
    assertThat(node.getLog(GROUP).hasLostCommits()).isFalse();
  }

  @Test
  void expiredMarkerStillExposesAnOldCopy() {
    commitEntry();
    SimulatedDisk.Copy copy = disk.copy();
    commitEntry();
    node.runFor(LIFETIME);

    restore(copy);

    assertThat(node.getLog(GROUP).hasLostCommits()).isTrue();
  }

  @Test
  void copyThatLacksOneCommitStaysOldThroughRestarts() {
    long continuityId = commitEntry();
    SimulatedDisk.Copy copy = disk.copy();
    commitEntry();

    for (int count = 0; count < 2; count++) {
      restore(copy);
      assertThat(getContinuityId()).isNotEqualTo(continuityId);
      assertThat(node.getLog(GROUP).hasLostCommits()).isTrue();
    }
    node.kill();
    commitEntry();
    node.restart();

    assertThat(node.getLog(GROUP).hasLostCommits()).isTrue();
  }

  @Test
  void currentDiskThatIsPutBackAfterAnOldCopyIsNotOld() {
    commitEntry();
    SimulatedDisk.Copy old = disk.copy();
    commitEntry();
    SimulatedDisk.Copy current = disk.copy();
    restore(old);
    commitEntry();

    restore(current);

    assertThat(node.getLog(GROUP).hasLostCommits()).isFalse();
  }

  @Test
  void diskThatHasRunOnAnotherMachineDoesNotMatchTheMarkerThatItLeft() {
    long continuityId = commitEntry();
    SimulatedDisk.Copy firstMachine = disk.moveToOtherMachine();
    node.kill();
    commitEntry();
    SimulatedDisk.Copy current = disk.copy();

    restore(firstMachine);
    restore(current);

    assertThat(getContinuityId()).isNotEqualTo(continuityId);
    assertThat(node.getLog(GROUP).hasLostCommits()).isFalse();
  }

  @Test
  void damageToTheLastCommitIsReportedAfterAKill() {
    commitEntry();
    LogEntry entry = node.appendEntries(GROUP, 1, 1, 100).getFirst();
    node.syncLogs();
    node.kill();

    node.flipBit("data/wal", entry.payload());

    assertThat(node.getLog(GROUP).hasLostCommits()).isTrue();
  }

  @Test
  void requiredSyncEndsTheContinuityUntilItIsDurable() {
    long continuityId = commitEntry();
    node.getLog(GROUP).saveHardState(new byte[] {1});
    node.getStorage().requireSyncForContinuity();
    node.syncLogs();
    node.kill();
    assertThat(commitEntry()).isEqualTo(continuityId);

    disk.setHung(true);
    node.getLog(GROUP).saveHardState(new byte[] {2});
    node.getStorage().requireSyncForContinuity();
    node.runFor(Duration.ofSeconds(1));
    node.kill();
    disk.setHung(false);

    assertThat(getContinuityId()).isNotEqualTo(continuityId);
  }

  @Test
  void continuityNeverOutlastsAConfirmedEntry() {
    SplittableRandom random = new SplittableRandom(1);
    List<SimulatedDisk.Copy> copies = new ArrayList<>();
    int provenCount = 0;
    for (int step = 0; step < 400; step++) {
      long continuityId = commitEntry();
      copies.add(disk.copy());
      if (random.nextBoolean()) {
        commitEntry();
      }
      List<String> confirmed = describeLastEntry();
      switch (random.nextInt(4)) {
        case 0 -> node.kill();
        case 1 -> restore(copies.getLast());
        case 2 -> restore(copies.get(random.nextInt(Math.max(0, step - 5), step + 1)));
        default -> {
          node.restart();
          restore(copies.getLast());
        }
      }

      if (getContinuityId() == continuityId) {
        provenCount++;
        assertThat(describeLastEntry()).as("step %d", step).isEqualTo(confirmed);
      }
    }
    assertThat(provenCount).isGreaterThan(100);
  }

  private List<String> describeLastEntry() {
    GroupLog log = node.getLog(GROUP);
    return List.of(log.getLastIndex() + "", new String(log.getHardState(), UTF_8));
  }

  /** Returns the continuity id. The hard state tells two entries with one index apart. */
  private long commitEntry() {
    node.appendEntries(GROUP, 1, 1, 100);
    GroupLog log = node.getLog(GROUP);
    if (!log.hasLostCommits()) {
      log.saveHardState(TestNode.encodeText("at " + node.getMonotonicNanos()));
    }
    node.syncLogs();
    return getContinuityId();
  }

  private void restore(SimulatedDisk.Copy copy) {
    node.kill();
    disk.restore(copy);
  }

  private long getContinuityId() {
    node.getStorage().renewRestartMarker(LIFETIME.toMillis());
    return node.getStorage().getContinuityId();
  }
}
