package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.internal.admin.Listings;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RebuildHistoryCheckTest extends FakeClusterTestBase {
  @Test
  void timeThatOnePartitionLacksRebuildsNoOther() {
    AtomicInteger searchCount = new AtomicInteger();
    AtomicInteger rebuiltPartitionCount = new AtomicInteger();
    cluster.script =
        request -> {
          RebuildInstances rebuild = (RebuildInstances) request;
          boolean isFirstPage = rebuild.pageToken().length == 0;
          if (!isFirstPage && searchCount.incrementAndGet() == FakeCluster.PARTITION_COUNT) {
            throw new PawlException(ErrorCode.HISTORY_EXPIRED, "the history starts later");
          } else if (!isFirstPage && !rebuild.isDryRun()) {
            rebuiltPartitionCount.incrementAndGet();
          }
          byte[] nextToken = isFirstPage ? new byte[1] : Bytes.EMPTY;
          return new RebuildPage(List.of(), nextToken, rebuild.config(), rebuild.sinceMillis());
        };
    RebuildInstances request = new RebuildInstances(1, "m", null, false).withSinceMillis(1_000);

    try (ClusterClient transport =
        ClusterClient.connect(cluster.getOptions(), Duration.ofSeconds(30))) {
      assertFails(
          () -> new Listings(transport).rebuildInstances(request, result -> {}),
          ErrorCode.HISTORY_EXPIRED);
    }

    assertThat(rebuiltPartitionCount).hasValue(0);
  }

  @Test
  void rebuildThatStopsReportsTheDeadLettersThatItHasRemoved() {
    Instance instance = new Instance("k", 1, 1, Bytes.EMPTY, List.of(), null);
    Rebuilt rebuilt = new Rebuilt(instance, instance, 3, 0, false, 3);
    cluster.script =
        request -> {
          RebuildInstances rebuild = (RebuildInstances) request;
          if (rebuild.pageToken().length > 0) {
            throw new PawlException(ErrorCode.GENERATION_MISMATCH, "the module was replaced");
          }
          return new RebuildPage(List.of(rebuilt), new byte[1], rebuild.config(), 0);
        };
    RebuildInstances request = new RebuildInstances(1, "m", null, false);

    try (ClusterClient transport =
        ClusterClient.connect(cluster.getOptions(), Duration.ofSeconds(30))) {
      assertThatThrownBy(() -> new Listings(transport).rebuildInstances(request, result -> {}))
          .hasMessageContaining("at least " + 3 * FakeCluster.PARTITION_COUNT + " dead letters");
    }
  }
}
