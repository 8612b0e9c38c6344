package dev.pawl.storage.state;

import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.OwnerCheck;
import dev.pawl.storage.disk.Quarantine;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.disk.StorageContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The key spaces of all of a node's groups, in one directory. Thread-safe. */
public final class StateStore implements AutoCloseable {
  /** The generations of a group share an executor, so a deletion precedes the next writes. */
  private record Group(GroupRuns runs, SerialExecutor executor) {}

  private final Map<Integer, Group> groups = new ConcurrentHashMap<>();
  private final List<Integer> recoveredGroupIds = new ArrayList<>();
  private final List<StoreRecovery.Damage> recoveredDamages;
  private final Path path;
  private final StorageContext context;
  private final ManifestRecovery manifestRecovery;
  private final boolean isFormat1;
  private final StoreThreads threads;
  private final RunFiles files;
  private final Committer committer;
  private final DamagedGroups damagedGroups;
  private final Scrubber scrubber;
  private final StoreVerifier verifier;
  private final StorePurger purger;
  private final StoreSalvage salvage;

  /**
   * Recovers the store in {@code path}. A group with a damaged run is empty, in its next
   * generation. Nothing is written yet, and no thread starts.
   *
   * @param walOwner the owner that the WAL names
   * @param minSequence a value that {@link #getDurableSequence} returned in an earlier run
   * @param minGenerations the groups' generations in the WAL; rows of older ones are deleted
   * @param onErasure takes the time of each purge that a batch requests, on a store thread
   */
  public StateStore(
      Path path,
      FileOwner walOwner,
      long minSequence,
      Map<Integer, Integer> minGenerations,
      Quarantine quarantine,
      LongConsumer onErasure,
      StorageConfig config,
      StorageContext context)
      throws IOException {
    this.path = path;
    this.context = context;
    manifestRecovery = ManifestRecovery.recoverManifest(context.files(), path, minSequence);
    Manifest manifest = manifestRecovery.manifest();
    isFormat1 = manifest.owner() == null;
    threads = new StoreThreads(context);
    files =
        new RunFiles(
            path,
            Objects.requireNonNullElse(manifest.owner(), walOwner),
            config.getMaxStaleAge(),
            context,
            threads);
    StoreRecovery recovery = StoreRecovery.recover(manifest, minGenerations, files);
    recoveredDamages = recovery.damages();
    committer = new Committer(manifest.sequence(), recovery.groups(), files, threads);
    damagedGroups = new DamagedGroups(files, quarantine, context);
    salvage = new StoreSalvage(files, quarantine, context, threads);
    scrubber = new Scrubber("store-scrubber", context);
    verifier = new StoreVerifier(path, this::listGroups, committer, context.damageCounter());
    purger = new StorePurger(this::listGroups, onErasure, files, threads, config, context.clock());
    recovery.groups().forEach(this::addRecoveredGroup);
  }

  /** Creates the directory {@code path} with an empty store. */
  public static void create(Path path, FileOwner owner, FileSystem files) throws IOException {
    files.createDirectory(path);
    byte[] manifest = new Manifest(owner, 0, List.of()).encode();
    if (!FileOperations.tryWriteFile(files, Manifest.getPath(path), manifest)
        || !FileOperations.tryWriteFile(files, Manifest.getCopyPath(path), manifest)) {
      throw new IOException("no space left for the state store in " + path);
    }
    files.syncDirectory(path);
  }

  /**
   * Adds the manifest and each run that names its owner to {@code check}.
   *
   * @return whether the manifest is intact and has format 1
   */
  public static boolean checkOwners(Path path, FileSystem files, OwnerCheck check)
      throws IOException {
    boolean isFormat1 = false;
    try {
      ManifestRecovery recovery = ManifestRecovery.recoverManifest(files, path, 0);
      FileOwner owner = recovery.manifest().owner();
      isFormat1 = owner == null;
      if (owner != null) {
        check.addFile(recovery.path(), owner);
      }
    } catch (DamagedDataException damage) {
      // Recovery reports it.
    }
    for (Path run : RunFiles.listPaths(files, path)) {
      FileOwner owner = findRunOwner(files, run);
      if (owner != null) {
        check.addFile(run, owner);
      }
    }
    return isFormat1;
  }

  /** Reads a row on the calling thread, and returns null if it is absent or damaged. */
  public byte @Nullable [] findRecoveredRow(int groupId, byte[] key) throws IOException {
    try (QueryView view = new QueryView(committer.getRuns(groupId))) {
      return view.get(key);
    } catch (UncheckedIOException error) {
      if (error.getCause() instanceof DamagedDataException) {
        return null;
      }
      throw error;
    }
  }

