package dev.pawl.client;

import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;

/**
 * What a rebuild did with a module's instances, or what a dry run would do.
 *
 * @param changedCount those of the {@code rebuiltCount} that got another state or other timers
 * @param abortedCount those that were reset, deleted or replaced meanwhile, and so need no rebuild
 * @param failedCount those that could not be rebuilt for any other reason
 * @param removedDeadLetterCount the dead letters whose inputs the new states include
 * @param skippedCount the sum of {@link Rebuilt#skippedCount}
 */
public record RebuildSummary(
    long rebuiltCount,
    long changedCount,
    long abortedCount,
    long failedCount,
    long removedDeadLetterCount,
    long skippedCount) {
  public static final RebuildSummary EMPTY = new RebuildSummary(0, 0, 0, 0, 0, 0);

  public RebuildSummary add(RebuildResult result) {
    if (result instanceof Rebuilt rebuilt) {
      return new RebuildSummary(
          rebuiltCount + 1,
          changedCount + (rebuilt.isChanged() ? 1 : 0),
          abortedCount,
          failedCount,
          removedDeadLetterCount + rebuilt.removedDeadLetterCount(),
          skippedCount + rebuilt.skippedCount());
    }
    boolean isAborted = ((NotRebuilt) result).isAborted();
    return new RebuildSummary(
        rebuiltCount,
        changedCount,
        abortedCount + (isAborted ? 1 : 0),
        failedCount + (isAborted ? 0 : 1),
        removedDeadLetterCount,
        skippedCount);
  }
}
