package dev.pawl.protocol;

import static dev.pawl.protocol.Operation.Effect.CHANGE;
import static dev.pawl.protocol.Operation.Effect.IDEMPOTENT;
import static dev.pawl.protocol.Operation.Effect.NONE;
import static dev.pawl.protocol.Principal.Role.ADMIN;
import static dev.pawl.protocol.Principal.Role.CONSUME;
import static dev.pawl.protocol.Principal.Role.READ;
import static dev.pawl.protocol.Principal.Role.SEND;

import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.values.ConnectorBinding.SinkName;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import dev.pawl.protocol.values.SliceMap;
import dev.pawl.protocol.values.Webhook;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the leader of the catalog. */
public sealed interface CatalogRequest<R extends Record> extends Request<R> {
  /** Returns what the request counts against its tenant's rate of changes. */
  default int getCost() {
    return isChange() ? 1 : 0;
  }

  /** A change to the tenant that had this name when the change began. */
  interface TenantChange {
    @Nullable String tenant();
  }

  /** A change to the stream that had this name when the change began. */
  interface StreamChange extends TenantChange {
    @Override
    String tenant();

    String stream();
  }

  /** A change to the module that had this name when the change began. */
  interface ModuleChange extends StreamChange {
    String module();
  }

  /** Issues the id for one change. The names are those of a deploy, and otherwise empty. */
  @Operation(roles = READ, effect = NONE)
  record BeginCatalogChange(String tenant, String stream, String module)
      implements CatalogRequest<ChangeId> {
    public BeginCatalogChange() {
      this("", "", "");
    }
  }

  /** Succeeds, with no change, if the tenant exists. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE, awaitsEarlierChanges = false)
  record CreateTenant(String tenant) implements CatalogRequest<Tenant> {}

  /**
   * Removes a tenant with its streams, instances, outputs and tokens.
   *
   * @param checksUnread whether to fail with {@link ErrorCode#CONFIRMATION_REQUIRED} while it has
   *     uncommitted outputs, dead letters or undelivered forwarded messages
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record RemoveTenant(String tenant, boolean checksUnread)
      implements CatalogRequest<Done>, TenantChange {
    public RemoveTenant(String tenant) {
      this(tenant, false);
    }
  }

  /** Releases the tenant's streams that are {@linkplain StreamDefinition held after a loss}. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record AcceptLoss(String tenant) implements CatalogRequest<ReleasedStreams>, TenantChange {}

  record ReleasedStreams(List<String> names) {}

  /** Lists the tenants that the token can reach. */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record ListTenants() implements CatalogRequest<Tenants> {}

  /** Sets the quotas that {@code limits} names, and keeps the others. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record SetQuotas(String tenant, List<Quotas.Limit> limits)
      implements CatalogRequest<Tenant>, TenantChange {}

  /** Returns the quotas of a new tenant. */
  @Operation(roles = READ, isClusterWide = true, effect = NONE)
  record GetDefaultQuotas() implements CatalogRequest<Quotas> {}

  /** Sets default quotas, for new tenants and for each one that has no value of its own. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record SetDefaultQuotas(List<Quotas.Limit> limits) implements CatalogRequest<Quotas> {}

  record Tenant(int id, String name, Quotas quotas) {}

  record Tenants(List<Tenant> tenants) {}

  /** Finds the partitions that a request about all of a tenant's streams must reach. */
  @Operation(roles = READ, effect = NONE)
  record ListTenantPartitions(String tenant) implements CatalogRequest<TenantPartitions> {}

  /**
   * Two ascending lists of partitions.
   *
   * @param withSlices those of the tenant's present streams
   * @param withTotals those, and any that may have the totals of its removed streams
   */
  record TenantPartitions(List<Integer> withSlices, List<Integer> withTotals) {}

  /**
   * Creates a token for one tenant or, with a null tenant, for the cluster.
   *
   * @param secret from {@link TokenSecrets}. The catalog keeps only its hash, so it could not give
   *     a secret of its own to a retry
   * @param name see {@link Token}
   * @param stream see {@link Token}
   */
  @Operation(roles = ADMIN, effect = CHANGE, awaitsEarlierChanges = false)
  record CreateToken(
      @Nullable String tenant,
      Principal.Role role,
      String secret,
      @Nullable Long lifetimeMillis,
      @Nullable String name,
      @Nullable String stream)
      implements CatalogRequest<Token>, TenantChange {
    public CreateToken(
        @Nullable String tenant,
        Principal.Role role,
        String secret,
        @Nullable Long lifetimeMillis) {
      this(tenant, role, secret, lifetimeMillis, null, null);
    }

    /** Creates a token that does not expire. */
    public CreateToken(@Nullable String tenant, Principal.Role role, String secret) {
      this(tenant, role, secret, null);
    }

    @Override
    public String toString() {
      return "CreateToken[tenant=" + tenant + ", role=" + role + "]";
    }
  }

