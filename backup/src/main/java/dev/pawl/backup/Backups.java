package dev.pawl.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.backup.repository.Manifest;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.RestoreLeases;
import dev.pawl.backup.repository.Workers;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.RecordBackup;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.SkipCounters;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Sha256;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates, lists, verifies, restores and deletes the backups of one target, one call at a time. */
public final class Backups {
  /**
   * A complete backup.
   *
   * @param createdAtMillis it has every message that was acknowledged before this time
   * @param copiedBytes what it has added to the target; it shares the rest with earlier backups
   */
  public record Summary(
      String id, long createdAtMillis, int tenantCount, long sizeBytes, long copiedBytes) {}

  private record StoredBackup(String id, Manifest manifest) {}

  private static final int THREAD_COUNT = 8;
  private static final int PIPELINE_ITEM_BYTES = 32;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(5);

  /** It doubles, so the attempts outlast the handovers that follow a node's restart. */
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(2);

  /** See {@link ClusterCut#take}. It doubles, so that an overloaded cluster gets its backup. */
  private static final Duration FIRST_PING_TIMEOUT = Duration.ofSeconds(2);

  /** The errors of a partition that has lost its cut, or of a node that holds one and is down. */
  private static final Set<ErrorCode> INTERRUPTIONS =
      Set.of(ErrorCode.NOT_FOUND, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);

  private final Repository repository;
  private final RestoreLeases leases;
  private final BackupContext context;
  private final RandomGenerator random;
  private BackupWriter.@Nullable OwnBackup lastOwnBackup;

  public Backups(ObjectStore target) {
    this(target, THREAD_COUNT, new SecureRandom());
  }

  /** With a {@code threadCount} of 1 and a seeded {@code random}, it is deterministic. */
  public Backups(ObjectStore target, int threadCount, RandomGenerator random) {
    Workers workers = new Workers(threadCount);
    repository = new Repository(target, workers);
    leases = new RestoreLeases(target);
    context = new BackupContext(repository, workers, new BackupProgress());
    this.random = random;
  }

  /** Describes the running call. Any thread may ask. */
  public String describeProgress() {
    return context.progress().toString();
  }

  /**
   * Backs up a running cluster, and starts again with a new cut if a node fails meanwhile.
   *
   * @param isFull whether to share no object with earlier backups
   */
  public Summary createBackup(ClusterAccess cluster, boolean isFull) {
    return createBackup(cluster, isFull, null);
  }

  /**
   * Like {@link #createBackup}, for the cluster of this object's last backup. While that is the
   * target's latest, this reads none of its packs, and no partition that has not changed since.
   */
  public Summary createNextBackup(ClusterAccess cluster) {
    return createBackup(cluster, /* isFull= */ false, lastOwnBackup);
  }

  /** Has the nodes export the age of {@code backup}, if their cluster version can. */
  public void reportBackup(ClusterAccess cluster, Summary backup) {
    if (repository.readManifest(backup.id()).catalog().clusterVersion()
        >= ClusterFeature.BACKUP_AGE.getVersion()) {
      cluster.callCatalog(new RecordBackup(backup.createdAtMillis()));
    }
  }

  private Summary createBackup(
      ClusterAccess cluster, boolean isFull, BackupWriter.@Nullable OwnBackup own) {
    lastOwnBackup = null; // After a failure, the next backup verifies what it shares.
    BackupWriter writer = new BackupWriter(cluster, context, random.nextInt());
    Optional<StoredBackup> previous = findLastBackup();
    if (!isFull) {
      previous.ifPresent(last -> writer.reuseBackup(last.id(), last.manifest(), own));
    }
    for (int attempt = 1; ; attempt++) {
      try {
        previous.ifPresent(last -> requireRestored(last.manifest().catalog(), cluster));
        lastOwnBackup =
            writer.writeBackup(
                random.nextLong(1, Long.MAX_VALUE),
                FIRST_PING_TIMEOUT.multipliedBy(1L << (attempt - 1)));
        return describeBackup(lastOwnBackup.id());
      } catch (PawlException e) {
        if (!INTERRUPTIONS.contains(e.getCode())) {
          throw e;
        } else if (attempt == MAX_ATTEMPT_COUNT) {
          throw new PawlException(
              ErrorCode.UNAVAILABLE,
              "no backup was made in %d attempts: %s".formatted(attempt, e.getMessage()));
        }
        waitFor(cluster, FIRST_RETRY_DELAY.multipliedBy(1L << (attempt - 1)));
      }
    }
  }

  /** A new cluster's scheduled backup must not become the latest before the restore has run. */
  private static void requireRestored(CatalogBackup previous, ClusterAccess cluster) {
    CatalogBackup current = cluster.callCatalog(new ExportCatalog());
    if (current.isOfSameCluster(previous)) {
      return;
    }
    Set<String> names =
        current.tenants().stream().map(SavedTenant::name).collect(Collectors.toSet());
    for (SavedTenant tenant : previous.tenants()) {
      if (!names.contains(tenant.name())) {
        throw new PawlException(
            ErrorCode.CLUSTER_MISMATCH,
            "the target's latest backup is of another cluster, and has tenant %s, which this one lacks; restore it first, or use another target"
                .formatted(tenant.name()));
      }
    }
  }

