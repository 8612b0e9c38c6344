package dev.pawl.engine.state.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.state.sources.SequenceRanges.Status;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceRangesTest {
  private final SequenceRanges ranges = new SequenceRanges();

  /** Adds a sequence, passes the ranges through their encoding, and returns its size. */
  private int add(long sequence) {
    assertThat(ranges.getStatus(sequence)).isEqualTo(Status.UNAPPLIED);
    ranges.add(sequence);
    WireWriter writer = new WireWriter();
    ranges.encode(writer);
    ranges.decode(writer.getArray(), 0, writer.getSize());
    return writer.getSize();
  }

  @Test
  void consecutiveSequencesTakeOneRange() {
    LongStream.range(5_000, 6_000).forEach(this::add);
    LongStream.range(1, 5_000).forEach(index -> add(5_000 - index));
    assertThat(add(0)).isEqualTo(3);
    assertThat(LongStream.range(0, 6_000).mapToObj(ranges::getStatus)).containsOnly(Status.APPLIED);
  }

  @Test
  void backlogOfTimestampsFillsALargeGapNewestFirst() {
    LongStream.range(0, 500).forEach(second -> add(second * 1_000));
    LongStream.range(2_000, 2_500).forEach(second -> add(second * 1_000));
    LongStream.range(1, 1_501).forEach(index -> add((2_000 - index) * 1_000));
    assertThat(LongStream.range(2_468, 2_500).mapToObj(second -> ranges.getStatus(second * 1_000)))
        .containsOnly(Status.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyDecidedStatusIsTrue(long seed) {
    Random random = new Random(seed);
    int bound = 100 << seed;
    BitSet applied = new BitSet();
    for (int step = 0; step < bound; step++) {
      int added = random.nextInt(bound);
      if (ranges.getStatus(added) == Status.UNAPPLIED) {
        assertThat(add(added)).isLessThanOrEqualTo(4 * Limits.MAX_SEQUENCE_RANGES_PER_KEY);
        applied.set(added);
        assertThat(ranges.getStatus(added)).isEqualTo(Status.APPLIED);
      }
      assertThat(IntStream.range(0, bound))
          .noneMatch(
              sequence ->
                  ranges.getStatus(sequence)
                      == (applied.get(sequence) ? Status.UNAPPLIED : Status.APPLIED));
    }
  }
}
