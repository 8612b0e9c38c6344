package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import java.util.concurrent.ThreadLocalRandom;

/** Executes the recorded history of an instance again. */
public record HistoryAdmin(ClusterClient client, NameResolver names) {
  public Replay replayInstance(String tenant, String stream, String module, String key) {
    int streamId = names.findStreamId(tenant, stream);
    var request =
        new ReplayInstance(streamId, module, key, ThreadLocalRandom.current().nextLong() | 1);
    Replay replay;
    do {
      replay = client.callAndWait(names.getPartition(streamId, key), request);
    } while (replay.isUnfinished());
    return replay;
  }
}
