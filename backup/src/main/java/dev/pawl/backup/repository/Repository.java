package dev.pawl.backup.repository;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups in one target. An id is a rising number and a random suffix.
 *
 * <pre>
 * manifests/ID    a {@link Manifest}; the backup is complete once it exists
 * data/ID.N       a binary, pack or index that backup ID wrote, and that later ones may share
 * data/ID.base.B  empty; backup ID shares objects only with backup B, whose hyphen is an underscore
 * </pre>
 */
public final class Repository {
  static final String MANIFESTS = "manifests/";
  private static final String DATA = "data/";
  private static final String BASE_INFIX = ".base.";
  private static final int NUMBER_LENGTH = 8;
  private static final String ID_PATTERN = "(\\d{8}-[0-9a-f]{8})";
  private static final Pattern MANIFEST_NAME = Pattern.compile(MANIFESTS + ID_PATTERN);
  private static final Pattern DATA_NAME = Pattern.compile(DATA + ID_PATTERN + "\\.[\\w.]+");

  /** Writes the objects of one backup. Thread-safe. */
  public final class Upload {
    private final String id;
    private final AtomicLong objectCount = new AtomicLong();
    private final AtomicLong copiedBytes = new AtomicLong();

    private Upload(String id) {
      this.id = id;
    }

    public StoredObject writeObject(byte[] content) {
      String name = DATA + id + "." + objectCount.getAndIncrement();
      store.writeObject(name, content);
      copiedBytes.addAndGet(content.length);
      return new StoredObject(name, Sha256.computeHex(content), content.length);
    }

    /** Declares that this backup needs no objects but its own and those that another needs. */
    public void writeBase(String baseId) {
      store.writeObject(DATA + id + BASE_INFIX + baseId.replace('-', '_'), Bytes.EMPTY);
    }

    public long getCopiedBytes() {
      return copiedBytes.get();
    }

    /** Completes the backup, and returns its id. */
    public String writeManifest(Manifest manifest) {
      if (!listDataNames().containsAll(listReferencedNames(manifest))) {
        throw createDeletionError();
      }
      store.writeObject(MANIFESTS + id, manifest.encode());
      if (store.readObject(getMarkerName(id)) == null) {
        store.deleteObject(MANIFESTS + id);
        throw createDeletionError();
      }
      return id;
    }
  }

  private final ObjectStore store;
  private final Workers workers;

  /** Of the kept backups, so that repeated deletions read each one's indexes only once. */
  private final Map<String, List<String>> referencedNamesById = new HashMap<>();

  public Repository(ObjectStore store) {
    this(store, new Workers(1));
  }

  public Repository(ObjectStore store, Workers workers) {
    this.store = store;
    this.workers = workers.scaleForSmallRequests();
  }

  private static DamagedBackupException createDeletionError() {
    return new DamagedBackupException("its objects were deleted while it was written");
  }

  /** Names a backup's first object, which is empty. */
  private static String getMarkerName(String id) {
    return DATA + id + ".0";
  }

  /** Announces a new backup, so that {@link #deleteOldBackups} keeps what it may reuse. */
  public Upload startUpload(int nonce) {
    int lastNumber =
        Stream.concat(listIds().stream(), extractIds(listDataNames(), DATA_NAME))
            .mapToInt(id -> Integer.parseInt(id.substring(0, NUMBER_LENGTH)))
            .max()
            .orElse(0);
    Upload upload = new Upload(String.format(Locale.ROOT, "%08d-%08x", lastNumber + 1, nonce));
    upload.writeObject(Bytes.EMPTY);
    return upload;
  }

  /** Returns the ids of the complete backups, oldest first. */
  public List<String> listIds() {
    return extractIds(store.listNames(MANIFESTS), MANIFEST_NAME).sorted().toList();
  }

