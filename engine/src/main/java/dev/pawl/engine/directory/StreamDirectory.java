package dev.pawl.engine.directory;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One event loop's cache of the catalog's {@link Definitions}. */
public final class StreamDirectory {
  private record StreamName(int tenantId, String name) {}

  private static final Failure NO_CATALOG =
      Failure.of(ErrorCode.UNAVAILABLE, "this node's copy of the catalog is behind; retry");

  private final ModuleProvider provider;
  private final EngineMetrics metrics;
  private final Scheduler scheduler;
  private final Int2ObjectHashMap<ActiveStream> streamsById = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Tenant> tenantsById = new Int2ObjectHashMap<>();
  private final Map<StreamName, StreamDefinition> streamsByName = new HashMap<>();
  private final ForwardGraph forwardGraph = new ForwardGraph();
  private @Nullable Definitions definitions;
  private long revision = -1;

  /** The recent restores and the one before them, by the id of each one's last stream. */
  private final TreeMap<Integer, Long> restoreEpochsByStreamId = new TreeMap<>();

  private long warmHostingChangeCount = -1;
  private long evictionCount;

  public StreamDirectory(ModuleProvider provider, EngineMetrics metrics, Scheduler scheduler) {
    this.provider = provider;
    this.metrics = metrics;
    this.scheduler = scheduler;
  }

  public void setDefinitions(Definitions definitions) {
    Definitions previous = this.definitions;
    this.definitions = definitions;
    if (definitions.getRevision() == revision) {
      return;
    }
    revision = definitions.getRevision();
    recordRestore(definitions.getFinishedStreamId(), definitions.getRestoreEpoch());
    streamsByName.clear();
    metrics.getRollouts().dropOutdated(definitions);
    Definitions.Changes changes = definitions.findChangesSince(previous);
    if (changes == null || changes.hasRemoval()) {
      forwardGraph.dropRemovedStreams(definitions);
    }
    // A throttled tenant runs nothing that would look its quotas up.
    if (changes == null) {
      streamsById.clear();
      tenantsById.values().forEach(this::updateQuotas);
    } else {
      Set<Integer> tenantIds = new TreeSet<>(changes.tenantIds());
      for (int streamId : changes.streamIds()) {
        streamsById.remove(streamId);
        // A tenant's shares follow the partitions of its streams.
        Stream.of(definitions, requireNonNull(previous))
            .flatMap(either -> Stream.ofNullable(either.findStream(streamId)))
            .forEach(stream -> tenantIds.add(stream.tenantId()));
      }
      for (int tenantId : tenantIds) {
        Tenant tenant = tenantsById.get(tenantId);
        if (tenant != null) {
          updateQuotas(tenant);
        }
      }
    }
  }

  /** Lets the collector free the modules that the provider has evicted. */
  public void dropEvictedModules() {
    long providerCount = provider.getEvictionCount();
    if (evictionCount != providerCount) {
      evictionCount = providerCount;
      streamsById.clear();
    }
  }

  private void recordRestore(int finishedStreamId, long epoch) {
    restoreEpochsByStreamId.put(finishedStreamId, epoch);
    long minEpoch = epoch - HoldTimers.MAX_HOLD_MILLIS / 1_000 - 1;
    long outdatedCount =
        restoreEpochsByStreamId.values().stream().filter(it -> it < minEpoch).count();
    for (; outdatedCount > 1; outdatedCount--) {
      restoreEpochsByStreamId.pollFirstEntry();
    }
  }

  /** Returns the epoch of the stream's restore or, if this node has missed that, of a later one. */
  public @Nullable Long findRestoreEpoch(ActiveStream stream) {
    return findRestoreEpoch(stream.definition());
  }

  /** Returns a time after the end of the stream's restore, or 0 if it was not restored. */
  public long getRestoreMillis(StreamDefinition stream) {
    Long epoch = findRestoreEpoch(stream);
    return epoch == null ? 0 : (epoch + 1) * 1_000;
  }

  private @Nullable Long findRestoreEpoch(StreamDefinition stream) {
    var restore = stream.isRestored() ? restoreEpochsByStreamId.ceilingEntry(stream.id()) : null;
    return restore == null ? null : restore.getValue();
  }

  /** Returns the revision of the definitions, or -1 before the first. */
  public long getRevision() {
    return revision;
  }

  /**
   * Returns whether the modules of {@code minRevision}, or of a later one, have been loaded. It
   * then stays true until the node hosts other streams, so that frequent deploys do not keep
   * replicas from becoming warm.
   */
  public boolean pollWarm(long minRevision) {
    long changeCount = provider.getHostingChangeCount();
    if (warmHostingChangeCount != changeCount && revision >= minRevision && !provider.isLoading()) {
      warmHostingChangeCount = changeCount;
    }
    return warmHostingChangeCount == changeCount;
  }

