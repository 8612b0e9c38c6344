package dev.pawl.backup;

import static java.util.Objects.requireNonNullElse;

import dev.pawl.backup.repository.Manifest;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.BackupItem.SavedSequences;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.Ledger.Eviction;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.Ledger.RevokedTokens;
import dev.pawl.protocol.Ledger.StreamDigest;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The erasures and revocations that followed one backup's cut, and how far they are known. It joins
 * the {@link Ledger}s of later backups and of the restoring cluster, which is added last.
 */
final class RestoreLedger {
  private final CatalogBackup catalog;

  /** The backup's own ledger, which was read before its cut, or an empty one. */
  private final Ledger start;

  private final boolean hasOwnLedger;
  private final List<Long> pausePositions;
  private final Map<Integer, StreamDefinition> streamsById = new HashMap<>();
  private final Map<String, SavedTenant> tenantsByScope;
  private final Set<Long> tenantHashes;
  private final Set<Integer> buckets;
  private final Map<String, RevokedTokens> startRevocationsByScope = new HashMap<>();
  private final Map<Long, StreamDigest> streamsByNameHash = new HashMap<>();
  private final Set<KeyDigest> erasedKeys = new HashSet<>();
  private final Set<String> revokedTokenIds = new HashSet<>();
  private final Set<String> completeScopes = new HashSet<>();

  /** The last copy up to which no erasure is missing. */
  private Ledger covered;

  private boolean hasGap;
  private boolean hasLoss;
  private boolean hasOtherCluster;
  private boolean hasFullTokenList;
  private boolean hasAnyErasure;

  /** Whether a key was erased in another stream of a saved one's name, whose digest differs. */
  private boolean hasNamesakeErasure;

  /** Whether the backup's own cluster restores it, and is too old to have a ledger. */
  private boolean leavesTokensToCluster;

  RestoreLedger(Manifest manifest, List<SavedTenant> tenants) {
    catalog = manifest.catalog();
    pausePositions = manifest.pausePositions();
    catalog.streams().forEach(stream -> streamsById.put(stream.id(), stream));
    hasOwnLedger = manifest.ledger() != null;
    start =
        requireNonNullElse(
            manifest.ledger(), new Ledger(0, 0, manifest.createdAtMillis(), List.of()));
    covered = start;
    hasGap = !hasOwnLedger;
    tenantsByScope =
        tenants.stream()
            .collect(Collectors.toMap(it -> RevokedTokens.computeScope(it.name()), it -> it));
    tenantHashes =
        tenants.stream()
            .map(it -> ConnectorBinding.hashName(it.name()))
            .collect(Collectors.toSet());
    buckets = tenantHashes.stream().map(Eviction::getBucket).collect(Collectors.toSet());
    for (Ledger.Entry entry : start.entries()) {
      if (entry instanceof RevokedTokens revoked) {
        startRevocationsByScope.put(revoked.scope(), revoked);
      }
    }
    catalog.streams().stream()
        .map(stream -> StreamDigest.compute(catalog.partitioner(), stream))
        .forEach(digest -> streamsByNameHash.put(digest.nameHash(), digest));
    addCopy(catalog, manifest.ledger());
  }

  /** Adds the ledger of a later backup, or null if it has none. */
  void addCopy(CatalogBackup source, @Nullable Ledger copy) {
    boolean isSameCluster = source.isOfSameCluster(catalog);
    hasOtherCluster |= !isSameCluster;
    if (copy == null) {
      return;
    }
    for (Ledger.Entry entry : copy.entries()) {
      switch (entry) {
        case ErasedKey key when tenantHashes.contains(key.tenantHash()) -> {
          hasAnyErasure = true;
          if (isAfterCut(key, isSameCluster) && !(isSameCluster && isInCut(key))) {
            erasedKeys.add(key.digest());
            StreamDigest saved = streamsByNameHash.get(key.stream().nameHash());
            hasNamesakeErasure |= saved != null && !saved.equals(key.stream());
          }
        }
        case Eviction eviction when buckets.contains(eviction.bucket()) -> {
          hasAnyErasure = true;
          hasGap |= isSameCluster && eviction.catalogVersion() > covered.catalogVersion();
        }
        case RevokedTokens revoked
            when revoked.scope().isEmpty() || tenantsByScope.containsKey(revoked.scope()) -> {
          revokedTokenIds.addAll(revoked.tokenIds());
          hasFullTokenList |= revoked.tokenIds().size() == RevokedTokens.MAX_TOKEN_COUNT;
        }
        default -> {}
      }
    }
    hasLoss |= isSameCluster && copy.lossIdFloor() != start.lossIdFloor();
    if (isSameCluster && !hasGap && !hasLoss && copy.catalogVersion() >= covered.catalogVersion()) {
      covered = copy;
    }
  }