  private static void waitFor(ClusterAccess cluster, Duration delay) {
    CompletableFuture<Boolean> expiry = new CompletableFuture<>();
    Runnable stopTimer = cluster.repeatTask(delay, () -> expiry.complete(true));
    cluster.await(expiry);
    stopTimer.run();
  }

  /** Returns the latest backup whose manifest is intact. */
  private Optional<StoredBackup> findLastBackup() {
    // An earlier manifest also shows which cluster the target belongs to.
    return listIds().reversed().stream().flatMap(id -> findBackup(id).stream()).findFirst();
  }

  private Optional<StoredBackup> findBackup(String id) {
    try {
      return Optional.of(new StoredBackup(id, repository.readManifest(id)));
    } catch (DamagedBackupException _) {
      return Optional.empty();
    }
  }

  /** Returns the ids of the complete backups, oldest first. */
  public List<String> listIds() {
    return repository.listIds();
  }

  /** Returns {@code id} if that backup exists or, if it is null, the id of the latest. */
  public String resolveId(@Nullable String id) {
    List<String> ids = listIds();
    if (id == null ? ids.isEmpty() : !ids.contains(id)) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "the target has no complete backup" + (id == null ? "" : " with id " + id));
    }
    return id == null ? ids.getLast() : id;
  }

  public Summary describeBackup(String id) {
    Manifest manifest = repository.readManifest(id);
    return new Summary(
        id,
        manifest.createdAtMillis(),
        manifest.catalog().tenants().size(),
        manifest.sizeBytes(),
        manifest.copiedBytes());
  }

  /** Reads all of a backup, and throws {@link DamagedBackupException} unless it is whole. */
  public void verifyBackup(String id) {
    var _ = new BackupScan(context, repository.readManifest(id));
  }

  /** Deletes all but the last {@code keptCount} backups, and returns the deleted ids. */
  public List<String> deleteOldBackups(ClusterAccess cluster, int keptCount) {
    return deleteOldBackups(cluster, keptCount, null);
  }

  /**
   * Like the other {@code deleteOldBackups}.
   *
   * @param fullId a full backup that must be all that remains, or null. A running backup then fails
   */
  public List<String> deleteOldBackups(
      ClusterAccess cluster, int keptCount, @Nullable String fullId) {
    List<String> restoringTenants =
        new ArrayList<>(cluster.callCatalog(new ExportCatalog()).restoringTenants());
    findLastBackup()
        .ifPresent(last -> restoringTenants.addAll(last.manifest().catalog().restoringTenants()));
    if (!restoringTenants.isEmpty() && listIds().size() > keptCount) {
      throw new PawlException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the latest backup is complete, but no older one was deleted: it lacks tenant %s, whose restore is unfinished"
              .formatted(restoringTenants.getFirst()));
    }
    return repository.deleteOldBackups(keptCount, fullId, leases, cluster.getEpochMillis());
  }

  /**
   * Verifies a backup, and restores its tenants into a cluster that lacks them. They become usable
   * together, at the end. Returns their number.
   *
   * @param tenant the only tenant to restore, or null for all
   */
  public int restoreBackup(ClusterAccess cluster, String id, @Nullable String tenant) {
    return runRestore(cluster, id, RestoreOptions.of(tenant)).tenantCount();
  }

  /** Like {@link #restoreBackup}, with every option. */
  public RestoreResult runRestore(ClusterAccess cluster, String id, RestoreOptions options) {
    return runRestore(cluster, id, options, null);
  }

  /** Without {@code layoutReader}, it leaves {@link DroppedLayouts} as they are. */
  public RestoreResult runRestore(
      ClusterAccess cluster,
      String id,
      RestoreOptions options,
      DroppedLayouts.@Nullable LayoutReader layoutReader) {
    CatalogBackup target = cluster.callCatalog(new ExportCatalog());
    long clusterKey = target.partitioner().hashKey0();
    String scope =
        Sha256.computeHex(
            (clusterKey + "/" + requireNonNullElse(options.tenant(), "")).getBytes(UTF_8));
    String leaseName = leases.acquireLease(id, scope, cluster.getEpochMillis());
    try {
      Manifest manifest = repository.readManifest(id);
      if (layoutReader != null) {
        manifest = new DroppedLayouts(repository, manifest, layoutReader).repairManifest();
      }
      long minTimeMillis = options.resetsTime() ? 0 : awaitMinTimeMillis(manifest, target, cluster);
      RestoreResult result = restoreTenants(cluster, id, manifest, options, minTimeMillis);
      leases.releaseLeases(scope);
      return result;
    } catch (RuntimeException e) {
      if (!(e instanceof PawlException failure && failure.getCode() == ErrorCode.OUTCOME_UNKNOWN)) {
        leases.releaseLease(leaseName);
      }
      throw e;
    }
  }

  /**
   * Returns the time to which the partitions skip. All tenants of a partition share its time, and a
   * skip would fire the others' timers early, so beside them this waits for the backup's time.
   */
  private static long awaitMinTimeMillis(
      Manifest manifest, CatalogBackup target, ClusterAccess cluster) {
    if (target.tenants().isEmpty()) {
      return manifest.recordedMillis();
    }
    long clusterMillis =
        cluster.callPartitions(new GetHistoryEpoch()).stream()
            .mapToLong(it -> it.timeMillis() == 0 ? cluster.getEpochMillis() : it.timeMillis())
            .min()
            .orElseThrow();
    Duration lead = Duration.ofMillis(manifest.recordedMillis() - clusterMillis);
    if (lead.compareTo(MAX_CLOCK_SKEW) > 0) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          "the backup's instances have seen the time %s, which is ahead of this cluster's; restore into a cluster with no tenant, wait until then, or let their time go back with --reset-time"
              .formatted(Instant.ofEpochMilli(manifest.recordedMillis())));
    } else if (lead.isPositive()) {
      waitFor(cluster, lead);
    }
    return manifest.recordedMillis();
  }

  private RestoreResult restoreTenants(
      ClusterAccess cluster,
      String id,
      Manifest manifest,
      RestoreOptions options,
      long minTimeMillis) {
    String tenant = options.tenant();
    List<SavedTenant> tenants =
        manifest.catalog().tenants().stream()
            .filter(saved -> tenant == null || saved.name().equals(tenant))
            .toList();
    if (tenants.isEmpty()) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "backup " + id + " has no tenant" + (tenant == null ? "" : " " + tenant));
    }
    BackupScan scan = new BackupScan(context, manifest);
    CatalogRestore catalog = new CatalogRestore(cluster, context, manifest, tenants);
    RestoreLedger ledger = new RestoreLedger(manifest, tenants);
    addLaterLedgers(id, ledger);
    TokenRestore tokens = catalog.prepareCluster(options, ledger, scan);
    List<StreamOrigin> origins = catalog.beginRestore(scan);
    Runnable stopRenewals = () -> {};
    OutputIdFilter outputIds;
    try {
      catalog.createLaterTenants();
      stopRenewals = catalog.startRenewals();
      catalog.createObjects(scan, tokens);
      outputIds =
          new OutputIdFilter(
              catalog.classifyEarlierOutputs(origins),
              cluster.callPartitions(new SkipCounters(manifest.unusedEpoch(), minTimeMillis)));
      ItemTranslator translator = catalog.createTranslator(scan, origins, outputIds);
      context.progress().startPhase("restoring", manifest.sizeBytes());
      context
          .workers()
          .runAll(
              manifest.listPartitions(),
              partition -> restorePartition(cluster, manifest, partition, ledger, translator));
      if (catalog.isEnabled(ClusterFeature.COMPLETE_RESTORES)) {
        ItemSender sender = new ItemSender(cluster);
        translator.translatePipelines(
            (item, partition) -> sender.addItem(partition, item, PIPELINE_ITEM_BYTES));
        sender.flush();
      }
      catalog.releaseTenants(tokens);
    } catch (PawlException | UncheckedIOException | DamagedBackupException e) {
      if (catalog.isRefused() && e instanceof PawlException refusal) {
        throw refusal;
      }
      throw new PawlException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the restore was interrupted, so run it again: " + e.getMessage());
    } finally {
      stopRenewals.run();
    }
    boolean isComplete = ledger.hasAllErasures() && !tokens.hasTokenInDoubt();
    return new RestoreResult(
        tenants.size(),
        tokens.listSuspendedTokens().size(),
        isComplete ? null : ledger.getEndMillis(),
        !catalog.isEnabled(ClusterFeature.COMPLETE_RESTORES) && catalog.hasPipeline(scan),
        outputIds.getReplacedCount(),
        ledger.countErasedKeys());
  }

  private void addLaterLedgers(String id, RestoreLedger ledger) {
    for (String laterId : listIds().stream().filter(it -> it.compareTo(id) > 0).toList()) {
      try {
        Manifest later = repository.readManifest(laterId);
        ledger.addCopy(later.catalog(), later.ledger());
      } catch (DamagedBackupException | PawlException _) {
        // It is damaged or of a later release. The next copy shows whether that leaves a gap.
      }
    }
  }

  private void restorePartition(
      ClusterAccess cluster,
      Manifest manifest,
      int sourcePartition,
      RestoreLedger ledger,
      ItemTranslator translator) {
    ItemSender sender = new ItemSender(cluster);
    repository.readItems(
        manifest,
        sourcePartition,
        (item, sizeBytes) -> {
          BackupItem kept = ledger.applyErasures(item);
          if (kept != null) {
            translator.translateItem(
                sourcePartition,
                kept,
                (translated, partition) -> sender.addItem(partition, translated, sizeBytes));
          }
          context.progress().addBytes(sizeBytes);
        });
    sender.flush();
  }
}
