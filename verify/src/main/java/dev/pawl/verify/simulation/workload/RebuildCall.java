package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.driver.Client;
import java.util.function.Consumer;

/** Requests the pages of one partition's rebuild, as the client library does. */
public record RebuildCall(
    Cluster cluster, Client client, int partition, Consumer<Rebuilt> onRebuilt, Runnable onEnd) {
  /** Requests this page and all later ones. A failure abandons the rebuild. */
  public void requestPages(RebuildInstances request) {
    client.callWithRetries(
        partition,
        request,
        page -> {
          for (RebuildResult result : page.results()) {
            switch (result) {
              case Rebuilt rebuilt -> onRebuilt.accept(rebuilt);
              case NotRebuilt refusal -> checkFailure(request, refusal.failure());
            }
          }
          if (page.nextPageToken().length == 0) {
            onEnd.run();
          } else {
            requestPages(request.withPageToken(page.nextPageToken()));
          }
        },
        failure -> {
          checkFailure(request, failure);
          onEnd.run();
        });
  }

  private void checkFailure(RebuildInstances request, Failure failure) {
    // A past state may have a layout on which the current version's on_upgrade traps.
    boolean isFailedConversion =
        request.sinceMillis() != 0
            && failure.code() == ErrorCode.CALLBACK_TRAPPED
            && failure.message().contains("instance's upgrade");
    if (failure.code() != ErrorCode.GENERATION_MISMATCH && !isFailedConversion) {
      InstanceReader.isFinalReplayFailure(cluster, request, failure);
    }
  }
}
