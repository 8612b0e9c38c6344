package dev.pawl.client;

import dev.pawl.client.internal.admin.AuditAdmin;
import dev.pawl.client.internal.admin.CatalogCaller;
import dev.pawl.client.internal.admin.DeadLetterRemoval;
import dev.pawl.client.internal.admin.HistoryAdmin;
import dev.pawl.client.internal.admin.IdempotentChange;
import dev.pawl.client.internal.admin.InstanceAdmin;
import dev.pawl.client.internal.admin.KeyErasure;
import dev.pawl.client.internal.admin.Listings;
import dev.pawl.client.internal.admin.Listings.Page;
import dev.pawl.client.internal.admin.LogReader;
import dev.pawl.client.internal.admin.ModuleAdmin;
import dev.pawl.client.internal.admin.NameResolver;
import dev.pawl.client.internal.admin.QueryRun;
import dev.pawl.client.internal.admin.SourceAdmin;
import dev.pawl.client.internal.admin.SubscriptionAdmin;
import dev.pawl.client.internal.admin.TokenAdmin;
import dev.pawl.client.internal.admin.UsageReader;
import dev.pawl.client.internal.consumer.CursorCommitter;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.TextCodec;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.AuditPage;
import dev.pawl.protocol.CatalogRequest.ClusterUpgraded;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.GetModuleConfig;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.ModuleConfig;
import dev.pawl.protocol.CatalogRequest.PartitionsAdded;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.ResumeTokens;
import dev.pawl.protocol.CatalogRequest.ResumedTokens;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.AcceptTime;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.Utf8;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.values.Webhook;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Administration and inspection, by name. Thread-safe. Each method blocks, retries across leader
 * changes until the client's timeout, and fails with a {@link PawlException}.
 *
 * <p>A change applies at most once. If its method returns, it is in force on every partition. If it
 * fails with any code but {@link ErrorCode#OUTCOME_UNKNOWN}, it had no effect.
 */
public final class Admin {
  /** Some instances of a module. {@code nextPageToken} is null after the last page. */
  public record InstanceList(List<Instance> instances, @Nullable String nextPageToken) {}

  /** Some matches, and the counts of this page. {@code nextPageToken} is null after the last. */
  public record MatchList(
      List<Instance> instances, InstanceQuery.Summary summary, @Nullable String nextPageToken) {}

  /** Some dead letters. {@code nextPageToken} is null after the last page. */
  public record DeadLetterList(List<DeadLetter> deadLetters, @Nullable String nextPageToken) {}

  /**
   * A subscription with its uncommitted outputs.
   *
   * @param lag null while a partition does not answer, or if it was just deleted
   * @param webhookUrl see {@link CatalogRequest.WebhookUrl}
   */
  public record SubscriptionStatus(
      String name, @Nullable SubscriptionLag lag, @Nullable String webhookUrl) {
    public SubscriptionStatus(String name, @Nullable SubscriptionLag lag) {
      this(name, lag, null);
    }
  }

  /** Receives the outcome for one dead letter. {@code failure} is null for a success. */
  public interface DeadLetterListener {
    void onOutcome(String id, @Nullable Failure failure);
  }

  private final ClusterClient client;
  private final @Nullable IdempotentChange idempotentChange;
  private final CatalogCaller catalog;
  private final NameResolver names;
  private final Listings listings;
  private final TokenAdmin tokens;
  private final ModuleAdmin modules;
  private final SubscriptionAdmin subscriptions;
  private final InstanceAdmin instances;
  private final HistoryAdmin history;
  private final LogReader logs;
  private final UsageReader usage;

  Admin(ClusterClient client) {
    this(client, null, null);
  }

  private Admin(
      ClusterClient client,
      @Nullable ChangeId sharedChangeId,
      @Nullable IdempotentChange idempotentChange) {
    this.client = client;
    this.idempotentChange = idempotentChange;
    catalog = new CatalogCaller(client, sharedChangeId);
    names = new NameResolver(client);
    listings = new Listings(client);
    tokens = new TokenAdmin(catalog);
    modules = new ModuleAdmin(client, catalog, names);
    subscriptions = new SubscriptionAdmin(client, catalog);
    instances = new InstanceAdmin(client, names, idempotentChange);
    history = new HistoryAdmin(client, names);
    logs = new LogReader(client, names);
    usage = new UsageReader(client, names);
  }

  /**
   * Makes the nodes follow a forward jump of their clocks, and returns the ids of those that
   * ignored one. It cannot be undone: timers that the jump makes due fire.
   */
  public List<Integer> acceptTime() {
    return Futures.await(client.callAnyNode(new AcceptTime())).nodeIds();
  }

  /**
   * Raises the cluster version to the latest, which refuses clients of earlier releases. It needs
   * every node, and cannot be undone.
   *
   * @param disconnectsOldClients whether to proceed while such a client is connected; otherwise the
   *     refusal names it
   */
  public ClusterUpgraded upgradeCluster(boolean disconnectsOldClients) {
    return catalog.call(new UpgradeCluster(disconnectsOldClients));
  }

  /**
   * Adds empty partitions until there are {@code totalCount}. Streams that are created later use
   * them. It cannot be undone.
   */
  public PartitionsAdded addPartitions(int totalCount) {
    return catalog.call(new AddPartitions(totalCount));
  }

  /** Returns a new id for {@link #withChangeId}, as URL-safe text. */
  public String createChangeId() {
    return TextCodec.encode(ChangeId.class, catalog.beginChange().withExistingTarget());
  }

  /**
   * Returns a view whose changes to the catalog apply at most once, however often any client
   * repeats them with the same {@code changeId} and arguments. A repeat gets the first result, or
   * {@link ErrorCode#CHANGE_EXPIRED}. A name stands for the object that had it when the id was
   * created.
   */
  public Admin withChangeId(String changeId) {
    return new Admin(
        client, TextCodec.decode(ChangeId.class, changeId, "change id"), idempotentChange);
  }

  /**
   * Returns a view whose {@link #changeInstance} applies at most once, however often any client
   * repeats it with the same arguments within {@link Sources#EPHEMERAL_RETENTION_MILLIS}.
   *
   * @param secret any text that no other tenant knows, such as the caller's token
   */
  public Admin withIdempotencyKey(String idempotencyKey, String secret) {
    return new Admin(
        client, catalog.sharedChangeId(), new IdempotentChange(client, idempotencyKey, secret));
  }

  /**
   * Runs a {@code change} to a stream, unless the key of {@link #withIdempotencyKey} is in use. If
   * the earlier change is not known to have completed, this fails with {@link
   * ErrorCode#CHANGE_EXPIRED}.
   *
   * @param arguments tell the change from any other
   * @param recordsCompletion false while a node may lack {@link
   *     ClusterFeature#RECORDED_COMPLETIONS}
   * @return the result of {@code change}, or null if an earlier call has completed it
   */
  public <R> @Nullable R applyOnce(
      String tenant,
      String stream,
      byte[] arguments,
      boolean recordsCompletion,
      Supplier<R> change) {
    return applyOnce(tenant, stream, arguments, recordsCompletion, change, result -> true);
  }

  /** Like the other {@code applyOnce}, for a change whose result may report failed steps. */
  public <R> @Nullable R applyOnce(
      String tenant,
      String stream,
      byte[] arguments,
      boolean recordsCompletion,
      Supplier<R> change,
      Predicate<R> isComplete) {
    return idempotentChange == null
        ? change.get()
        : idempotentChange.applySteps(
            names.findStreamId(tenant, stream), arguments, recordsCompletion, change, isComplete);
  }

  /** Creates a tenant, or returns the existing one. */
  public Tenant createTenant(String tenant) {
    return catalog.call(new CreateTenant(tenant));
  }

  public List<Tenant> listTenants() {
    return catalog.call(new ListTenants()).tenants();
  }

  public Tenant getTenant(String tenant) {
    return names.getTenant(tenant);
  }

  /**
   * Releases the tenant's streams that are held after a loss of data, and returns their names.
   * Forwarded messages then stay missing, or apply again if their inputs are sent again.
   */
  public List<String> acceptLoss(String tenant) {
    return catalog.call(new AcceptLoss(tenant)).names();
  }

  /**
   * Removes a tenant with its streams, instances and tokens, or fails with {@link
   * ErrorCode#CONFIRMATION_REQUIRED} while it has uncommitted outputs, dead letters or undelivered
   * forwarded messages.
   */
  public void removeTenant(String tenant) {
    removeTenant(tenant, /* discardsUnread= */ false);
  }

  public void removeTenant(String tenant, boolean discardsUnread) {
    catalog.call(new RemoveTenant(tenant, /* checksUnread= */ !discardsUnread));
  }

  /** Replaces all of a tenant's quotas. */
  public Tenant setQuotas(String tenant, Quotas quotas) {
    return changeQuotas(tenant, quotas.toLimits());
  }

  /** Sets the quotas that {@code limits} names, and keeps the others. */
  public Tenant changeQuotas(String tenant, List<Quotas.Limit> limits) {
    return catalog.call(new SetQuotas(tenant, limits));
  }

  /** Returns the quotas of a new tenant. */
  public Quotas getDefaultQuotas() {
    return catalog.call(new CatalogRequest.GetDefaultQuotas());
  }

  /** Sets default quotas, for new tenants and for each one that has no value of its own. */
  public Quotas changeDefaultQuotas(List<Quotas.Limit> limits) {
    return catalog.call(new CatalogRequest.SetDefaultQuotas(limits));
  }

  /** Registers the new {@code host:port} of a node that no longer runs at its old one. */
  public void setNodeAddress(int nodeId, String address) {
    catalog.call(new CatalogRequest.SetNodeAddress(nodeId, address));
  }

  /** Creates a token for one tenant or, with a null tenant, for the cluster. */
  public IssuedToken createToken(@Nullable String tenant, Principal.Role role) {
    return createToken(tenant, role, null);
  }

  /** Creates a token that expires after {@code lifetime}, unless that is null. */
  public IssuedToken createToken(
      @Nullable String tenant, Principal.Role role, @Nullable Duration lifetime) {
    return createToken(tenant, role, lifetime, null, null);
  }

  /** See {@link Token} for {@code name} and {@code stream}, which may be null. */
  public IssuedToken createToken(
      @Nullable String tenant,
      Principal.Role role,
      @Nullable Duration lifetime,
      @Nullable String name,
      @Nullable String stream) {
    return tokens.createToken(tenant, role, lifetime, name, stream);
  }

  /**
   * Lists a tenant's audit log, oldest first. With a null tenant, it lists each log that the token
   * can reach in turn, starting with the cluster's.
   */
  public List<AuditEntry> listAuditEntries(@Nullable String tenant) {
    List<AuditEntry> entries = new ArrayList<>();
    new AuditAdmin(catalog).forEachEntry(tenant, entries::add);
    return entries;
  }

  public AuditPage readAuditPage(ListAuditEntries request) {
    return catalog.call(request);
  }

  /** Returns the keyed hash that stands for a stream's key in the audit log. */
  public String computeKeyHash(int streamId, String key) {
    Partitioner partitioner = client.getStreamRouting(streamId).partitioner();
    return KeyDigest.compute(partitioner, streamId, Utf8.encode(key, "the key")).formatHex();
  }

  public List<Token> listTokens(@Nullable String tenant) {
    return catalog.call(new ListTokens(tenant)).tokens();
  }

  public void revokeToken(String tokenId) {
    catalog.call(new RevokeToken(tokenId));
  }

  /** Lets a token that a restore has suspended authenticate. Returns false if it was not. */
  public boolean resumeToken(String tokenId) {
    return catalog.call(new ResumeTokens(null, tokenId, /* acceptsPart= */ false)).count() > 0;
  }

  /** Resumes a tenant's suspended tokens or, with a null one, all. Returns their number. */
  public int resumeTokens(@Nullable String tenant) {
    int count = 0;
    ResumedTokens part;
    do {
      part = catalog.call(new ResumeTokens(tenant, null, /* acceptsPart= */ true));
      count += part.count();
    } while (part.hasMore());
    return count;
  }

  /** Like {@link #deployVersion}, for a caller that does not need to know whether it acted. */
  public ModuleDefinition deployModule(
      String tenant, String stream, String module, byte[] wasm, boolean resetState) {
    return deployVersion(tenant, stream, module, wasm, resetState).module();
  }

  /** See {@link DeployModule}. */
  public Deployment deployVersion(
      String tenant, String stream, String module, byte[] wasm, boolean resetState) {
    return catalog.call(new DeployModule(tenant, stream, module, wasm, resetState));
  }

  /** Like the other {@code deployVersion}. A null {@code config} keeps the module's. */
  public Deployment deployVersion(
      String tenant,
      String stream,
      String module,
      byte[] wasm,
      boolean resetState,
      byte @Nullable [] config) {
    return catalog.call(new DeployModule(tenant, stream, module, wasm, resetState, config));
  }

  /** Deploys with any combination of the request's options. */
  public Deployment deployVersion(DeployModule request) {
    return modules.deployVersion(request);
  }

  /** Deploys a version for {@code percent} of the keys, and keeps the module's configuration. */
  public Deployment startRollout(
      String tenant, String stream, String module, byte[] wasm, int percent) {
    return deployVersion(new DeployModule(tenant, stream, module, wasm, false, null, percent));
  }

  /** See {@link PromoteRollout}. */
  public Deployment promoteRollout(String tenant, String stream, String module, int percent) {
    return modules.promoteRollout(tenant, stream, module, percent);
  }

  /** See {@link AbortRollout}. */
  public Deployment abortRollout(String tenant, String stream, String module) {
    return modules.abortRollout(tenant, stream, module);
  }

  public ModuleStats getModuleStats(String tenant, String stream, String module) {
    ModuleDefinition definition = names.getModule(tenant, stream, module);
    int streamId = names.findStreamId(tenant, stream);
    var request = new GetModuleUsage(List.of(new ModuleId(streamId, definition.id())));
    return ModuleStats.sumPartitions(
        definition,
        Futures.await(client.callPartitions(streamId, request)).stream()
            .flatMap(reply -> reply.modules().stream())
            .toList());
  }

  /** See {@link SetModuleConfig}. */
  public Deployment setModuleConfig(String tenant, String stream, String module, byte[] config) {
    return catalog.call(new SetModuleConfig(tenant, stream, module, config));
  }

  public ModuleConfig getModuleConfig(String tenant, String stream, String module) {
    return catalog.call(new GetModuleConfig(tenant, stream, module));
  }

  /** Like {@link #restoreVersion}, for a caller that does not need to know whether it acted. */
  public ModuleDefinition rollBackModule(String tenant, String stream, String module, int version) {
    return restoreVersion(tenant, stream, module, version).module();
  }

  /** See {@link RollBackModule}. */
  public Deployment restoreVersion(String tenant, String stream, String module, int version) {
    return modules.restoreVersion(tenant, stream, module, version);
  }

  public ModuleDefinition getModule(String tenant, String stream, String module) {
    return names.getModule(tenant, stream, module);
  }

  public void removeModule(String tenant, String stream, String module) {
    catalog.call(new RemoveModule(tenant, stream, module));
  }

  public StreamDefinition describeStream(String tenant, String stream) {
    return catalog.call(new DescribeStream(tenant, stream));
  }

  /** Lists a stream's slices, in the order of their hashes. It asks only their partitions. */
  public List<SliceStatus> listSlices(String tenant, String stream) {
    return SliceStatus.fetchAll(client, names.findStreamId(tenant, stream));
  }

  /** Lists the streams of a tenant or, with a null tenant, all that the token can reach. */
  public List<StreamDefinition> listStreams(@Nullable String tenant) {
    return catalog.call(new ListStreams(tenant)).streams();
  }

  /**
   * Removes a stream, or fails with {@link ErrorCode#CONFIRMATION_REQUIRED} while it has
   * uncommitted outputs or dead letters, or messages between it and another stream are not
   * delivered.
   */
  public void removeStream(String tenant, String stream) {
    removeStream(tenant, stream, /* discardsForwarded= */ false);
  }

  public void removeStream(String tenant, String stream, boolean discardsForwarded) {
    removeStream(tenant, stream, discardsForwarded, /* discardsUnread= */ false);
  }

  public void removeStream(
      String tenant, String stream, boolean discardsForwarded, boolean discardsUnread) {
    catalog.call(new RemoveStream(tenant, stream, !discardsForwarded, !discardsUnread));
  }

  /** See {@link CreateSubscription}. */
  public Subscription createSubscription(int streamId, String name, boolean replacesDefault) {
    return createSubscription(streamId, name, replacesDefault, /* discardsUnread= */ false);
  }

  public Subscription createSubscription(
      int streamId, String name, boolean replacesDefault, boolean discardsUnread) {
    return catalog.call(new CreateSubscription(streamId, name, replacesDefault, !discardsUnread));
  }

  /** See {@link SetWebhook}. It generates the secret. */
  public Webhook setWebhook(
      int streamId, String name, String url, boolean replacesDefault, boolean rotatesSecret) {
    return setWebhook(
        streamId, name, url, replacesDefault, rotatesSecret, /* discardsUnread= */ false);
  }

  public Webhook setWebhook(
      int streamId,
      String name,
      String url,
      boolean replacesDefault,
      boolean rotatesSecret,
      boolean discardsUnread) {
    return catalog.call(
        new SetWebhook(
            new CreateSubscription(streamId, name, replacesDefault, !discardsUnread),
            Webhook.generate(url),
            rotatesSecret));
  }

  /** Tells a subscription that the outputs of the cursor's shard are processed up to it. */
  public void commitCursor(int streamId, String subscription, Cursor cursor) {
    if (cursor.streamPartitions().max().orElse(0) > client.getRouting().getPartitionCount()) {
      client.fetchPartitionCount();
    }
    new CursorCommitter(client, streamId, subscription)
        .commitForeignCursor(
            cursor.decodeSubscriptionId(subscription),
            cursor.getSequencesByPartition(
                client.getRouting().partitioner(), streamId, cursor.getShard()));
  }

  public List<Subscription> listSubscriptions(int streamId) {
    return catalog.call(new ListSubscriptions(streamId)).subscriptions();
  }

  /** Lists subscriptions with the outputs that they have not committed. */
  public List<SubscriptionStatus> describeSubscriptions(int streamId) {
    List<SubscriptionStatus> statuses = new ArrayList<>();
    boolean isReachable = true;
    CatalogRequest.Subscriptions listed = catalog.call(new ListSubscriptions(streamId));
    for (Subscription subscription : listed.subscriptions()) {
      SubscriptionLag lag = null;
      try {
        lag =
            isReachable
                ? Futures.await(SubscriptionLag.measure(client, streamId, subscription.name()))
                : null;
      } catch (PawlException e) {
        isReachable = !Retries.isRetriable(e.getCode());
        if (isReachable && e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
      statuses.add(
          new SubscriptionStatus(subscription.name(), lag, listed.findWebhookUrl(subscription)));
    }
    return statuses;
  }

  /**
   * Deletes a subscription, or fails with {@link ErrorCode#CONFIRMATION_REQUIRED} if no other one
   * retains the outputs that it has not committed.
   */
  public void deleteSubscription(int streamId, String name) {
    deleteSubscription(streamId, name, /* discardsUnread= */ false);
  }

  public void deleteSubscription(int streamId, String name, boolean discardsUnread) {
    subscriptions.deleteSubscription(streamId, name, discardsUnread);
  }

  /** Reads an instance linearizably, or fails with {@link ErrorCode#NOT_FOUND}. */
  public Instance getInstance(String tenant, String stream, String module, String key) {
    return instances.getInstance(tenant, stream, module, key);
  }

  /**
   * Lists a page of instances, ordered by partition and then by key.
   *
   * @param pageToken from the previous page, or null for the first
   */
  public InstanceList listInstances(
      String tenant, String stream, String module, @Nullable String pageToken) {
    Page<Instance> page =
        listings.listInstances(names.findStreamId(tenant, stream), module, pageToken);
    return new InstanceList(page.items(), page.nextPageToken());
  }

  /** Passes every instance of a module to {@code action}, reading a few partitions at a time. */
  public void forEachInstance(
      String tenant, String stream, String module, Consumer<Instance> action) {
    listings.forEachInstance(names.findStreamId(tenant, stream), module, action);
  }

  /**
   * Passes each instance that matches {@code query} to {@code action}. The nodes evaluate it.
   *
   * @return the counts, which include the instances that were left out as unreadable
   */
  public InstanceQuery.Summary queryInstances(
      String tenant, String stream, String module, InstanceQuery query, Consumer<Instance> action) {
    return new QueryRun(listings, names.findStreamId(tenant, stream), module, query)
        .runToEnd(action);
  }

  /** Counts the instances that match the expression {@code where}, or all if it is null. */
  public InstanceQuery.Summary countInstances(
      String tenant, String stream, String module, @Nullable String where) {
    return new QueryRun(
            listings,
            names.findStreamId(tenant, stream),
            module,
            new InstanceQuery(where, List.of()))
        .runToEnd(null);
  }

  /** Like {@link #listInstances}, for those that match {@code query}. */
  public MatchList listMatches(
      String tenant,
      String stream,
      String module,
      InstanceQuery query,
      @Nullable String pageToken) {
    QueryRun run = new QueryRun(listings, names.findStreamId(tenant, stream), module, query);
    Page<Instance> page = run.readPage(pageToken);
    return new MatchList(page.items(), run.getSummary(), page.nextPageToken());
  }

  /**
   * Resets, deletes or evicts an instance. A reset or delete is conditional on a generation, so
   * that a delayed attempt cannot wipe a later lifetime of the instance. If a lifetime starts
   * during the call, it fails with {@link ErrorCode#GENERATION_MISMATCH}.
   *
   * @param ifGeneration the generation that the caller read, or null for the current one
   */
  public void changeInstance(
      String tenant,
      String stream,
      String module,
      String key,
      Change change,
      @Nullable Long ifGeneration) {
    instances.changeInstance(tenant, stream, module, key, change, ifGeneration);
  }

  /**
   * Replaces an instance's state, or creates the instance. It keeps its timers, and gets a new
   * generation on the version that its key runs, whose layout the state must have.
   *
   * @param ifGeneration must be null, because no message changes a generation. Use {@link
   *     #putInstanceIfEtag} for a condition.
   */
  public void putInstance(
      String tenant,
      String stream,
      String module,
      String key,
      byte[] state,
      @Nullable Long ifGeneration) {
    instances.putInstance(tenant, stream, module, key, state, ifGeneration);
  }

  /**
   * Like {@link #putInstance}, but fails with {@link ErrorCode#GENERATION_MISMATCH} if the
   * instance's state or lifetime has changed since the caller read it.
   *
   * @param ifEtag that of the instance that the caller read, or {@link Etag#ABSENT}
   */
  public void putInstanceIfEtag(
      String tenant, String stream, String module, String key, byte[] state, String ifEtag) {
    instances.putInstanceIfEtag(tenant, stream, module, key, state, ifEtag);
  }

  /**
   * Like {@link #putInstance}, but also fails with {@link ErrorCode#GENERATION_MISMATCH} if a
   * callback has changed the state since the caller read it.
   *
   * @param ifStateSha256 of the state that the caller read, in hexadecimal
   */
  public void putInstanceIfUnchanged(
      String tenant,
      String stream,
      String module,
      String key,
      byte[] state,
      long ifGeneration,
      String ifStateSha256) {
    instances.putInstanceIfUnchanged(
        tenant, stream, module, key, state, ifGeneration, ifStateSha256);
  }

  /** Starts to do {@link #putInstance} for many keys. */
  public InstanceImport startImport(String tenant, String stream, String module) {
    StreamDefinition target = client.findStream(tenant, stream);
    return new InstanceImport(client, target.id(), names.getModule(target, module));
  }

  /**
   * Erases all that a stream has of a key: its instances with their timers and history, its
   * outputs, dead letters and log lines, and the forwarded messages from and to it that still wait.
   * When this returns, no request shows them. They leave the nodes' files within {@code
   * history-hours} plus 10 minutes. It also succeeds if the stream has nothing of the key.
   */
  public void eraseKey(String tenant, String stream, String key) {
    KeyErasure.eraseKey(
        client,
        new PartitionRequest.EraseKey(names.findStreamId(tenant, stream), key),
        client.findTenantPartitions(tenant).withSlices());
  }

  /**
   * Converts every instance of a module that does not have the layout that its key runs. A binary
   * that does not convert the old layouts can then be deployed.
   */
  public MigrationCounts migrateInstances(String tenant, String stream, String module) {
    return listings.migrateInstances(names.findModuleId(tenant, stream, module), module);
  }

  /** Evicts every instance of a module, and returns their count. It converts none. */
  public long evictInstances(String tenant, String stream, String module) {
    return listings.evictInstances(names.findModuleId(tenant, stream, module), module);
  }

  /** Executes an instance's retained history again, and compares it with what was recorded. */
  public Replay replayInstance(String tenant, String stream, String module, String key) {
    return replayInstance(tenant, stream, module, key, /* isVerbose= */ false);
  }

  /** Like the other {@code replayInstance}. If it {@code isVerbose}, each step has its details. */
  public Replay replayInstance(
      String tenant, String stream, String module, String key, boolean isVerbose) {
    return history.replayInstance(tenant, stream, module, key, isVerbose);
  }

  /**
   * Verbosely replays the one callback that made an output or a dead letter, which may have been
   * consumed. Its instance need not exist any longer.
   *
   * @param key null, or the key that the output must have
   */
  public Replay replayOutput(
      String tenant, String stream, String module, @Nullable String key, String outputId) {
    return history.replayOutput(tenant, stream, module, key, outputId);
  }

  /**
   * Runs {@code binary}, which need not be deployed, over a module's inputs from {@code since}
   * until now, and passes each difference from the recorded outputs to {@code action}. Each key's
   * findings are in order. It changes nothing.
   *
   * @param config null for the module's current one
   */
  public BacktestCounts backtestModule(
      String tenant,
      String stream,
      String module,
      byte[] binary,
      byte @Nullable [] config,
      Instant since,
      Consumer<BacktestFinding> action) {
    return history.backtestModule(
        names.findModuleId(tenant, stream, module),
        module,
        new CandidateCode(
            binary, config != null ? config : getModuleConfig(tenant, stream, module).config()),
        since,
        action);
  }

  /**
   * Runs an instance's inputs since its creation, reset or put through the current version, with no
   * outputs, and replaces its state and timers with the result. Messages may keep arriving.
   *
   * @param isDryRun whether to return the result, and replace nothing
   */
  public Rebuilt rebuildInstance(
      String tenant, String stream, String module, String key, boolean isDryRun) {
    return rebuildInstance(tenant, stream, module, key, isDryRun, RebuildConfig.UNSPECIFIED);
  }

  /** Like the other {@code rebuildInstance}, for a history that spans several configurations. */
  public Rebuilt rebuildInstance(
      String tenant,
      String stream,
      String module,
      String key,
      boolean isDryRun,
      RebuildConfig config) {
    return rebuildInstance(tenant, stream, module, key, isDryRun, config, null);
  }

  /**
   * Like the other {@code rebuildInstance}. Unless {@code since} is null, it starts from the state
   * at that time, or from a later reset or put. It also restores an instance that a callback has
   * deleted since.
   */
  public Rebuilt rebuildInstance(
      String tenant,
      String stream,
      String module,
      String key,
      boolean isDryRun,
      RebuildConfig config,
      @Nullable Instant since) {
    ModuleId target = names.findModuleId(tenant, stream, module);
    return listings.rebuildInstance(
        names.getPartition(target.streamId(), key),
        new RebuildInstances(
            target.streamId(),
            module,
            key,
            isDryRun,
            Bytes.EMPTY,
            target.moduleId(),
            config,
            HistoryAdmin.toSinceMillis(since)));
  }

  /**
   * Does {@link #rebuildInstance} for every instance of a module, and passes each one's result to
   * {@code action}. An instance that cannot be rebuilt does not stop the others.
   */
  public RebuildSummary rebuildInstances(
      String tenant,
      String stream,
      String module,
      boolean isDryRun,
      Consumer<RebuildResult> action) {
    return rebuildInstances(tenant, stream, module, isDryRun, RebuildConfig.UNSPECIFIED, action);
  }

  /** Like the other {@code rebuildInstances}, for histories that span several configurations. */
  public RebuildSummary rebuildInstances(
      String tenant,
      String stream,
      String module,
      boolean isDryRun,
      RebuildConfig config,
      Consumer<RebuildResult> action) {
    return rebuildInstances(tenant, stream, module, isDryRun, config, null, action);
  }

  /**
   * Like the other {@code rebuildInstances}. Unless {@code since} is null, it rebuilds the
   * instances that have had a callback since then, from their states at that time.
   */
  public RebuildSummary rebuildInstances(
      String tenant,
      String stream,
      String module,
      boolean isDryRun,
      RebuildConfig config,
      @Nullable Instant since,
      Consumer<RebuildResult> action) {
    RebuildSummary[] summary = {RebuildSummary.EMPTY};
    ModuleId target = names.findModuleId(tenant, stream, module);
    listings.rebuildInstances(
        new RebuildInstances(
            target.streamId(),
            module,
            null,
            isDryRun,
            Bytes.EMPTY,
            target.moduleId(),
            config,
            HistoryAdmin.toSinceMillis(since)),
        result -> {
          summary[0] = summary[0].add(result);
          action.accept(result);
        });
    return summary[0];
  }

  /** Passes every dead letter of a stream to {@code action}, ordered by partition and sequence. */
  public void forEachDeadLetter(String tenant, String stream, Consumer<DeadLetter> action) {
    int streamId = names.findStreamId(tenant, stream);
    String pageToken = null;
    do {
      Page<DeadLetter> page = listings.listDeadLetters(streamId, pageToken);
      page.items().forEach(action);
      pageToken = page.nextPageToken();
    } while (pageToken != null);
  }

  /**
   * Lists a page in the order of {@link #forEachDeadLetter}. The first has no {@code pageToken}.
   */
  public DeadLetterList listDeadLetters(String tenant, String stream, @Nullable String pageToken) {
    Page<DeadLetter> page = listings.listDeadLetters(names.findStreamId(tenant, stream), pageToken);
    return new DeadLetterList(page.items(), page.nextPageToken());
  }

  /**
   * Runs a dead letter's callback again. {@code id} is from {@link DeadLetter#getId}. If it traps
   * again, this fails with {@link ErrorCode#CALLBACK_TRAPPED}.
   */
  public void resubmitDeadLetter(String tenant, String stream, String id) {
    removeDeadLetter(names.findStreamId(tenant, stream), id, /* isDiscarded= */ false);
  }

  public void discardDeadLetter(String tenant, String stream, String id) {
    removeDeadLetter(names.findStreamId(tenant, stream), id, /* isDiscarded= */ true);
  }

  /**
   * Resubmits or discards many dead letters, in parallel but in the list's order for each key. It
   * goes on after a failure, and tells {@code listener} each outcome on the calling thread.
   */
  public void removeDeadLetters(
      String tenant,
      String stream,
      List<String> ids,
      boolean isDiscarded,
      DeadLetterListener listener) {
    new DeadLetterRemoval(client, names.findStreamId(tenant, stream), ids, isDiscarded)
        .run(listener::onOutcome);
  }

  /** Lists a stream's named sources, by name. */
  public List<SourceStatus> listSources(String tenant, String stream) {
    return new SourceAdmin(client, names.findStreamId(tenant, stream))
        .listSources().stream()
            .map(SourceStatus::merge)
            .sorted(Comparator.comparing(source -> source.name() == null ? "" : source.name()))
            .toList();
  }

  /**
   * Drops the marks of a named source, which frees the name and its part of the source quota. Stop
   * its producer first: whatever is sent under that name afterwards applies again.
   */
  public void deleteSource(String tenant, String stream, String name) {
    new SourceAdmin(client, names.findStreamId(tenant, stream))
        .deleteSource(Sources.getNamedId(name), "'" + name + "'");
  }

  /** Like {@link #deleteSource}, by {@link SourceStatus#id}. */
  public void deleteSourceById(String tenant, String stream, String id) {
    new SourceAdmin(client, names.findStreamId(tenant, stream))
        .deleteSource(SourceAdmin.parseId(id), "with id " + id);
  }

  /** Reads the recent guest log lines of all partitions, oldest first. */
  public List<LogLine> readLogs(String tenant, String stream) {
    return logs.readLogs(tenant, stream);
  }

  /** Passes the lines of {@link #readLogs} to {@code action}, unsorted, and holds few at once. */
  public void forEachLogLine(String tenant, String stream, Consumer<LogLine> action) {
    logs.forEachLogLine(tenant, stream, action);
  }

  /** Returns what a stream holds, summed over all partitions. */
  public StreamUsage getUsage(String tenant, String stream) {
    int streamId = names.findStreamId(tenant, stream);
    return getUsageByStreamId(streamId).getOrDefault(streamId, UsageRow.createEmptyUsage(streamId));
  }

  /**
   * Returns the messages and fuel of a tenant (of all, if it is null) since its creation, by stream
   * id, with its removed streams. They are replicated with the states, so they are exact across any
   * fault.
   */
  public Map<Integer, StreamTotals> getTotals(@Nullable String tenant) {
    return UsageRow.sumTotals(usage.fetchTotals(tenant, /* includesHistory= */ false));
  }

  /**
   * Lists the usage, totals and start of history of each stream of a tenant or, if it is null, of
   * all.
   */
  public List<UsageRow> listUsage(@Nullable String tenant) {
    return UsageRow.fetchRows(this, tenant, usage.fetchTotals(tenant, /* includesHistory= */ true));
  }

  /** Sums the usage of one stream, or of each of {@link PartitionRequest#ALL_STREAMS}. */
  public Map<Integer, StreamUsage> getUsageByStreamId(int streamId) {
    return usage.getUsageByStreamId(streamId);
  }

  private void removeDeadLetter(int streamId, String id, boolean isDiscarded) {
    new DeadLetterRemoval(client, streamId, List.of(id), isDiscarded)
        .run(
            (sameId, failure) -> {
              if (failure != null) {
                throw failure.toException();
              }
            });
  }
}
