package dev.pawl.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.backup.OutputIdFilter.EarlierOutputs;
import dev.pawl.backup.repository.Manifest;
import dev.pawl.backup.repository.StoredObject;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.ClusterSettings;
import dev.pawl.protocol.CatalogRequest.DiscardRestore;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.ModuleIds;
import dev.pawl.protocol.CatalogRequest.RestoreBindings;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.RestoreTenants;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.values.ConnectorBinding.StreamBinding;
import dev.pawl.protocol.values.ConnectorBinding.UsedName;
import dev.pawl.protocol.values.ConnectorBinding.WebhookBinding;
import dev.pawl.protocol.values.SliceMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates the tenants of a backup, with their tokens, streams and modules, and releases them. */
final class CatalogRestore {
  private static final int MAX_REQUEST_BYTES = 2 << 20;
  private static final int MAX_OBJECTS_PER_REQUEST = 128;
  private static final int MAX_TENANTS_PER_REQUEST = 2_048;

  /** The errors that another run of the same command would get too. */
  private static final Set<ErrorCode> REFUSALS =
      Set.of(ErrorCode.QUOTA_EXCEEDED, ErrorCode.PERMISSION_DENIED, ErrorCode.ALREADY_EXISTS);

  /** The catalog's leader loads a request's new modules before it answers, so each has few. */
  private static final int NEW_CODE_COST_BYTES = MAX_REQUEST_BYTES / 8;

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /** The ids between two streams of an origin are reserved too, unless there are more. */
  private static final int MAX_ID_GAP = 4096;

  private final ClusterAccess cluster;
  private final BackupContext context;
  private final Manifest manifest;
  private final CatalogBackup catalog;
  private final List<SavedTenant> tenants;
  private final Set<String> tenantNames;
  private final IdMapping ids = new IdMapping(new HashMap<>(), new HashMap<>(), new HashMap<>());
  private int firstTenantId;
  private final int partitionCount;

  /** The slices of the restored streams, by their ids in the backup. */
  private final Map<Integer, SliceMap> slicesByStreamId = new HashMap<>();

  private Quotas clusterDefaults = Quotas.DEFAULT;

  /** Whether to restore default quotas, and cluster-wide subscriptions and tokens. */
  private boolean includesSettings;

  private @Nullable CatalogBackup targetCatalog;

  /** See {@link RestoreObjects#savedTenantIds}. */
  private boolean mayLackRevocations;

  private boolean lacksClusterSubscription;
  private boolean isFirstRestore;
  private boolean canDiscard;
  private boolean isRefused;

  CatalogRestore(
      ClusterAccess cluster, BackupContext context, Manifest manifest, List<SavedTenant> tenants) {
    this.cluster = cluster;
    this.context = context;
    this.manifest = manifest;
    this.tenants = tenants;
    catalog = manifest.catalog();
    partitionCount = cluster.getPartitionCount();
    tenantNames = tenants.stream().map(SavedTenant::name).collect(Collectors.toSet());
  }