  @Operation(roles = ADMIN, effect = CHANGE)
  record RevokeToken(String tokenId) implements CatalogRequest<Done> {
    /** It is free, so that a stolen token cannot prevent its own revocation. */
    @Override
    public int getCost() {
      return 0;
    }
  }

  /**
   * Lets suspended tokens authenticate: the one with {@code tokenId} if that is not null, or else
   * those of {@code tenant}, or else all.
   *
   * @param acceptsPart whether the client repeats it while {@link ResumedTokens#hasMore}
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record ResumeTokens(@Nullable String tenant, @Nullable String tokenId, boolean acceptsPart)
      implements CatalogRequest<ResumedTokens>, TenantChange {}

  /** {@code count} omits the tokens that were not suspended. */
  record ResumedTokens(int count, boolean hasMore) {}

  @Operation(roles = ADMIN, effect = NONE)
  record ListTokens(@Nullable String tenant) implements CatalogRequest<Tokens> {}

  /** Only a hash of {@code secret} is stored, so it is shown once. */
  record IssuedToken(Token token, String secret) {}

  /**
   * A token, without its secret.
   *
   * @param expiresAtMillis null if it does not expire
   * @param isSuspended whether it is refused until {@link ResumeTokens}, because its restore could
   *     not tell whether it had been revoked
   * @param name what the audit log shows beside the id; it need not be unique
   * @param stream see {@link Principal}
   */
  record Token(
      String id,
      @Nullable String tenant,
      Principal.Role role,
      long createdAtMillis,
      @Nullable Long expiresAtMillis,
      boolean isSuspended,
      @Nullable String name,
      @Nullable String stream) {
    public Token(
        String id,
        @Nullable String tenant,
        Principal.Role role,
        long createdAtMillis,
        @Nullable Long expiresAtMillis) {
      this(id, tenant, role, createdAtMillis, expiresAtMillis, false, null, null);
    }

    public Token withSuspension(boolean suspends) {
      return new Token(id, tenant, role, createdAtMillis, expiresAtMillis, suspends, name, stream);
    }
  }

  record Tokens(List<Token> tokens) {}

