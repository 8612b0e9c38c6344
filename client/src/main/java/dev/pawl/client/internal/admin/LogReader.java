package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.ReadLogs;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads the guest log lines of a stream. */
public record LogReader(ClusterClient client, NameResolver names) {
  private static final int MAX_LOG_CALL_COUNT = 16;

  public List<LogLine> readLogs(String tenant, String stream) {
    int streamId = names.findStreamId(tenant, stream);
    return Futures.await(client.callPartitions(streamId, new ReadLogs(streamId))).stream()
        .flatMap(reply -> reply.lines().stream())
        .sorted(Comparator.comparingLong(LogLine::timeMillis))
        .toList();
  }

  public void forEachLogLine(String tenant, String stream, Consumer<LogLine> action) {
    ReadLogs request = new ReadLogs(names.findStreamId(tenant, stream));
    List<Integer> partitions = client.listPartitions(request.streamId());
    for (int start = 0; start < partitions.size(); start += MAX_LOG_CALL_COUNT) {
      client
          .startCalls(
              partitions.subList(start, Math.min(start + MAX_LOG_CALL_COUNT, partitions.size())),
              request)
          .forEach(reply -> Futures.await(reply).lines().forEach(action));
    }
  }
}
