package dev.pawl.control.catalog;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Row.AuditRow;
import dev.pawl.control.catalog.Row.BackupRow;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.CertificatesRow;
import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.ConnectorRow;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.control.catalog.Row.DefaultQuotasRow;
import dev.pawl.control.catalog.Row.EnforcementRow;
import dev.pawl.control.catalog.Row.IncarnationsRow;
import dev.pawl.control.catalog.Row.LedgerRow;
import dev.pawl.control.catalog.Row.LossesRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Row.ReplacedDefaultsRow;
import dev.pawl.control.catalog.Row.RestoresRow;
import dev.pawl.control.catalog.Row.RevocationsRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.control.catalog.Row.TakeoverRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.CatalogLoss;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.Removal;
import dev.pawl.protocol.values.SliceMap;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.quorum.CatalogVote;
import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * One version of the catalog. Immutable and thread-safe: its maps are persistent, so a change costs
 * O(log n) and shares the rest with the version before it.
 */
public final class Catalog implements Definitions {
  private static final LossesRow NO_LOSSES = new LossesRow(List.of(), 0, null);

  /** The catalog before the first transaction. */
  public static final Catalog EMPTY = new Catalog();

  // Assigned only by apply(), before the object is shared.
  private ClusterRow cluster =
      new ClusterRow(NodeStatus.NO_CLUSTER, new Partitioner(0, 0, 0), 0, 0, 0);
  private CountersRow counters = new CountersRow(0, 0, 0, 0, 0);
  private TreePMap<Integer, NodeRow> nodes = TreePMap.empty();
  private TreePMap<Integer, Assignment> assignments = TreePMap.empty();
  private TreePMap<Integer, TakeoverRow> takeovers = TreePMap.empty();
  private TreePMap<Integer, TenantRow> tenants = TreePMap.empty();
  private TreePMap<String, TenantRow> tenantsByName = TreePMap.empty();
  private TreePMap<Integer, StreamRow> streams = TreePMap.empty();
  private TreePMap<String, StreamRow> streamsByPath = TreePMap.empty();
  private TreePMap<String, TokenRow> tokens = TreePMap.empty();
  private TreePMap<String, RevocationsRow> revocations = TreePMap.empty();
  private TreePMap<String, LedgerRow> ledger = TreePMap.empty();
  private TreePMap<String, BinaryRow> binaries = TreePMap.empty();
  private TreePMap<String, TreePSet<Integer>> streamIdsByBinary = TreePMap.empty();
  private TreePMap<String, SubscriptionRow> subscriptions = TreePMap.empty();
  private ConnectorBindings connectorBindings = ConnectorBindings.EMPTY;
  private AuditLog auditLog = AuditLog.EMPTY;
  private @Nullable BackupRow lastBackup;
  private ReplacedDefaultsRow replacedDefaults = new ReplacedDefaultsRow(0);
  private DefaultQuotasRow defaultQuotas = new DefaultQuotasRow(Quotas.DEFAULT);
  private RestoresRow restores = new RestoresRow(List.of(), 0, 0, 0, 0, false, false, 0);
  private TreePMap<Integer, CertificatesRow> certificates = TreePMap.empty();
  private LossesRow losses = NO_LOSSES;
  private List<Incarnation> incarnations = List.of();
  private Partitioner partitioner = cluster.partitioner();
  private EnforcementRow enforcement = new EnforcementRow(0, 0, null, List.of());
  private RecentChanges recentChanges = RecentChanges.EMPTY;
  private ChangeLog changeLog = new ChangeLog();
  private SliceCounts sliceCounts = SliceCounts.EMPTY;
  private TreePSet<Integer> idsWithStoredSlices = TreePSet.empty();
  private TreePMap<Integer, SliceCounts> sliceCountsByTenantId = TreePMap.empty();

  private Catalog() {}