  /** Adds the ledger of the restoring cluster, which no longer has the tenants. */
  void addCurrentCopy(CatalogBackup current, @Nullable Ledger copy) {
    addCopy(current, copy);
    if (copy == null) {
      leavesTokensToCluster = current.isOfSameCluster(catalog);
      return;
    }
    for (Ledger.Entry entry : copy.entries()) {
      if (entry instanceof RevokedTokens revoked && isComplete(revoked)) {
        completeScopes.add(revoked.scope());
      }
    }
  }

  private boolean isComplete(RevokedTokens revoked) {
    SavedTenant tenant = tenantsByScope.get(revoked.scope());
    return tenant != null
        && revoked.isCompleteSince(tenant.id(), startRevocationsByScope.get(revoked.scope()));
  }

  /**
   * Versions order only one catalog's entries. They also miss the cut of a backup that an earlier
   * release's command took, without a ledger, from a cluster that had one.
   */
  private boolean isAfterCut(ErasedKey key, boolean isSameCluster) {
    boolean hasStartVersion =
        hasOwnLedger || catalog.clusterVersion() < ClusterFeature.RESTORE_LEDGER.getVersion();
    return (isSameCluster && hasStartVersion)
        ? key.catalogVersion() > start.catalogVersion()
        : key.timeMillis() >= start.timeMillis();
  }

  /**
   * The catalog may record an erasure long after its partition has committed it, and the key may
   * have had messages in between. The erasure's last step is in the key's own partition.
   */
  private boolean isInCut(ErasedKey key) {
    StreamDefinition stream = streamsById.get(key.streamId());
    if (stream == null) {
      return false;
    }
    int partition = catalog.partitioner().getSlices(stream).getPartition(key.digest().firstHash());
    return partition <= pausePositions.size() && key.isDecidedBy(pausePositions.get(partition - 1));
  }

  /** Returns what an erasure leaves of one of the backup's items, if anything. Thread-safe. */
  @Nullable BackupItem applyErasures(BackupItem anyItem) {
    if (erasedKeys.isEmpty()) {
      return anyItem;
    }
    return switch (anyItem) {
      case SavedInstance item when isErased(item.streamId(), item.key()) -> null;
      case SavedBody item when isErased(item.streamId(), item.key()) -> null;
      case SavedForward item
          when isErased(item.streamId(), item.senderKey())
              || isErased(item.destinationStreamId(), item.key()) ->
          null;
      case SavedSequences item
          when erasedKeys.contains(
              new KeyDigest(item.getKeyHash(), Bytes.getLong(item.digest(), Long.BYTES))) ->
          new SavedSequences(item.streamId(), item.digest(), item.ranges(), /* isErased= */ true);
      default -> anyItem;
    };
  }

  private boolean isErased(int streamId, byte[] key) {
    return erasedKeys.contains(KeyDigest.compute(catalog.partitioner(), streamId, key));
  }

  /** Call it only for a token that the restoring cluster lacks. */
  boolean isRevoked(Token token) {
    // A catalog that has lost nothing still has each cluster-wide token that it has not revoked.
    return revokedTokenIds.contains(token.id())
        || (token.tenant() == null && isOfOneIntactCatalog());
  }

  boolean mayBeRevoked(Token token) {
    return !leavesTokensToCluster
        && !(isOfOneIntactCatalog()
            && completeScopes.contains(RevokedTokens.computeScope(token.tenant())));
  }

  private boolean isOfOneIntactCatalog() {
    return !hasOtherCluster && !hasLoss;
  }

  /** Returns how many keys were erased after the cut. */
  int countErasedKeys() {
    return erasedKeys.size();
  }

  /** Returns whether an erasure may be missing, of tenants that are known to erase keys. */
  boolean isErasureInDoubt() {
    return hasAnyErasure && !hasAllErasures();
  }

  boolean hasAllErasures() {
    return isOfOneIntactCatalog() && !hasGap && !hasNamesakeErasure;
  }

  /** Returns the time up to which no erasure and no revocation is missing. */
  long getEndMillis() {
    return hasFullTokenList || hasNamesakeErasure || hasAllErasures()
        ? start.timeMillis()
        : covered.timeMillis();
  }
}
