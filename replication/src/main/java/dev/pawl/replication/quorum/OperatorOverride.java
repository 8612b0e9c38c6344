package dev.pawl.replication.quorum;

import java.util.List;
import java.util.Map;

/**
 * An operator's decision that waiting groups continue, even if that gives up committed entries.
 *
 * @param historyEpoch the {@linkplain HistoryEpochs epoch} in which a group that needs the override
 *     continues; above that of every earlier override
 * @param downNodeIds the nodes for which term polls and unanimous elections stop waiting
 * @param lostNodeIds the nodes, down or running, whose data the operator gives up
 * @param runningNodeIds the nodes that receive this override
 * @param survivingGroupIds the groups of which a running node holds an entry. Only another may
 *     start again with an empty log
 * @param holderIdsByGroupId those running nodes, for each group; empty if the node that received
 *     the command does not report them
 */
public record OperatorOverride(
    long historyEpoch,
    List<Integer> downNodeIds,
    List<Integer> lostNodeIds,
    List<Integer> runningNodeIds,
    List<Integer> survivingGroupIds,
    Map<Integer, List<Integer>> holderIdsByGroupId) {
  public OperatorOverride {
    if (historyEpoch < 1 || historyEpoch > HistoryEpochs.MAX_EPOCH) {
      throw new IllegalArgumentException(
          "historyEpoch %d is not in [1, %d]".formatted(historyEpoch, HistoryEpochs.MAX_EPOCH));
    }
  }
}
