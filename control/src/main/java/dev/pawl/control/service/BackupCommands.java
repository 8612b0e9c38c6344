package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.ConnectorBindings;
import dev.pawl.control.catalog.Row.BackupRow;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.ConnectorRow;
import dev.pawl.control.catalog.Row.RestoresRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedSubscription;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.ClusterSettings;
import dev.pawl.protocol.CatalogRequest.DiscardProgress;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.ModuleIds;
import dev.pawl.protocol.CatalogRequest.RestoreBindings;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.RestoreTenants;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.values.ConnectorBinding.StreamBinding;
import dev.pawl.protocol.values.ConnectorBinding.UsedName;
import dev.pawl.protocol.values.ConnectorBinding.WebhookBinding;
import dev.pawl.protocol.values.SliceMap;
import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The requests that read the catalog for a backup, and that restore tenants from one. */
final class BackupCommands {
  static final String MISSING_BINARY_MESSAGE =
      "a module that the restore shares was removed; run it again";

  /** Keeps one request from using up the ids. No node has the memory for so many tenants. */
  private static final int MAX_LATER_TENANT_COUNT = 1 << 24;

  private final Transaction transaction;
  private final Catalog catalog;
  private final @Nullable String callerTokenId;

  /** Acts for {@code operator-token}. */
  BackupCommands(Transaction transaction) {
    this(transaction, null);
  }

  BackupCommands(Transaction transaction, @Nullable String callerTokenId) {
    this.transaction = transaction;
    this.callerTokenId = callerTokenId;
    catalog = transaction.getCatalog();
  }

  /**
   * Returns whether a command may back up or restore. It decodes and encodes the catalog and the
   * items, and so drops every field that it does not know. Before version 4, none reports its own.
   */
  static boolean acceptsCommand(Catalog catalog, int clientMaxVersion) {
    return !catalog.isEnabled(ClusterFeature.DECLARED_LAYOUTS)
        || clientMaxVersion >= catalog.getCluster().clusterVersion();
  }

  /** Leaves out the tenants of an unfinished restore. */
  CatalogBackup exportCatalog() {
    RestoresRow restores = catalog.getRestores();
    return new CatalogBackup(
        catalog.getPartitioner(),
        catalog.getDefaultQuotas(),
        catalog.getTenants().stream()
            .filter(tenant -> !restores.isRestoringTenant(tenant.id()))
            .map(row -> new SavedTenant(row.id(), row.name(), row.quotas(), row.pinnedKinds()))
            .toList(),
        new ModuleCommands(transaction, Principal.OPERATOR).listStreams(null).streams(),
        catalog.getTokens().stream()
            .filter(row -> !restores.isRestoringTenant(row.tenantId()))
            .map(row -> new SavedToken(row.token(), row.secretSha256()))
            .toList(),
        catalog.getSubscriptionRows().stream()
            .map(row -> new SavedSubscription(row.subscription().name(), row.replacesDefault()))
            .toList(),
        UnfinishedRestore.listTenants(catalog).stream().map(TenantRow::name).toList(),
        catalog.getCluster().clusterVersion(),
        catalog.getConnectorBindings().getRows().stream().map(ConnectorRow::binding).toList(),
        catalog.getCluster().addressRevision() / ClusterIdentity.REVISION_STEP);
  }

  /** A time in the future would hide the age of later backups, so it counts as the present. */
  Done recordBackup(long createdAtMillis, long nowMillis) {
    Checks.requireFeature(catalog, ClusterFeature.BACKUP_AGE, "the age of a backup");
    BackupRow last = catalog.findLastBackup();
    long timeMillis = Math.min(createdAtMillis, nowMillis);
    if (last == null || last.createdAtMillis() < timeMillis || last.createdAtMillis() > nowMillis) {
      transaction.put(new BackupRow(timeMillis));
    }
    return new Done();
  }

