package dev.pawl.control.recovery;

import dev.pawl.protocol.ClusterStatus.DiskAge;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.NodeStatus.DiskMark;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares each running node's {@linkplain DiskRollbackDetector mark} with those of its witnesses.
 */
final class DiskAges {
  private final Collection<NodeStatus> statuses;
  private final Map<Integer, DiskMark> witnessedMarksByNodeId = new HashMap<>();

  DiskAges(Collection<NodeStatus> statuses) {
    this.statuses = statuses;
    for (NodeStatus witness : statuses) {
      for (DiskMark mark : witness.diskMarks()) {
        if (mark.nodeId() != witness.spec().id()) {
          witnessedMarksByNodeId.merge(
              mark.nodeId(), mark, BinaryOperator.maxBy(Comparator.comparingLong(DiskMark::value)));
        }
      }
    }
  }

  /** Returns null if the node has not recovered, and no witness of it is running. */
  @Nullable DiskAge findAge(NodeStatus status) {
    if (status.provenLagMillis() > 0 && !status.lostDataGroupIds().isEmpty()) {
      return new DiskAge(status.provenLagMillis(), false);
    }
    if (!status.groupIds().isEmpty() && status.lostDataGroupIds().containsAll(status.groupIds())) {
      return new DiskAge(0, true);
    }
    DiskMark witnessedMark = witnessedMarksByNodeId.get(status.spec().id());
    // The node may have recovered, and raised its mark, between its own answer and a witness's.
    if (status.hasRecovered()
        || (witnessedMark != null && witnessedMark.bootId() == status.bootId())) {
      return new DiskAge(0, false);
    }
    if (witnessedMark == null) {
      return null;
    }
    long mark =
        status.diskMarks().stream()
            .filter(it -> it.nodeId() == status.spec().id())
            .mapToLong(DiskMark::value)
            .findAny()
            .orElse(0);
    if (mark > 0 && status.clusterId() != NodeStatus.NO_CLUSTER) {
      long expectedMark =
          status.recoveringGroupIds().stream()
              .mapToLong(witnessedMark::getValue)
              .max()
              .orElse(witnessedMark.getBaseValue());
      return new DiskAge(Math.max(0, expectedMark - mark), false);
    }
    boolean isEmpty = status.lostDataGroupIds().containsAll(status.recoveringGroupIds());
    return new DiskAge(isEmpty ? 0 : DiskAge.UNKNOWN_LAG, isEmpty);
  }

  /** Returns the nodes whose disks are old. An empty disk has a lost-data flag instead. */
  List<Integer> getOldNodeIds() {
    return statuses.stream().filter(this::isOld).map(status -> status.spec().id()).toList();
  }

  /**
   * Returns the nodes whose loss an override of {@code nodeIds} must accept, in ascending order.
   */
  List<Integer> addOldNodeIds(List<Integer> nodeIds) {
    return Stream.concat(nodeIds.stream(), getOldNodeIds().stream()).distinct().sorted().toList();
  }

  private boolean isOld(NodeStatus status) {
    DiskAge age = findAge(status);
    return age != null && age.lagMillis() > 0;
  }

  /** Returns one sentence that names the old disks, of which there must be one. */
  String describeOldDisks() {
    return "The disks of nodes %s are older than what their peers have seen of them."
        .formatted(getOldNodeIds());
  }
}
