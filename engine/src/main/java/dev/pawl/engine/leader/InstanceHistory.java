package dev.pawl.engine.leader;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.FullState;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireReader;
import dev.pawl.replication.LogPosition;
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

  private static final int MAX_BYTES = 32 << 20;

  private final HistoryParser parser;
  private final Deque<RecordedCallback> checkpoints = new ArrayDeque<>();

  /** Newest first. */
  private final Deque<EntryPart> pendingParts = new ArrayDeque<>();

  private boolean isFromCreation;
  private @Nullable Start start;
  private long skippedCount;
  private long visitedBytes;
  private long collectedBytes;
  private @Nullable String damage;

  InstanceHistory(int moduleId, String key) {
    parser = new HistoryParser(moduleId, key::equals);
  }

  @Override
  public boolean visit(LogEntry entry) {
    if (entry.isCommand()) {
      LogPosition position = new LogPosition(entry.term(), entry.index());
      EntryPart part = parseEntry(position, entry.payload(), entry.type() == LogEntry.COMMAND);
      if (part.callbackCount() > 0) {
        pendingParts.add(part);
        visitedBytes += getSizeBytes(part);
      }
    }
    return !isFromCreation && visitedBytes < MAX_BYTES;
  }

  /** Returns the entries that must be fetched, newest first. */
  List<LogPosition> getPositionsWithoutInputs() {
    return pendingParts.stream().filter(it -> !it.hasInputs()).map(EntryPart::position).toList();
  }

  /** Adds the next of those entries, and returns whether there is room for more. */
  boolean addFetchedEntry(byte[] payload) {
    collectPartsWithInputs();
    if (collectedBytes < MAX_BYTES) {
      pendingParts.addFirst(parseEntry(pendingParts.remove().position(), payload, true));
      collectPartsWithInputs();
    }
    return collectedBytes < MAX_BYTES;
  }

  /** Starts the history after the newest entry that still lacks its inputs. */
  void finish() {
    collectPartsWithInputs();
    isFromCreation &= pendingParts.isEmpty();
    if (collectedBytes < MAX_BYTES) {
      skippedCount = pendingParts.stream().mapToLong(EntryPart::callbackCount).sum();
    }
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

  private void removeOldest(int count) {
    for (int index = 0; index < count; index++) {
      checkpoints.removeFirst();
    }
  }

  private void collectPartsWithInputs() {
    while (collectedBytes < MAX_BYTES
        && !pendingParts.isEmpty()
        && pendingParts.element().hasInputs()) {
      EntryPart part = pendingParts.remove();
      part.checkpoints().reversed().forEach(checkpoints::addFirst);
      collectedBytes += getSizeBytes(part);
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
