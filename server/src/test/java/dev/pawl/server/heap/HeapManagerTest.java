package dev.pawl.server.heap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapManagerTest {
  private static final long MIB = 1 << 20;

  @Test
  void collectsAfterGrowthSinceTheLowestUsage() {
    CollectionTrigger trigger = new CollectionTrigger();
    assertThat(
            LongStream.of(200, 4_000, 4_900, 2_000, 2_400, 2_600, 2_600)
                .filter(usedMib -> trigger.pollCollection(usedMib * MIB)))
        .containsExactly(4_000L, 2_600L);
  }

  @Test
  void mapsEachChunkOnceFromBothEndsAndStaysInsideTheHeap() {
    List<Long> offsetsMib = new ArrayList<>();
    HeapPrefaulter prefaulter =
        new HeapPrefaulter(10 * MIB, offset -> offsetsMib.add(offset / MIB));
    while (prefaulter.mapNextChunks(2 * MIB, MIB)) {}
    assertThat(offsetsMib).containsExactly(0L, 8L, 2L);
    while (prefaulter.mapNextChunks(9 * MIB, 9 * MIB)) {}
    assertThat(offsetsMib).containsExactly(0L, 8L, 2L, 4L, 6L);
  }

  @Test
  void findsOnlyAWritableMappingOfTheHeapsSize() {
    List<String> lines =
        List.of(
            "1000-3000 ---p 00000000 00:00 0",
            "480000000-480002000 rw-p 00000000 00:00 0",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0  [vsyscall]");
    assertThat(HeapManager.findMapping(lines, 0x2000)).hasValue(0x480000000L);
    assertThat(HeapManager.findMapping(lines, 0x1000)).isEmpty();
  }
}
