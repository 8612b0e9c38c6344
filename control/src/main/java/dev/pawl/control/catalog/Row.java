package dev.pawl.control.catalog;

import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.CatalogLoss;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.Removal;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.quorum.CatalogVote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unit in which the catalog is changed, replicated and stored. */
public sealed interface Row
    permits Assignment,
        Row.ClusterRow,
        Row.CountersRow,
        Row.NodeRow,
        Row.TenantRow,
        Row.StreamRow,
        Row.TokenRow,
        Row.RevocationsRow,
        Row.LedgerRow,
        Row.AuditRow,
        Row.BackupRow,
        Row.BinaryRow,
        Row.SubscriptionRow,
        Row.ReplacedDefaultsRow,
        Row.ChangeRow,
        Row.DefaultQuotasRow,
        Row.RestoresRow,
        Row.LossesRow,
        Row.CertificatesRow,
        Row.IncarnationsRow,
        Row.ConnectorRow,
        Row.EnforcementRow,
        Row.TakeoverRow {
  /** Returns the row's key in the state store. */
  default String getKey() {
    return switch (this) {
      case ClusterRow _ -> "cluster";
      case CountersRow _ -> "counters";
      case NodeRow node -> "node/" + node.getId();
      case Assignment assignment -> "assignment/" + assignment.groupId();
      case TakeoverRow takeover -> "takeover/" + takeover.partition();
      case TenantRow tenant -> "tenant/" + tenant.id();
      case StreamRow stream -> "stream/" + stream.definition().id();
      case TokenRow token -> "token/" + token.token().id();
      case RevocationsRow revocations -> "revocations/" + revocations.scope();
      case LedgerRow row -> row.entry().getKey();
      case AuditRow row -> "audit/" + row.tenantId() + "/" + row.number();
      case BackupRow _ -> "backup";
      case BinaryRow binary -> "binary/" + binary.sha256();
      case SubscriptionRow subscription -> "subscription/" + subscription.subscription().name();
      case ReplacedDefaultsRow _ -> "replaced-defaults";
      case ChangeRow change -> "change/" + change.version();
      case DefaultQuotasRow _ -> "default-quotas";
      case RestoresRow _ -> "restores";
      case LossesRow _ -> "losses";
      case CertificatesRow certificates -> "certificates/" + certificates.nodeId();
      case IncarnationsRow _ -> "incarnations";
      case ConnectorRow row -> ConnectorBindings.getKey(row.binding());
      case EnforcementRow _ -> "enforcement";
    };
  }

  /** Returns the row without the bulk that its deletion does not need. */
  default Row toTombstone() {
    return switch (this) {
      case StreamRow stream -> stream.withModules(List.of()).withSubscriptions(List.of());
      case BinaryRow binary -> new BinaryRow(binary.sha256(), Bytes.EMPTY);
      case ChangeRow change ->
          new ChangeRow(change.version(), change.nonce(), Bytes.EMPTY, null, 0, 0, 0);
      case RevocationsRow revocations -> new RevocationsRow(revocations.scope(), 0, "", 0, "");
      case AuditRow row -> new AuditRow(row.tenantId(), row.number(), 0, 0, Bytes.EMPTY);
      default -> this;
    };
  }

  /**
   * What all nodes have in common.
   *
   * @param loopCount that of the catalog's last leader, for which replicas are placed
   * @param addressRevision rises with every change of a node's address
   */
  record ClusterRow(
      long clusterId,
      Partitioner partitioner,
      int loopCount,
      long addressRevision,
      int clusterVersion)
      implements Row {
    public ClusterRow {
      clusterVersion = Math.max(clusterVersion, ClusterFeature.FIRST_VERSION);
    }

    public ClusterRow withLoopCount(int count) {
      return new ClusterRow(clusterId, partitioner, count, addressRevision, clusterVersion);
    }

    public ClusterRow withAddressRevision(long revision) {
      return new ClusterRow(clusterId, partitioner, loopCount, revision, clusterVersion);
    }

    public ClusterRow withClusterVersion(int version) {
      return new ClusterRow(clusterId, partitioner, loopCount, addressRevision, version);
    }
  }

  /**
   * The last row of every transaction.
   *
   * @param version the number of transactions
   * @param revision see {@link Definitions#getRevision}
   * @param routingRevision the version that last changed a node, an assignment or a vote
   * @param lastObjectId the highest id of a tenant, module or subscription
   * @param lossIdFloor the id above which objects were created since the last accepted loss, or 0
   */
  record CountersRow(
      long version,
      long revision,
      long routingRevision,
      int lastStreamId,
      int lastObjectId,
      int lossIdFloor)
      implements Row {
    /** Creates counters of the first history epoch. */
    public CountersRow(
        long version, long revision, long routingRevision, int lastStreamId, int lastObjectId) {
      this(version, revision, routingRevision, lastStreamId, lastObjectId, 0);
    }

    public int getHighestId() {
      return Math.max(lastStreamId, lastObjectId);
    }
  }

  record NodeRow(NodeSpec spec, NodeState state) implements Row {
    public int getId() {
      return spec.id();
    }

    public NodeRow withAddress(String address) {
      return new NodeRow(new NodeSpec(spec.id(), address, spec.zone()), state);
    }

    public boolean isActive() {
      return state == NodeState.ACTIVE;
    }
  }

  /** A leaving node is removed once it is drained. Its row stays, so that its id is not reused. */
  enum NodeState {
    ACTIVE,
    DRAINING,
    LEAVING,
    REMOVED
  }

  /**
   * A tenant. Each of its quotas follows the cluster's default, unless it differs from that.
   *
   * @param pinnedKinds the quotas that were set for this tenant, and so follow no default
   * @param formerPartitions those of its removed streams, or null if they are not known
   */
  record TenantRow(
      int id,
      String name,
      Quotas quotas,
      List<Quotas.Kind> pinnedKinds,
      @Nullable PartitionSet formerPartitions)
      implements Row {
    public TenantRow(int id, String name, Quotas quotas) {
      this(id, name, quotas, List.of(), null);
    }

    public TenantRow withFormerPartitions(PartitionSet partitions) {
      return new TenantRow(id, name, quotas, pinnedKinds, partitions);
    }
  }

  record DefaultQuotasRow(Quotas quotas) implements Row {}

  /**
   * What restores have left, and the tenants of the one that has not finished, if any.
   *
   * @param finishedStreamId see {@link Definitions#getFinishedStreamId}
   * @param epoch see {@link Definitions#getRestoreEpoch}
   * @param firstTenantId 0 if no restore is unfinished
   * @param sendsRenewals whether the command of the unfinished restore does
   * @param unusedEpoch the highest that a restore has begun with
   */
  record RestoresRow(
      List<StreamOrigin> origins,
      int finishedStreamId,
      long epoch,
      int firstTenantId,
      int lastTenantId,
      boolean isPartlyDiscarded,
      boolean sendsRenewals,
      long unusedEpoch)
      implements Row {
    public boolean isRestoringTenant(int tenantId) {
      return firstTenantId != 0 && tenantId >= firstTenantId && tenantId <= lastTenantId;
    }
  }

  /** The SHA-256 of each of a node's last certificates, newest first. It outlasts the node. */
  record CertificatesRow(int nodeId, List<String> fingerprints) implements Row {}

  /**
   * See {@link Definitions#getLosses}. It is not written while it is empty.
   *
   * @param version the transaction that wrote it, which follows every hold of a checked loss
   */
  record LossesRow(List<PartitionLoss> partitions, long version, @Nullable CatalogLoss catalogLoss)
      implements Row {}

  /** The cluster's incarnations, oldest first. It is not written while it is empty. */
  record IncarnationsRow(List<Incarnation> lineage) implements Row {}

  record StreamRow(StreamDefinition definition) implements Row {
    public StreamRow withModules(List<ModuleDefinition> modules) {
      return with(definition.isHeld(), modules, definition.subscriptions());
    }

    public StreamRow withSubscriptions(List<Subscription> subscriptions) {
      return with(definition.isHeld(), definition.modules(), subscriptions);
    }

    public StreamRow withHold(boolean isHeld) {
      return with(isHeld, definition.modules(), definition.subscriptions());
    }

    /** Returns every retained version of every module. */
    public List<ModuleDefinition.Version> getVersions() {
      return definition.modules().stream().flatMap(module -> module.versions().stream()).toList();
    }

    public List<String> listBinaryHashes() {
      return definition.listBinaryHashes();
    }

    private StreamRow with(
        boolean isHeld, List<ModuleDefinition> modules, List<Subscription> subscriptions) {
      return new StreamRow(
          new StreamDefinition(
              definition.id(),
              definition.tenantId(),
              definition.tenant(),
              definition.name(),
              isHeld,
              List.copyOf(modules),
              List.copyOf(subscriptions),
              definition.isRestored(),
              definition.isHeldAfterLoss(),
              definition.storedSlices()));
    }
  }

  record TokenRow(Token token, int tenantId, String secretSha256) implements Row {}

  /**
   * The revoked tokens of every tenant that has had one name.
   *
   * @param scope the SHA-256 of that name, which must not outlast its tenant, or empty for the
   *     tokens of the whole cluster
   * @param version the transaction of the last revocation or removal
   * @param tokenIds newest first, and separated by commas, which takes less memory than a list
   * @param removedTenantId the first such tenant that was removed since cluster version 3, or 0
   * @param removedTokenIds like {@code tokenIds}, those that were valid at that removal
   */
  record RevocationsRow(
      String scope, long version, String tokenIds, int removedTenantId, String removedTokenIds)
      implements Row {}

  /** An erased key or an eviction. The ledger's revoked tokens are {@link RevocationsRow}s. */
  record LedgerRow(Ledger.Entry entry) implements Row {}

  /**
   * An entry of the {@link AuditLog}.
   *
   * @param tenantId 0 in the cluster's log
   * @param changeId shows that a repeated report is of this change
   * @param change an encoded {@code AuditEntry.Change}, which takes less memory than its strings
   */
  record AuditRow(int tenantId, long number, long timeMillis, long changeId, byte[] change)
      implements Row {}

  /** The last backup that was reported as complete. */
  record BackupRow(long createdAtMillis) implements Row {}

  /** See {@link ConnectorBindings}. */
  record ConnectorRow(ConnectorBinding binding) implements Row {}

  /** A binary or configuration from before {@link ClusterFeature#BLOBS}, shared by its versions. */
  record BinaryRow(String sha256, byte[] wasm) implements Row {}

  /** A subscription to every stream of every tenant. */
  record SubscriptionRow(Subscription subscription, boolean replacesDefault) implements Row {}

  /**
   * Deletes, in one row for any number of streams, each {@code default} subscription of a stream
   * whose id is at most {@code lastSubscriptionId}.
   */
  record ReplacedDefaultsRow(int lastSubscriptionId) implements Row {}

  /**
   * The first result of a recent change.
   *
   * @param version the transaction that decided the change
   * @param reply the encoded result, unless there is a {@code failure}
   * @param awaitedVersion the version that must be in force before the change is answered
   * @param forgottenVersion the newest change whose row was deleted, as of {@code version}
   * @param versionedModuleId the module to which the change added a version, 0 for none, or null if
   *     a release that does not record it wrote the row
   * @param erasableTenantId the tenant whose data the result quotes, 0 for none, or null if unknown
   */
  record ChangeRow(
      long version,
      long nonce,
      byte[] reply,
      @Nullable Failure failure,
      long awaitedVersion,
      long forgottenVersion,
      @Nullable Integer versionedModuleId,
      @Nullable Integer erasableTenantId)
      implements Row {
    private static final int OVERHEAD_BYTES = 256;

    public ChangeRow(
        long version,
        long nonce,
        byte[] reply,
        @Nullable Failure failure,
        long awaitedVersion,
        long forgottenVersion,
        @Nullable Integer versionedModuleId) {
      this(
          version,
          nonce,
          reply,
          failure,
          awaitedVersion,
          forgottenVersion,
          versionedModuleId,
          null);
    }

    /** Estimates the memory that the row takes in a catalog. */
    public int getSizeBytes() {
      return OVERHEAD_BYTES + reply.length + (failure == null ? 0 : failure.message().length());
    }
  }

  /**
   * How far the cluster has followed the catalog, so that any leader can finish a change.
   *
   * @param requiredVersion the last version that a stale copy of the catalog would contradict
   * @param enforcedVersion a version that every affected partition and reachable node has confirmed
   * @param partitions those that the versions between them affect, or null for all
   * @param removals the latest revocations and removals of tenants and modules in those versions
   */
  record EnforcementRow(
      long requiredVersion,
      long enforcedVersion,
      @Nullable PartitionSet partitions,
      List<Removal> removals)
      implements Row {
    public boolean isPending() {
      return enforcedVersion < requiredVersion;
    }

    public EnforcementRow withEnforcedVersion(long version) {
      return version < requiredVersion
          ? new EnforcementRow(requiredVersion, version, partitions, removals)
          : new EnforcementRow(requiredVersion, version, null, List.of());
    }
  }

  record TakeoverRow(int partition, CatalogVote vote) implements Row {}
}
