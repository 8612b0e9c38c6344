package dev.pawl.engine.leader;

import dev.pawl.engine.state.Resource;
import dev.pawl.engine.state.ResourceUsage;
import dev.pawl.engine.state.StreamState;
import dev.pawl.engine.state.Streams;
import dev.pawl.engine.state.VersionCounts;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.Totals;
import dev.pawl.protocol.PartitionRequest.Usage;
import dev.pawl.protocol.Principal;
import java.util.List;

/** Reports what a partition holds for its streams. */
final class UsageRequests {
  private static final int TOTALS_BYTES = 40;

  private final LeaderContext leader;
  private final Housekeeping housekeeping;

  UsageRequests(LeaderContext leader, Housekeeping housekeeping) {
    this.leader = leader;
    this.housekeeping = housekeeping;
  }

  /** The instances of a module that was just reset do not count. No output is dropped. */
  void getUsage(Call call, int streamId) {
    Streams streams = leader.state().getStreams();
    streams.select(streamId).forEach(housekeeping::dropUndefined);
    call.replyAfterConfirmation(
        new Usage(streams.select(streamId).stream().map(this::describeUsage).toList()));
  }

  void getTotals(Call call, int tenantId) {
    call.getPrincipal().require(Principal.Role.READ, tenantId);
    List<StreamTotals> totals = leader.state().getTotals().list(id -> id == tenantId);
    call.reserveReply((long) TOTALS_BYTES * totals.size());
    call.replyAfterConfirmation(new Totals(totals));
  }

  private StreamUsage describeUsage(StreamState stream) {
    ResourceUsage usage = stream.getUsage();
    return new StreamUsage(
        stream.getId(),
        usage.get(Resource.INSTANCES),
        usage.get(Resource.STATE_BYTES),
        usage.get(Resource.TIMERS),
        usage.get(Resource.BACKLOG_BYTES) + usage.get(Resource.OUTBOX_BYTES),
        usage.get(Resource.DEAD_LETTERS),
        countInstancesLeftBehind(stream.getId()));
  }

  private long countInstancesLeftBehind(int streamId) {
    long total = 0;
    for (ActiveModule module : leader.loop().directory().get(streamId).modules()) {
      for (VersionCounts.Count count :
          leader.state().getVersionCounts().listCounts(module.getId())) {
        total +=
            module
                .getUpgradePlan()
                .countInstancesLeftBehind(
                    count.getVersion(), count.getInstanceCount(), count.getFailedCount());
      }
    }
    return total;
  }
}