  /** Returns whether the catalog has removed a stream or module that {@code state} still holds. */
  public boolean hasRemovedAnyOf(PartitionState state) {
    if (definitions == null || revision < state.getRevision()) {
      return false;
    }
    return state.getStreams().list().stream()
        .anyMatch(
            held ->
                getDefinitions().findStream(held.getId()) == null
                    || !held.getModuleIds().stream()
                        .allMatch(id -> isModuleDefined(held.getId(), id)));
  }

  /** The owner of a stream's sequence rows counts as one of its modules. */
  public boolean isModuleDefined(int streamId, int moduleId) {
    StreamDefinition stream = getDefinitions().findStream(streamId);
    return stream != null
        && (Streams.isSequenceOwnerId(moduleId)
            || stream.modules().stream().anyMatch(module -> module.id() == moduleId));
  }

  public @Nullable StreamDefinition findDefinition(int streamId) {
    return definitions == null ? null : definitions.findStream(streamId);
  }

  public CandidateModules getCandidates() {
    return provider.getCandidates();
  }

  public ForwardGraph getForwardGraph() {
    return forwardGraph;
  }

  public Definitions getDefinitions() {
    if (definitions == null) {
      throw NO_CATALOG.toException();
    }
    return definitions;
  }

  public @Nullable ActiveStream find(int streamId) {
    ActiveStream stream = streamsById.get(streamId);
    if (stream != null || definitions == null) {
      return stream;
    }
    StreamDefinition definition = definitions.findStream(streamId);
    if (definition == null) {
      return null;
    }
    Tenant tenant =
        tenantsById.computeIfAbsent(
            definition.tenantId(),
            (int id) -> new Tenant(id, metrics.getOrCreateTenant(id), scheduler.getNowNanos()));
    updateQuotas(tenant);
    ActiveModule[] modules =
        definition.modules().stream()
            .map(module -> new ActiveModule(provider, module))
            .toArray(ActiveModule[]::new);
    boolean hasRollout =
        Arrays.stream(modules).anyMatch(module -> module.findCountedRollout() != null);
    stream =
        new ActiveStream(
            streamId,
            definition.isHeld()
                || definition.isHeldAfterLoss()
                || definitions.isRestoring(streamId),
            hasRollout,
            tenant,
            modules,
            definitions.getPartitioner().getSlices(definition),
            definition);
    streamsById.put(streamId, stream);
    return stream;
  }

  /** Finds a stream of the same tenant as {@code sibling}. */
  public @Nullable StreamDefinition findByName(ActiveStream sibling, String name) {
    StreamName key = new StreamName(sibling.tenant().getId(), name);
    StreamDefinition stream = streamsByName.get(key);
    if (stream == null) {
      stream = getDefinitions().findStream(sibling.definition().tenant(), name);
      if (stream != null) {
        streamsByName.put(key, stream);
      }
    }
    return stream;
  }

  private void updateQuotas(Tenant tenant) {
    tenant.setQuotas(getDefinitions().getQuotas(tenant.getId()), scheduler.getNowNanos());
    tenant.setPartitionCount(getDefinitions().countTenantPartitions(tenant.getId()));
  }

  /** Returns a stream, or throws the error of {@link #explainMissing}. */
  public ActiveStream get(int streamId) {
    ActiveStream stream = find(streamId);
    if (stream == null) {
      throw explainMissing(streamId).toException();
    }
    return stream;
  }

  /** Returns a stream after checking access. Another tenant's stream looks like a missing one. */
  public ActiveStream authorize(int streamId, Principal principal) {
    ActiveStream stream = get(streamId);
    if (!principal.canReach(stream.definition())) {
      throw explainMissing(streamId).toException();
    } else if (getDefinitions().isRestoring(streamId)) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "stream " + streamId + " is being restored");
    }
    return stream;
  }

  /** Returns the partition of a key. */
  public int getPartition(ActiveStream stream, Slice key) {
    Partitioner partitioner = getDefinitions().getPartitioner();
    return stream
        .slices()
        .getPartition(
            partitioner.computeKeyHash(
                stream.id(), key.getArray(), key.getOffset(), key.getLength()));
  }

  /** Returns the refusal of a key or a request that belongs to another partition. */
  public Failure describeMoved(ActiveStream stream, int partitionId) {
    String message =
        "partition %d does not have the requested keys of stream %d"
            .formatted(partitionId, stream.id());
    return getDefinitions().isEnabled(ClusterFeature.SLICES)
        ? Failure.ofMoved(stream.id(), message)
        : Failure.of(ErrorCode.INVALID_ARGUMENT, message);
  }

  public Failure explainMissing(int streamId) {
    if (definitions == null || streamId > definitions.getLastStreamId()) {
      return NO_CATALOG;
    }
    return Failure.of(ErrorCode.NOT_FOUND, "there is no stream with id " + streamId);
  }

  /** Throws {@link ErrorCode#UNAVAILABLE} unless the definitions have at least this revision. */
  public void requireRevision(long requiredRevision) {
    if (revision < requiredRevision) {
      throw NO_CATALOG.toException();
    }
  }
}
