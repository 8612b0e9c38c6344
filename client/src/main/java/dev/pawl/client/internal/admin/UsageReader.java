package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.GetTotals;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.Principal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sums what the partitions hold and have used. */
public record UsageReader(ClusterClient client, NameResolver names) {
  /** Returns each partition's reply. */
  public List<PartitionRequest.Totals> fetchTotals(
      @Nullable String tenant, boolean includesHistory) {
    int tenantId = tenant == null ? Principal.ALL_TENANTS : names.getTenant(tenant).id();
    List<Integer> partitions =
        tenant == null
            ? client.listPartitions(PartitionRequest.ALL_STREAMS)
            : client.findTenantPartitions(tenant).withTotals();
    return Futures.await(
        Futures.collectResults(
            client.startCalls(partitions, new GetTotals(tenantId, includesHistory))));
  }

  public Map<Integer, StreamUsage> getUsageByStreamId(int streamId) {
    return Futures.await(client.callPartitions(streamId, new GetUsage(streamId))).stream()
        .flatMap(reply -> reply.streams().stream())
        .collect(Collectors.toMap(StreamUsage::streamId, usage -> usage, UsageReader::addUsage));
  }

  private static StreamUsage addUsage(StreamUsage left, StreamUsage right) {
    return new StreamUsage(
        left.streamId(),
        left.instanceCount() + right.instanceCount(),
        left.stateBytes() + right.stateBytes(),
        left.timerCount() + right.timerCount(),
        left.backlogBytes() + right.backlogBytes(),
        left.deadLetterCount() + right.deadLetterCount(),
        left.failedUpgradeCount() + right.failedUpgradeCount(),
        left.deadLetterBytes() + right.deadLetterBytes());
  }
}