  Set<String> listDataNames() {
    return store.listNames(DATA).stream()
        .filter(DATA_NAME.asMatchPredicate())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Stream<String> extractIds(Collection<String> names, Pattern pattern) {
    return names.stream()
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .map(match -> requireNonNull(match.group(1)));
  }

  public Manifest readManifest(String id) {
    return Manifest.decode(MANIFESTS + id, readExistingObject(MANIFESTS + id));
  }

  public byte[] readObject(StoredObject object) {
    if (!DATA_NAME.matcher(object.name()).matches()) {
      throw new DamagedBackupException("it refers to an object outside its target");
    }
    byte[] content = readExistingObject(object.name());
    object.checkContent(content);
    return content;
  }

  public boolean isIntact(StoredObject object) {
    try {
      readObject(object);
      return true;
    } catch (DamagedBackupException _) {
      return false;
    }
  }

  private byte[] readExistingObject(String name) {
    byte[] content = store.readObject(name);
    if (content == null) {
      throw new DamagedBackupException(name + " is missing");
    }
    return content;
  }

  public ChunkIndex readIndex(StoredObject object) {
    return RecordCodec.decode(ChunkIndex.class, readObject(object));
  }

  /** Passes each item of a partition to {@code visitor}, with its encoded size. */
  public void readItems(Manifest manifest, int partition, ObjIntConsumer<BackupItem> visitor) {
    PackReader reader =
        new PackReader(readIndex(manifest.indexes().get(partition - 1)), this::readObject);
    while (reader.hasRemaining()) {
      int length = Bytes.getInt(reader.readBytes(Integer.BYTES), 0);
      visitor.accept(
          RecordCodec.decode(BackupItem.class, reader.readBytes(length)), Integer.BYTES + length);
    }
  }

  /**
   * Deletes all but the last {@code keptCount} backups, and then the objects that none of those
   * needs, unless a later backup has started and {@code fullId} is null. Returns the deleted ids.
   */
  public List<String> deleteOldBackups(
      int keptCount, @Nullable String fullId, RestoreLeases leases, long nowMillis) {
    List<String> ids = listIds();
    List<String> oldIds = ids.subList(0, Math.max(0, ids.size() - keptCount));
    Set<String> unusedNames = listDataNames();
    List<String> keptIds = ids.subList(oldIds.size(), ids.size());
    Set<String> usedNames = listUsedNames(keptIds, unusedNames);
    unusedNames.removeAll(usedNames);
    leases.findOtherLease(keptIds, nowMillis).ifPresent(Repository::refuseDeletion);
    oldIds.forEach(id -> store.deleteUnlessLocked(MANIFESTS + id));
    // A restore writes its lease and then reads its manifest, and this does the opposite.
    leases.findOtherLease(keptIds, nowMillis).ifPresent(Repository::refuseDeletion);
    if (fullId != null
        || (!ids.isEmpty()
            && extractIds(unusedNames, DATA_NAME)
                .allMatch(id -> id.compareTo(ids.getLast()) <= 0))) {
      deleteUnusedObjects(unusedNames, ids);
    }
    if (fullId != null
        && !(listIds().equals(List.of(fullId))
            && Collections.disjoint(unusedNames, listDataNames()))) {
      throw new PawlException(
          ErrorCode.OUTCOME_UNKNOWN,
          "another backup ran meanwhile, so the target may still have the data of earlier ones; run the command again");
    }
    leases.deleteExpiredLeases(nowMillis);
    if (keptIds.size() == keptCount) {
      purgeOlderObjects(MANIFESTS, MANIFEST_NAME, keptIds.getFirst(), usedNames);
      purgeOlderObjects(DATA, DATA_NAME, keptIds.getFirst(), usedNames);
    }
    return oldIds;
  }

  /**
   * Returns the objects to keep for {@code keptIds}. A backup whose base is kept adds only objects
   * of its own, so usually only the oldest is read, however many are kept.
   */
  private Set<String> listUsedNames(List<String> keptIds, Set<String> dataNames) {
    Set<String> keptIdSet = Set.copyOf(keptIds);
    Set<String> derivedIds = new HashSet<>();
    for (String name : dataNames) {
      String id = getWriterId(name);
      if (keptIdSet.contains(id) && name.startsWith(BASE_INFIX, DATA.length() + id.length())) {
        String baseId = name.substring((DATA + id + BASE_INFIX).length()).replace('_', '-');
        if (keptIdSet.contains(baseId) && baseId.compareTo(id) < 0) {
          derivedIds.add(id);
        }
      }
    }
    Set<String> usedNames =
        dataNames.stream()
            .filter(name -> derivedIds.contains(getWriterId(name)))
            .collect(Collectors.toCollection(HashSet::new));
    referencedNamesById.keySet().retainAll(keptIdSet);
    for (String id : keptIds) {
      if (!derivedIds.contains(id)) {
        usedNames.addAll(
            referencedNamesById.computeIfAbsent(id, _ -> listReferencedNames(readManifest(id))));
      }
      usedNames.add(getMarkerName(id));
    }
    return usedNames;
  }

  private static String getWriterId(String dataName) {
    return dataName.substring(DATA.length(), dataName.indexOf('.'));
  }

  /** An object that a kept backup needs was deleted by mistake, and must stay recoverable. */
  private void purgeOlderObjects(
      String directory, Pattern pattern, String firstKeptId, Set<String> usedNames) {
    store.purgeDeletedObjects(
        directory,
        name ->
            !usedNames.contains(name)
                && extractIds(List.of(name), pattern)
                    .anyMatch(id -> id.compareTo(firstKeptId) < 0));
  }

  private static void refuseDeletion(String leaseName) {
    throw new PawlException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the latest backup is complete, but no older data was deleted, because a restore of it began within %d hours and is unfinished; if it was abandoned, delete the target's object %s"
            .formatted(RestoreLeases.LIFETIME.toHours(), leaseName));
  }

  /**
   * A backup writes its manifest and then reads its marker, and this does the opposite. So one that
   * completes meanwhile either withdraws, or is seen here.
   */
  private void deleteUnusedObjects(Set<String> names, List<String> knownIds) {
    Predicate<String> isMarker = name -> name.equals(getMarkerName(getWriterId(name)));
    workers.runAll(names.stream().filter(isMarker).toList(), store::deleteObject);
    if (Set.copyOf(knownIds).containsAll(listIds())) {
      workers.runAll(names.stream().filter(isMarker.negate()).toList(), store::deleteObject);
    }
  }

  private List<String> listReferencedNames(Manifest manifest) {
    List<StoredObject> objects = new ArrayList<>(manifest.binaries());
    objects.addAll(manifest.indexes());
    workers
        .mapAll(manifest.indexes(), index -> readIndex(index).packs())
        .forEach(packs -> packs.forEach(pack -> objects.add(pack.object())));
    return objects.stream().map(StoredObject::name).toList();
  }
}
