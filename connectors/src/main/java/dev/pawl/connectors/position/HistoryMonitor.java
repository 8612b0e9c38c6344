package dev.pawl.connectors.position;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.HistoryEpoch;
import java.util.List;
import java.util.Optional;

/**
 * Watches Pawl's <em>history id</em>: the sum of its partitions' history epochs, which rises
 * whenever an operator's override may have lost acknowledged messages. A stream with new records
 * learns it from its marks, and this class serves the others. The source's thread calls it, and it
 * never waits for Pawl.
 */
public final class HistoryMonitor {
  private final PeriodicRequest<List<HistoryEpoch>> request;

  public HistoryMonitor(PawlClient client) {
    request = new PeriodicRequest<>(() -> client.callPartitions(new GetHistoryEpoch()));
  }

  /** Returns the history id once in each interval, unless Pawl has not answered. */
  public Optional<Long> pollHistoryId() {
    return request.pollReply().map(epochs -> epochs.stream().mapToLong(HistoryEpoch::epoch).sum());
  }
}
