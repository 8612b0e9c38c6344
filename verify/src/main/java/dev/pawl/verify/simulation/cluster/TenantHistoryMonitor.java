package dev.pawl.verify.simulation.cluster;

import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.protocol.Routing;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;

/**
 * Compares what a replica's disk gives one tenant's readers, extracts included, with the events of
 * the entries that were appended.
 */
public final class TenantHistoryMonitor {
  private record EntryId(int groupId, long index, long term) {}

  private final Map<Integer, Set<Integer>> moduleIdsByTenantId = new TreeMap<>();
  private final Map<EntryId, Map<Integer, Integer>> hashesByTenantByEntry = new LinkedHashMap<>();
  private final Map<EntryId, Long> previousTermsByEntry = new HashMap<>();

  void onAppend(int groupId, LogEntry entry, long previousTerm) {
    previousTermsByEntry.put(new EntryId(groupId, entry.index(), entry.term()), previousTerm);
    if (groupId != Routing.CATALOG_GROUP && entry.isCommand()) {
      hashesByTenantByEntry.computeIfAbsent(
          new EntryId(groupId, entry.index(), entry.term()), _ -> hashTenants(entry));
    }
  }

  private Map<Integer, Integer> hashTenants(LogEntry entry) {
    Set<Integer> tenantIds = new TreeSet<>();
    int tenantId = 0;
    for (RecordCursor record = new RecordCursor().openEntry(entry.payload()); record.advance(); ) {
      if (record.getType() == RecordType.SUBJECT) {
        tenantId = record.getTenantId();
      } else if (record.isInstanceRecord()) {
        tenantIds.add(tenantId);
        moduleIdsByTenantId
            .computeIfAbsent(tenantId, _ -> new TreeSet<>())
            .add(record.getModuleId());
      }
    }
    Map<Integer, Integer> hashesByTenantId = new HashMap<>();
    tenantIds.forEach(id -> hashesByTenantId.put(id, hashEvents(id, entry)));
    return hashesByTenantId;
  }

  /** Returns 0 if the tenant has no event in {@code entry}. */
  private int hashEvents(int tenantId, LogEntry entry) {
    return moduleIdsByTenantId.getOrDefault(tenantId, Set.of()).stream()
        .map(moduleId -> new HistoryParser(/* streamId= */ 0, moduleId, _ -> true))
        .flatMap(parser -> parser.parseEntry(entry.index(), entry.payload(), true).stream())
        .mapToInt(TenantHistoryMonitor::hashEvent)
        .reduce(0, (left, right) -> 31 * left + right);
  }

  private static int hashEvent(HistoryEvent event) {
    int contentHash =
        switch (event) {
          case Start start ->
              Objects.hash(
                  start.origin().ordinal(),
                  start.moduleVersion(),
                  start.timeMillis(),
                  Arrays.hashCode(start.state()),
                  Arrays.hashCode(start.timers()),
                  start.replaced() == null ? 0 : Arrays.hashCode(start.replaced().state()));
          case RecordedCallback(_, _, Invocation call, boolean isTrapped, byte[] effects) ->
              Objects.hash(
                  call.getCallback().ordinal(),
                  call.getModuleVersion(),
                  call.getArgument(),
                  call.getTimeMillis(),
                  Arrays.hashCode(call.getInput().toByteArray()),
                  isTrapped,
                  Arrays.hashCode(effects));
          default -> 0;
        };
    return Objects.hash(event.key(), event.location(), contentHash);
  }

  public List<Integer> getTenantIds() {
    return List.copyOf(moduleIdsByTenantId.keySet());
  }

  /** Reads one tenant's history of one replica, and runs {@code onDone} once it is checked. */
  public void checkHistory(int nodeId, int groupId, int tenantId, GroupLog log, Runnable onDone) {
    long lastIndex = log.getLastIndex();
    Set<EntryId> entryIds = findAncestors(new EntryId(groupId, lastIndex, log.getTerm(lastIndex)));
    Reader reader = new Reader(tenantId);
    String subject = "tenant %d in group %d on node %d".formatted(tenantId, groupId, nodeId);
    log.readHistory(
        lastIndex,
        reader,
        () ->
            log.findHistoryStarts(
                _ -> Long.MAX_VALUE,
                starts -> {
                  compareEntries(subject, groupId, lastIndex, entryIds, log, reader, starts);
                  onDone.run();
                }));
  }

  /** Returns {@code last} and all entries before it, wherever the replica has got them from. */
  private Set<EntryId> findAncestors(EntryId last) {
    Set<EntryId> ids = new HashSet<>();
    for (EntryId id = last; previousTermsByEntry.containsKey(id); ) {
      ids.add(id);
      id = new EntryId(id.groupId, id.index - 1, previousTermsByEntry.getOrDefault(id, 0L));
    }
    return ids;
  }

  private void compareEntries(
      String subject,
      int groupId,
      long lastIndex,
      Set<EntryId> entryIds,
      GroupLog log,
      Reader reader,
      IntToLongFunction starts) {
    boolean claimsWholeHistory =
        starts.applyAsLong(reader.tenantId) == 0
            && !reader.hasFoundDamage
            && log.hasEntry(lastIndex, log.getTerm(Math.max(lastIndex, log.getBaseIndex())));
    hashesByTenantByEntry.forEach(
        (id, hashesByTenantId) -> {
          if (id.groupId != groupId || id.index > lastIndex) {
            return;
          }
          int expectedHash = hashesByTenantId.getOrDefault(reader.tenantId, 0);
          LogEntry visited = reader.entriesByIndex.get(id.index);
          if (visited != null) {
            Invariant.REPLAY_MATCHES.require(
                visited.term() != id.term || hashEvents(reader.tenantId, visited) == expectedHash,
                "the history of %s has other events than %s",
                subject,
                id);
          } else if (expectedHash != 0 && entryIds.contains(id)) {
            Invariant.REPLAY_MATCHES.require(
                reader.entriesByIndex.floorKey(id.index) == null,
                "the history of %s skips %s",
                subject,
                id);
            Invariant.HISTORY_IS_RETAINED.require(
                !claimsWholeHistory,
                "the history of %s is reported as whole, but lacks %s",
                subject,
                id);
          }
        });
  }

  private static final class Reader implements GroupLog.HistoryVisitor {
    final int tenantId;
    final NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();
    boolean hasFoundDamage;

    Reader(int tenantId) {
      this.tenantId = tenantId;
    }

    @Override
    public int getOwnerId() {
      return tenantId;
    }

    @Override
    public boolean visit(LogEntry entry) {
      if (entry.type() != LogEntry.OMITTED) {
        entriesByIndex.put(entry.index(), entry);
      }
      return true;
    }

    @Override
    public void onDamage(String description) {
      hasFoundDamage = true;
    }
  }
}
