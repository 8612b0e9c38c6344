package dev.pawl.protocol;

import java.util.List;

/**
 * What lies between two opens of a named source in one partition: no sequence above {@code
 * previousSequence} and below {@code nextSequence} was applied there.
 */
public record SequenceGap(long previousSequence, long nextSequence) {
  public static boolean isInAny(List<SequenceGap> gaps, long sequence) {
    for (SequenceGap gap : gaps) {
      if (sequence > gap.previousSequence && sequence < gap.nextSequence) {
        return true;
      }
    }
    return false;
  }
}
