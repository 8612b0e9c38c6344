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
 */
public record RebuildSummary(
    long rebuiltCount, long changedCount, long abortedCount, long failedCount) {
  public static final RebuildSummary EMPTY = new RebuildSummary(0, 0, 0, 0);

  public RebuildSummary add(RebuildResult result) {
    if (result instanceof Rebuilt rebuilt) {
      return new RebuildSummary(
          rebuiltCount + 1,
          changedCount + (rebuilt.isChanged() ? 1 : 0),
          abortedCount,
          failedCount);
    }
    return ((NotRebuilt) result).isAborted()
        ? new RebuildSummary(rebuiltCount, changedCount, abortedCount + 1, failedCount)
        : new RebuildSummary(rebuiltCount, changedCount, abortedCount, failedCount + 1);
  }
}