  /**
   * Decides which settings and tokens to restore, and discards an unfinished restore. It completes
   * {@code ledger}, to which the cluster can add nothing once it lacks the tenants.
   */
  TokenRestore prepareCluster(RestoreOptions options, RestoreLedger ledger, BackupScan scan) {
    CatalogBackup current = cluster.callCatalog(new ExportCatalog());
    int requiredVersion = computeRequiredVersion();
    // A node that supports at most version 2 reports 0.
    if (Math.max(current.clusterVersion(), ClusterFeature.FIRST_VERSION) < requiredVersion) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "the backup needs cluster version %d; upgrade every node, and check max-cluster-version"
              .formatted(requiredVersion));
    }
    // The catalog checks this too, but only after a running restore has been discarded below.
    for (SavedTenant tenant : current.tenants()) {
      if (tenantNames.contains(tenant.name())) {
        throw new PawlException(
            ErrorCode.ALREADY_EXISTS,
            "tenant %s exists; a restore needs a cluster that lacks its tenants"
                .formatted(tenant.name()));
      }
    }
    targetCatalog = current;
    mayLackRevocations =
        current.isOfSameCluster(catalog)
            && catalog.clusterVersion() < ClusterFeature.REMEMBERED_REVOCATIONS.getVersion();
    includesSettings = options.tenant() == null && current.tenants().isEmpty();
    // Otherwise the restore's last step would rewrite every tenant, in one transaction.
    clusterDefaults =
        includesSettings && isEnabled(ClusterFeature.COMPLETE_RESTORES)
            ? catalog.defaultQuotas()
            : current.defaultQuotas();
    if (current.clusterVersion() < ClusterFeature.AUDIT_LOG.getVersion()
        && listTokens().stream().anyMatch(saved -> saved.token().stream() != null)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "the backup's tokens for one stream need cluster version %d; run 'pawl cluster upgrade'"
              .formatted(ClusterFeature.AUDIT_LOG.getVersion()));
    }
    if (current.clusterVersion() < ClusterFeature.WEBHOOKS.getVersion()
        && listBindings(listStreams()).stream().anyMatch(WebhookBinding.class::isInstance)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "the backup's webhooks need cluster version %d; run 'pawl cluster upgrade'"
              .formatted(ClusterFeature.WEBHOOKS.getVersion()));
    }
    lacksClusterSubscription =
        !includesSettings
            && !catalog.clusterSubscriptions().isEmpty()
            && current.clusterSubscriptions().isEmpty();
    ledger.addCurrentCopy(current, cluster.readLedger(current));
    TokenRestore tokens = new TokenRestore(listTokens(), current, ledger, options);
    if (ledger.isErasureInDoubt() && !options.acceptsIncompleteLedger()) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          "the tenants have erased keys, and any that they erased after %s, where the ledger ends, would return; restore with --accept-incomplete-ledger, and then repeat those erasures. Tokens are then suspended until 'pawl token resume', unless you add --resume-tokens"
              .formatted(Instant.ofEpochMilli(ledger.getEndMillis())));
    }
    tokens.requireSafeSuspension(
        listStreams().stream()
            .filter(stream -> scan.hasTimers(stream.id()))
            .map(StreamDefinition::tenant)
            .collect(Collectors.toSet()));
    // A cluster that would ignore the settings refuses this request.
    canDiscard =
        includesSettings || current.clusterVersion() >= ClusterFeature.ATOMIC_RESTORE.getVersion();
    discardRestore();
    return tokens;
  }

  /**
   * A node below version 4 checks neither modules nor items. It would accept those of a later
   * version, and then misread them or exit. Later nodes refuse what they cannot store.
   */
  private int computeRequiredVersion() {
    int itemVersion = ClusterFeature.SEQUENCE_EPOCHS.getVersion();
    return listStreams().stream()
        .mapToInt(StreamDefinition::getRequiredClusterVersion)
        .reduce(
            catalog.clusterVersion() >= itemVersion ? itemVersion : ClusterFeature.FIRST_VERSION,
            Math::max);
  }

  /** Returns whether the restoring cluster has {@code feature}. */
  boolean isEnabled(ClusterFeature feature) {
    return requireNonNull(targetCatalog).clusterVersion() >= feature.getVersion();
  }

  /** Every earlier stream id counts, even that of a removed stream. */
  EarlierOutputs classifyEarlierOutputs(List<StreamOrigin> newOrigins) {
    CatalogBackup current = requireNonNull(targetCatalog);
    if (current.clusterVersion() < ClusterFeature.RESTORED_OUTPUT_IDS.getVersion()) {
      return EarlierOutputs.ANY;
    }
    int earlierIdCount =
        newOrigins.stream().mapToInt(StreamOrigin::firstStreamId).min().orElse(1) - 1;
    int restoredIdCount =
        current.partitioner().origins().stream()
            .filter(origin -> origin.hashKey0() == catalog.partitioner().hashKey0())
            .mapToInt(origin -> origin.lastStreamId() - origin.firstStreamId() + 1)
            .sum();
    if (current.isOfSameCluster(catalog) || restoredIdCount == earlierIdCount) {
      return EarlierOutputs.OF_SAME_CLUSTER;
    }
    return isFirstRestore ? EarlierOutputs.OWN : EarlierOutputs.ANY;
  }

  private void discardRestore() {
    boolean hasMore = canDiscard;
    while (hasMore) {
      hasMore = cluster.callCatalog(new DiscardRestore()).hasMore();
    }
  }

  /** Keeps the cluster from discarding this restore, until the returned action is run. */
  Runnable startRenewals() {
    RestoreObjects renewal = new RestoreObjects(firstTenantId, List.of(), List.of(), List.of());
    return cluster.repeatTask(
        RENEWAL_INTERVAL,
        () -> {
          var _ = cluster.call(Routing.CATALOG_GROUP, renewal);
        });
  }

  private List<StreamDefinition> listStreams() {
    return catalog.streams().stream()
        .filter(stream -> tenantNames.contains(stream.tenant()))
        .toList();
  }

  private List<SavedToken> listTokens() {
    return catalog.tokens().stream()
        .filter(
            saved ->
                saved.token().tenant() == null
                    ? includesSettings
                    : tenantNames.contains(saved.token().tenant()))
        .toList();
  }

  void createObjects(BackupScan scan, TokenRestore tokens) {
    context.progress().startPhase("restoring modules", 0);
    splitList(
            tokens.listTokens(/* isClusterWide= */ false),
            token -> RecordCodec.encode(SavedToken.class, token).length)
        .forEach(part -> restoreObjects(List.of(), List.of(), part));
    List<StreamDefinition> streams = listStreams();
    restoreBinaries(streams);
    restoreStreams(streams, scan);
    restoreBindings(streams);
  }

  /** Returns the translator of the items of the streams that {@link #createObjects} has created. */
  ItemTranslator createTranslator(
      BackupScan scan, List<StreamOrigin> origins, OutputIdFilter outputIds) {
    // Every id of the restore has an origin, so the cluster's own hash key is never used.
    Partitioner partitioner = new Partitioner(0, 0, partitionCount, origins);
    Map<Integer, ItemTranslator.Placement> placements = new HashMap<>();
    for (StreamDefinition stream : listStreams()) {
      placements.put(
          stream.id(),
          new ItemTranslator.Placement(
              catalog.partitioner().getSlices(stream),
              new StreamRouting(
                  partitioner,
                  requireNonNull(ids.streamIds().get(stream.id())),
                  requireNonNull(slicesByStreamId.get(stream.id())))));
    }
    return new ItemTranslator(scan, ids, placements, listPartitions(), outputIds);
  }

  /** Returns the partitions of the restored streams, or one for the totals if there is none. */
  private List<Integer> listPartitions() {
    BitSet partitions = new BitSet();
    slicesByStreamId.values().forEach(slices -> partitions.or(slices.toPartitionSet()));
    return partitions.isEmpty() ? List.of(1) : partitions.stream().boxed().toList();
  }

  /**
   * A stream keeps the count of its slices, unless it was in every partition, or no longer fits.
   */
  private int planSliceCount(StreamDefinition stream) {
    SliceMap stored = stream.storedSlices();
    return stored == null
            || stored.countSlices() == manifest.indexes().size()
            || requireNonNull(targetCatalog).clusterVersion() < ClusterFeature.SLICES.getVersion()
        ? partitionCount
        : Math.min(stored.countSlices(), partitionCount);
  }

  /** Returns the counts of equal ranges under which a stream's marks become filters. */
  private List<Integer> listFilterCounts(StreamDefinition stream) {
    int sliceCount = planSliceCount(stream);
    return catalog.partitioner().getSlices(stream).runs().stream()
        .map(SliceMap.Run::rangeCount)
        .filter(rangeCount -> rangeCount != sliceCount)
        .toList();
  }

  boolean hasPipeline(BackupScan scan) {
    return scan.listPipelines().stream()
        .anyMatch(pipeline -> slicesByStreamId.containsKey(pipeline.sendingStreamId()));
  }

  /** Returns whether the cluster has refused this restore, and discarded all that it created. */
  boolean isRefused() {
    return isRefused;
  }

  void releaseTenants(TokenRestore tokens) {
    ClusterSettings settings =
        new ClusterSettings(
            catalog.defaultQuotas(),
            catalog.clusterSubscriptions(),
            tokens.listTokens(/* isClusterWide= */ true));
    callOrDiscard(new FinishRestore(firstTenantId, includesSettings ? settings : null));
  }

  /** Reserves ids, creates the first tenants, and returns the origins of the streams. */
  List<StreamOrigin> beginRestore(BackupScan scan) {
    List<Integer> streamIds =
        scan.listStreamIds(tenants.stream().map(SavedTenant::id).collect(Collectors.toSet()));
    List<StreamOrigin> origins = planOrigins(streamIds);
    int firstCount = countFirstTenants();
    RestoreIds reserved;
    try {
      reserved =
          cluster.callCatalog(
              new BeginRestore(
                  tenants.subList(0, firstCount).stream().map(this::applyClusterDefaults).toList(),
                  origins,
                  /* sendsRenewals= */ true,
                  manifest.unusedEpoch(),
                  tenants.size() - firstCount));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.TOO_LARGE || isEnabled(ClusterFeature.COMPLETE_RESTORES)) {
        throw e;
      }
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "a restore of %d tenants needs cluster version %d; upgrade every node, and run 'pawl cluster upgrade'"
              .formatted(firstCount, ClusterFeature.COMPLETE_RESTORES.getVersion()));
    }
    firstTenantId = reserved.firstTenantId();
    isFirstRestore = reserved.isFirstRestore();
    tenants.forEach(
        tenant -> ids.tenantIds().put(tenant.id(), firstTenantId + ids.tenantIds().size()));
    List<StreamOrigin> movedOrigins = new ArrayList<>();
    int distance = 0;
    for (int streamId : streamIds) {
      int index = movedOrigins.size();
      if (index < origins.size() && streamId == origins.get(index).firstStreamId()) {
        distance = reserved.firstStreamIds().get(index) - streamId;
        movedOrigins.add(origins.get(index).moveIds(distance));
      }
      ids.streamIds().put(streamId, streamId + distance);
    }
    return movedOrigins;
  }

  private int countFirstTenants() {
    return isEnabled(ClusterFeature.COMPLETE_RESTORES)
        ? Math.min(tenants.size(), MAX_TENANTS_PER_REQUEST)
        : tenants.size();
  }

  /** Creates the tenants that {@link #beginRestore} has left. Nothing else can use any yet. */
  void createLaterTenants() {
    for (int start = countFirstTenants();
        start < tenants.size();
        start += MAX_TENANTS_PER_REQUEST) {
      List<SavedTenant> part =
          tenants.subList(start, Math.min(start + MAX_TENANTS_PER_REQUEST, tenants.size()));
      callOrDiscard(
          new RestoreTenants(
              firstTenantId, start, part.stream().map(this::applyClusterDefaults).toList()));
    }
  }

  /** Groups ascending stream ids into ranges that share a hash function. */
  private List<StreamOrigin> planOrigins(List<Integer> streamIds) {
    Partitioner source = catalog.partitioner();
    StreamOrigin unrestored =
        new StreamOrigin(0, 0, 0, source.hashKey0(), source.hashKey1(), List.of());
    List<StreamOrigin> origins = new ArrayList<>();
    StreamOrigin lastBase = null;
    Map<Integer, List<Integer>> filterCountsByStreamId =
        listStreams().stream()
            .collect(Collectors.toMap(StreamDefinition::id, this::listFilterCounts));
    for (int streamId : streamIds) {
      StreamOrigin base = requireNonNullElse(source.findOrigin(streamId), unrestored);
      boolean extendsLast =
          base.equals(lastBase) && streamId - origins.getLast().lastStreamId() <= MAX_ID_GAP;
      StreamOrigin extended = extendsLast ? origins.removeLast() : base;
      int firstStreamId = extendsLast ? extended.firstStreamId() : streamId;
      Set<Integer> partitionCounts = new LinkedHashSet<>(extended.earlierPartitionCounts());
      partitionCounts.addAll(filterCountsByStreamId.getOrDefault(streamId, List.of()));
      origins.add(
          new StreamOrigin(
              firstStreamId,
              streamId,
              base.idOffset(),
              base.hashKey0(),
              base.hashKey1(),
              List.copyOf(partitionCounts)));
      lastBase = base;
    }
    return origins;
  }

  /** A quota that followed the backup's default follows this cluster's. */
  private SavedTenant applyClusterDefaults(SavedTenant tenant) {
    List<Quotas.Kind> pinnedKinds =
        tenant.quotas().listPinnedKinds(tenant.pinnedKinds(), catalog.defaultQuotas());
    return new SavedTenant(
        tenant.id(),
        tenant.name(),
        tenant.quotas().withDefaults(clusterDefaults, pinnedKinds),
        pinnedKinds);
  }

  private void restoreBinaries(List<StreamDefinition> streams) {
    Set<String> hashes =
        streams.stream()
            .flatMap(stream -> stream.listBinaryHashes().stream())
            .collect(Collectors.toSet());
    List<StoredObject> binaries =
        manifest.binaries().stream().filter(binary -> hashes.contains(binary.sha256())).toList();
    for (List<StoredObject> part : splitList(binaries, StoredObject::sizeBytes)) {
      restoreObjects(
          context.workers().mapAll(part, context.repository()::readObject), List.of(), List.of());
      part.forEach(binary -> context.progress().addBytes(binary.sizeBytes()));
    }
  }

  private void restoreStreams(List<StreamDefinition> streams, BackupScan scan) {
    Set<String> seenHashes = new HashSet<>();
    ToIntFunction<StreamDefinition> measureCost =
        stream ->
            RecordCodec.encode(StreamDefinition.class, stream).length
                + (seenHashes.addAll(stream.listBinaryHashes()) ? NEW_CODE_COST_BYTES : 0);
    for (List<StreamDefinition> part : splitList(streams, measureCost)) {
      List<StreamDefinition> moved = part.stream().map(stream -> moveStream(stream, scan)).toList();
      ModuleIds restored = restoreObjects(List.of(), moved, List.of());
      for (int index = 0; index < part.size(); index++) {
        slicesByStreamId.put(
            part.get(index).id(),
            restored.slices().isEmpty()
                ? SliceMap.ofAllPartitions(partitionCount)
                : restored.slices().get(index));
      }
      Iterator<Integer> moduleIds = restored.ids().iterator();
      part.forEach(
          stream ->
              stream
                  .modules()
                  .forEach(module -> ids.moduleIds().put(module.id(), moduleIds.next())));
    }
  }

  private void restoreBindings(List<StreamDefinition> streams) {
    List<ConnectorBinding> moved =
        listBindings(streams).stream()
            .map(
                binding ->
                    binding instanceof StreamBinding bound
                        ? bound.moveToStream(
                            ids.streamIds().getOrDefault(bound.streamId(), bound.streamId()))
                        : binding)
            .toList();
    splitList(moved, binding -> RecordCodec.encode(ConnectorBinding.class, binding).length)
        .forEach(part -> cluster.callCatalog(new RestoreBindings(firstTenantId, part)));
  }

  /** The names of removed tenants, and the sinks of all tenants, count as settings. */
  private List<ConnectorBinding> listBindings(List<StreamDefinition> streams) {
    Set<Integer> streamIds = streams.stream().map(StreamDefinition::id).collect(Collectors.toSet());
    Set<Long> tenantHashes =
        tenantNames.stream().map(ConnectorBinding::hashName).collect(Collectors.toSet());
    return catalog.connectorBindings().stream()
        .filter(
            binding ->
                switch (binding) {
                  case UsedName name ->
                      includesSettings
                          || name.equals(UsedName.ANY)
                          || tenantHashes.contains(name.tenantHash());
                  case StreamBinding bound ->
                      streamIds.contains(bound.streamId())
                          || (includesSettings && bound.streamId() == PartitionRequest.ALL_STREAMS);
                })
        .toList();
  }

  /** A stream whose outputs only a cluster-wide subscription retained may need one of its own. */
  private StreamDefinition moveStream(StreamDefinition stream, BackupScan scan) {
    return new StreamDefinition(
            requireNonNull(ids.streamIds().get(stream.id())),
            requireNonNull(ids.tenantIds().get(stream.tenantId())),
            stream.tenant(),
            stream.name(),
            false,
            stream.modules().stream()
                .map(
                    module ->
                        VersionGaps.skipLostVersions(module, scan.getHighestVersion(module.id())))
                .toList(),
            lacksClusterSubscription && stream.subscriptions().isEmpty()
                ? List.of(new Subscription(0, Subscription.DEFAULT_NAME))
                : stream.subscriptions())
        .withHoldAfterLoss(stream.isHeldAfterLoss())
        .withSlices(SliceMap.ofAllPartitions(planSliceCount(stream)));
  }

  private ModuleIds restoreObjects(
      List<byte[]> binaries, List<StreamDefinition> streams, List<SavedToken> tokens) {
    List<Integer> savedTenantIds =
        mayLackRevocations && !tokens.isEmpty()
            ? tenants.stream().map(SavedTenant::id).toList()
            : List.of();
    return callOrDiscard(
        new RestoreObjects(firstTenantId, binaries, streams, tokens, savedTenantIds));
  }

  private <R extends Record> R callOrDiscard(CatalogRequest<R> request) {
    try {
      return cluster.callCatalog(request);
    } catch (PawlException e) {
      if (REFUSALS.contains(e.getCode())) {
        // Its modules would keep other tenants from deploying, and its tenants would stop --keep.
        discardRestore();
        isRefused = canDiscard;
      }
      throw e;
    }
  }

  /** Divides {@code objects} into the contents of requests. */
  private static <T> List<List<T>> splitList(List<T> objects, ToIntFunction<T> measureBytes) {
    List<List<T>> parts = new ArrayList<>();
    int partBytes = 0;
    for (T object : objects) {
      int sizeBytes = measureBytes.applyAsInt(object);
      if (parts.isEmpty()
          || partBytes + sizeBytes > MAX_REQUEST_BYTES
          || parts.getLast().size() == MAX_OBJECTS_PER_REQUEST) {
        parts.add(new ArrayList<>());
        partBytes = 0;
      }
      parts.getLast().add(object);
      partBytes += sizeBytes;
    }
    return parts;
  }
}
