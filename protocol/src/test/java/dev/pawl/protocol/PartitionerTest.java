package dev.pawl.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.routing.StreamRouting;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PartitionerTest {
  /** The expected values are CPython's hashes of these bytes with {@code PYTHONHASHSEED=0}. */
  @Test
  void hashIsSipHash13() {
    assertThat(hash("abc")).isEqualTo(-4594863902769663758L);
    assertThat(hash("vehicle-00000042")).isEqualTo(1086319545692818824L);
  }

  @Test
  void keysSpreadOverAllPartitions() {
    Partitioner partitioner = new Partitioner(1, 2, 10);
    int[] counts = new int[11];
    for (int key = 0; key < 100_000; key++) {
      byte[] keyBytes = Integer.toString(key).getBytes(UTF_8);
      int partition = partitioner.getPartition(1, keyBytes);
      assertThat(StreamRouting.ofOriginalSlices(partitioner, 1).getPartition(keyBytes))
          .isEqualTo(partition);
      counts[partition]++;
    }
    assertThat(Arrays.stream(counts, 1, 11)).allMatch(count -> Math.abs(count - 10_000) < 500);
  }

  private static long hash(String text) {
    return Partitioner.computeHash(0, 0, text.getBytes(UTF_8), 0, text.length());
  }
}
