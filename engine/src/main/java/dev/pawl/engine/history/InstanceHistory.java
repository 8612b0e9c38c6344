package dev.pawl.engine.history;

import dev.pawl.engine.log.FullState;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects a key's checkpoints, and the starts of its lifetimes, from the partition's retained log,
 * newest first, back to its erasure or restore. It visits the local history on a background thread.
 * The loop then adds the entries that this replica holds without their inputs, and calls {@link
 * #finish}.
 */
final class InstanceHistory implements GroupLog.HistoryVisitor {
  /**
   * The key's part of one entry.
   *
   * @param missingCount the checkpoints that lack their inputs
   * @param events those after the last of them
   */
  private record EntryPart(LogPosition position, int missingCount, List<HistoryEvent> events) {
    boolean hasInputs() {
      return missingCount == 0;
    }

    long getSizeBytes() {
      return HistoryEvent.sumSizeBytes(events) + (long) HistoryEvent.OVERHEAD_BYTES * missingCount;
    }
  }

  private final int tenantId;
  private final HistoryParser parser;
  private final int maxBytes;
  private final Deque<HistoryEvent> events = new ArrayDeque<>();

  /** Newest first. */
  private final Deque<EntryPart> pendingParts = new ArrayDeque<>();

  private boolean hasReachedFirstEvent;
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
      if (part.getSizeBytes() > 0) {
        pendingParts.add(part);
        sizeBytes += part.getSizeBytes();
      }
    }
    return !hasReachedFirstEvent && sizeBytes < maxBytes;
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
    sizeBytes += whole.getSizeBytes() - reduced.getSizeBytes();
    while (sizeBytes - pendingParts.getLast().getSizeBytes() >= maxBytes) {
      sizeBytes -= pendingParts.removeLast().getSizeBytes();
    }
    collectPartsWithInputs();
    return !pendingParts.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Starts the history after the newest checkpoint that still lacks its inputs. */
  void finish() {
    collectPartsWithInputs();
    for (EntryPart part : pendingParts) {
      skippedCount += part.missingCount() + streamCallbacks(part.events().stream()).count();
    }
    if (!pendingParts.isEmpty()) {
      pendingParts.element().events().reversed().forEach(events::addFirst);
    }
    pendingParts.clear();
  }

  /** Starts the history after the newest callback whose module version can no longer run. */
  void skipExpiredVersions(IntPredicate isExpired) {
    int expiredCount = 0;
    int visitedCount = 0;
    for (HistoryEvent event : events) {
      visitedCount++;
      if (event instanceof RecordedCallback callback
          && isExpired.test(callback.invocation().getModuleVersion())) {
        expiredCount = visitedCount;
      }
    }
    skippedCount += streamCallbacks(events.stream().limit(expiredCount)).count();
    removeOldest(expiredCount);
  }

  /** Returns the callbacks before the oldest start, whose earlier state no record has. */
  List<RecordedCallback> listLeadingCallbacks() {
    return streamCallbacks(events.stream().takeWhile(RecordedCallback.class::isInstance)).toList();
  }

  /** Starts the history after the oldest leading {@link FullState}, and returns that, or null. */
  byte @Nullable [] skipThroughFirstFullState() {
    int visitedCount = 0;
    for (RecordedCallback checkpoint : listLeadingCallbacks()) {
      visitedCount++;
      WireReader effects = new WireReader(checkpoint.effects());
      if (FullState.isNext(effects)) {
        removeOldest(visitedCount);
        return FullState.read(effects).toByteArray();
      }
    }
    return null;
  }

  /** Keeps the newest {@code count} events, and returns whether there were as many. */
  boolean retainNewest(int count) {
    removeOldest(events.size() - count);
    return events.size() == count;
  }

  void removeOldest(int count) {
    for (int index = 0; index < count; index++) {
      events.removeFirst();
    }
  }

  private void collectPartsWithInputs() {
    while (!pendingParts.isEmpty() && pendingParts.element().hasInputs()) {
      pendingParts.remove().events().reversed().forEach(events::addFirst);
    }
  }

  private static Stream<RecordedCallback> streamCallbacks(Stream<HistoryEvent> events) {
    return events.filter(RecordedCallback.class::isInstance).map(RecordedCallback.class::cast);
  }

  private EntryPart parseEntry(LogPosition position, byte[] entry, boolean hasInputs) {
    List<HistoryEvent> found = new ArrayList<>();
    int missingCount = 0;
    for (HistoryEvent event : parser.parseEntry(position.index(), entry, hasInputs)) {
      if (event instanceof MissingInput) {
        found.clear();
        missingCount++;
        continue;
      } else if (event instanceof Start start
          && (start.origin() == Origin.ERASURE || start.origin() == Origin.RESTORE)) {
        hasReachedFirstEvent = true;
        found.clear();
        missingCount = 0;
      }
      found.add(event);
    }
    return new EntryPart(position, missingCount, found);
  }

  @Override
  public void onDamage(String description) {
    damage = description;
  }

  /** Returns why older history could not be read, or null. */
  @Nullable String findDamage() {
    return damage;
  }

  /** Returns the starts of the key's lifetimes, oldest first. */
  List<Start> listStarts() {
    return events.stream().filter(Start.class::isInstance).map(Start.class::cast).toList();
  }

  boolean hasCallback() {
    return streamCallbacks(events.stream()).findAny().isPresent();
  }

  /** Returns how many retained callbacks cannot be replayed for lack of inputs or code. */
  long getSkippedCount() {
    return skippedCount;
  }

  /** Returns the starts and the callbacks, oldest first. */
  Deque<HistoryEvent> getEvents() {
    return events;
  }
}
