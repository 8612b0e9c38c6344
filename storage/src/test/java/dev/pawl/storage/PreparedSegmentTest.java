package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.disk.FileHandle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the prepared WAL segment, which holds no entry yet. */
class PreparedSegmentTest {
  private static final int PAYLOAD_BYTES = 1000;
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** The offsets are in the first frame, and in a later block. */
  @ParameterizedTest
  @CsvSource({"4100, true", "4100, false", "30000, true", "30000, false"})
  void flippedBitAfterTheHeaderLosesNothing(int offset, boolean isRunning) {
    checkFlippedBitLosesNothing(offset, isRunning);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void flippedBitInTheHeaderLosesNothing(boolean isRunning) {
    checkFlippedBitLosesNothing(0, isRunning);
  }

  private static void checkFlippedBitLosesNothing(int offset, boolean isRunning) {
    SimulatedNode node = new SimulatedNode(1);
    appendDurably(node, 100);
    if (!isRunning) {
      node.kill();
    }

    node.getDisk().flipBit(node.listFiles("data/wal", ".wal").getLast(), offset);
    appendDurably(node, 30);
    node.restart();

    assertThat(node.getLog(1).getLastIndex()).as("last index").isEqualTo(130);
    assertThat(node.readHistory(1, 130)).hasSize(130);
  }

  @Test
  void failedFsyncOfAPreparedSegmentStopsTheNodeAndLosesNothing(@TempDir Path directory) {
    try (DiskNode node = new DiskNode(directory, DiskNode.SMALL_CONFIG)) {
      node.appendEntries(1, 1, 100, PAYLOAD_BYTES);
      node.syncLogs();
      node.preparerSyncer =
          _ -> {
            throw new IOException("injected fsync failure");
          };
      AtomicBoolean isDurable = new AtomicBoolean();

      // These entries need more segments than the active and the prepared one.
      node.appendEntries(1, 1, 600, PAYLOAD_BYTES);
      node.getStorage().sync(() -> isDurable.set(true));
      node.runCallbacksUntil(() -> isDurable.get() || !node.fatalErrors.isEmpty());

      assertThat(isDurable).isFalse();
      assertThat(node.awaitFatalError()).hasMessageContaining("injected fsync failure");
      node.preparerSyncer = FileHandle::sync;
      node.restart();
      assertThat(node.readHistory(1, 100)).hasSize(100);
    }
  }

  private static void appendDurably(SimulatedNode node, int entryCount) {
    node.appendEntries(1, 1, entryCount, PAYLOAD_BYTES);
    node.syncLogs();
    node.runFor(SECOND);
  }
}
