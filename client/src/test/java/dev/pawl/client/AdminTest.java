package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PawlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AdminTest extends FakeClusterTestBase {
  @Test
  void resetWithALostAnswerIsNotAppliedTwice() {
    AtomicLong generation = new AtomicLong(7);
    cluster.script =
        request -> {
          if (!(request instanceof ChangeInstance change)) {
            return createInstance("key", generation.get());
          } else if (change.ifGeneration() != generation.get()) {
            throw new PawlException(ErrorCode.GENERATION_MISMATCH, "changed");
          }
          generation.incrementAndGet();
          return null;
        };

    assertFails(() -> changeInstance(Change.RESET), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(generation).hasValue(8);
  }

  @Test
  void unconditionalResetIsNeverRetried() {
    cluster.script = request -> null;
    ChangeInstance reset = new ChangeInstance(1, "module", "key", Change.RESET, null);

    assertFails(() -> PawlClient.await(client.call(1, reset)), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(List.copyOf(cluster.receivedRequests)).containsOnlyOnce(reset);
  }

  @Test
  void removalWithALostAnswerSucceedsButASecondOneFails() {
    AtomicBoolean exists = new AtomicBoolean(true);
    cluster.script =
        request -> {
          if (!exists.getAndSet(false)) {
            throw new PawlException(ErrorCode.NOT_FOUND, "no such tenant");
          }
          return null;
        };

    client.getAdmin().removeTenant("tenant");
    assertFails(() -> client.getAdmin().removeTenant("tenant"), ErrorCode.NOT_FOUND);
  }

  @Test
  void deployRetriesCarryTheSameChangeId() {
    List<Long> changeIds = new CopyOnWriteArrayList<>();
    cluster.script =
        request -> {
          changeIds.add(((DeployModule) request).changeId());
          return changeIds.size() < 3 ? null : new ModuleDefinition(1, "module", List.of());
        };

    client.getAdmin().deployModule("tenant", "stream", "module", Bytes.EMPTY, false);
    assertThat(changeIds).hasSize(3).containsOnly(changeIds.get(0));
  }

  @Test
  void listsEveryPageOfEveryPartition() {
    cluster.script =
        request ->
            ((ListInstances) request).pageToken().length == 0
                ? new InstancePage(List.of(), new byte[] {1})
                : new InstancePage(List.of(createInstance("key", 1)), Bytes.EMPTY);
    List<Instance> instances = new ArrayList<>();

    client.getAdmin().forEachInstance("tenant", "stream", "module", instances::add);
    assertThat(instances).hasSize(FakeCluster.PARTITION_COUNT);
  }

  private void changeInstance(Change change) {
    client.getAdmin().changeInstance("tenant", "stream", "module", "key", change, null);
  }

  private static Instance createInstance(String key, long generation) {
    return new Instance(key, generation, 1, Bytes.EMPTY, List.of());
  }
}
