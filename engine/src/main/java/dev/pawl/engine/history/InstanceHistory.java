package dev.pawl.engine.history;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.FullState;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects an instance's checkpoints from the partition's retained log, newest first, back to its
 * creation, reset or put. It visits the local history on a background thread. The loop then adds
 * the entries that this replica holds without their inputs, and calls {@link #finish}.
 */
final class InstanceHistory implements GroupLog.HistoryVisitor {
  /** The instance's part of one entry. {@code checkpoints} is empty if it lacks its inputs. */
  private record EntryPart(
      LogPosition position, int callbackCount, List<RecordedCallback> checkpoints) {
    boolean hasInputs() {
      return !checkpoints.isEmpty();
    }
  }

  private final int tenantId;
  private final HistoryParser parser;
  private final int maxBytes;
  private final Deque<RecordedCallback> checkpoints = new ArrayDeque<>();

  /** Newest first. */
  private final Deque<EntryPart> pendingParts = new ArrayDeque<>();

  private boolean isFromCreation;
  private @Nullable Start start;
  private long skippedCount;
  private long sizeBytes;
  private @Nullable String damage;

  /** The history ends with the entry that brings it to {@code maxBytes}. */
  InstanceHistory(int tenantId, int streamId, int moduleId, String key, int maxBytes) {
    this.tenantId = tenantId;
    this.maxBytes = maxBytes;
    parser = new HistoryParser(streamId, moduleId, key::equals);
  }

  @Override
  public int getOwnerId() {
    return tenantId;
  }

  @Override
  public boolean visit(LogEntry entry) {
    if (entry.isCommand()) {
      LogPosition position = new LogPosition(entry.term(), entry.index());
      EntryPart part = parseEntry(position, entry.payload(), entry.type() == LogEntry.COMMAND);
      if (part.callbackCount() > 0) {
        pendingParts.add(part);
        sizeBytes += getSizeBytes(part);
      }
    }
    return !isFromCreation && sizeBytes < maxBytes;
  }

  /** Returns the entries that must be fetched, newest first. */
  List<LogPosition> getPositionsWithoutInputs() {
    return pendingParts.stream().filter(it -> !it.hasInputs()).map(EntryPart::position).toList();
  }

  /** Adds the next of those entries, and returns whether there is room for more. */
  boolean addFetchedEntry(byte[] payload) {
    collectPartsWithInputs();
    EntryPart reduced = pendingParts.remove();
    EntryPart whole = parseEntry(reduced.position(), payload, true);
    pendingParts.addFirst(whole);
    sizeBytes += getSizeBytes(whole) - getSizeBytes(reduced);
    while (sizeBytes - getSizeBytes(pendingParts.getLast()) >= maxBytes) {
      sizeBytes -= getSizeBytes(pendingParts.removeLast());
      isFromCreation = false;
      start = null;
    }
    collectPartsWithInputs();
    return !pendingParts.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Starts the history after the newest entry that still lacks its inputs. */
  void finish() {
    collectPartsWithInputs();
    isFromCreation &= pendingParts.isEmpty();
    skippedCount = pendingParts.stream().mapToLong(EntryPart::callbackCount).sum();
    pendingParts.clear();
  }

  /** Starts the history after the newest callback whose module version can no longer run. */
  void skipExpiredVersions(IntPredicate isExpired) {
    int expiredCount = 0;
    int visitedCount = 0;
    for (RecordedCallback checkpoint : checkpoints) {
      visitedCount++;
      if (isExpired.test(checkpoint.invocation().getModuleVersion())) {
        expiredCount = visitedCount;
      }
    }
    removeOldest(expiredCount);
    skippedCount += expiredCount;
    isFromCreation &= expiredCount == 0;
  }

  /** Starts the history after its oldest {@link FullState}, and returns that, or null. */
  byte @Nullable [] skipThroughFirstFullState() {
    int visitedCount = 0;
    for (RecordedCallback checkpoint : List.copyOf(checkpoints)) {
      visitedCount++;
      WireReader effects = new WireReader(checkpoint.effects());
      if (FullState.isNext(effects)) {
        removeOldest(visitedCount);
        return FullState.read(effects).toByteArray();
      }
    }
    return null;
  }

  /** Keeps the newest {@code count} checkpoints, and returns whether there were as many. */
  boolean retainNewest(int count) {
    removeOldest(checkpoints.size() - count);
    return checkpoints.size() == count;
  }

  private void removeOldest(int count) {
    for (int index = 0; index < count; index++) {
      checkpoints.removeFirst();
    }
  }

  private void collectPartsWithInputs() {
    while (!pendingParts.isEmpty() && pendingParts.element().hasInputs()) {
      pendingParts.remove().checkpoints().reversed().forEach(checkpoints::addFirst);
    }
  }

  private static long getSizeBytes(EntryPart part) {
    return part.hasInputs()
        ? HistoryEvent.sumSizeBytes(part.checkpoints())
        : (long) HistoryEvent.OVERHEAD_BYTES * part.callbackCount();
  }

  private EntryPart parseEntry(LogPosition position, byte[] entry, boolean hasInputs) {
    List<RecordedCallback> found = new ArrayList<>();
    int missingCount = 0;
    for (HistoryEvent event : parser.parseEntry(position.index(), entry, hasInputs)) {
      switch (event) {
        case Start newStart -> {
          isFromCreation = true;
          start = newStart;
          found.clear();
          missingCount = 0;
        }
        case RecordedCallback callback -> found.add(callback);
        case MissingInput _ -> missingCount++;
      }
    }
    return new EntryPart(position, found.size() + missingCount, found);
  }

  @Override
  public void onDamage(String description) {
    damage = description;
  }

  /** Returns why older history could not be read, or null. */
  @Nullable String findDamage() {
    return damage;
  }

  boolean isFromCreation() {
    return isFromCreation;
  }

  /** Returns whether the history starts with a restored state, whose inputs it lacks. */
  boolean startsAtRestore() {
    return start != null && start.origin() == HistoryEvent.Origin.RESTORE;
  }

  /** Returns the instance at the start of a history that {@link #isFromCreation}. */
  DetachedInstance createFirstInstance() {
    return start == null
        ? new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY)
        : new DetachedInstance(start.state(), start.timers());
  }

  /** Returns how many retained callbacks cannot be replayed for lack of inputs or code. */
  long getSkippedCount() {
    return skippedCount;
  }

  /** Returns the checkpoints, oldest first. */
  Deque<RecordedCallback> getCheckpoints() {
    return checkpoints;
  }
}
