package dev.pawl.client;

import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.HistoryStart;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.Totals;
import dev.pawl.protocol.StreamDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one stream holds, and has used since its creation.
 *
 * @param stream null for the sum of a tenant's removed streams
 * @param historyStartMillis the epoch time from which the stream's history is whole in every
 *     partition; null if it is known to be whole from the start
 */
public record UsageRow(
    String tenant,
    @Nullable String stream,
    StreamUsage usage,
    StreamTotals totals,
    @Nullable Long historyStartMillis) {
  /** Lists the rows of one tenant or, if {@code tenant} is null, of all. */
  static List<UsageRow> fetchRows(Admin admin, @Nullable String tenant, List<Totals> replies) {
    Map<Integer, StreamTotals> totalsByStreamId = new HashMap<>(sumTotals(replies));
    Map<Integer, Long> startMillisByStreamId =
        replies.stream()
            .flatMap(reply -> reply.historyStarts().stream())
            .collect(
                Collectors.toMap(HistoryStart::streamId, HistoryStart::startMillis, Math::max));
    List<StreamDefinition> streams = admin.listStreams(tenant);
    Map<Integer, StreamUsage> usageByStreamId = new HashMap<>();
    if (tenant == null) {
      usageByStreamId.putAll(admin.getUsageByStreamId(PartitionRequest.ALL_STREAMS));
    } else {
      streams.forEach(stream -> usageByStreamId.putAll(admin.getUsageByStreamId(stream.id())));
    }
    List<UsageRow> rows = new ArrayList<>();
    for (StreamDefinition stream : streams) {
      int id = stream.id();
      rows.add(
          new UsageRow(
              stream.tenant(),
              stream.name(),
              usageByStreamId.getOrDefault(id, createEmptyUsage(id)),
              Objects.requireNonNullElse(
                  totalsByStreamId.remove(id), new StreamTotals(stream.tenantId(), id, 0, 0)),
              startMillisByStreamId.get(id)));
    }
    Map<Integer, StreamTotals> removedByTenantId =
        totalsByStreamId.values().stream()
            .collect(Collectors.toMap(StreamTotals::tenantId, totals -> totals, StreamTotals::add));
    for (Tenant owner : removedByTenantId.isEmpty() ? List.<Tenant>of() : admin.listTenants()) {
      StreamTotals removed = removedByTenantId.get(owner.id());
      if (removed != null) {
        rows.add(
            new UsageRow(owner.name(), null, createEmptyUsage(removed.streamId()), removed, null));
      }
    }
    return rows;
  }

  static Map<Integer, StreamTotals> sumTotals(List<Totals> replies) {
    return replies.stream()
        .flatMap(reply -> reply.streams().stream())
        .collect(Collectors.toMap(StreamTotals::streamId, totals -> totals, StreamTotals::add));
  }

  static StreamUsage createEmptyUsage(int streamId) {
    return new StreamUsage(streamId, 0, 0, 0, 0, 0, 0);
  }
}
