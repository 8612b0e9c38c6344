package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A backtest of a light tenant either runs every input of its module's name since the time, or
 * fails. Once the cluster has repaired itself, it succeeds.
 */
@Tag("slow")
class HistoryCompletenessTest {
  private static final int PARTITION_COUNT = 6;
  private static final int HISTORY_BYTES = 4 << 20;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final List<String> KEYS =
      IntStream.range(0, 24).mapToObj("k%d"::formatted).toList();
  private static final String MODULE =
      """
      (module
        (import "pawl" "state_resize" (func $resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $resize (i32.const 4))))
      """;

  private final TestCluster cluster = new TestCluster(0);

  /** The model: the number of inputs that followed each time, and preceded the next. */
  private final TreeMap<Long, Integer> inputCountsByMillis = new TreeMap<>();

  private TestStream light;
  private TestStream heavy;
  private long sourceCount;

  @BeforeEach
  void writeTwoExtracts() {
    for (int nodeId : NODE_IDS) {
      cluster
          .getDisk(nodeId)
          .setConfig(
              StorageConfig.DEFAULT
                  .withLogBytes(2 << 20)
                  .withHistory(Duration.ofDays(1), HISTORY_BYTES));
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(PARTITION_COUNT, 1, 2, 3));
    cluster.waitUntilHealthy();
    light = new TestStream(cluster, "light", "s", MODULE);
    heavy = new TestStream(cluster, "heavy", "s", MODULE);
    for (int round = 0; round < 2; round++) {
      sendBurst();
      sendInputs();
    }
    sendBurst();
    assertThat(listRefusedTimes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachNodeRepairsItsLostExtracts(boolean isDeleted) throws IOException {
    for (int nodeId : NODE_IDS) {
      SimulatedDisk disk = cluster.getDisk(nodeId);
      List<Path> extracts =
          disk.listFiles(SimulatedDisk.DIRECTORY.resolve("data/wal")).stream()
              .filter(path -> path.toString().endsWith(".extract"))
              .toList();
      assertThat(extracts).isNotEmpty();
      for (Path path : extracts) {
        if (isDeleted) {
          disk.createPlatform().files().delete(path);
        } else {
          disk.flipBit(path, 2);
        }
      }

      assertThat(listRefusedTimes()).as("times that need a lost file").isNotEmpty();
      cluster.events.runFor(90_000);
      assertThat(listRefusedTimes()).isEmpty();
    }
  }

  /** A low volume puts each copy off until the replica has deleted its first entries. */
  @Test
  void disksThatAreReplacedUnderLoadKeepTheHistory() throws IOException {
    for (int nodeId : NODE_IDS) {
      cluster.wipe(nodeId);
      SimulatedDisk disk = cluster.getDisk(nodeId);
      long totalBytes = disk.createPlatform().files().getTotalBytes();
      disk.setFreeBytes(totalBytes / 5 - 1);
      cluster.start(nodeId);
      cluster.waitUntil(status -> status.isEveryReplicaNormal());
      sendBurst();
      listRefusedTimes();
      disk.setFull(false);
      cluster.waitUntilHealthy();
      cluster.events.runFor(30_000);
    }

    assertThat(listRefusedTimes()).isEmpty();
  }

  @Test
  void timeBeforeAResetIsRefused() {
    List<Long> earlierTimes = List.copyOf(inputCountsByMillis.keySet());
    cluster.callCatalog(
        new DeployModule("light", "s", "m", TestCluster.compile(MODULE), /* resetState= */ true));
    sendInputs();

    assertThat(listRefusedTimes()).isEqualTo(earlierTimes);
  }

  /** Checks the count of each backtest that succeeds, and returns the times of the others. */
  private List<Long> listRefusedTimes() {
    return inputCountsByMillis.keySet().stream().filter(this::isRefused).toList();
  }

  private boolean isRefused(long sinceMillis) {
    Map<Long, Integer> later = inputCountsByMillis.tailMap(sinceMillis);
    try {
      assertThat(light.countBacktestedInputs(MODULE, sinceMillis, KEYS))
          .as("inputs since %d", sinceMillis)
          .isEqualTo(later.values().stream().mapToLong(Integer::longValue).sum());
      return false;
    } catch (PawlException refusal) {
      assertThat(refusal.getCode()).isIn(ErrorCode.HISTORY_EXPIRED, ErrorCode.HISTORY_DAMAGED);
      return true;
    }
  }

  private void sendInputs() {
    cluster.events.runFor(1_000);
    inputCountsByMillis.put(cluster.events.getEpochMillis(), KEYS.size());
    cluster.events.runFor(1_000);
    sendMessages(light, KEYS, "input");
  }

  private void sendBurst() {
    int roundCount = 4 * HISTORY_BYTES / (KEYS.size() * TestStream.LARGE_PAYLOAD.length());
    Collections.nCopies(roundCount, KEYS)
        .forEach(keys -> sendMessages(heavy, keys, TestStream.LARGE_PAYLOAD));
  }

  private void sendMessages(TestStream stream, List<String> keys, String payload) {
    stream.setSource("source-" + sourceCount++);
    assertThat(stream.sendMessages(0, keys, payload)).isEqualTo(keys.size());
    cluster.events.runFor(300);
  }
}
