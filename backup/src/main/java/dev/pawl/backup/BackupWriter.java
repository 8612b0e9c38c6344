package dev.pawl.backup;

import static java.util.Objects.requireNonNullElse;

import dev.pawl.backup.repository.ChunkIndex;
import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.backup.repository.Manifest;
import dev.pawl.backup.repository.PackWriter;
import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.StoredObject;
import dev.pawl.backup.repository.Workers;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.PartitionRequest.CutVersion;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies one cut of a cluster to a target. */
final class BackupWriter {
  /**
   * A backup that this process has written, with the versions of its partitions' cuts.
   *
   * @param chainIndex how many backups ago every shared object was verified
   */
  record OwnBackup(String id, Map<Integer, CutVersion> versionsByPartition, int chainIndex) {}

  /** A binary is verified once in as many backups as may share a pack. */
  private static final int VERIFICATION_PERIOD = PackWriter.MAX_REUSE_COUNT + 1;

  private final ClusterAccess cluster;
  private final Repository repository;
  private final Repository.Upload upload;
  private final Workers workers;
  private final BackupProgress progress;

  /** Both start as those of the previous backup, and keep the work of a failed attempt. */
  private final Map<String, StoredObject> binariesBySha256 = new ConcurrentHashMap<>();

  private final Map<Integer, StoredObject> indexesByPartition = new ConcurrentHashMap<>();

  /** Those of {@link #indexesByPartition} that are known. */
  private final Map<Integer, CutVersion> versionsByPartition = new ConcurrentHashMap<>();

  /** See {@link OwnBackup#chainIndex}. */
  private int chainIndex;

  BackupWriter(ClusterAccess cluster, BackupContext context, int nonce) {
    this.cluster = cluster;
    repository = context.repository();
    workers = context.workers();
    progress = context.progress();
    upload = repository.startUpload(nonce);
  }

  /**
   * Lets this backup share the intact objects of {@code previous}.
   *
   * @param own the last backup of this process, or null. If it is {@code previous}, its packs are
   *     not read back, and neither are the partitions that have not changed since
   */
  void reuseBackup(String previousId, Manifest previous, @Nullable OwnBackup own) {
    upload.writeBase(previousId);
    if (own != null && own.id().equals(previousId)) {
      chainIndex = own.chainIndex() + 1;
      versionsByPartition.putAll(own.versionsByPartition());
    }
    workers.runAll(
        previous.binaries(),
        binary -> {
          if (!isVerificationDue(binary) || repository.isIntact(binary)) {
            binariesBySha256.put(binary.sha256(), binary);
          }
        });
    for (StoredObject index : previous.indexes()) {
      indexesByPartition.put(indexesByPartition.size() + 1, index);
    }
  }

  /** Unlike a pack, an intact binary is never replaced, so each backup verifies a share of them. */
  private boolean isVerificationDue(StoredObject binary) {
    return chainIndex == 0
        || Math.floorMod((long) binary.sha256().hashCode() + chainIndex, VERIFICATION_PERIOD) == 0;
  }

  private boolean isReusable(StoredObject pack) {
    return chainIndex > 0 || repository.isIntact(pack);
  }

