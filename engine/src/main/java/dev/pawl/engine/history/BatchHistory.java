package dev.pawl.engine.history;

import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of some instances in log order, from each one's start up to an entry, or to the
 * leader's newest record. After a {@link StartSearch} it reads the history forward, one chunk at a
 * time, so its memory does not grow with that history. Meanwhile it keeps the events of newly
 * proposed entries, the <em>tail</em>, which let it catch up without waiting for a read.
 */
final class BatchHistory {
  /** Of a chunk's events, and of the tail's. */
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  private record EntryEvents(LogPosition position, List<HistoryEvent> events) {}

  private final Replica replica;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final HistoryScope scope;
  private final HistoryParser parser;
  private final Consumer<StartSearch> onSearchEnded;
  private final Map<String, Location> startsByKey = new HashMap<>();
  private final Set<String> keysWithLostInputs = new HashSet<>();
  private final Deque<EntryEvents> chunk = new ArrayDeque<>();
  private final Deque<HistoryEvent> readyEvents = new ArrayDeque<>();
  private final List<HistoryEvent> tail = new ArrayList<>();
  private @Nullable StartSearch search;
  private @Nullable String damage;
  private boolean isWaiting;
  private boolean hasTail = true;
  private long tailBytes;
  private long fetchedBytes;

  // The entries from nextIndex up to, but not including, tailIndex are yet to be read.
  private long nextIndex;
  private long tailIndex;

  /**
   * The caller must call {@link #endAt}, or pass every entry that is proposed from now on to {@link
   * #onProposed}.
   *
   * @param search starts at the leader's last entry
   */
  BatchHistory(
      HistoryServices services,
      HistoryScope scope,
      Set<String> keys,
      StartSearch search,
      Consumer<StartSearch> onSearchEnded) {
    replica = services.replica();
    log = services.log();
    waiting = services.waiting();
    this.scope = scope;
    this.search = search;
    this.onSearchEnded = onSearchEnded;
    parser = scope.createParser(new HashSet<>(keys)::contains);
    tailIndex = replica.getAppliedIndex() + 1;
  }

  /** Omits the events after the entry at {@code lastIndex}. */
  void endAt(long lastIndex) {
    hasTail = false;
    tailIndex = lastIndex + 1;
  }

  /** Returns the next event, or null if it {@link #isWaiting} or has returned the newest. */
  @Nullable HistoryEvent pollEvent() {
    while (!isWaiting) {
      if (!readyEvents.isEmpty()) {
        HistoryEvent event = readyEvents.remove();
        if (isNeeded(event)) {
          return event;
        }
      } else if (search != null) {
        continueSearch(search);
      } else if (!chunk.isEmpty() && lacksInputs(chunk.element())) {
        fetchInputs();
      } else if (!chunk.isEmpty()) {
        readyEvents.addAll(chunk.remove().events());
      } else if (nextIndex < tailIndex && !startsByKey.isEmpty()) {
        readChunk();
      } else if (hasTail && log.isEntryOpen()) {
        log.propose();
      } else if (!hasTail || !takeTail()) {
        break;
      }
    }
    return null;
  }

  /** Returns whether a read is in progress. Its end wakes the leader's blocked queues. */
  boolean isWaiting() {
    return isWaiting;
  }

  /** A tail that outgrows its buffer is dropped, and read from the log later. */
  void onProposed(long index, byte[] entry) {
    List<HistoryEvent> events;
    try {
      events = parser.parseEntry(index, entry, /* hasInputs= */ true);
    } catch (RuntimeException _) {
      // The proposal must go on. The read from the log throws again, and fails only the request.
      startTail(index + 1);
      return;
    }
    tail.addAll(events);
    tailBytes += HistoryEvent.sumSizeBytes(events);
    if (tailBytes > MAX_BUFFER_BYTES) {
      startTail(index + 1);
    }
  }

  /** Omits all further events of {@code key}. */
  void discardKey(String key) {
    startsByKey.remove(key);
  }

  /** Returns why the events of a key that was not discarded are incomplete, or null. */
  @Nullable Failure findGap(String key) {
    if (startsByKey.containsKey(key)) {
      return null;
    } else if (keysWithLostInputs.contains(key)) {
      return Failure.of(
          ErrorCode.HISTORY_EXPIRED,
          "no reachable replica of partition %d has all of the instance's inputs"
              .formatted(scope.partitionId()));
    } else if (damage != null) {
      return scope.describeDamage(damage);
    } else if (scope.hasStartTime()) {
      return Failure.of(
          ErrorCode.HISTORY_EXPIRED,
          "the instance's oldest inputs in partition %d have expired meanwhile; choose a later time"
              .formatted(scope.partitionId()));
    }
    return Failure.of(
        ErrorCode.HISTORY_EXPIRED,
        "the history on the leader of partition %d does not reach back to the instance's creation, reset or put; history-hours and history-mib limit it, and a backup has none; start from a later state with --since"
            .formatted(scope.partitionId()));
  }

