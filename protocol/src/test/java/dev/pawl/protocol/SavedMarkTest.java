package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.BackupItem.SavedMark;
import dev.pawl.protocol.values.SequenceGap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SavedMarkTest {
  private static final int SEQUENCE_COUNT = 12;

  /** Returns the mark of the sequences whose bits are set in {@code appliedBits}. */
  private static SavedMark createMark(int appliedBits) {
    List<SequenceGap> gaps = new ArrayList<>();
    long last = Sources.NO_SEQUENCE;
    for (int sequence = 0; sequence < SEQUENCE_COUNT; sequence++) {
      if ((appliedBits >> sequence & 1) != 0) {
        if (sequence > last + 1) {
          gaps.add(new SequenceGap(last, sequence));
        }
        last = sequence;
      }
    }
    return new SavedMark(1, 1, last, (int) last, true, gaps);
  }

  @Test
  void mergeCoversTheUnionOfTheAppliedSequences() {
    Random random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      int first = random.nextInt(1 << random.nextInt(SEQUENCE_COUNT + 1));
      int second = random.nextInt(1 << random.nextInt(SEQUENCE_COUNT + 1));

      assertThat(createMark(first).merge(createMark(second))).isEqualTo(createMark(first | second));
    }
  }
}
