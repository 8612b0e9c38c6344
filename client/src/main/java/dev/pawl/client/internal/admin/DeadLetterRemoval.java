package dev.pawl.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PawlException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Resubmits or discards a list of dead letters, on the calling thread. Partitions proceed in
 * parallel, and each in the order of the list, which so is also the order of each key.
 */
public final class DeadLetterRemoval {
  private record Answer(int partition, @Nullable Failure failure) {}

  private static final Set<ErrorCode> ACCESS_ERRORS =
      Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED);

  private final ClusterClient client;
  private final int streamId;
  private final boolean isDiscarded;
  private final Map<Integer, Queue<String>> idsByPartition = new HashMap<>();
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();

  /** Throws if an id is malformed, before any has been used. */
  public DeadLetterRemoval(
      ClusterClient client, int streamId, List<String> ids, boolean isDiscarded) {
    this.client = client;
    this.streamId = streamId;
    this.isDiscarded = isDiscarded;
    int partitionCount = client.getRouting().getPartitionCount();
    for (String id : ids) {
      int partition =
          id.matches("[1-9][0-9]{0,8}-[0-9]{1,18}")
              ? Integer.parseInt(id.substring(0, id.indexOf('-')))
              : 0;
      if (partition < 1 || partition > partitionCount) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            "dead letter id '%s' must have the form PARTITION-SEQUENCE, with a partition from 1 to %d"
                .formatted(id, partitionCount));
      }
      idsByPartition.computeIfAbsent(partition, key -> new ArrayDeque<>()).add(id);
    }
  }

  public void run(BiConsumer<String, @Nullable Failure> listener) {
    idsByPartition.forEach((partition, ids) -> startRequest(partition, ids.element()));
    for (int activeCount = idsByPartition.size(); activeCount > 0; ) {
      Answer answer = takeAnswer();
      Queue<String> ids = requireNonNull(idsByPartition.get(answer.partition()));
      Failure failure = answer.failure();
      listener.accept(ids.remove(), failure);
      // Each further request would take the whole timeout, and might overtake the last one.
      if (failure != null
          && (Retries.isRetriable(failure.code()) || failure.code() == ErrorCode.OUTCOME_UNKNOWN)) {
        Failure skipped =
            Failure.of(
                ErrorCode.UNAVAILABLE,
                "not attempted, because partition " + answer.partition() + " failed");
        while (!ids.isEmpty()) {
          listener.accept(ids.remove(), skipped);
        }
      }
      while (failure != null && ACCESS_ERRORS.contains(failure.code()) && !ids.isEmpty()) {
        listener.accept(ids.remove(), failure);
      }
      if (ids.isEmpty()) {
        activeCount--;
      } else {
        startRequest(answer.partition(), ids.element());
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startRequest(int partition, String id) {
    if (!client.getStreamRouting(streamId).slices().hasPartition(partition)) {
      answers.add(
          new Answer(
              partition, Failure.of(ErrorCode.NOT_FOUND, "the stream has no dead letter " + id)));
      return;
    }
    long sequence = Long.parseLong(id.substring(id.indexOf('-') + 1));
    client
        .call(partition, new ResubmitDeadLetter(streamId, sequence, isDiscarded))
        .whenComplete(
            (done, error) ->
                answers.add(
                    new Answer(
                        partition, error == null ? null : ((PawlException) error).toFailure())));
  }

  private Answer takeAnswer() {
    try {
      return answers.take();
    } catch (InterruptedException e) {
      throw Threads.handleInterrupt();
    }
  }
}
