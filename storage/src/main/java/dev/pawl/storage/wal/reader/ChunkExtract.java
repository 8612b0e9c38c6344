package dev.pawl.storage.wal.reader;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.LogEntry;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The light owners' parts of consecutive entries of one group. Unlike an {@link ExtractSection}, it
 * refers to nothing of the node that made it, so it can be copied. It is the payload of an entry of
 * type {@link LogEntry#EXTRACT}, which has the index and the term of the last of those entries.
 *
 * <pre>
 * term count | for each: first index | term
 * covers other owners 1
 * for each owner: id | minimum index - first index | part count | for each: index | sized part
 * </pre>
 */
public final class ChunkExtract {
  /** An owner has no other parts from {@code minIndex} on. */
  private record Owner(long minIndex, NavigableMap<Long, byte[]> partsByIndex) {}

  private final NavigableMap<Long, Long> termsByFirstIndex;
  private final long successorIndex;

  /** Whether an owner that is not listed has no parts. Otherwise its parts are unknown. */
  private final boolean coversOtherOwners;

  private final Map<Integer, Owner> ownersById = new TreeMap<>();

  ChunkExtract(
      NavigableMap<Long, Long> termsByFirstIndex, long successorIndex, boolean coversOtherOwners) {
    this.termsByFirstIndex = termsByFirstIndex;
    this.successorIndex = successorIndex;
    this.coversOtherOwners = coversOtherOwners;
  }

  /** Returns null if one of {@code entries}, which are oldest first, lacks its inputs. */
  static @Nullable ChunkExtract split(
      int groupId, List<LogEntry> entries, HistorySplitter splitter, Set<Integer> heavyOwnerIds) {
    NavigableMap<Long, Long> terms = new TreeMap<>();
    Map<Integer, NavigableMap<Long, byte[]>> partsByOwnerId = new TreeMap<>();
    for (LogEntry entry : entries) {
      if (!terms.containsValue(entry.term())) {
        terms.put(entry.index(), entry.term());
      }
      if (entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS) {
        return null;
      } else if (entry.isCommand()) {
        splitter
            .splitCommand(groupId, entry.payload(), ownerId -> !heavyOwnerIds.contains(ownerId))
            .forEach(
                (ownerId, part) ->
                    partsByOwnerId
                        .computeIfAbsent(ownerId, _ -> new TreeMap<>())
                        .put(entry.index(), part));
      }
    }
    ChunkExtract extract = new ChunkExtract(terms, entries.getLast().index() + 1, true);
    partsByOwnerId.forEach((ownerId, parts) -> extract.putOwner(ownerId, 0, parts));
    heavyOwnerIds.forEach(extract::dropOwner);
    return extract;
  }

  static ChunkExtract decode(LogEntry entry) {
    WireReader reader = new WireReader(entry.payload());
    NavigableMap<Long, Long> terms = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      terms.put(reader.readVarint(), reader.readVarint());
    }
    if (terms.isEmpty() || terms.firstKey() < 1 || terms.lastKey() > entry.index()) {
      throw new MalformedDataException(
          "the extract that ends at entry " + entry.index() + " has the terms " + terms);
    }
    ChunkExtract extract = new ChunkExtract(terms, entry.index() + 1, reader.readBoolean());
    while (reader.hasRemaining()) {
      int ownerId = reader.readCount();
      long minIndex = terms.firstKey() + reader.readVarint();
      NavigableMap<Long, byte[]> parts = new TreeMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        parts.put(reader.readVarint(), reader.readSized());
      }
      extract.putOwner(ownerId, minIndex, parts);
    }
    return extract;
  }

  /** See {@link dev.pawl.storage.GroupLog#mergeExtracts}. An import reports a malformed extract. */
  public static HistoryChunk mergeChunks(HistoryChunk first, HistoryChunk second) {
    ChunkExtract firstExtract;
    ChunkExtract secondExtract;
    try {
      firstExtract = decode(first.entries().getFirst());
      secondExtract = decode(second.entries().getFirst());
    } catch (MalformedDataException _) {
      return first;
    }
    // Beyond the shorter extract, its source may have an owner that the longer one lacks.
    long firstIndex = Math.max(firstExtract.getFirstIndex(), secondExtract.getFirstIndex());
    ChunkExtract merged =
        new ChunkExtract(
            firstExtract.slice(firstIndex, firstExtract.successorIndex).termsByFirstIndex,
            firstExtract.successorIndex,
            firstExtract.coversOtherOwners || secondExtract.coversOtherOwners);
    Set<Integer> ownerIds = new TreeSet<>(firstExtract.ownersById.keySet());
    ownerIds.addAll(secondExtract.ownersById.keySet());
    for (int ownerId : ownerIds) {
      ChunkExtract longer =
          firstExtract.getMinIndex(ownerId) <= secondExtract.getMinIndex(ownerId)
              ? firstExtract
              : secondExtract;
      Owner owner = longer.ownersById.get(ownerId);
      merged.putOwner(
          ownerId,
          longer.getMinIndex(ownerId),
          owner == null ? Collections.emptyNavigableMap() : owner.partsByIndex);
    }
    return new HistoryChunk(
        List.of(merged.encode()), Math.min(first.writeMillis(), second.writeMillis()));
  }

  LogEntry encode() {
    WireWriter writer = new WireWriter().writeVarint(termsByFirstIndex.size());
    termsByFirstIndex.forEach((index, term) -> writer.writeVarint(index).writeVarint(term));
    writer.writeBoolean(coversOtherOwners);
    ownersById.forEach(
        (ownerId, owner) -> {
          writer.writeVarint(ownerId).writeVarint(owner.minIndex - getFirstIndex());
          writer.writeVarint(owner.partsByIndex.size());
          owner.partsByIndex.forEach((index, part) -> writer.writeVarint(index).writeSized(part));
        });
    long lastIndex = successorIndex - 1;
    return new LogEntry(lastIndex, getTerm(lastIndex), LogEntry.EXTRACT, writer.toByteArray());
  }

  long getFirstIndex() {
    return termsByFirstIndex.firstKey();
  }

  long getSuccessorIndex() {
    return successorIndex;
  }

  long getTerm(long index) {
    return requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
  }

  /** Returns the entry from which it has all of the owner's parts; at most the successor. */
  long getMinIndex(int ownerId) {
    Owner owner = ownersById.get(ownerId);
    return owner != null ? owner.minIndex : coversOtherOwners ? getFirstIndex() : successorIndex;
  }

  /** Returns the owner's part at {@code index}, or else the next one in that direction, or null. */
  @Nullable LogEntry findPart(int ownerId, long index, boolean isAscending) {
    Owner owner = ownersById.get(ownerId);
    Map.Entry<Long, byte[]> part =
        owner == null
            ? null
            : isAscending
                ? owner.partsByIndex.ceilingEntry(index)
                : owner.partsByIndex.floorEntry(index);
    return part == null
        ? null
        : new LogEntry(part.getKey(), getTerm(part.getKey()), LogEntry.COMMAND, part.getValue());
  }

  /** Declares that {@code parts} are all that the owner has from {@code minIndex} on. */
  void putOwner(int ownerId, long minIndex, NavigableMap<Long, byte[]> parts) {
    long startIndex = Math.clamp(minIndex, getFirstIndex(), successorIndex);
    Owner owner = new Owner(startIndex, new TreeMap<>(parts.subMap(startIndex, successorIndex)));
    ownersById.remove(ownerId);
    if (!owner.partsByIndex.isEmpty() || startIndex != getMinIndex(ownerId)) {
      ownersById.put(ownerId, owner);
    }
  }

  void dropOwner(int ownerId) {
    putOwner(ownerId, successorIndex, Collections.emptyNavigableMap());
  }

  /** Returns the size of the parts of each owner that has any. */
  Map<Integer, Long> measureOwners() {
    Map<Integer, Long> bytesByOwnerId = new TreeMap<>();
    ownersById.forEach(
        (ownerId, owner) ->
            owner
                .partsByIndex
                .values()
                .forEach(part -> bytesByOwnerId.merge(ownerId, (long) part.length, Long::sum)));
    return bytesByOwnerId;
  }

  /** Returns the entries before {@code endIndex}, back to the one that reaches {@code maxBytes}. */
  ChunkExtract takeNewest(long endIndex, int maxBytes) {
    NavigableMap<Long, Long> bytesByIndex = new TreeMap<>();
    for (Owner owner : ownersById.values()) {
      owner
          .partsByIndex
          .headMap(endIndex)
          .forEach((index, part) -> bytesByIndex.merge(index, (long) part.length, Long::sum));
    }
    long firstIndex = getFirstIndex();
    long sizeBytes = 0;
    for (Map.Entry<Long, Long> entry : bytesByIndex.descendingMap().entrySet()) {
      sizeBytes += entry.getValue();
      if (sizeBytes >= maxBytes) {
        firstIndex = entry.getKey();
        break;
      }
    }
    return slice(firstIndex, endIndex);
  }

  ChunkExtract slice(long firstIndex, long endIndex) {
    NavigableMap<Long, Long> terms = new TreeMap<>(termsByFirstIndex.subMap(firstIndex, endIndex));
    terms.put(firstIndex, getTerm(firstIndex));
    ChunkExtract slice = new ChunkExtract(terms, endIndex, coversOtherOwners);
    ownersById.forEach((id, owner) -> slice.putOwner(id, owner.minIndex, owner.partsByIndex));
    return slice;
  }
}
