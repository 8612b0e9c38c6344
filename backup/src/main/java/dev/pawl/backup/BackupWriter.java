package dev.pawl.backup;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.StreamDefinition;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Copies one cut of a cluster to a target. */
final class BackupWriter {
  private final ClusterAccess cluster;
  private final Repository repository;
  private final Repository.Upload upload;
  private final Workers workers;
  private final BackupProgress progress;
  private final Set<String> existingNames;

  /** Both start as those of the previous backup, and keep the work of a failed attempt. */
  private final Map<String, StoredObject> binariesBySha256 = new ConcurrentHashMap<>();

  private final Map<Integer, StoredObject> indexesByPartition = new ConcurrentHashMap<>();

  BackupWriter(ClusterAccess cluster, BackupContext context, int nonce) {
    this.cluster = cluster;
    repository = context.repository();
    workers = context.workers();
    progress = context.progress();
    upload = repository.startUpload(nonce);
    existingNames = Collections.synchronizedSet(repository.listDataNames());
  }

  /** Lets this backup share the objects of {@code previous}. */
  void reuseBackup(Manifest previous) {
    previous.binaries().stream()
        .filter(binary -> existingNames.contains(binary.name()))
        .forEach(binary -> binariesBySha256.put(binary.sha256(), binary));
    for (StoredObject index : previous.indexes()) {
      indexesByPartition.put(indexesByPartition.size() + 1, index);
    }
  }

  /** Returns the backup's id. After a failure, it may be called again with another cut id. */
  String writeBackup(long cutId) {
    progress.startPhase("taking a cut", 0);
    CatalogBackup earlierCatalog = cluster.callCatalog(new ExportCatalog());
    long createdAtMillis = cluster.getEpochMillis();
    try (ClusterCut cut = ClusterCut.take(cluster, cutId)) {
      CatalogBackup catalog = cluster.callCatalog(new ExportCatalog());
      requireCoverage(earlierCatalog, catalog);
      progress.startPhase("copying", 0);
      List<StoredObject> binaries =
          workers.mapAll(
              catalog.streams().stream()
                  .flatMap(stream -> stream.listBinaryHashes().stream())
                  .distinct()
                  .toList(),
              this::copyBinary);
      List<StoredObject> indexes =
          workers.mapAll(cluster.listPartitions(), partition -> copyPartition(cut, partition));
      return upload.writeManifest(
          new Manifest(
              createdAtMillis,
              catalog,
              binaries,
              indexes,
              progress.getDoneBytes(),
              upload.getCopiedBytes(),
              cut.getUnusedEpoch()));
    }
  }

  /**
   * A cut may have instances of any version that was retained before it, unless its module is gone.
   */
  private static void requireCoverage(CatalogBackup before, CatalogBackup after) {
    Map<String, ModuleDefinition> laterModulesByName = indexModules(after);
    indexModules(before)
        .forEach(
            (name, module) -> {
              ModuleDefinition later = laterModulesByName.get(name);
              if (later != null
                  && (later.id() != module.id()
                      || !listRetainedNumbers(later).containsAll(listRetainedNumbers(module)))) {
                throw new PawlException(
                    ErrorCode.NOT_FOUND,
                    "module " + name + " was reset or lost a version during the cut");
              }
            });
  }

  private static List<Integer> listRetainedNumbers(ModuleDefinition module) {
    return module.versions().stream()
        .filter(version -> !version.isExpired())
        .map(ModuleDefinition.Version::number)
        .toList();
  }

  private static Map<String, ModuleDefinition> indexModules(CatalogBackup catalog) {
    Map<String, ModuleDefinition> modulesByName = new HashMap<>();
    for (StreamDefinition stream : catalog.streams()) {
      stream
          .modules()
          .forEach(
              module ->
                  modulesByName.put(
                      String.join("/", stream.tenant(), stream.name(), module.name()), module));
    }
    return modulesByName;
  }

  private StoredObject copyBinary(String sha256) {
    StoredObject binary = binariesBySha256.get(sha256);
    if (binary == null) {
      binary = writeObject(cluster.callCatalog(new GetBinary(sha256)).bytes());
      binariesBySha256.put(sha256, binary);
    }
    progress.addBytes(binary.sizeBytes());
    return binary;
  }

  private StoredObject copyPartition(ClusterCut cut, int partition) {
    PackWriter packs = new PackWriter(readReusableIndex(partition), this::writeObject);
    cut.readPartition(
        partition,
        items -> {
          packs.addBytes(items);
          progress.addBytes(items.length);
        });
    StoredObject index = writeObject(RecordCodec.encode(ChunkIndex.class, packs.finishIndex()));
    indexesByPartition.put(partition, index);
    return index;
  }

  /** Damage to an earlier backup must not stop this one, which then copies the whole partition. */
  private ChunkIndex readReusableIndex(int partition) {
    StoredObject object = indexesByPartition.get(partition);
    try {
      ChunkIndex index = object == null ? ChunkIndex.EMPTY : repository.readIndex(object);
      return index.packs().stream().allMatch(pack -> existingNames.contains(pack.object().name()))
          ? index
          : ChunkIndex.EMPTY;
    } catch (DamagedBackupException _) {
      return ChunkIndex.EMPTY;
    }
  }

  private StoredObject writeObject(byte[] content) {
    StoredObject object = upload.writeObject(content);
    existingNames.add(object.name());
    return object;
  }
}