  /** After a failure, it may be called again with another cut id. */
  OwnBackup writeBackup(long cutId, Duration pingTimeout) {
    progress.startPhase("taking a cut", 0);
    // A partition that is down fails the attempt here, before any other has paused its forwarding.
    cluster.callPartitions(new GetHistoryEpoch());
    // Most copying precedes the export before the cut, so that few changes lie between the two.
    copyBinaries(cluster.callCatalog(new ExportCatalog()));
    CatalogBackup earlierCatalog = cluster.callCatalog(new ExportCatalog());
    copyBinaries(earlierCatalog);
    long createdAtMillis = cluster.getEpochMillis();
    // Each of its erasures precedes the cut, and each later one ends after createdAtMillis.
    Ledger ledger = cluster.readLedger(earlierCatalog);
    try (ClusterCut cut = ClusterCut.take(cluster, cutId, pingTimeout)) {
      CatalogBackup catalog =
          CutCatalog.joinCatalogs(
              earlierCatalog, cluster.callCatalog(new ExportCatalog()), binariesBySha256.keySet());
      CutCatalog.requirePartitions(catalog, cut.listPartitions().size());
      progress.startPhase("copying", 0);
      List<StoredObject> binaries = workers.mapAll(listBinaryHashes(catalog), this::copyBinary);
      binaries.forEach(binary -> progress.addBytes(binary.sizeBytes()));
      Consumer<byte[]> itemCheck = CutCatalog.createItemCheck(earlierCatalog, catalog);
      if (!CutCatalog.keepsEveryStream(earlierCatalog, catalog)) {
        versionsByPartition.clear(); // The check must see every item.
      }
      List<StoredObject> indexes =
          workers.mapAll(
              cut.listPartitions(), partition -> copyPartition(cut, partition, itemCheck));
      String id =
          upload.writeManifest(
              new Manifest(
                  createdAtMillis,
                  catalog,
                  binaries,
                  indexes,
                  progress.getDoneBytes(),
                  upload.getCopiedBytes(),
                  cut.getUnusedEpoch(),
                  cut.getRecordedMillis(),
                  ledger,
                  cut.listPausePositions()));
      return new OwnBackup(id, Map.copyOf(versionsByPartition), chainIndex);
    }
  }

  private static List<String> listBinaryHashes(CatalogBackup catalog) {
    return catalog.streams().stream()
        .flatMap(stream -> stream.listBinaryHashes().stream())
        .distinct()
        .toList();
  }

  /** Copies the binaries that the cluster still has. It may drop them right after the cut. */
  private void copyBinaries(CatalogBackup catalog) {
    workers.runAll(
        listBinaryHashes(catalog),
        sha256 -> {
          try {
            copyBinary(sha256);
          } catch (PawlException e) {
            if (e.getCode() != ErrorCode.NOT_FOUND) {
              throw e;
            }
          }
        });
  }

  private StoredObject copyBinary(String sha256) {
    StoredObject binary = binariesBySha256.get(sha256);
    if (binary == null) {
      binary = upload.writeObject(cluster.callCatalog(new GetBinary(sha256)).bytes());
      binariesBySha256.put(sha256, binary);
    }
    return binary;
  }

  private StoredObject copyPartition(ClusterCut cut, int partition, Consumer<byte[]> itemCheck) {
    ChunkIndex previous = readReusableIndex(partition);
    CutVersion version = cut.findVersion(partition);
    boolean isUnchanged = version != null && version.equals(versionsByPartition.remove(partition));
    ChunkIndex reused = isUnchanged && previous != null ? previous.tryReuse() : null;
    if (reused != null) {
      progress.addBytes(reused.getSizeBytes());
    }
    ChunkIndex chunks =
        reused == null
            ? readPartition(
                cut, partition, requireNonNullElse(previous, ChunkIndex.EMPTY), itemCheck)
            : reused;
    StoredObject index = upload.writeObject(RecordCodec.encode(ChunkIndex.class, chunks));
    indexesByPartition.put(partition, index);
    versionsByPartition.compute(partition, (_, _) -> version);
    return index;
  }

  private ChunkIndex readPartition(
      ClusterCut cut, int partition, ChunkIndex previous, Consumer<byte[]> itemCheck) {
    PackWriter packs = new PackWriter(previous, upload::writeObject);
    cut.readPartition(
        partition,
        items -> {
          itemCheck.accept(items);
          packs.addBytes(items);
          progress.addBytes(items.length);
        });
    return packs.finishIndex();
  }

  /** Damage to an earlier backup must not stop this one, which then copies the whole partition. */
  private @Nullable ChunkIndex readReusableIndex(int partition) {
    StoredObject object = indexesByPartition.get(partition);
    if (object == null) {
      return null;
    }
    try {
      ChunkIndex index = repository.readIndex(object);
      return index.packs().stream().allMatch(pack -> isReusable(pack.object())) ? index : null;
    } catch (DamagedBackupException _) {
      return null;
    }
  }
}
