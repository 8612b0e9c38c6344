package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.values.SliceMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SliceMapTest {
  @Test
  void slicesCoverEachHashOnceInPartitionsOfTheirOwn() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      int partitionCount = random.nextInt(1, round % 2 == 0 ? 9 : 4097);
      SliceMap map = drawMap(random, partitionCount);
      List<SliceMap.Slice> slices = map.listSlices();

      long nextHash = 0;
      for (int index = 0; index < slices.size(); index++) {
        SliceMap.Slice slice = slices.get(index);
        assertThat(slice.getFirstHash()).isEqualTo(nextHash);
        assertThat(map.getPartition(slice.getFirstHash())).isEqualTo(slice.partition());
        assertThat(map.getPartition(slice.getLastHash())).isEqualTo(slice.partition());
        assertThat(map.findIndex(slice.partition())).isEqualTo(index);
        nextHash = slice.getLastHash() + 1;
      }
      assertThat(nextHash).isZero();
      assertThat(slices.stream().map(SliceMap.Slice::id).distinct()).hasSameSizeAs(slices);
      assertThat(map.toPartitionSet().cardinality()).isEqualTo(slices.size());
      assertThat(map.getHighestPartition()).isLessThanOrEqualTo(partitionCount);
    }
  }

  @Test
  void overlappingSlicesAreThoseThatShareAHash() {
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 300; round++) {
      SliceMap map = drawMap(random, 12);
      for (SliceMap.Slice other : drawMap(random, 12).listSlices()) {
        assertThat(map.listOverlappingSlices(other))
            .isEqualTo(
                map.listSlices().stream()
                    .filter(
                        slice ->
                            Long.compareUnsigned(slice.getFirstHash(), other.getLastHash()) <= 0
                                && Long.compareUnsigned(other.getFirstHash(), slice.getLastHash())
                                    <= 0)
                    .toList());
      }
    }
  }

  @Test
  void originalSlicesHaveThePartitionsOfEarlierReleases() {
    SplittableRandom random = new SplittableRandom(3);
    for (int round = 0; round < 1_000; round++) {
      int partitionCount = random.nextInt(1, 4097);
      long hash = random.nextLong();
      assertThat(SliceMap.ofAllPartitions(partitionCount).getPartition(hash))
          .isEqualTo(1 + (((hash >>> 32) * partitionCount) >>> 32));
    }
  }

  private static SliceMap drawMap(SplittableRandom random, int partitionCount) {
    return SliceMap.ofEqualSlices(
        random.nextInt(1, partitionCount + 1),
        random.nextInt(1, partitionCount + 1),
        partitionCount);
  }
}
