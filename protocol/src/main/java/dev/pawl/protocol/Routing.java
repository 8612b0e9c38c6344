package dev.pawl.protocol;

import java.util.List;

/**
 * Where clients send requests. It names replicas, not leaders: a replica that does not lead answers
 * {@link ErrorCode#NOT_LEADER} with the node that does.
 *
 * @param replicaIdsByGroup node ids in order of leader preference; index 0 is the catalog
 * @param lastUniformStreamId up to this id, each stream has {@link Partitioner#getOriginalSlices}
 * @param clusterVersion 0 from a node before release 0.3.0
 */
public record Routing(
    long revision,
    Partitioner partitioner,
    List<NodeAddress> nodes,
    List<List<Integer>> replicaIdsByGroup,
    int lastUniformStreamId,
    int clusterVersion) {
  /** The group id of a {@link CatalogRequest}. */
  public static final int CATALOG_GROUP = 0;

  public int getPartitionCount() {
    return replicaIdsByGroup.size() - 1;
  }

  /** A node's {@code host:port}. */
  public record NodeAddress(int nodeId, String address) {}
}
