package dev.pawl.replication.snapshot;

import dev.pawl.replication.Replica;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Message.HistoryCoverage;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Asks the other replicas in turn for one chunk of a {@link HistoryCopy}. The first that has the
 * chunk ends the round, unless release 0.2.0 has stored some of its entries without their inputs.
 * An extract is taken only if no member that answers has the entries whole. It is merged from all
 * answers, since a tenant may have been heavy, or a file damaged, on one member alone.
 */
final class HistoryRound {
  private final LocalReplica group;

  /** Whether this replica has the entries, and needs only their inputs. */
  private final boolean isInputGap;

  private final Queue<Integer> sourceIds = new ArrayDeque<>();

  /** The members that may have what the answers so far lack: unasked, silent or behind. */
  private final Set<Integer> awaitedIds;

  private final List<Integer> silentIds = new ArrayList<>();
  private HistoryChunk chunk = HistoryChunk.EMPTY;
  private HistoryChunk extract = HistoryChunk.EMPTY;
  private boolean hasCompleteSource;

  /** Whether the copy has reached the extracts, after which it waits for no silent member. */
  private final boolean followsExtract;

  HistoryRound(LocalReplica group, int preferredId, boolean isInputGap, boolean followsExtract) {
    this.followsExtract = followsExtract;
    this.isInputGap = isInputGap;
    this.group = group;
    List<Integer> memberIds = group.log.getMembership().getAllMembers();
    awaitedIds = new HashSet<>(memberIds);
    awaitedIds.removeIf(id -> id == group.host.nodeId || group.host.peers.get(id).isHistoryLost);
    // Below cluster version 4, the former replica of a move is no member.
    Stream.concat(memberIds.stream(), group.getSettledVoters().stream().sorted())
        .distinct()
        .filter(id -> id != group.host.nodeId)
        .sorted(
            Comparator.comparing((Integer id) -> group.host.peers.get(id).hasHistoryTimedOut)
                .thenComparing(id -> id != preferredId))
        .forEach(sourceIds::add);
  }

  /** Returns the source to ask, or {@link Replica#NO_NODE} if the round has ended. */
  int getSourceId() {
    if (sourceIds.isEmpty() || hasAllInputs()) {
      return Replica.NO_NODE;
    }
    int sourceId = sourceIds.element();
    return followsExtract
            && extract.isExtract()
            && group.host.peers.get(sourceId).hasHistoryTimedOut
        ? Replica.NO_NODE
        : sourceId;
  }

  void skipSource() {
    silentIds.add(sourceIds.remove());
  }

  /** Returns the members that have timed out in this round. */
  List<Integer> getSilentMemberIds() {
    return silentIds.stream().filter(awaitedIds::contains).toList();
  }

  void addAnswer(HistoryChunk answer, HistoryCoverage coverage) {
    int sourceId = sourceIds.remove();
    if (coverage != HistoryCoverage.BEHIND) {
      awaitedIds.remove(sourceId);
    }
    hasCompleteSource |= coverage == HistoryCoverage.COMPLETE;
    if (answer.isExtract()) {
      // The whole entries have expired on that member.
      hasCompleteSource = true;
      if (!isInputGap) {
        extract = extract.isExtract() ? group.log.getWal().mergeExtracts(extract, answer) : answer;
      }
    } else if (!answer.entries().isEmpty()) {
      chunk = chunk.entries().isEmpty() ? answer : fillInputsFrom(answer);
    }
  }

  /** Returns whether the answers, or an earlier copy, prove that the history no longer exists. */
  boolean isHistoryExhausted() {
    return chunk.entries().isEmpty()
        && (hasCompleteSource
            || awaitedIds.isEmpty()
            || (!isInputGap && group.log.getHardState().isHistoryComplete()));
  }

  /** Returns how many of the chunk's newest entries have their inputs on no member. */
  int getLostInputCount() {
    return awaitedIds.isEmpty()
        ? (int) chunk.entries().stream().takeWhile(HistoryRound::lacksInputs).count()
        : 0;
  }

  /**
   * Returns the entries to store, possibly none. An entry without inputs is taken only at the start
   * of a chunk for which every member has answered.
   */
  HistoryChunk getChunkToStore() {
    List<LogEntry> entries = chunk.entries();
    int count = (int) entries.stream().takeWhile(entry -> !lacksInputs(entry)).count();
    if (entries.isEmpty()) {
      return extract;
    } else if (isInputGap) {
      return new HistoryChunk(entries.subList(0, count), chunk.writeMillis());
    } else if (count == entries.size() || (count == 0 && awaitedIds.isEmpty())) {
      return chunk;
    }
    // A gap closes when a chunk overlaps the older log, whose copy of the entry a read prefers.
    LogEntry next = entries.get(count);
    boolean closesGap = group.log.getWal().hasEntry(next.index(), next.term());
    return new HistoryChunk(entries.subList(0, closesGap ? count + 1 : count), chunk.writeMillis());
  }

  private boolean hasAllInputs() {
    return !chunk.entries().isEmpty()
        && chunk.entries().stream().noneMatch(HistoryRound::lacksInputs);
  }

  /** Returns the entries that both chunks have, each with its inputs if either has those. */
  private HistoryChunk fillInputsFrom(HistoryChunk other) {
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 0; index < Math.min(chunk.entries().size(), other.entries().size()); index++) {
      LogEntry entry = chunk.entries().get(index);
      entries.add(lacksInputs(entry) ? other.entries().get(index) : entry);
    }
    return new HistoryChunk(entries, Math.min(chunk.writeMillis(), other.writeMillis()));
  }

  private static boolean lacksInputs(LogEntry entry) {
    return entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS;
  }
}