  private boolean isNeeded(HistoryEvent event) {
    Location first = startsByKey.get(event.key());
    return first != null && !event.location().isBefore(first);
  }

  private void continueSearch(StartSearch current) {
    isWaiting = true;
    current.readMore(
        replica,
        hasEnded -> {
          if (hasEnded) {
            current.finish();
            startsByKey.putAll(current.getStartsByKey());
            damage = current.findDamage();
            search = null;
            onSearchEnded.accept(current);
            seekFirstStart();
          }
          endWait();
        });
  }

  private void seekFirstStart() {
    nextIndex =
        startsByKey.values().stream().mapToLong(Location::entryIndex).min().orElse(tailIndex);
  }

  private void readChunk() {
    isWaiting = true;
    ChunkReader reader = new ChunkReader(scope.tenantId(), parser, tailIndex - 1);
    replica.readHistory(
        nextIndex,
        reader,
        () -> {
          chunk.addAll(reader.entries);
          if (reader.visitedIndex >= nextIndex) {
            nextIndex = reader.visitedIndex + 1;
          } else {
            // The entry was deleted or damaged after the search had passed it.
            damage = reader.damage;
            startsByKey.values().removeIf(start -> start.entryIndex() <= nextIndex);
            seekFirstStart();
          }
          endWait();
        });
  }

  private Stream<HistoryEvent> streamMissingInputs(EntryEvents entry) {
    return entry.events().stream()
        .filter(event -> event instanceof MissingInput && isNeeded(event));
  }

  private boolean lacksInputs(EntryEvents entry) {
    return streamMissingInputs(entry).findAny().isPresent();
  }

  private void fetchInputs() {
    isWaiting = true;
    fetchedBytes = 0;
    List<LogPosition> positions =
        chunk.stream().filter(this::lacksInputs).map(EntryEvents::position).toList();
    Iterator<LogPosition> remaining = positions.iterator();
    replica.fetchCommands(
        positions,
        payload -> addFetchedEntry(remaining.next().index(), payload),
        () -> {
          if (fetchedBytes == 0) {
            streamMissingInputs(chunk.element())
                .forEach(
                    event -> {
                      keysWithLostInputs.add(event.key());
                      discardKey(event.key());
                    });
          }
          endWait();
        });
  }

  /** Makes the chunk ready up to the entry at {@code index}, and returns whether more fit. */
  private boolean addFetchedEntry(long index, byte[] payload) {
    for (EntryEvents entry = chunk.remove();
        entry.position().index() < index;
        entry = chunk.remove()) {
      readyEvents.addAll(entry.events());
    }
    List<HistoryEvent> events = parser.parseEntry(index, payload, /* hasInputs= */ true);
    readyEvents.addAll(events);
    fetchedBytes += HistoryEvent.sumSizeBytes(events);
    return fetchedBytes < MAX_BUFFER_BYTES;
  }

  private void endWait() {
    isWaiting = false;
    waiting.wakeBlockedQueues();
  }

  /** Makes the tail ready, and returns whether it had an event. */
  private boolean takeTail() {
    readyEvents.addAll(tail);
    nextIndex = replica.getAppliedIndex() + 1;
    startTail(nextIndex);
    return !readyEvents.isEmpty();
  }

  private void startTail(long index) {
    tail.clear();
    tailBytes = 0;
    tailIndex = index;
  }

  /** Parses the entries of a tenant, oldest first, on a background thread. */
  private static final class ChunkReader implements GroupLog.HistoryVisitor {
    final List<EntryEvents> entries = new ArrayList<>();
    long visitedIndex;
    @Nullable String damage;
    private final HistoryParser parser;
    private final int tenantId;
    private final long lastIndex;
    private long eventBytes;
    private long readBytes;

    ChunkReader(int tenantId, HistoryParser parser, long lastIndex) {
      this.tenantId = tenantId;
      this.parser = parser;
      this.lastIndex = lastIndex;
    }

    @Override
    public int getOwnerId() {
      return tenantId;
    }

    @Override
    public boolean visit(LogEntry entry) {
      // The storage may skip entries in which the tenant has no record, even the last one.
      visitedIndex = Math.min(entry.index(), lastIndex);
      if (entry.index() > lastIndex) {
        return false;
      }
      List<HistoryEvent> events =
          entry.isCommand()
              ? parser.parseEntry(entry.index(), entry.payload(), entry.type() == LogEntry.COMMAND)
              : List.of();
      if (!events.isEmpty()) {
        entries.add(new EntryEvents(new LogPosition(entry.term(), entry.index()), events));
        eventBytes += HistoryEvent.sumSizeBytes(events);
      }
      readBytes += BackwardScan.ENTRY_OVERHEAD_BYTES + entry.payload().length;
      return entry.index() < lastIndex
          && eventBytes < MAX_BUFFER_BYTES
          && readBytes < BackwardScan.MAX_READ_BYTES;
    }

    @Override
    public long getNextIndex(long visitedIndex) {
      return visitedIndex + 1;
    }

    @Override
    public void onDamage(String description) {
      damage = description;
    }
  }
}
