package dev.pawl.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.SliceMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SlicePlacementTest {
  private static final int TENANT_COUNT = 3;

  private Catalog catalog = Catalog.EMPTY;

  @Test
  void tenantsPartitionsAreThoseOfItsStreams() {
    createCluster(7, ClusterFeature.SLICES.getVersion());
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 500; step++) {
      List<StreamRow> streams = List.copyOf(catalog.getStreams());
      if (random.nextInt(8) < streams.size()) {
        commit(transaction -> transaction.delete(streams.get(random.nextInt(streams.size()))));
      } else {
        createStream(random.nextInt(TENANT_COUNT), random.nextInt(1, 8));
      }
      for (int tenantId = 0; tenantId < TENANT_COUNT; tenantId++) {
        BitSet expected = new BitSet();
        for (StreamRow row : catalog.getStreams()) {
          if (row.definition().tenantId() == tenantId) {
            expected.or(catalog.getStreamPartitions(row.definition().id()));
          }
        }
        assertThat(catalog.getTenantPartitions(tenantId)).isEqualTo(expected);
      }
      int lastUniformId = catalog.createRouting().lastUniformStreamId();
      assertThat(catalog.getStreams())
          .allMatch(
              row ->
                  row.definition().storedSlices() == null || row.definition().id() > lastUniformId);
    }
  }

  @Test
  void newStreamsKeepThePartitionsWithinOneSliceOfEachOther() {
    createCluster(24, ClusterFeature.SLICES.getVersion());
    SplittableRandom random = new SplittableRandom(2);
    int[] counts = new int[24];
    for (int step = 0; step < 300; step++) {
      catalog.getStreamPartitions(createStream(1, random.nextInt(1, 25)).id()).stream()
          .forEach(partition -> counts[partition - 1]++);
      IntSummaryStatistics statistics = Arrays.stream(counts).summaryStatistics();
      assertThat(statistics.getMax() - statistics.getMin()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void storedSizeDoesNotFollowThePartitions() {
    createCluster(4096, ClusterFeature.SLICES.getVersion());

    assertThat(createStream(1, 4096).storedSlices()).isNull();
    createStream(1, 100);
    assertThat(RecordCodec.encode(SliceMap.class, createStream(1, 4095).storedSlices()))
        .hasSizeLessThan(40);
  }

  @Test
  void narrowStreamNeedsItsClusterVersionAndEnoughPartitions() {
    createCluster(4, ClusterFeature.SLICES.getVersion() - 1);

    assertThatThrownBy(() -> catalog.planSlices(3)).hasMessageContaining("pawl cluster upgrade");
    assertThatThrownBy(() -> catalog.planSlices(5))
        .hasMessageContaining("from 1 to the cluster's 4");
    assertThatThrownBy(() -> catalog.planSlices(0))
        .hasMessageContaining("from 1 to the cluster's 4");
  }

  private void createCluster(int partitionCount, int version) {
    commit(
        transaction ->
            transaction.put(
                new ClusterRow(1, new Partitioner(1, 2, partitionCount), 1, 0, version)));
  }

  private StreamDefinition createStream(int tenantId, int sliceCount) {
    int id = catalog.getLastStreamId() + 1;
    StreamDefinition stream =
        new StreamDefinition(id, tenantId, "t" + tenantId, "s" + id, false, List.of(), List.of())
            .withSlices(catalog.planSlices(sliceCount));
    commit(
        transaction -> {
          transaction.allocateStreamId();
          transaction.put(new StreamRow(stream));
        });
    return stream;
  }

  private void commit(Consumer<Transaction> command) {
    Transaction transaction = new Transaction(catalog);
    command.accept(transaction);
    catalog = catalog.apply(transaction.finish());
  }
}
