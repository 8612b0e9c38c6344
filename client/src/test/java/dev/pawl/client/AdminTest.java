package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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
  void unconditionalResetIsRetriedUnderItsChangeId() {
    cluster.script = request -> cluster.receivedChangeIds.size() < 2 ? null : new Done();

    PawlClient.await(client.call(1, new ChangeInstance(1, "module", "key", Change.RESET, null)));

    assertThat(cluster.receivedChangeIds).hasSize(2).containsOnly(cluster.receivedChangeIds.get(0));
  }

  @Test
  void everyAttemptOfAChangeCarriesOneId() {
    cluster.script = request -> cluster.receivedChangeIds.size() < 3 ? null : new Done();

    client.getAdmin().removeTenant("tenant");
    client.getAdmin().removeTenant("tenant");

    assertThat(cluster.receivedChangeIds).hasSize(4);
    assertThat(Set.copyOf(cluster.receivedChangeIds.subList(0, 3))).hasSize(1);
    assertThat(Set.copyOf(cluster.receivedChangeIds)).hasSize(2);
  }

  @Test
  void refusalAfterAnUnansweredAttemptMeansNoEffectOnlyIfItIsFinal() {
    AtomicInteger attemptCount = new AtomicInteger();
    cluster.script =
        request -> {
          if (attemptCount.incrementAndGet() % 2 == 0) {
            throw new PawlException(ErrorCode.QUOTA_EXCEEDED, "too many changes");
          }
          return null;
        };
    Runnable deploy = () -> client.getAdmin().deployModule("tenant", "s", "m", Bytes.EMPTY, true);

    assertFails(deploy, ErrorCode.OUTCOME_UNKNOWN);
    cluster.areRefusalsFinal = true;
    assertFails(deploy, ErrorCode.QUOTA_EXCEEDED);
  }

  @Test
  void expiredChangeBeginsAgainUnlessAnAttemptWasUnanswered() {
    cluster.script =
        request ->
            switch (cluster.receivedChangeIds.size()) {
              case 2 -> new Done();
              case 3 -> null;
              default -> throw new PawlException(ErrorCode.CHANGE_EXPIRED, "too old");
            };

    client.getAdmin().removeTenant("tenant");
    assertThat(Set.copyOf(cluster.receivedChangeIds)).hasSize(2);
    assertFails(() -> client.getAdmin().removeTenant("tenant"), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.receivedChangeIds).hasSize(4);
  }

  @Test
  void timeoutOfAChangeNamesWhatLagsAndThatOfAReadHadNoEffect() {
    cluster.script =
        request -> {
          throw new PawlException(ErrorCode.OUTCOME_UNKNOWN, "partition 3 lags");
        };
    Duration timeout = Duration.ofSeconds(1);

    assertThatThrownBy(() -> PawlClient.await(client.call(0, new RemoveTenant("tenant"), timeout)))
        .hasMessageContaining("partition 3 lags")
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    assertFails(
        () -> PawlClient.await(client.call(0, new ListTenants(), timeout)), ErrorCode.UNAVAILABLE);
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
