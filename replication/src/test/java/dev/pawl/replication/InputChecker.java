package dev.pawl.replication;

import dev.pawl.storage.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Checks that each acknowledged input of one group stays on two disks, unless those are lost. */
final class InputChecker {
  /** {@code number} counts the proposals of all leaders. */
  record Proposal(long number, long index, byte[] payload) {}

  private final int groupId;
  private final List<Proposal> acknowledgedProposals = new ArrayList<>();
  private final Map<Integer, Long> lastLostNumberByNodeId = new HashMap<>();
  private final Map<ByteBuffer, Long> proposalMillisByPayload = new HashMap<>();
  private final LongSupplier epochMillis;
  private long proposalCount;

  InputChecker(int groupId, LongSupplier epochMillis) {
    this.groupId = groupId;
    this.epochMillis = epochMillis;
  }

  Proposal createProposal(long index, byte[] payload) {
    proposalMillisByPayload.put(ByteBuffer.wrap(payload), epochMillis.getAsLong());
    return new Proposal(++proposalCount, index, payload);
  }

  /** Stands in for the time in a command's header. */
  long getProposalMillis(byte[] payload) {
    return proposalMillisByPayload.getOrDefault(ByteBuffer.wrap(payload), Long.MAX_VALUE);
  }

  void onAcknowledged(Proposal proposal) {
    acknowledgedProposals.add(proposal);
  }

  void onDataLost(int nodeId) {
    lastLostNumberByNodeId.put(nodeId, proposalCount);
  }

  /** All of {@code nodes} must be running, and their history may not have expired. */
  void checkCopies(List<TestNode> nodes) {
    for (Proposal proposal : List.copyOf(acknowledgedProposals)) {
      List<TestNode> holders = nodes.stream().filter(it -> hasOrLostCopy(it, proposal)).toList();
      if (holders.size() < 2) {
        throw new AssertionError(
            "group %d: only nodes %s have, or may have lost, the inputs of entry %d"
                .formatted(groupId, TestCluster.getIds(holders), proposal.index()));
      }
    }
  }

  private boolean hasOrLostCopy(TestNode node, Proposal proposal) {
    if (proposal.number() <= lastLostNumberByNodeId.getOrDefault(node.id, 0L)) {
      return true;
    }
    LogEntry entry = node.readEntry(groupId, proposal.index());
    return entry != null && Arrays.equals(entry.payload(), proposal.payload());
  }
}
