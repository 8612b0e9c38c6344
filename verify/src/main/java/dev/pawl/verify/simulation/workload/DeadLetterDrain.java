package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.Topology.StreamLayout;
import java.util.List;

/**
 * Moves dead letters from the cluster into the history, as a tenant must once they fill its quota.
 * So each still counts as its message's one application.
 */
public final class DeadLetterDrain {
  private static final long POLL_INTERVAL_MILLIS = 500;

  private final Workload workload;
  private final Client client;
  private int activeShardCount;
  private boolean isStopped;

  public DeadLetterDrain(Workload workload) {
    this.workload = workload;
    this.client = workload.createClient();
  }

  public void start() {
    for (StreamLayout stream : workload.topology.streams()) {
      for (int partition : workload.topology.getPartitions(stream.id())) {
        activeShardCount++;
        pollShard(stream.id(), partition);
      }
    }
  }

  public void stop() {
    isStopped = true;
  }

  public boolean isFinished() {
    return activeShardCount == 0;
  }

  private void pollShard(int streamId, int partition) {
    client.callUntilSuccess(
        partition,
        new ListDeadLetters(streamId, 0),
        page -> {
          if (!page.deadLetters().isEmpty()) {
            discardAll(streamId, page.deadLetters());
          } else if (isStopped) {
            activeShardCount--;
          } else {
            client.scheduleWithin(POLL_INTERVAL_MILLIS, () -> pollShard(streamId, partition));
          }
        });
  }

  private void discardAll(int streamId, List<DeadLetter> letters) {
    DeadLetter letter = letters.getFirst();
    Runnable pollAgain = () -> pollShard(streamId, letter.partition());
    ResubmitDeadLetter request = new ResubmitDeadLetter(streamId, letter.sequence(), true);
    client.call(
        letter.partition(),
        request,
        _ -> {
          workload.history.deadLetters.add(letter);
          if (letters.size() > 1) {
            discardAll(streamId, letters.subList(1, letters.size()));
          } else {
            pollAgain.run();
          }
        },
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.NOT_FOUND);
          if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
            workload.history.recordRemoval(letter, /* isDiscarded= */ true);
          }
          pollAgain.run();
        });
  }
}
