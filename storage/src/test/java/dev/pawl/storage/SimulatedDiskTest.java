package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest extends StorageContract<SimulatedNode> {
  @Override
  SimulatedNode createNode() {
    return new SimulatedNode(1);
  }

  @Test
  void crashKeepsIndependentPrefixesOfLogAndStore() {
    Set<List<Long>> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      node = new SimulatedNode(seed);
      node.appendEntries(1, 1, 2, 1);
      node.getStore(1).write(createBatch("a", ""), () -> {}, () -> {});
      node.awaitCallback(
          onVisible -> node.getStore(1).write(createBatch("b", ""), onVisible, () -> {}));
      node.restart();
      Set<String> keys = node.readRows(1).keySet();
      assertThat(keys).isNotEqualTo(Set.of("b"));
      outcomes.add(List.of(node.getLog(1).getLastIndex(), (long) keys.size()));
    }
    assertThat(outcomes).hasSize(9);
  }

  @Test
  void hangDelaysCallbacksAndCrashDropsThem() {
    List<String> events = new ArrayList<>();
    node.getStorage().sync(() -> events.add("before crash"));
    node.restart();
    node.getDisk().setHung(true);
    node.getStorage().sync(() -> events.add("after crash"));
    node.runUntilIdle();
    assertThat(events).isEmpty();

    node.getDisk().setHung(false);
    node.runUntilIdle();
    assertThat(events).containsExactly("after crash");
  }

  @Test
  void slowDiskDelaysSyncs() {
    node.getDisk().setExtraLatencyNanos(1_000_000_000);
    node.syncLogs();
    assertThat(node.getNowNanos()).isGreaterThan(1_000_000_000);
  }

  @Test
  void restoresOldCopyAndWipes() {
    node.appendEntries(1, 1, 2, 1);
    node.syncLogs();
    SimulatedDisk.Copy copy = node.getDisk().copy();
    node.appendEntries(1, 1, 2, 1);
    node.syncLogs();

    node.getDisk().wipe();
    node.restart();
    assertThat(node.getStorage().getRecoveredGroupIds()).isEmpty();

    node.getDisk().restore(copy);
    node.restart();
    assertThat(node.getLog(1).getLastIndex()).isEqualTo(2);
  }

  @Test
  void repeatsExactlyFromOneSeed() {
    SimulatedNode other = createNode();
    new LogModelChecker(node, 5).runOperations(500);
    new LogModelChecker(other, 5).runOperations(500);
    assertThat(other.getNowNanos()).isPositive().isEqualTo(node.getNowNanos());
    assertThat(other.getLog(0).getBaseIndex()).isEqualTo(node.getLog(0).getBaseIndex());
  }
}