  private Catalog(Catalog base) {
    cluster = base.cluster;
    counters = base.counters;
    nodes = base.nodes;
    assignments = base.assignments;
    takeovers = base.takeovers;
    tenants = base.tenants;
    tenantsByName = base.tenantsByName;
    streams = base.streams;
    streamsByPath = base.streamsByPath;
    tokens = base.tokens;
    revocations = base.revocations;
    ledger = base.ledger;
    binaries = base.binaries;
    streamIdsByBinary = base.streamIdsByBinary;
    subscriptions = base.subscriptions;
    connectorBindings = base.connectorBindings;
    auditLog = base.auditLog;
    lastBackup = base.lastBackup;
    replacedDefaults = base.replacedDefaults;
    defaultQuotas = base.defaultQuotas;
    restores = base.restores;
    certificates = base.certificates;
    losses = base.losses;
    incarnations = base.incarnations;
    partitioner = base.partitioner;
    enforcement = base.enforcement;
    recentChanges = base.recentChanges;
    changeLog = base.changeLog;
    sliceCounts = base.sliceCounts;
    idsWithStoredSlices = base.idsWithStoredSlices;
    sliceCountsByTenantId = base.sliceCountsByTenantId;
  }

  /** Returns the catalog that results from {@code mutations}. */
  public Catalog apply(List<Mutation> mutations) {
    Catalog result = new Catalog(this);
    mutations.forEach(result::applyInPlace);
    result.partitioner = result.cluster.partitioner().withOrigins(result.restores.origins());
    return result;
  }

  /** Returns mutations that turn this catalog into {@code other}. They rewrite every row. */
  public List<Mutation> computeMutationsTo(Catalog other) {
    Set<String> keptKeys = other.streamRows().map(Row::getKey).collect(Collectors.toSet());
    return Stream.concat(
            streamRows()
                .filter(row -> !keptKeys.contains(row.getKey()))
                .map(row -> new Mutation(row, true)),
            other.streamRows().map(row -> new Mutation(row, false)))
        .toList();
  }

  public boolean isEmpty() {
    return getVersion() == 0;
  }

  /** Returns the number of transactions that this catalog reflects. */
  public long getVersion() {
    return counters.version();
  }

  public CountersRow getCounters() {
    return counters;
  }

  public Quotas getDefaultQuotas() {
    return defaultQuotas.quotas();
  }

  public EnforcementRow getEnforcement() {
    return enforcement;
  }

