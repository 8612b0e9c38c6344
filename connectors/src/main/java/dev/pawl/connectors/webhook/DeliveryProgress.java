package dev.pawl.connectors.webhook;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.WebhookTarget;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.Request.Done;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Which outputs a webhook has accepted, and so how far its cursor may be committed. Thread-safe.
 */
final class DeliveryProgress {
  private static final class PartitionProgress {
    /** Every output up to this sequence is accepted. */
    long cursor;

    /** The accepted outputs that follow one which is not. */
    final NavigableSet<Long> laterSequences = new TreeSet<>();

    long committedCursor;
    CompletableFuture<?> commit = CompletableFuture.completedFuture(new Done());
  }

  private final PawlClient client;
  private final WebhookTarget target;
  private final Map<Integer, PartitionProgress> progressByPartition = new HashMap<>();

  DeliveryProgress(PawlClient client, WebhookTarget target) {
    this.client = client;
    this.target = target;
  }

  synchronized boolean isAccepted(Output output) {
    PartitionProgress progress = getProgress(output);
    return output.sequence() <= progress.cursor
        || progress.laterSequences.contains(output.sequence());
  }

  synchronized void addAccepted(Output output) {
    getProgress(output).laterSequences.add(output.sequence());
  }

  /** {@code outputs} are in the order of their reading, and all before them are accepted. */
  synchronized void advanceCursors(List<Output> outputs) {
    Set<Integer> blockedPartitions = new HashSet<>();
    for (Output output : outputs) {
      if (!isAccepted(output)) {
        blockedPartitions.add(output.partition());
      } else if (!blockedPartitions.contains(output.partition())) {
        PartitionProgress progress = getProgress(output);
        progress.cursor = Math.max(progress.cursor, output.sequence());
        progress.laterSequences.headSet(progress.cursor, /* inclusive= */ true).clear();
      }
    }
  }

  /**
   * Starts a commit in each partition that needs one and has none in progress. The next call
   * repeats one that fails.
   *
   * @return the commits in progress
   */
  synchronized List<CompletableFuture<?>> startCommits() {
    List<CompletableFuture<?>> commits = new ArrayList<>();
    progressByPartition.forEach(
        (partition, progress) -> {
          long cursor = progress.cursor;
          if (cursor <= progress.committedCursor) {
            return;
          } else if (progress.commit.isDone()) {
            // The id keeps it from a later subscription of the same name.
            CommitCursor request =
                new CommitCursor(
                    target.streamId(),
                    target.subscription().name(),
                    cursor,
                    target.subscription().id());
            progress.commit =
                client.call(partition, request).thenRun(() -> onCommitted(progress, cursor));
          }
          commits.add(progress.commit);
        });
    return commits;
  }

  private synchronized void onCommitted(PartitionProgress progress, long cursor) {
    progress.committedCursor = cursor;
  }

  private PartitionProgress getProgress(Output output) {
    return progressByPartition.computeIfAbsent(output.partition(), _ -> new PartitionProgress());
  }
}
