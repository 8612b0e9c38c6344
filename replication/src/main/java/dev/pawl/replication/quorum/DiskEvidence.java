package dev.pawl.replication.quorum;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * What a node has learned since its start from the witnesses that can prove its disk to be old.
 *
 * @param isPending whether the witnesses have not had the time to answer yet
 * @param silentWitnessIds the witnesses that have not answered
 * @param isOldGroup whether the disk is proven to be old for a group id; thread-safe
 */
public record DiskEvidence(
    boolean isPending, List<Integer> silentWitnessIds, IntPredicate isOldGroup) {
  public static final DiskEvidence PENDING = new DiskEvidence(true, List.of(), _ -> false);
  public static final DiskEvidence NONE = new DiskEvidence(false, List.of(), _ -> false);
}