  /** Returns a new set of the partitions that may lack a change that affects them. */
  public BitSet getPendingPartitions() {
    if (!enforcement.isPending()) {
      return new BitSet();
    }
    PartitionSet stored = enforcement.partitions();
    return stored == null ? getPartitions() : stored.toBitSet();
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  public ClusterRow getCluster() {
    return cluster;
  }

  /** Returns the nodes that have not been removed, by ascending id. */
  public List<NodeRow> getNodes() {
    return nodes.values().stream().filter(node -> node.state() != NodeState.REMOVED).toList();
  }

  public List<NodeRow> getRemovedNodes() {
    return nodes.values().stream().filter(node -> node.state() == NodeState.REMOVED).toList();
  }

  public int countNodesEverAdded() {
    return nodes.size();
  }

  /** Finds a node, even a removed one. */
  public @Nullable NodeRow findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** See {@link CertificatesRow}. */
  public List<String> getCertificateFingerprints(int nodeId) {
    CertificatesRow row = certificates.get(nodeId);
    return row == null ? List.of() : row.fingerprints();
  }

  /** Returns the assignments by ascending group id, starting with the catalog's own. */
  public List<Assignment> getAssignments() {
    return List.copyOf(assignments.values());
  }

  public Assignment getAssignment(int groupId) {
    return requireNonNull(assignments.get(groupId));
  }

  public CatalogVote getLastVote(int partition) {
    TakeoverRow row = takeovers.get(partition);
    return row == null ? CatalogVote.NONE : row.vote();
  }

  /** Counts the started partitions whose replicas are not yet the assigned ones. */
  public int countMovingPartitions() {
    return (int)
        assignments.values().stream()
            .skip(1)
            .filter(assignment -> !assignment.isNew() && !assignment.isFinished())
            .count();
  }

  public Routing createRouting() {
    return new Routing(
        counters.routingRevision(),
        getPartitioner(),
        getNodes().stream()
            .map(node -> new Routing.NodeAddress(node.getId(), node.spec().address()))
            .toList(),
        assignments.values().stream().map(Assignment::getHostIds).toList(),
        getLastUniformStreamId(),
        cluster.clusterVersion());
  }

  /** An unfinished restore has reserved ids, whose streams may yet get any slices. */
  private int getLastUniformStreamId() {
    int lastId = restores.firstTenantId() == 0 ? getLastStreamId() : getFinishedStreamId();
    return idsWithStoredSlices.isEmpty()
        ? lastId
        : Math.min(lastId, idsWithStoredSlices.first() - 1);
  }

  public Collection<TenantRow> getTenants() {
    return tenantsByName.values();
  }

  public @Nullable TenantRow findTenant(String name) {
    return tenantsByName.get(name);
  }

  public @Nullable TenantRow findTenant(int tenantId) {
    return tenants.get(tenantId);
  }

  /** Returns every stream, ordered by tenant and name. */
  public Collection<StreamRow> getStreams() {
    return streamsByPath.values().stream().map(this::omitReplacedDefault).toList();
  }

  public List<StreamRow> getStreams(TenantRow tenant) {
    String prefix = getPath(tenant.name(), "");
    List<StreamRow> result = new ArrayList<>();
    for (var entry = streamsByPath.ceilingEntry(prefix);
        entry != null && entry.getKey().startsWith(prefix);
        entry = streamsByPath.higherEntry(entry.getKey())) {
      result.add(omitReplacedDefault(entry.getValue()));
    }
    return result;
  }

  public @Nullable StreamRow findStreamRow(String tenant, String stream) {
    StreamRow row = streamsByPath.get(getPath(tenant, stream));
    return row == null ? null : omitReplacedDefault(row);
  }

  public @Nullable StreamRow findStreamRow(int streamId) {
    StreamRow row = streams.get(streamId);
    return row == null ? null : omitReplacedDefault(row);
  }

  public Collection<TokenRow> getTokens() {
    return tokens.values();
  }

  public @Nullable TokenRow findToken(String tokenId) {
    return tokens.get(tokenId);
  }

  public Collection<RevocationsRow> getRevocations() {
    return revocations.values();
  }

  public @Nullable RevocationsRow findRevocations(String scope) {
    return revocations.get(scope);
  }

  /** Returns the rows in the order of their keys. */
  public Collection<LedgerRow> getLedgerRows() {
    return ledger.values();
  }

  @Override
  public List<Ledger.ErasedKey> listErasedKeys() {
    return ledger.values().stream()
        .map(LedgerRow::entry)
        .filter(Ledger.ErasedKey.class::isInstance)
        .map(Ledger.ErasedKey.class::cast)
        .toList();
  }

  public Ledger.@Nullable Entry findLedgerEntry(String key) {
    LedgerRow row = ledger.get(key);
    return row == null ? null : row.entry();
  }

  public Collection<BinaryRow> getBinaries() {
    return binaries.values();
  }

  public @Nullable BinaryRow findBinary(String sha256) {
    return binaries.get(sha256);
  }

  /** Returns the configuration of a retained version. */
  public byte[] getConfig(CodeId code) {
    return code.hasConfig()
        ? requireNonNull(binaries.get(code.configSha256())).wasm()
        : Bytes.EMPTY;
  }

  /** Returns the hash of every binary that a version of a module names. */
  public Set<String> getReferencedBinaries() {
    return streamIdsByBinary.keySet();
  }

  public boolean isBinaryReferenced(String sha256) {
    return streamIdsByBinary.containsKey(sha256);
  }

  /** Returns the streams that have a version with this binary or configuration, by ascending id. */
  public Stream<StreamDefinition> findStreamsNaming(String sha256) {
    TreePSet<Integer> ids = streamIdsByBinary.get(sha256);
    return ids == null ? Stream.empty() : ids.stream().map(id -> requireNonNull(findStream(id)));
  }

  /** Returns the path of each module that has an active version with it. */
  public Stream<String> findModulesRunning(String sha256) {
    return findStreamsNaming(sha256)
        .flatMap(
            stream ->
                stream.modules().stream()
                    .filter(
                        module ->
                            module.versions().stream()
                                .anyMatch(
                                    it ->
                                        module.isActive(it)
                                            && it.listBinaryHashes().contains(sha256)))
                    .map(module -> getPath(stream.tenant(), stream.name()) + "/" + module.name()));
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public @Nullable BackupRow findLastBackup() {
    return lastBackup;
  }

  public ConnectorBindings getConnectorBindings() {
    return connectorBindings;
  }

  public Collection<SubscriptionRow> getSubscriptionRows() {
    return subscriptions.values();
  }

  public @Nullable SubscriptionRow findSubscriptionRow(String name) {
    return subscriptions.get(name);
  }

  @Override
  public long getRevision() {
    return counters.revision();
  }

  @Override
  public @Nullable Changes findChangesSince(@Nullable Definitions earlier) {
    return earlier instanceof Catalog other ? changeLog.findChangesSince(other.changeLog) : null;
  }

  /** Returns the streams that may differ from those of {@code earlier}, but for removed ones. */
  public Collection<StreamRow> getStreamsChangedSince(@Nullable Catalog earlier) {
    Changes changes = findChangesSince(earlier);
    return changes == null
        ? getStreams()
        : changes.streamIds().stream().flatMap(id -> Stream.ofNullable(findStreamRow(id))).toList();
  }

  public boolean hasStreams() {
    return !streams.isEmpty();
  }

  @Override
  public boolean isEnabled(ClusterFeature feature) {
    return getCluster().clusterVersion() >= feature.getVersion();
  }

  @Override
  public Partitioner getPartitioner() {
    return partitioner;
  }

  @Override
  public int getPartitionCount() {
    return Math.max(partitioner.partitionCount(), assignments.size() - 1);
  }

  /** Returns a new set of all partitions. */
  public BitSet getPartitions() {
    BitSet partitions = new BitSet();
    partitions.set(1, getPartitionCount() + 1);
    return partitions;
  }

  /** Returns a new set of the stream's partitions, which is empty if there is no such stream. */
  public BitSet getStreamPartitions(int streamId) {
    StreamRow row = streams.get(streamId);
    return row == null ? new BitSet() : partitioner.getSlices(row.definition()).toPartitionSet();
  }

  /** Returns a new set of the partitions that have a slice of one of the tenant's streams. */
  public BitSet getTenantPartitions(int tenantId) {
    return sliceCountsByTenantId
        .getOrDefault(tenantId, SliceCounts.EMPTY)
        .findPartitions(partitioner);
  }

  @Override
  public int countTenantPartitions(int tenantId) {
    return Math.max(1, getTenantPartitions(tenantId).cardinality());
  }

  /**
   * Returns the {@link StreamDefinition#storedSlices} of a new stream, in the consecutive
   * partitions that have the fewest slices.
   */
  public @Nullable SliceMap planSlices(int sliceCount) {
    int partitionCount = getPartitionCount();
    if (sliceCount == partitionCount) {
      return sliceCount == partitioner.partitionCount()
          ? null
          : SliceMap.ofAllPartitions(sliceCount);
    } else if (sliceCount < 1 || sliceCount > partitionCount) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "slices is %d, but must be from 1 to the cluster's %d partitions"
              .formatted(sliceCount, partitionCount));
    } else if (!isEnabled(ClusterFeature.SLICES)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a stream with fewer slices than partitions needs cluster version %d; run 'pawl cluster upgrade'"
              .formatted(ClusterFeature.SLICES.getVersion()));
    }
    int firstPartition = sliceCounts.chooseFirstPartition(sliceCount, partitionCount, partitioner);
    return SliceMap.ofEqualSlices(sliceCount, firstPartition, partitionCount);
  }

  @Override
  public List<PartitionLoss> getLosses() {
    return losses.partitions();
  }

  @Override
  public @Nullable CatalogLoss findCatalogLoss() {
    return losses.catalogLoss();
  }

  @Override
  public List<Removal> listPendingRemovals() {
    return enforcement.removals();
  }

  /** See {@link LossesRow#version}. */
  public long getLossesVersion() {
    return losses.version();
  }

  /** Returns the current incarnation after its ancestors, or none before the first override. */
  public List<Incarnation> getIncarnations() {
    return incarnations;
  }

  public RestoresRow getRestores() {
    return restores;
  }

  @Override
  public int getFinishedStreamId() {
    return restores.finishedStreamId();
  }

  @Override
  public long getRestoreEpoch() {
    return restores.epoch();
  }

  @Override
  public long getFirstHistoryEpoch(int partition) {
    Assignment assignment = assignments.get(partition);
    if (assignment == null) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "this node's copy of the catalog lacks partition " + partition + "; retry");
    }
    return assignment.firstEpoch();
  }

  /** The time of the last restore covers the ids that its original has issued since the backup. */
  @Override
  public long getFirstCounterEpoch() {
    return Math.max(
        restores.unusedEpoch(),
        HistoryEpochs.getEpochOfTime(TimeUnit.SECONDS.toMillis(restores.epoch())));
  }

  @Override
  public @Nullable StreamDefinition findStream(int streamId) {
    StreamRow stream = findStreamRow(streamId);
    return stream == null ? null : stream.definition();
  }

  @Override
  public @Nullable StreamDefinition findStream(String tenant, String name) {
    StreamRow stream = findStreamRow(tenant, name);
    return stream == null ? null : stream.definition();
  }

  @Override
  public int getLastStreamId() {
    return counters.lastStreamId();
  }

  @Override
  public Quotas getQuotas(int tenantId) {
    TenantRow tenant = tenants.get(tenantId);
    return tenant == null ? Quotas.DEFAULT : tenant.quotas();
  }

  @Override
  public boolean hasTenant(int tenantId) {
    return tenants.get(tenantId) != null;
  }

  @Override
  public List<Subscription> getClusterSubscriptions() {
    return subscriptions.values().stream().map(SubscriptionRow::subscription).toList();
  }

  Stream<Row> streamRows() {
    return Stream.<Collection<? extends Row>>of(
            List.of(cluster, counters, replacedDefaults, defaultQuotas, restores, enforcement),
            getLosses().isEmpty() ? List.of() : List.of(losses),
            incarnations.isEmpty() ? List.of() : List.of(new IncarnationsRow(incarnations)),
            lastBackup == null ? List.of() : List.of(lastBackup),
            nodes.values(),
            certificates.values(),
            assignments.values(),
            takeovers.values(),
            tenants.values(),
            streams.values(),
            tokens.values(),
            revocations.values(),
            ledger.values(),
            binaries.values(),
            subscriptions.values(),
            connectorBindings.getRows(),
            auditLog.streamRowsAfter(0, 0).toList(),
            recentChanges.getRows())
        .flatMap(Collection::stream);
  }

  private void applyInPlace(Mutation mutation) {
    changeLog = changeLog.append(mutation);
    switch (mutation.row()) {
      case ClusterRow row -> cluster = row;
      case CountersRow row -> counters = row;
      case ReplacedDefaultsRow row -> replacedDefaults = row;
      case DefaultQuotasRow row -> defaultQuotas = row;
      case RestoresRow row -> restores = row;
      case CertificatesRow row -> certificates = update(certificates, row.nodeId(), row, mutation);
      case LossesRow row -> losses = mutation.isDeletion() ? NO_LOSSES : row;
      case IncarnationsRow row -> incarnations = mutation.isDeletion() ? List.of() : row.lineage();
      case EnforcementRow row -> enforcement = row;
      case ChangeRow row ->
          recentChanges =
              mutation.isDeletion() ? recentChanges.minus(row) : recentChanges.plus(row);
      case NodeRow row -> nodes = update(nodes, row.getId(), row, mutation);
      case Assignment row -> assignments = update(assignments, row.groupId(), row, mutation);
      case TakeoverRow row -> takeovers = update(takeovers, row.partition(), row, mutation);
      case TokenRow row -> tokens = update(tokens, row.token().id(), row, mutation);
      case RevocationsRow row -> revocations = update(revocations, row.scope(), row, mutation);
      case LedgerRow row -> ledger = update(ledger, row.getKey(), row, mutation);
      case BinaryRow row -> binaries = update(binaries, row.sha256(), row, mutation);
      case SubscriptionRow row ->
          subscriptions = update(subscriptions, row.subscription().name(), row, mutation);
      case AuditRow row -> auditLog = auditLog.apply(row, mutation.isDeletion());
      case BackupRow row -> lastBackup = mutation.isDeletion() ? null : row;
      case ConnectorRow row ->
          connectorBindings = connectorBindings.apply(row, mutation.isDeletion());
      case TenantRow row -> {
        tenants = update(tenants, row.id(), row, mutation);
        tenantsByName = update(tenantsByName, row.name(), row, mutation);
      }
      case StreamRow stored -> {
        StreamRow row =
            mutation.isDeletion() ? stored : Format1Layouts.assignLayouts(stored, binaries);
        StreamDefinition stream = row.definition();
        updateBinaryIndex(streams.get(stream.id()), TreePSet::minus);
        updateBinaryIndex(mutation.isDeletion() ? null : row, TreePSet::plus);
        updateSliceCounts(streams.get(stream.id()), -1);
        updateSliceCounts(mutation.isDeletion() ? null : row, 1);
        streams = update(streams, stream.id(), row, mutation);
        streamsByPath =
            update(streamsByPath, getPath(stream.tenant(), stream.name()), row, mutation);
      }
    }
  }

  private StreamRow omitReplacedDefault(StreamRow stream) {
    List<Subscription> stored = stream.definition().subscriptions();
    return stored.stream().noneMatch(this::isReplaced)
        ? stream
        : stream.withSubscriptions(stored.stream().filter(other -> !isReplaced(other)).toList());
  }

  private boolean isReplaced(Subscription subscription) {
    return subscription.id() <= replacedDefaults.lastSubscriptionId()
        && subscription.name().equals(Subscription.DEFAULT_NAME);
  }

  private void updateSliceCounts(@Nullable StreamRow row, int sign) {
    if (row == null) {
      return;
    }
    if (row.definition().storedSlices() != null) {
      int id = row.definition().id();
      idsWithStoredSlices = sign > 0 ? idsWithStoredSlices.plus(id) : idsWithStoredSlices.minus(id);
    }
    int tenantId = row.definition().tenantId();
    sliceCounts = sliceCounts.addStream(row.definition(), sign);
    SliceCounts counts =
        sliceCountsByTenantId
            .getOrDefault(tenantId, SliceCounts.EMPTY)
            .addStream(row.definition(), sign);
    sliceCountsByTenantId =
        counts.isEmpty()
            ? sliceCountsByTenantId.minus(tenantId)
            : sliceCountsByTenantId.plus(tenantId, counts);
  }

  private void updateBinaryIndex(
      @Nullable StreamRow stream,
      BiFunction<TreePSet<Integer>, Integer, TreePSet<Integer>> change) {
    if (stream == null) {
      return;
    }
    for (String sha256 : stream.listBinaryHashes()) {
      TreePSet<Integer> ids =
          change.apply(
              streamIdsByBinary.getOrDefault(sha256, TreePSet.empty()), stream.definition().id());
      streamIdsByBinary =
          ids.isEmpty() ? streamIdsByBinary.minus(sha256) : streamIdsByBinary.plus(sha256, ids);
    }
  }

  private static <K, V> TreePMap<K, V> update(TreePMap<K, V> map, K key, V row, Mutation mutation) {
    return mutation.isDeletion() ? map.minus(key) : map.plus(key, row);
  }

  private static String getPath(String tenant, String stream) {
    return tenant + "/" + stream;
  }
}
