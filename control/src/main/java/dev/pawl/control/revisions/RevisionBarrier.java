package dev.pawl.control.revisions;

import dev.pawl.protocol.PartitionRequest;
import java.util.Set;
import java.util.function.Consumer;

/** Asks the leader of every partition to log that it has seen a revision of the catalog. */
public final class RevisionBarrier {
  public static final long TIMEOUT_MILLIS = 2_000;

  /** It is short, so that a dead leader does not prolong a hold. */
  public static final long HEDGE_INTERVAL_MILLIS = 40;

  private static final int MAX_NAMED_PARTITIONS = 8;

  private final PartitionPoller poller;

  public RevisionBarrier(PartitionPoller poller) {
    this.poller = poller;
  }

  /**
   * Passes {@code onDone} the partitions that did not answer in time, unless the term ends first.
   */
  void await(long revision, Consumer<Set<Integer>> onDone) {
    poller.poll(
        new PartitionRequest.AwaitRevision(revision),
        HEDGE_INTERVAL_MILLIS,
        TIMEOUT_MILLIS,
        (_, _) -> {},
        onDone);
  }

  static String describeLag(Set<Integer> partitions) {
    return "%d partitions, among them %s, did not answer within %d ms; see 'pawl cluster status'"
        .formatted(
            partitions.size(),
            partitions.stream().limit(MAX_NAMED_PARTITIONS).toList(),
            TIMEOUT_MILLIS);
  }
}
