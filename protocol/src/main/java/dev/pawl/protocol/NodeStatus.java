package dev.pawl.protocol;

import dev.pawl.protocol.time.Clock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself. Groups include the catalog, as group 0.
 *
 * @param bootId a random value that is new for each start of the process
 * @param clusterId {@link #NO_CLUSTER} before the node has joined one
 * @param catalogLeaderId 0 if none is known
 * @param isCatalogCurrent whether its copy of the catalog has caught up since the node started
 * @param groupIds the groups of which it has a replica
 * @param recoveringGroupIds those whose replica has not caught up since it was opened
 * @param lostDataGroupIds those whose replica opened empty, and has not caught up since
 * @param nonEmptyGroupIds those whose replica holds an entry
 * @param lossWaits the voters that have lost data, in each group for which the others that have
 *     answered are too few
 * @param highestHistoryEpoch the newest of any override or replica that the node knows
 * @param highestId the highest id of a catalog object, or floor of such ids, that the node knows
 * @param isVolumeFull whether it refuses intake for lack of disk space
 * @param hasQuarantinedData whether it had damaged data set aside when it started
 * @param registeredAddress null, unless the node stays out of its cluster because that has this
 *     other address for it
 * @param givenUpNodeIds the nodes whose data an override that reached this node has given up
 * @param promotionWaits the nodes whose promotion its replicas await, in each group
 * @param reducedGroups those of its groups that have no leader, and have demoted a voter
 * @param diskMarks that of its own disk, and those that it has seen of other nodes
 * @param hasRecovered whether all of its replicas have been normal in this boot
 * @param maxClusterVersion the highest cluster version that it supports
 * @param coldReplicaCount the replicas that have not yet applied their log and loaded their state
 * @param isVolumeLow whether it has too little disk space for the largest tenants
 * @param monotonicMillis the process's monotonic clock
 * @param provenLagMillis positive if witnesses have proven its disk to be older by about that much,
 *     and a replica has not recovered from that
 * @param stalledGroupIds those of {@code ledGroupIds} that refuse requests, because they do not
 *     commit
 * @param singleCopyGroupIds those of {@code ledGroupIds} that refuse requests, because they have
 *     one voter left
 * @param isDiskStalled whether a sync of its WAL has been pending for five election timeouts
 * @param isStopping whether it gives up its leaderships, for a stop or an expired certificate
 * @param skewedClockNodeIds if it leads the catalog, the replicas whose clocks differ from its own
 * @param historyCopyCount the replicas that may still lack history that their peers have
 * @param stuckGroupIds the partitions that it leads, or has just handed over, in which messages
 *     time out and none is applied
 * @param epochMillis see {@link Clock#getEpochMillis}
 * @param ignoredJumpMillis see {@link Clock#getIgnoredJumpMillis}
 * @param isTimeProvisional see {@link Clock#isProvisional}
 * @param overrideDelayMillis for how much longer an override waits for restart markers to expire
 * @param oldClients the first few connected clients that the latest cluster version refuses
 * @param recentSenderIds the peers whose replicas have sent it a frame within {@link
 *     #RECENT_FRAME_MILLIS}. A node before release 0.4.0 lists none.
 * @param deferredCopyGroupIds the partitions whose history its volume is too full to copy
 */
public record NodeStatus(
    NodeSpec spec,
    long bootId,
    long clusterId,
    int loopCount,
    int catalogLeaderId,
    boolean isCatalogCurrent,
    List<Integer> groupIds,
    List<Integer> ledGroupIds,
    List<Integer> recoveringGroupIds,
    List<Wait> waits,
    ProcessUsage usage,
    List<Integer> lostDataGroupIds,
    List<Integer> nonEmptyGroupIds,
    List<Wait> lossWaits,
    long highestHistoryEpoch,
    int highestId,
    boolean isVolumeFull,
    boolean hasQuarantinedData,
    @Nullable String registeredAddress,
    List<Integer> givenUpNodeIds,
    List<Wait> promotionWaits,
    List<ReducedGroup> reducedGroups,
    List<DiskMark> diskMarks,
    boolean hasRecovered,
    int maxClusterVersion,
    int coldReplicaCount,
    boolean isVolumeLow,
    long monotonicMillis,
    long provenLagMillis,
    List<Integer> stalledGroupIds,
    List<Integer> singleCopyGroupIds,
    boolean isDiskStalled,
    boolean isStopping,
    List<Integer> skewedClockNodeIds,
    int historyCopyCount,
    List<Integer> stuckGroupIds,
    long epochMillis,
    long ignoredJumpMillis,
    boolean isTimeProvisional,
    long overrideDelayMillis,
    @Nullable BlobStatus blobs,
    List<String> oldClients,
    List<Integer> recentSenderIds,
    List<Integer> deferredCopyGroupIds) {
  public static final long NO_CLUSTER = 0;
  public static final long RECENT_FRAME_MILLIS = 1_000;

  public ProcessSample toProcessSample() {
    return new ProcessSample(spec.id(), bootId, monotonicMillis);
  }

  /** The process that answered a poll, and its monotonic clock at that moment. */
  public record ProcessSample(int nodeId, long bootId, long monotonicMillis) {}

  /**
   * The blobs that the node needs, and has failed to fetch.
   *
   * @param missingCount those that it has no room for, or that no running node has
   * @param lostModules the paths of the first few modules whose active code no node has at all
   */
  public record BlobStatus(int missingCount, List<String> lostModules) {}

  /** A replica that waits for the node {@code awaitedNodeId}. */
  public record Wait(int groupId, int awaitedNodeId) {}

  /** A group that stops if half of {@code voterIds} are down, even if its other replicas run. */
  public record ReducedGroup(int groupId, List<Integer> voterIds, List<Integer> demotedIds) {}

  /**
   * A number that rises as a node writes. An older copy of its disk has a lower one.
   *
   * @param bootId that of the process that raised it
   * @param scope null if {@code value} applies to every group
   */
  public record DiskMark(int nodeId, long value, long bootId, @Nullable MarkScope scope) {
    /** Returns the value below which a disk is old for {@code groupId}. */
    public long getValue(int groupId) {
      return scope == null || scope.groupIds().contains(groupId) ? value : scope.baseValue();
    }

    /** Returns the value below which a disk is old for every group. */
    public long getBaseValue() {
      return scope == null ? value : scope.baseValue();
    }
  }

  /**
   * Limits a mark to the groups in which its node has been normal since the mark {@code baseValue}.
   */
  public record MarkScope(long baseValue, List<Integer> groupIds) {}

  /** The resources of a node's process; the counters start with the process. */
  public record ProcessUsage(long cpuNanos, long residentBytes, long diskBytesWritten) {
    public static final ProcessUsage NONE = new ProcessUsage(0, 0, 0);
  }
}
