package dev.pawl.storage.state;

import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs of one generation of a group, newest first, and their merging. Thread-safe. */
final class GroupRuns {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupRuns.class);

  /** A write waits for merges at this count, which bounds the cost of a read. */
  private static final int MAX_RUN_COUNT = 4 * MergePolicy.TARGET_RUN_COUNT;

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /**
   * After a merge of at least {@link #LARGE_MERGE_BYTES}, garbage alone starts no other for this
   * long. Otherwise a group that overwrites its rows every few seconds would write each of them
   * twice; see journal/merge-pause.md.
   */
  static final Duration MERGE_PAUSE = Duration.ofSeconds(15);

  static final long LARGE_MERGE_BYTES = 1 << 20;

  /** Damage in {@code run} or an older one, which only the scrubber or a merge has met. */
  record LatentDamage(Run run, DamagedDataException cause) {}

  private final int groupId;
  private final int generation;
  private final RunFiles files;
  private final Committer committer;
  private final StoreThreads threads;
  private final DamagedGroups damagedGroups;
  private volatile boolean isDamaged;
  private volatile boolean isDeletionPending;
  private volatile boolean blocksInstall;
  private volatile @Nullable LatentDamage latentDamage;
  private long unflushedBytes;

  /** How many of the next writes may use the space that is kept for deletions. */
  private final AtomicInteger reclaimWriteCount = new AtomicInteger();

  // Guarded by this. The committer holds the references to the runs.
  private List<Run> runs;
  private boolean isDeleted;
  private boolean isQuarantined;
  private Runnable damageListener = () -> {};
  private boolean isMerging;
  private boolean needsMergeCheck;
  private boolean isMergePaused;
  private @Nullable Runnable onPurgeEnded;

  /** See {@link Manifest.Group#purgeMillis}. */
  private long purgeMillis;

  /** The same, for the batches since the last purge began. */
  private long laterPurgeMillis = WriteBatch.NO_PURGE;

  GroupRuns(
      int groupId,
      Committer.GroupState state,
      RunFiles files,
      Committer committer,
      StoreThreads threads,
      DamagedGroups damagedGroups) {
    this.damagedGroups = damagedGroups;
    this.groupId = groupId;
    generation = state.generation();
    runs = state.runs();
    purgeMillis = state.purgeMillis();
    this.files = files;
    this.committer = committer;
    this.threads = threads;
  }

  int getGroupId() {
    return groupId;
  }

  int getGeneration() {
    return generation;
  }

  /** Returns the current runs without references, so their files may be reused at any time. */
  synchronized List<Run> getRuns() {
    return runs;
  }

  /** Returns the current runs, each with a reference that the caller must release. */
  synchronized List<Run> retainRuns() {
    runs.forEach(Run::retain);
    return runs;
  }

  /** Only the group's loop calls it. */
  void setUnflushedBytes(long exactBytes) {
    // Every message reads the node's total, so it changes only in steps of about 3%.
    long stepBytes = Math.max(1, Long.highestOneBit(exactBytes) / 32);
    long bytes = Math.ceilDiv(exactBytes, stepBytes) * stepBytes;
    if (!isDeletionPending && bytes != unflushedBytes) {
      files.addUnflushedBytes(bytes - unflushedBytes);
      unflushedBytes = bytes;
    }
  }

  /**
   * Announces {@link #delete}, so that no write before it waits. Only the group's loop calls it.
   */
  void beginDeletion() {
    setUnflushedBytes(0);
    isDeletionPending = true;
  }

  /** Returns whether further writes have no effect. */
  boolean isAbandoned() {
    return isDamaged || isDeletionPending;
  }

  /** Returns whether a batch need not wait for a merge or for space. */
  boolean canWrite(long batchBytes) throws IOException {
    long maxBytes = isDeletionExpected() ? files.getMaxReclaimRunBytes() : files.getMaxRunBytes();
    return isAbandoned() || (getRuns().size() < MAX_RUN_COUNT && batchBytes <= maxBytes);
  }

  /** A flush may be waiting already, and the deletion follows it. */
  void expectDeletion() {
    reclaimWriteCount.set(2);
  }

  boolean isDeletionExpected() {
    return reclaimWriteCount.get() > 0;
  }

  /** Returns whether {@code snapshot} may be staged up to {@code runBytes} now. */
  boolean canStageSnapshot(Object snapshot, long runBytes) throws IOException {
    StagedSnapshots staged = files.getStagedSnapshots();
    boolean isShrinking = isDeletionExpected();
    boolean hasSpace = isAbandoned() || files.canExtendRun(runBytes, isShrinking);
    if (!isAbandoned() && !isShrinking && !staged.tryGrow(snapshot, runBytes, files.isSpaceLow())) {
      return false;
    }
    if (hasSpace) {
      blocksInstall = false;
      return true;
    }
    if ((isShrinking || staged.reportLackOfSpace(snapshot))
        && !blocksInstall
        && getSizeBytes() > runBytes) {
      blocksInstall = files.tryAcquireDiscardPermit();
    }
    return false;
  }

  long getSizeBytes() {
    return getRuns().stream().mapToLong(Run::getSizeBytes).sum();
  }

  /** Returns whether these runs take the space that a snapshot needs. */
  boolean blocksInstall() {
    return blocksInstall;
  }

  void onInstallEnded() {
    blocksInstall = false;
  }

  /** Tells the listener to delete the group. Its runs are obsolete, so none is kept. */
  synchronized void discardIfBlockingInstall() {
    if (blocksInstall && !isDeleted && !isDamaged) {
      LOGGER.warn(
          "Group {} has no space for a snapshot beside its obsolete rows; it starts empty, to be rebuilt from peers",
          groupId);
      isDamaged = true;
      isQuarantined = true;
      damageListener.run();
    }
  }

  /** Writes {@code batch} as the newest run. One thread at a time may write. */
  void write(WriteBatch batch, long batchPurgeMillis) throws IOException {
    if (isAbandoned() || !tryRunUpdates(batch)) {
      return;
    }
    reclaimWriteCount.updateAndGet(count -> Math.max(0, count - 1));
    List<Run> written;
    try (RunWriter writer = new RunWriter(files, batch.getSizeBytes())) {
      new SortedBatch(batch.getBuffer()).writeTo(writer);
      written = writer.finish();
    }
    synchronized (this) {
      purgeMillis = Math.min(purgeMillis, batchPurgeMillis);
      laterPurgeMillis = Math.min(laterPurgeMillis, batchPurgeMillis);
      replaceRuns(0, 0, written);
    }
    requestMerge();
  }

  /** Replaces all runs with {@code staged}, and takes over its references. */
  synchronized void install(List<Run> staged) {
    reclaimWriteCount.set(0);
    onInstallEnded();
    replaceRuns(0, runs.size(), staged);
  }

  /** Deletes the runs. Later writes are ignored, so they cannot reach the next generation. */
  synchronized void delete(int nextGeneration) {
    isDeleted = true;
    runs = List.of();
    committer.publish(groupId, Committer.GroupState.createEmpty(nextGeneration));
  }

  synchronized void requestMerge() {
    needsMergeCheck = true;
    if (!isMerging) {
      isMerging = true;
      threads.submit(StoreThreads.Pool.MERGE, this::mergeOnce);
    }
  }

  synchronized long getPurgeMillis() {
    return purgeMillis;
  }

  /**
   * Merges all runs, unless damage or a lack of space prevents it, and then runs {@code onEnded}.
   */
  synchronized void requestPurge(Runnable onEnded) {
    onPurgeEnded = onEnded;
    requestMerge();
  }

  /** Returns whether damage was found. The runs then no longer change, until the deletion. */
  boolean isDamaged() {
    return isDamaged;
  }

  /** {@code listener} runs once the runs of a damaged group are in the quarantine, or at once. */
  synchronized void setDamageListener(Runnable listener) {
    damageListener = listener;
    if (isQuarantined) {
      listener.run();
    }
  }

  @Nullable LatentDamage findLatentDamage() {
    return latentDamage;
  }

  /** Keeps the group in use. It has no effect if {@code run} was replaced, and its file reused. */
  synchronized void recordLatentDamage(Run run, DamagedDataException damage) {
    if (!isDamaged && runs.subList(0, countIntactRuns(runs)).contains(run)) {
      if (latentDamage == null) {
        damagedGroups.recordLatentDamage(groupId, damage);
      }
      latentDamage = new LatentDamage(run, damage);
    }
  }

  void quarantineLatentDamage() throws IOException {
    LatentDamage damage = latentDamage;
    if (damage != null) {
      quarantineRuns(damage.cause);
    }
  }

  /** Moves all runs aside and tells the listener, unless the group is deleted or has done so. */
  void quarantineRuns(DamagedDataException damage) throws IOException {
    List<Run> retainedRuns;
    synchronized (this) {
      if (isDeleted || isDamaged) {
        return;
      }
      isDamaged = true;
      retainedRuns = retainRuns();
    }
    List<Run.Descriptor> descriptors = retainedRuns.stream().map(Run::getDescriptor).toList();
    damagedGroups.quarantineGroup(
        new Manifest.Group(groupId, generation, descriptors),
        retainedRuns.stream().map(Run::getFile).toList(),
        damage,
        latentDamage != null,
        damagedGroups.createDirectoryWhenItFits());
    retainedRuns.forEach(Run::release);
    synchronized (this) {
      isQuarantined = true;
      damageListener.run();
    }
  }

  /** Returns false if an update needs a damaged row. */
  private boolean tryRunUpdates(WriteBatch batch) throws IOException {
    List<Run> retainedRuns = retainRuns();
    try {
      QueryView.runQuery(retainedRuns, batch::runUpdates);
      return true;
    } catch (DamagedDataException damage) {
      quarantineRuns(damage);
      return false;
    } finally {
      retainedRuns.forEach(Run::release);
    }
  }

  /** Returns how many of {@code candidates} are newer than all latent damage. */
  private int countIntactRuns(List<Run> candidates) {
    LatentDamage damage = latentDamage;
    return damage == null ? candidates.size() : Math.max(0, candidates.indexOf(damage.run));
  }

  private void replaceRuns(int start, int end, List<Run> replacement) {
    if (!isAbandoned()) {
      List<Run> changed = new ArrayList<>(runs);
      changed.subList(start, end).clear();
      changed.addAll(start, replacement);
      runs = List.copyOf(changed);
      committer.publish(groupId, new Committer.GroupState(generation, runs, purgeMillis));
      if (latentDamage != null && !runs.contains(latentDamage.run)) {
        latentDamage = null;
      }
    }
    replacement.forEach(Run::release);
  }

  private void purgeIfRequested() throws IOException {
    List<Run> retainedRuns;
    Runnable onEnded;
    synchronized (this) {
      onEnded = onPurgeEnded;
      if (onEnded == null) {
        return;
      }
      onPurgeEnded = null;
      laterPurgeMillis = WriteBatch.NO_PURGE;
      retainedRuns = retainRuns();
    }
    Merge merge = MergePolicy.createFullMerge(retainedRuns);
    if (!isAbandoned()
        && latentDamage == null
        && merge.expectedBytes() <= files.getMaxRunBytes() / 2) {
      runMerge(merge, /* isPurge= */ true);
    }
    retainedRuns.forEach(Run::release);
    onEnded.run();
  }

  private void runMerge(Merge merge, boolean isPurge) throws IOException {
    try {
      finishMerge(merge.getInputs(), merge.writeOutput(files, threads), isPurge);
    } catch (DamagedDataException damage) {
      recordLatentDamage(merge.runs().getFirst(), damage);
    }
  }

  private void mergeOnce() throws IOException {
    purgeIfRequested();
    List<Run> retainedRuns;
    boolean isPaused;
    synchronized (this) {
      needsMergeCheck = false;
      isPaused = isMergePaused && runs.size() <= MergePolicy.TARGET_RUN_COUNT;
      retainedRuns = retainRuns();
    }
    if (retainedRuns.size() >= MAX_RUN_COUNT) {
      // Writes would wait for a merge that the damage prevents.
      quarantineLatentDamage();
    }
    List<Run> intactRuns = retainedRuns.subList(0, countIntactRuns(retainedRuns));
    Optional<Merge> merge = isPaused ? Optional.empty() : MergePolicy.chooseMerge(intactRuns);
    long maxBytes = files.getMaxRunBytes() / 2;
    boolean lacksSpace = merge.isPresent() && merge.get().expectedBytes() > maxBytes;
    if (lacksSpace || (merge.isEmpty() && files.isSpaceLow())) {
      merge =
          MergePolicy.chooseMergeForSpace(intactRuns, maxBytes, files.getMaxReclaimRunBytes() / 2);
    }
    if (merge.isPresent()) {
      runMerge(merge.get().withRuns(retainedRuns), /* isPurge= */ false);
    }
    retainedRuns.forEach(Run::release);
    synchronized (this) {
      isMerging = onPurgeEnded != null || (!isDamaged && (lacksSpace || needsMergeCheck));
      if (isMerging) {
        Duration delay = needsMergeCheck ? Duration.ZERO : RETRY_DELAY;
        threads.schedule(StoreThreads.Pool.MERGE, delay, this::mergeOnce);
      }
    }
  }

  private synchronized void finishMerge(List<Run> inputs, List<Run> output, boolean isPurge) {
    int start = Collections.indexOfSubList(runs, inputs);
    if (start < 0) {
      // An install or a deletion has replaced the inputs.
      output.forEach(Run::release);
      return;
    }
    if (isPurge) {
      purgeMillis = laterPurgeMillis;
    }
    // A merge that changes nothing was chosen for a false positive, and would be chosen again.
    needsMergeCheck |=
        isPurge
            || output.size() < inputs.size()
            || output.getFirst().getSizeBytes() < inputs.getFirst().getSizeBytes();
    if (!isMergePaused && output.stream().mapToLong(Run::getSizeBytes).sum() >= LARGE_MERGE_BYTES) {
      isMergePaused = true;
      threads.schedule(StoreThreads.Pool.MERGE, MERGE_PAUSE, this::resumeMerging);
    }
    replaceRuns(start, start + inputs.size(), output);
  }

  private synchronized void resumeMerging() {
    isMergePaused = false;
    requestMerge();
  }
}