  /**
   * Deploys a module, and creates its stream if needed. Without {@code resetState}, a deploy of the
   * current binary and configuration changes nothing.
   *
   * @param config the new version's configuration, or null to keep the module's
   * @param percent the share of keys that get the new version in a {@link Rollout}, or null for all
   * @param sliceCount that of a new stream, or null for one in each partition. An existing stream
   *     must have it
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record DeployModule(
      String tenant,
      String stream,
      String module,
      byte[] wasm,
      boolean resetState,
      byte @Nullable [] config,
      @Nullable Integer percent,
      @Nullable Integer sliceCount)
      implements CatalogRequest<Deployment>, ModuleChange {
    private static final int BYTES_PER_CHANGE = 128 << 10;

    public DeployModule(
        String tenant, String stream, String module, byte[] wasm, boolean resetState) {
      this(tenant, stream, module, wasm, resetState, null);
    }

    public DeployModule(
        String tenant,
        String stream,
        String module,
        byte[] wasm,
        boolean resetState,
        byte @Nullable [] config) {
      this(tenant, stream, module, wasm, resetState, config, null);
    }

    public DeployModule(
        String tenant,
        String stream,
        String module,
        byte[] wasm,
        boolean resetState,
        byte @Nullable [] config,
        @Nullable Integer percent) {
      this(tenant, stream, module, wasm, resetState, config, percent, null);
    }

    public DeployModule withSliceCount(@Nullable Integer count) {
      return new DeployModule(tenant, stream, module, wasm, resetState, config, percent, count);
    }

    @Override
    public Request<ChangeId> createBeginRequest() {
      return new BeginCatalogChange(tenant, stream, module);
    }

    /** Each hosting node compiles the module, so a large one costs more. */
    @Override
    public int getCost() {
      return 1 + (wasm.length + (config == null ? 0 : config.length)) / BYTES_PER_CHANGE;
    }
  }

  /**
   * Gives a module's current binary another configuration, as a new version with the same layout. A
   * repeat changes nothing.
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record SetModuleConfig(String tenant, String stream, String module, byte[] config)
      implements CatalogRequest<Deployment>, ModuleChange {
    @Override
    public int getCost() {
      return 1 + config.length / DeployModule.BYTES_PER_CHANGE;
    }
  }

  @Operation(roles = READ, effect = NONE)
  record GetModuleConfig(String tenant, String stream, String module)
      implements CatalogRequest<ModuleConfig> {}

  /** The configuration of a module's current {@code version}. */
  record ModuleConfig(int version, byte[] config) {}

  /**
   * Returns to an earlier version's binary and configuration, as a new version. A repeat changes
   * nothing. An instance whose layout that version does not accept stays on the last version of its
   * layout.
   *
   * @param version the version to return to, or 0 to undo the last deploy or change of
   *     configuration
   * @param isForced is refused; clients before release 0.3.0 may set it
   * @param currentVersion the version that the module must have, or 0 for any
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record RollBackModule(
      String tenant,
      String stream,
      String module,
      int version,
      boolean isForced,
      int currentVersion)
      implements CatalogRequest<Deployment>, ModuleChange {
    public RollBackModule(String tenant, String stream, String module, int version) {
      this(tenant, stream, module, version, /* isForced= */ false, 0);
    }
  }

  /**
   * Raises the share of a running {@link Rollout}; 100 completes it. A repeat changes nothing.
   *
   * @param version the rollout's, so that a delayed request leaves a later rollout alone
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record PromoteRollout(String tenant, String stream, String module, int percent, int version)
      implements CatalogRequest<Deployment>, ModuleChange {}

  /**
   * Ends a running {@link Rollout} with a rollback to its previous version. A repeat changes
   * nothing.
   *
   * @param isForced as in {@link RollBackModule}
   * @param version as in {@link PromoteRollout}
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record AbortRollout(String tenant, String stream, String module, boolean isForced, int version)
      implements CatalogRequest<Deployment>, ModuleChange {
    public AbortRollout(String tenant, String stream, String module, int version) {
      this(tenant, stream, module, /* isForced= */ false, version);
    }
  }

  /** A module after a request to change it. Unless {@code isChanged}, it is as it was. */
  record Deployment(ModuleDefinition module, boolean isChanged) {}

  @Operation(roles = ADMIN, effect = CHANGE)
  record RemoveModule(String tenant, String stream, String module)
      implements CatalogRequest<Done>, ModuleChange {}

  /**
   * Removes a stream with its modules, instances, outputs and sources.
   *
   * @param checksForwarded whether to fail with {@link ErrorCode#CONFIRMATION_REQUIRED} while
   *     messages between it and other streams are not delivered
   * @param checksUnread likewise, while it has uncommitted outputs or dead letters
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record RemoveStream(String tenant, String stream, boolean checksForwarded, boolean checksUnread)
      implements CatalogRequest<Done>, StreamChange {
    public RemoveStream(String tenant, String stream) {
      this(tenant, stream, false);
    }

    public RemoveStream(String tenant, String stream, boolean checksForwarded) {
      this(tenant, stream, checksForwarded, false);
    }
  }

  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record DescribeStream(String tenant, String stream) implements CatalogRequest<StreamDefinition> {}

  /** Lists the streams of a tenant or, with a null tenant, all that the token can reach. */
  @Operation(
      roles = {SEND, READ},
      effect = NONE)
  record ListStreams(@Nullable String tenant) implements CatalogRequest<Streams> {}

  record Streams(List<StreamDefinition> streams) {}

  /**
   * Creates a subscription that starts at the oldest retained output, or returns the existing one.
   * Only an administrator's request can create one.
   *
   * @param streamId a stream, or {@link PartitionRequest#ALL_STREAMS}
   * @param replacesDefault also deletes the {@code default} subscription of every stream in scope,
   *     and for all streams, gives none to later streams while this subscription exists
   * @param checksUnread as in {@link DeleteSubscription}, for the replaced subscriptions
   */
  @Operation(roles = READ, effect = CHANGE)
  record CreateSubscription(
      int streamId, String name, boolean replacesDefault, boolean checksUnread)
      implements CatalogRequest<Subscription> {
    public CreateSubscription(int streamId, String name, boolean replacesDefault) {
      this(streamId, name, replacesDefault, false);
    }
  }

  /**
   * Deletes the subscription that had this name when the change began.
   *
   * @param checksUnread whether to fail with {@link ErrorCode#CONFIRMATION_REQUIRED} if no other
   *     subscription retains the outputs that it has not committed
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record DeleteSubscription(int streamId, String name, boolean checksUnread)
      implements CatalogRequest<Done> {
    public DeleteSubscription(int streamId, String name) {
      this(streamId, name, false);
    }
  }

  @Operation(roles = READ, effect = NONE)
  record ListSubscriptions(int streamId) implements CatalogRequest<Subscriptions> {}

  record Subscriptions(List<Subscription> subscriptions, List<WebhookUrl> webhookUrls) {
    public @Nullable String findWebhookUrl(Subscription subscription) {
      return webhookUrls.stream()
          .filter(webhook -> webhook.subscription().equals(subscription.name()))
          .map(WebhookUrl::url)
          .findAny()
          .orElse(null);
    }
  }

  /** Only an administrator gets the path and the query of {@code url}. */
  record WebhookUrl(String subscription, String url) {}

  /**
   * Creates a stream's subscription unless it exists, and sets its webhook, which it returns.
   *
   * @param rotatesSecret whether to replace the secret of an existing webhook
   */
  @Operation(roles = ADMIN, effect = CHANGE)
  record SetWebhook(CreateSubscription subscription, Webhook webhook, boolean rotatesSecret)
      implements CatalogRequest<Webhook> {}

  /**
   * Lists the webhooks of all tenants, with their secrets.
   *
   * @param pageToken empty for the first page
   * @param knownDigest an earlier {@link WebhookPage#digest}; while it is current, pages are empty
   */
  @Operation(roles = CONSUME, isClusterWide = true, effect = NONE)
  record ListWebhooks(String pageToken, @Nullable Long knownDigest)
      implements CatalogRequest<WebhookPage> {}

  /**
   * Some of the webhooks.
   *
   * @param nextPageToken empty in the last page
   * @param digest changes whenever any webhook does
   */
  record WebhookPage(List<WebhookTarget> targets, String nextPageToken, long digest) {}

  record WebhookTarget(
      int tenantId,
      String tenant,
      int streamId,
      String stream,
      Subscription subscription,
      Webhook webhook) {}

  /**
   * Finds the stream for a Kafka source's records, with the starts of the sources whose names begin
   * with {@code sourcePrefix}.
   *
   * @param writesDeadLetters whether the caller does so for a missing stream, whose name then
   *     counts as used
   */
  @Operation(roles = SEND, effect = IDEMPOTENT)
  record ResolveRoute(String tenant, String stream, String sourcePrefix, boolean writesDeadLetters)
      implements CatalogRequest<RouteTarget> {}

  /**
   * What a stream name refers to.
   *
   * @param refusal why the token can send to no stream of that name; {@code stream} is then null
   * @param isNamesake see {@link ConnectorBinding.Namesake}
   * @param isAfterRemoval whether the name's previous stream was removed on request, with no
   *     accepted loss or restore of its tenant since
   * @param lastStreamId with a refusal, an id up to which every stream's predecessor takes no more
   *     records, or 0
   */
  record RouteTarget(
      @Nullable StreamDefinition stream,
      @Nullable Failure refusal,
      boolean isNamesake,
      boolean isAfterRemoval,
      List<SourceStart> starts,
      int lastStreamId) {
    public RouteTarget(
        @Nullable StreamDefinition stream,
        boolean isNamesake,
        boolean isAfterRemoval,
        List<SourceStart> starts) {
      this(stream, null, isNamesake, isAfterRemoval, starts, 0);
    }

    public int getStreamId() {
      return stream == null ? 0 : stream.id();
    }
  }

  /**
   * Stores {@code start} unless its stream has an unreleased one for that source, and returns the
   * stored one.
   */
  @Operation(roles = SEND, effect = IDEMPOTENT)
  record SetSourceStart(SourceStart start) implements CatalogRequest<SourceStart> {}

  /** See {@link SourceStart#isReleased}. */
  @Operation(roles = ADMIN, effect = IDEMPOTENT)
  record ReleaseSourceStart(int streamId, long sourceId) implements CatalogRequest<ReleasedStart> {}

  record ReleasedStart(boolean exists) {}

  /** Returns a sink's registration, whose version is 0 if it has none. */
  @Operation(roles = READ, effect = NONE)
  record FindSink(int streamId, String subscription, String sink)
      implements CatalogRequest<SinkName> {}

  /** Registers a sink anew if {@link FindSink} returns {@code replaced}, and returns the result. */
  @Operation(roles = CONSUME, effect = IDEMPOTENT)
  record RegisterSink(SinkName replaced) implements CatalogRequest<SinkName> {}

  /** Adds running nodes that have no cluster, all or none. One that was added before is skipped. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE, awaitsEarlierChanges = false)
  record AddNodes(List<NodeSpec> nodes) implements CatalogRequest<Done> {}

  /**
   * Starts to move every replica off some nodes or, if not {@code isDraining}, lets them take
   * replicas again. It returns at once; {@link ListNodes} shows the progress.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE, awaitsEarlierChanges = false)
  record DrainNodes(List<Integer> nodeIds, boolean isDraining) implements CatalogRequest<Done> {}

  /**
   * Drains nodes, and then deletes them from the cluster. It returns at once; a node is removed
   * when {@link ListNodes} no longer has it. Its id cannot be used again.
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE, awaitsEarlierChanges = false)
  record RemoveNodes(List<Integer> nodeIds) implements CatalogRequest<Done> {}

  /** Registers a new address for a node that no longer runs at its old one. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE, awaitsEarlierChanges = false)
  record SetNodeAddress(int nodeId, String address) implements CatalogRequest<Done> {}

  /** Reads the placement linearizably, so it can decide whether a node's data may be deleted. */
  @Operation(roles = READ, isClusterWide = true, effect = NONE)
  record ListNodes() implements CatalogRequest<Nodes> {}

  record Nodes(List<NodePlacement> nodes, int movingPartitionCount) {}

  /**
   * What the catalog requires of one node.
   *
   * @param isDraining also true while it {@code isLeaving}
   * @param replicaCount the partitions of which it must keep a replica
   */
  record NodePlacement(
      int id, boolean isDraining, boolean isLeaving, boolean isCatalogVoter, int replicaCount) {}

  /** Returns the number of committed changes, which a node's copy has once it is current. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record GetCatalogVersion() implements CatalogRequest<CatalogVersion> {}

  record CatalogVersion(long version) {}

  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record ExportCatalog() implements CatalogRequest<CatalogBackup> {}

  /**
   * Adds to the {@link Ledger} an erasure that its partition has committed. Nodes send it.
   *
   * @param order is higher for each later change of that partition; 0 if it is unknown. From
   *     cluster version 6 on, it is that of a {@linkplain Ledger#getOrderOfPosition position}
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record RecordErasure(int streamId, byte[] key, long nonce, long order)
      implements CatalogRequest<Done> {}

  /**
   * Adds to the audit log a change that a partition or a node has made. Only nodes may send it.
   *
   * @param tenantId whose log gets it, or {@link Principal#ALL_TENANTS} for the cluster's
   * @param changeId the same in every report of the change, or null for a step of a command whose
   *     equal reports within a minute make one entry
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record RecordChange(int tenantId, @Nullable Long changeId, AuditEntry.Change change)
      implements CatalogRequest<Done> {}

  /**
   * Lists the audit log of a tenant or, with a null tenant, all that the token can reach.
   *
   * @param afterTenantId 0 for the first page
   * @param afterNumber 0 for the first page
   */
  @Operation(roles = ADMIN, effect = NONE)
  record ListAuditEntries(@Nullable String tenant, int afterTenantId, long afterNumber)
      implements CatalogRequest<AuditPage> {}

  /** Entries by tenant and number. {@code lastTenantId} is that of the last entry. */
  record AuditPage(List<AuditEntry> entries, int lastTenantId, boolean hasMore) {}

  /** {@code pageToken} is empty for the first page. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record ReadLedger(String pageToken) implements CatalogRequest<LedgerPage> {}

  /** {@code nextPageToken} is empty in the last page. */
  record LedgerPage(Ledger part, String nextPageToken) {}

  /** Declares that a backup is complete, so that nodes can export its age. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = IDEMPOTENT)
  record RecordBackup(long createdAtMillis) implements CatalogRequest<Done> {}

  /** Reads a module's binary or configuration. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record GetBinary(String sha256) implements CatalogRequest<Binary> {}

  record Binary(byte[] bytes) {}

  /** Asks which of the blobs that a node would delete are in use. Nodes send it. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = NONE)
  record FindBlobUses(List<String> hashes) implements CatalogRequest<BlobUses> {}

  /**
   * The blobs of a request that are in use.
   *
   * @param pinnedHashes those that a request is reading, or may be about to name
   * @param namedHashes those that a stream names
   */
  record BlobUses(List<String> pinnedHashes, List<String> namedHashes) {}

  /**
   * Raises the cluster version to the latest, which needs every node. It cannot be undone.
   *
   * @param disconnectsOldClients whether to proceed although a client that the version refuses is
   *     connected
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record UpgradeCluster(boolean disconnectsOldClients) implements CatalogRequest<ClusterUpgraded> {}

  /** {@code disconnectedClients} has the hosts and tokens of the first few. */
  record ClusterUpgraded(int previousVersion, int version, List<String> disconnectedClients) {}

  /** Adds empty partitions until there are {@code totalCount}. It cannot be undone. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record AddPartitions(int totalCount) implements CatalogRequest<PartitionsAdded> {}

  record PartitionsAdded(int previousCount, int count) {}

  /**
   * Creates tenants that nothing but a restore can use until {@link FinishRestore}, and reserves
   * ids for each of {@code origins}. It first removes the tenants of an unfinished restore.
   *
   * @param sendsRenewals whether the command repeats an empty {@link RestoreObjects} while it runs;
   *     false from earlier releases
   * @param unusedEpoch a history epoch above the backup's output ids, from which partitions that
   *     are added later start
   * @param laterTenantCount how many more tenants follow in {@link RestoreTenants}
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record BeginRestore(
      List<CatalogBackup.SavedTenant> tenants,
      List<StreamOrigin> origins,
      boolean sendsRenewals,
      long unusedEpoch,
      int laterTenantCount)
      implements CatalogRequest<RestoreIds> {
    public BeginRestore(
        List<CatalogBackup.SavedTenant> tenants,
        List<StreamOrigin> origins,
        boolean sendsRenewals,
        long unusedEpoch) {
      this(tenants, origins, sendsRenewals, unusedEpoch, 0);
    }

    public BeginRestore(List<CatalogBackup.SavedTenant> tenants, List<StreamOrigin> origins) {
      this(tenants, origins, true, 0);
    }
  }

  /**
   * The tenants have consecutive ids. The first identifies the restore in later requests.
   *
   * @param isFirstRestore whether the cluster is known to have finished none
   */
  record RestoreIds(int firstTenantId, List<Integer> firstStreamIds, boolean isFirstRestore) {}

  /**
   * Creates tenants whose ids {@link BeginRestore} has reserved.
   *
   * @param firstIndex of {@code tenants}, among all of the restore
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record RestoreTenants(int firstTenantId, int firstIndex, List<CatalogBackup.SavedTenant> tenants)
      implements CatalogRequest<Done> {}

  /**
   * Adds to the tenants of a restore. A stream has a reserved id, and follows its binaries.
   *
   * @param savedTenantIds the tenants' ids in the backup, if it is of this cluster from before
   *     cluster version 3, when a revocation left no trace; otherwise empty
   */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record RestoreObjects(
      int firstTenantId,
      List<byte[]> binaries,
      List<StreamDefinition> streams,
      List<CatalogBackup.SavedToken> tokens,
      List<Integer> savedTenantIds)
      implements CatalogRequest<ModuleIds> {
    public RestoreObjects(
        int firstTenantId,
        List<byte[]> binaries,
        List<StreamDefinition> streams,
        List<CatalogBackup.SavedToken> tokens) {
      this(firstTenantId, binaries, streams, tokens, List.of());
    }

    public RestoreObjects withoutBinaries() {
      return new RestoreObjects(firstTenantId, List.of(), streams, tokens, savedTenantIds);
    }
  }

  /** Adds to a restore the bindings of its streams, which must exist and have their new ids. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record RestoreBindings(int firstTenantId, List<ConnectorBinding> bindings)
      implements CatalogRequest<Done> {}

  /** {@code slices} has the map of each stream, or none from a node before release 0.3.0. */
  record ModuleIds(List<Integer> ids, List<SliceMap> slices) {}

  /** Releases the tenants of a restore, and applies its {@code settings} unless they are null. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record FinishRestore(int firstTenantId, @Nullable ClusterSettings settings)
      implements CatalogRequest<Done> {}

  /** What a backup has of no single tenant. */
  record ClusterSettings(
      Quotas defaultQuotas,
      List<CatalogBackup.SavedSubscription> subscriptions,
      List<CatalogBackup.SavedToken> tokens) {}

  /** Removes the next part of an unfinished restore, which can then no longer finish. */
  @Operation(roles = ADMIN, isClusterWide = true, effect = CHANGE)
  record DiscardRestore() implements CatalogRequest<DiscardProgress> {}

  record DiscardProgress(boolean hasMore) {}
}