  /**
   * Makes what was recovered durable in the current format, and starts merging and scrubbing. The
   * generations that the WAL recovered must be durable, since the runs of older ones are reused.
   */
  public void start() throws IOException {
    for (StoreRecovery.Damage damage : recoveredDamages) {
      damagedGroups.quarantineGroup(
          damage.group(), damage.files(), damage.cause(), false, damagedGroups.createDirectory());
    }
    boolean hasManifestCopy = manifestRecovery.repairManifest(path, context);
    if (isFormat1) {
      committer.commitNow();
    } else if (!hasManifestCopy) {
      committer.rewriteManifest();
    }
    files.finishRecovery();
    recoveredGroupIds.forEach(groupId -> getOrCreateGroup(groupId).runs.requestMerge());
    scrubber.start(verifier);
    purger.start();
  }

  /** Names {@code owner} in all later files, and soon in the manifest. */
  public void setOwner(FileOwner owner) {
    if (!owner.equals(files.getOwner())) {
      files.setOwner(owner);
      committer.rewriteManifest();
    }
  }

  /** Returns the groups that had rows when the store opened. */
  public List<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  public Map<Integer, Integer> getGenerations() {
    Map<Integer, Integer> generations = new HashMap<>();
    groups.forEach((groupId, group) -> generations.put(groupId, group.runs.getGeneration()));
    return generations;
  }

  /** {@code onDamaged} runs on {@code loop} if the group turns out damaged before its deletion. */
  public SnapshotStore openStore(int groupId, Executor loop, Runnable onDamaged) {
    Group group = getOrCreateGroup(groupId);
    group.runs.setDamageListener(
        () ->
            loop.execute(
                () -> {
                  if (getOrCreateGroup(groupId).equals(group)) {
                    onDamaged.run();
                  }
                }));
    return new GroupStore(group.runs, group.executor, files, committer, purger, salvage, loop);
  }

  /** Treats a group as damaged because its log is. */
  public void reportDamage(int groupId, DamagedDataException damage) {
    Group group = getOrCreateGroup(groupId);
    group.executor.submit(StoreThreads.Pool.READ, () -> group.runs.quarantineRuns(damage));
  }

  /** Deletes the files that this process last moved aside because the group was damaged. */
  public void deleteQuarantinedRuns(int groupId) {
    threads.submit(StoreThreads.Pool.MERGE, () -> damagedGroups.deleteLastDirectory(groupId));
  }

  public void deleteStore(int groupId, int newGeneration) {
    Group old = getOrCreateGroup(groupId);
    old.runs.beginDeletion();
    old.executor.submit(
        StoreThreads.Pool.READ,
        () -> {
          old.runs.delete(newGeneration);
          committer.requestCommit();
        });
    groups.put(
        groupId,
        new Group(
            createRuns(groupId, Committer.GroupState.createEmpty(newGeneration)), old.executor));
  }

  /** Returns a sequence number that the store will have reached after any crash. */
  public long getDurableSequence() {
    return committer.getDurableSequence();
  }

  public long getWrittenBytes() {
    return files.getWrittenBytes();
  }

  public long getSizeBytes() {
    return files.getTotalBytes();
  }

  public long getIndexBytes() {
    return files.getIndexBytes();
  }

  public long getScrubbedBytes() {
    return scrubber.getScrubbedBytes();
  }

  /** Stops without a commit: as after a crash, the log replays what was not durable. */
  @Override
  public void close() {
    scrubber.close();
    threads.close();
  }

  private static @Nullable FileOwner findRunOwner(FileSystem files, Path run) {
    try {
      return FileOwner.findInLabel(FileOperations.readFile(files, run, FileOwner.LABEL_BYTES));
    } catch (IOException damage) {
      // The file may be a spare. Otherwise recovery or the scrubber reports it.
      return null;
    }
  }

  private void addRecoveredGroup(int groupId, Committer.GroupState state) {
    GroupRuns runs = createRuns(groupId, state);
    groups.put(groupId, new Group(runs, new SerialExecutor(threads)));
    if (!state.runs().isEmpty()) {
      recoveredGroupIds.add(groupId);
    }
  }

  private List<GroupRuns> listGroups() {
    return groups.values().stream().map(Group::runs).toList();
  }

  private Group getOrCreateGroup(int groupId) {
    return groups.computeIfAbsent(
        groupId,
        id ->
            new Group(
                createRuns(id, Committer.GroupState.createEmpty(0)), new SerialExecutor(threads)));
  }

  private GroupRuns createRuns(int groupId, Committer.GroupState state) {
    return new GroupRuns(groupId, state, files, committer, threads, damagedGroups);
  }
}
