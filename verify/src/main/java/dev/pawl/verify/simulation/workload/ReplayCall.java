package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import java.util.function.Consumer;

/** One replay, whose pages may come from several leaders. */
public record ReplayCall(
    Environment environment,
    Client client,
    int partition,
    Consumer<Replay> onResult,
    Consumer<Failure> onFailure) {
  private static final double UNPAGED_PROBABILITY = 0.25;

  /** Gives most requests a replay id. Clients of earlier releases send none. */
  public void startReplay(ReplayInstance request) {
    long replayId =
        environment.drawBoolean(UNPAGED_PROBABILITY) ? 0 : environment.getRandom().nextLong() | 1;
    requestPages(new ReplayInstance(request.streamId(), request.module(), request.key(), replayId));
  }

  private void requestPages(ReplayInstance request) {
    client.callWithRetries(
        partition,
        request,
        replay -> {
          if (replay.isUnfinished()) {
            Invariant.REPLAY_MATCHES.require(
                request.replayId() != 0, "%s has no replay id, but got a page", request);
            requestPages(request);
          } else {
            onResult.accept(replay);
          }
        },
        onFailure);
  }
}