  /** Removes what an unfinished restore has left, creates the tenants, and reserves stream ids. */
  RestoreIds beginRestore(BeginRestore request) {
    requireFeature(ClusterFeature.RESTORE);
    if (request.unusedEpoch() > HistoryEpochs.MAX_EPOCH) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "epoch " + request.unusedEpoch() + " is too high");
    }
    UnfinishedRestore.discardAll(transaction);
    int firstTenantId = catalog.getCounters().lastObjectId() + 1;
    int lastTenantId = firstTenantId - 1;
    for (SavedTenant tenant : request.tenants()) {
      lastTenantId = transaction.allocateObjectId();
      restoreTenant(lastTenantId, tenant);
    }
    if (request.laterTenantCount() < 0 || request.laterTenantCount() > MAX_LATER_TENANT_COUNT) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "laterTenantCount is %d, but must be from 0 to %d"
              .formatted(request.laterTenantCount(), MAX_LATER_TENANT_COUNT));
    }
    for (int index = 0; index < request.laterTenantCount(); index++) {
      lastTenantId = transaction.allocateObjectId();
    }
    RestoresRow restores = catalog.getRestores();
    List<StreamOrigin> origins = new ArrayList<>(listUsedOrigins(transaction.getCatalog()));
    List<Integer> firstStreamIds = new ArrayList<>();
    for (StreamOrigin origin : request.origins()) {
      int firstStreamId =
          transaction.allocateStreamIds(origin.lastStreamId() - origin.firstStreamId() + 1);
      firstStreamIds.add(firstStreamId);
      origins.add(origin.moveIds(firstStreamId - origin.firstStreamId()));
    }
    transaction.put(
        new RestoresRow(
            List.copyOf(origins),
            restores.finishedStreamId(),
            restores.epoch(),
            firstTenantId,
            lastTenantId,
            false,
            request.sendsRenewals(),
            Math.max(restores.unusedEpoch(), request.unusedEpoch())));
    return new RestoreIds(firstTenantId, firstStreamIds, restores.epoch() == 0);
  }

  Done restoreTenants(RestoreTenants request) {
    requireFeature(ClusterFeature.COMPLETE_RESTORES);
    requireUndiscardedRestore(request.firstTenantId());
    int tenantId = request.firstTenantId() + request.firstIndex();
    for (SavedTenant tenant : request.tenants()) {
      if (!catalog.getRestores().isRestoringTenant(tenantId)
          || catalog.findTenant(tenantId) != null) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT, "tenant id " + tenantId + " is not reserved and unused");
      }
      restoreTenant(tenantId++, tenant);
    }
    return new Done();
  }

  private void restoreTenant(int tenantId, SavedTenant tenant) {
    Checks.requireName("tenant", tenant.name());
    if (transaction.getCatalog().findTenant(tenant.name()) != null) {
      throw new PawlException(
          ErrorCode.ALREADY_EXISTS,
          "tenant %s exists; a restore needs a cluster that lacks its tenants"
              .formatted(tenant.name()));
    }
    // The backup may lack a stream that had one of these names, which is then lost.
    for (UsedName name : catalog.getConnectorBindings().listNames(tenant.name())) {
      transaction.put(new ConnectorRow(name.withoutRemoval()));
    }
    transaction.put(
        new TenantRow(tenantId, tenant.name(), tenant.quotas(), tenant.pinnedKinds(), null));
  }

  DiscardProgress discardRestore() {
    requireFeature(ClusterFeature.ATOMIC_RESTORE);
    return new DiscardProgress(!UnfinishedRestore.discardPart(transaction));
  }

  private void requireFeature(ClusterFeature feature) {
    requireClusterVersion(feature.getVersion());
  }

  private void requireClusterVersion(int version) {
    if (catalog.getCluster().clusterVersion() < version) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "this restore needs cluster version %d; upgrade every node, and check max-cluster-version"
              .formatted(version));
    }
  }

  private static Set<StreamOrigin> listUsedOrigins(Catalog current) {
    Set<StreamOrigin> used = new TreeSet<>(Comparator.comparingInt(StreamOrigin::firstStreamId));
    for (StreamRow stream : current.getStreams()) {
      StreamOrigin origin = current.getPartitioner().findOrigin(stream.definition().id());
      if (origin != null) {
        used.add(origin);
      }
    }
    return used;
  }

  /** A stream keeps only the count of its slices. Returns its new module ids and slices. */
  ModuleIds restoreObjects(RestoreObjects request) {
    requireCurrentRestore(request.firstTenantId());
    for (byte[] binary : request.binaries()) {
      String sha256 = Secrets.computeSha256(binary);
      if (catalog.findBinary(sha256) == null) {
        transaction.put(new BinaryRow(sha256, binary));
      }
    }
    request.tokens().forEach(token -> restoreToken(token, request.savedTenantIds()));
    List<Integer> moduleIds = new ArrayList<>();
    List<SliceMap> slices = new ArrayList<>();
    for (StreamDefinition saved : request.streams()) {
      StreamDefinition stream = restoreStream(saved).definition();
      stream.modules().forEach(module -> moduleIds.add(module.id()));
      slices.add(catalog.getPartitioner().getSlices(stream));
    }
    return new ModuleIds(moduleIds, slices);
  }

  Done restoreBindings(RestoreBindings request) {
    requireFeature(ClusterFeature.CONNECTOR_BINDINGS);
    requireCurrentRestore(request.firstTenantId());
    for (ConnectorBinding binding : request.bindings()) {
      switch (binding) {
        case UsedName name -> ConnectorBindings.putName(transaction, name.withoutRemoval());
        case StreamBinding bound -> {
          int streamId = bound.streamId();
          if (streamId != PartitionRequest.ALL_STREAMS
              && (!catalog.isRestoring(streamId) || catalog.findStream(streamId) == null)) {
            throw new PawlException(
                ErrorCode.INVALID_ARGUMENT, "stream " + streamId + " is not being restored");
          }
          if (bound instanceof WebhookBinding webhook) {
            requireRestorableWebhook(webhook);
          }
          transaction.put(new ConnectorRow(bound));
        }
      }
    }
    return new Done();
  }

  private void requireRestorableWebhook(WebhookBinding binding) {
    requireFeature(ClusterFeature.WEBHOOKS);
    WebhookCommands.requireValid(binding.webhook());
    if (binding.streamId() == PartitionRequest.ALL_STREAMS
        || binding.subscription().equals(Subscription.DEFAULT_NAME)
        || StaleTargetCheck.findSubscription(catalog, binding.streamId(), binding.subscription())
            == null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "stream %d has no subscription for a restored webhook".formatted(binding.streamId()));
    }
  }

  private void restoreToken(SavedToken saved, List<Integer> savedTenantIds) {
    if (saved.token().isSuspended()) {
      requireFeature(ClusterFeature.RESTORE_LEDGER);
    }
    if (saved.token().stream() != null) {
      requireFeature(ClusterFeature.AUDIT_LOG);
    }
    String tenant = saved.token().tenant();
    int tenantId = tenant == null ? Principal.ALL_TENANTS : getRestoringTenant(tenant).id();
    if (transaction.getCatalog().findToken(saved.token().id()) == null
        && !Revocations.isRevoked(catalog, saved.token(), savedTenantIds)) {
      if (!saved.token().isSuspended()) {
        TenantCommands.requireNoLaterExpiry(catalog, saved.token(), callerTokenId);
      }
      transaction.put(new TokenRow(saved.token(), tenantId, saved.secretSha256()));
    }
  }

  private StreamRow restoreStream(StreamDefinition saved) {
    TenantRow tenant = getRestoringTenant(saved.tenant());
    Checks.requireName("stream", saved.name());
    Catalog current = transaction.getCatalog();
    if (!current.isRestoring(saved.id())
        || current.findStream(saved.id()) != null
        || current.findStream(saved.tenant(), saved.name()) != null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "stream id " + saved.id() + " is not reserved and unused");
    }
    requireClusterVersion(saved.getRequiredClusterVersion());
    List<ModuleDefinition> modules =
        saved.modules().stream()
            .map(
                module ->
                    new ModuleDefinition(
                        transaction.allocateObjectId(),
                        module.name(),
                        module.versions(),
                        module.lastRollout()))
            .toList();
    List<Subscription> subscriptions =
        saved.subscriptions().stream()
            .map(
                subscription ->
                    new Subscription(transaction.allocateObjectId(), subscription.name()))
            .toList();
    StreamRow stream =
        new StreamRow(
            new StreamDefinition(
                saved.id(),
                tenant.id(),
                tenant.name(),
                saved.name(),
                false,
                modules,
                subscriptions,
                true,
                saved.isHeldAfterLoss(),
                current.planSlices(current.getPartitioner().getSlices(saved).countSlices())));
    for (String sha256 : stream.listBinaryHashes()) {
      if (!current.isEnabled(ClusterFeature.BLOBS) && current.findBinary(sha256) == null) {
        throw new PawlException(ErrorCode.NOT_FOUND, MISSING_BINARY_MESSAGE);
      }
    }
    transaction.put(stream);
    return stream;
  }

  /** Releases the restored streams, and makes Kafka sources read again what they lack. */
  Done finishRestore(FinishRestore request, long nowMillis) {
    requireCurrentRestore(request.firstTenantId());
    if (request.settings() != null) {
      restoreSettings(request.settings());
    }
    RestoresRow restores = catalog.getRestores();
    long epoch = Math.max(restores.epoch() + 1, TimeUnit.MILLISECONDS.toSeconds(nowMillis));
    transaction.put(
        new RestoresRow(
            restores.origins(),
            catalog.getLastStreamId(),
            epoch,
            0,
            0,
            false,
            false,
            restores.unusedEpoch()));
    return new Done();
  }

  private void restoreSettings(ClusterSettings settings) {
    new TenantCommands(transaction, Principal.OPERATOR)
        .setDefaultQuotas(settings.defaultQuotas().toLimits());
    settings.tokens().forEach(token -> restoreToken(token, List.of()));
    for (SavedSubscription saved : settings.subscriptions()) {
      SubscriptionRow existing = catalog.findSubscriptionRow(saved.name());
      if (existing == null || saved.replacesDefault()) {
        Subscription subscription =
            existing == null
                ? new Subscription(transaction.allocateObjectId(), saved.name())
                : existing.subscription();
        transaction.put(new SubscriptionRow(subscription, saved.replacesDefault()));
      }
    }
  }

  private void requireUndiscardedRestore(int firstTenantId) {
    RestoresRow restores = catalog.getRestores();
    if (!restores.isRestoringTenant(firstTenantId) || restores.isPartlyDiscarded()) {
      throw new PawlException(
          ErrorCode.NOT_FOUND, "the restore was discarded, after a silence or by a later one");
    }
  }

  private void requireCurrentRestore(int firstTenantId) {
    requireUndiscardedRestore(firstTenantId);
    RestoresRow restores = catalog.getRestores();
    if (UnfinishedRestore.listTenants(catalog).size() <= restores.lastTenantId() - firstTenantId) {
      throw new PawlException(ErrorCode.NOT_FOUND, "a tenant was removed during the restore");
    }
  }

  private TenantRow getRestoringTenant(String name) {
    TenantRow tenant = catalog.findTenant(name);
    if (tenant == null || !catalog.getRestores().isRestoringTenant(tenant.id())) {
      throw new PawlException(ErrorCode.NOT_FOUND, "a tenant was removed during the restore");
    }
    return tenant;
  }
}
