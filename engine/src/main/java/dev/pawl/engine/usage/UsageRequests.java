package dev.pawl.engine.usage;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.LostVersions;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.reconciler.CatalogReconciler;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.VersionCounts;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.GetTotals;
import dev.pawl.protocol.PartitionRequest.HistoryStart;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.ModuleUsage;
import dev.pawl.protocol.PartitionRequest.ModuleUsages;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.Totals;
import dev.pawl.protocol.PartitionRequest.Usage;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Reports what a partition holds for its streams. */
final class UsageRequests {
  private static final int DROPPED_TENANTS_PER_SWEEP = 8;
  private static final int TOTALS_BYTES = 40;
  private static final int MODULE_USAGE_BYTES = 256;

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final StreamDirectory directory;
  private final CatalogReconciler reconciler;
  private final StorageQuotas quotas;

  UsageRequests(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      StreamDirectory directory,
      CatalogReconciler reconciler,
      StorageQuotas quotas) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.directory = directory;
    this.reconciler = reconciler;
    this.quotas = quotas;
  }

  /** The instances of a module that was just reset do not count. No output is dropped. */
  void getUsage(Call call, int streamId) {
    Streams streams = state.getStreams();
    log.appendWholeChange(() -> streams.select(streamId).forEach(reconciler::dropUndefined));
    call.replyAfterConfirmation(
        new Usage(streams.select(streamId).stream().map(this::describeUsage).toList()));
  }

  void getTotals(Call call, GetTotals request) {
    int tenantId = request.tenantId();
    call.getPrincipal().require(Principal.Role.READ, tenantId);
    IntPredicate tenantFilter = id -> id == tenantId || tenantId == Principal.ALL_TENANTS;
    if (request.includesHistory()) {
      replica.findHistoryStarts(
          starts -> replyTotals(call, tenantFilter, listStarts(tenantFilter, starts)));
    } else {
      replyTotals(call, tenantFilter, List.of());
    }
  }

  void dropTotalsOfRemovedTenants() {
    state.getTotals().list(tenantId -> !directory.getDefinitions().hasTenant(tenantId)).stream()
        .mapToInt(StreamTotals::tenantId)
        .distinct()
        .limit(DROPPED_TENANTS_PER_SWEEP)
        .forEach(tenantId -> log.append(RecordType.DROP_TOTALS, tenantId, 0, 0, 0));
  }

  private List<HistoryStart> listStarts(IntPredicate tenantFilter, IntToLongFunction starts) {
    return state.getStreams().select(PartitionRequest.ALL_STREAMS).stream()
        .filter(stream -> tenantFilter.test(stream.getTenantId()))
        .map(stream -> new HistoryStart(stream.getId(), findStartMillis(stream, starts)))
        .filter(start -> start.startMillis() > 0)
        .toList();
  }

  private long findStartMillis(StreamState stream, IntToLongFunction starts) {
    StreamDefinition definition = directory.findDefinition(stream.getId());
    return Math.max(
        starts.applyAsLong(stream.getTenantId()),
        definition == null ? 0 : directory.getRestoreMillis(definition));
  }

  private void replyTotals(Call call, IntPredicate tenantFilter, List<HistoryStart> starts) {
    List<StreamTotals> totals = state.getTotals().list(tenantFilter);
    call.reserveReply((long) TOTALS_BYTES * (totals.size() + starts.size()));
    call.replyAfterConfirmation(new Totals(totals, starts));
  }

  void getModuleUsage(Call call, List<ModuleId> ids) {
    if (ids.size() > GetModuleUsage.MAX_COUNT) {
      throw new PawlException(
          ErrorCode.TOO_LARGE,
          "the request names %d modules, but the limit is %d"
              .formatted(ids.size(), GetModuleUsage.MAX_COUNT));
    }
    call.reserveReply((long) MODULE_USAGE_BYTES * ids.size());
    List<ModuleUsage> usages = new ArrayList<>();
    for (ModuleId id : ids) {
      ActiveStream stream = directory.find(id.streamId());
      if (stream != null && call.getPrincipal().canReach(stream.definition())) {
        ActiveModule module = stream.findModule(id.moduleId());
        if (module != null) {
          usages.add(describeModule(stream, module));
        }
      }
    }
    call.replyAfterConfirmation(new ModuleUsages(usages));
  }

  private ModuleUsage describeModule(ActiveStream stream, ActiveModule module) {
    return new ModuleUsage(
        module.getId(),
        state.getVersionCounts().listCounts(module.getId()).stream()
            .map(count -> describeVersion(module, count))
            .toList(),
        state.getRolloutTotals().getCounts(module.getId()),
        quotas.areDeadLettersExcessive(stream.tenant(), module));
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
        countInstancesLeftBehind(stream.getId()),
        usage.get(Resource.DEAD_LETTER_BYTES));
  }

  private long countInstancesLeftBehind(int streamId) {
    long total = 0;
    for (ActiveModule module : directory.get(streamId).modules()) {
      for (VersionCounts.Count count : state.getVersionCounts().listCounts(module.getId())) {
        total += describeVersion(module, count).leftBehindCount();
      }
    }
    return total;
  }

  private VersionUsage describeVersion(ActiveModule module, VersionCounts.Count count) {
    int version =
        LostVersions.resolveVersion(
            state, module.getDefinition(), count.getVersion(), module.getCurrentVersion());
    int layout = LostVersions.findLayout(state, module.getDefinition(), version);
    return new VersionUsage(
        count.getVersion(),
        count.getInstanceCount(),
        layout,
        module
            .getUpgradePlan()
            .countInstancesLeftBehind(
                version, layout, count.getInstanceCount(), count.getFailedCount()));
  }
}
