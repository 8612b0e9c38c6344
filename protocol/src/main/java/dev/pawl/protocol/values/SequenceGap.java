package dev.pawl.protocol.values;

import java.util.ArrayList;
import java.util.List;

/**
 * What lies between two opens of a named source in one partition: no sequence above {@code
 * previousSequence} and below {@code nextSequence} was applied there.
 */
public record SequenceGap(long previousSequence, long nextSequence) {
  /** Returns the sequences that are in both lists, each of which is in ascending order. */
  public static List<SequenceGap> intersect(List<SequenceGap> first, List<SequenceGap> second) {
    List<SequenceGap> common = new ArrayList<>();
    for (SequenceGap gap : first) {
      for (SequenceGap other : second) {
        long previous = Math.max(gap.previousSequence, other.previousSequence);
        long next = Math.min(gap.nextSequence, other.nextSequence);
        if (previous < next - 1) {
          common.add(new SequenceGap(previous, next));
        }
      }
    }
    return common;
  }

  public static boolean isInAny(List<SequenceGap> gaps, long sequence) {
    for (SequenceGap gap : gaps) {
      if (sequence > gap.previousSequence && sequence < gap.nextSequence) {
        return true;
      }
    }
    return false;
  }
}
