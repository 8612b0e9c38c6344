package dev.pawl.storage.state;

import dev.pawl.storage.WriteBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes the groups' lists of runs durable, many changes at a time, by replacing the manifest. It
 * holds a reference to each run that is current or in the durable manifest. Thread-safe.
 */
final class Committer {
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);

  /** Coalesces requested commits, each of which takes five fsyncs. */
  private static final Duration REQUESTED_DELAY = Duration.ofMillis(20);

  /** See {@link Manifest.Group}. */
  record GroupState(int generation, List<Run> runs, long purgeMillis) {
    static GroupState createEmpty(int generation) {
      return new GroupState(generation, List.of(), WriteBatch.NO_PURGE);
    }
  }

  private final RunFiles files;
  private final StoreThreads threads;
  private volatile long durableSequence;
  private List<Run> durableRuns;

  // Guarded by this.
  private final Map<Integer, GroupState> groups = new HashMap<>();
  private final List<Runnable> callbacks = new ArrayList<>();
  private long nextSequence;
  private long rewriteSequence;
  private boolean hasChanges;
  private boolean isRequested;

  /** Takes over the references to the runs in {@code recovered}. */
  Committer(
      long sequence, Map<Integer, GroupState> recovered, RunFiles files, StoreThreads threads) {
    this.files = files;
    this.threads = threads;
    durableSequence = sequence;
    nextSequence = sequence + 1;
    groups.putAll(recovered);
    durableRuns = retainAllRuns();
  }

  long getDurableSequence() {
    return durableSequence;
  }

  synchronized List<Run> getRuns(int groupId) {
    GroupState group = groups.get(groupId);
    return group == null ? List.of() : group.runs;
  }

  /** Records a group's new state, whose files are synced, for the next commit. */
  synchronized void publish(int groupId, GroupState state) {
    state.runs.forEach(Run::retain);
    getRuns(groupId).forEach(Run::release);
    groups.put(groupId, state);
    recordChange();
  }

  /** Runs {@code onDurable} on the commit thread, once all that was published is durable. */
  synchronized void addCallback(Runnable onDurable) {
    callbacks.add(onDurable);
    recordChange();
  }

  synchronized void requestCommit() {
    if (hasChanges && !isRequested) {
      isRequested = true;
      scheduleCommit(REQUESTED_DELAY);
    }
  }

  /** Requests a commit although no group has changed. */
  synchronized void rewriteManifest() {
    rewriteSequence = nextSequence;
    recordChange();
    requestCommit();
  }

  /** Returns whether the commit that {@link #rewriteManifest} requested is not durable yet. */
  synchronized boolean isRewritePending() {
    return durableSequence < rewriteSequence;
  }

  /** Commits on the calling thread. Call it only before the first change. */
  void commitNow() throws IOException {
    commit(durableSequence + 1);
  }

  private void recordChange() {
    if (!hasChanges) {
      hasChanges = true;
      scheduleCommit(MAX_DELAY);
    }
  }

  private void scheduleCommit(Duration delay) {
    long sequence = nextSequence;
    threads.schedule(StoreThreads.Pool.COMMIT, delay, () -> commit(sequence));
  }

  /** Writes the manifest with {@code sequence}, unless an earlier timer has done so. */
  private void commit(long sequence) throws IOException {
    List<Manifest.Group> entries = new ArrayList<>();
    List<Run> committedRuns;
    List<Runnable> committedCallbacks;
    synchronized (this) {
      if (sequence != nextSequence) {
        return;
      }
      nextSequence++;
      hasChanges = false;
      isRequested = false;
      groups.forEach(
          (groupId, group) -> {
            List<Run.Descriptor> runs = group.runs.stream().map(Run::getDescriptor).toList();
            entries.add(new Manifest.Group(groupId, group.generation, runs, group.purgeMillis));
          });
      committedRuns = retainAllRuns();
      committedCallbacks = List.copyOf(callbacks);
      callbacks.clear();
    }
    files.replaceManifest(new Manifest(files.getOwner(), sequence, entries).encode());
    threads.checkNotClosed();
    durableSequence = sequence;
    durableRuns.forEach(Run::release);
    durableRuns = committedRuns;
    committedCallbacks.forEach(Runnable::run);
  }

  private synchronized List<Run> retainAllRuns() {
    List<Run> runs = groups.values().stream().flatMap(group -> group.runs.stream()).toList();
    runs.forEach(Run::retain);
    return runs;
  }
}
