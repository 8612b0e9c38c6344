package dev.pawl.control.blob;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The streams that one node hosts: those in a partition of which it has a replica. Only the control
 * loop calls it.
 */
public final class StreamHosts {
  /** Why the node must have a file of a blob. */
  enum Need {
    NONE,
    /** It votes in the catalog, so that a module's code outlasts the loss of its partitions. */
    SPARE,
    /** It hosts a stream that names the blob. */
    HOSTED
  }

  private final int nodeId;
  private BitSet hostedPartitions = new BitSet();
  private long routingRevision;
  private boolean hasBlobs;

  public StreamHosts(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the partitions that may hold keys of {@code stream}. All placement follows from it. */
  static IntStream getPartitions(Catalog catalog, StreamDefinition stream) {
    return catalog.getPartitioner().getSlices(stream).toPartitionSet().stream();
  }

  public static List<Integer> listHostIds(Catalog catalog, StreamDefinition stream) {
    return getPartitions(catalog, stream)
        .boxed()
        .flatMap(partition -> catalog.getAssignment(partition).getHostIds().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the nodes that must have a blob before another may delete its copy: the replicas of one
   * partition of one stream that names it. There are none if no stream does.
   */
  static List<Integer> listKeeperIds(Catalog catalog, String sha256) {
    return catalog
        .findStreamsNaming(sha256)
        .findFirst()
        .map(
            stream -> {
              int[] partitions = getPartitions(catalog, stream).toArray();
              return catalog.getAssignment(partitions[stream.id() % partitions.length]).target();
            })
        .orElse(List.of());
  }

  /** Returns whether {@link #isHosted} may have changed for streams whose rows have not. */
  public boolean update(Catalog catalog) {
    boolean hadBlobs = hasBlobs;
    BitSet previousPartitions = hostedPartitions;
    hasBlobs = catalog.isEnabled(ClusterFeature.BLOBS);
    if (routingRevision != catalog.getCounters().routingRevision()) {
      routingRevision = catalog.getCounters().routingRevision();
      hostedPartitions = new BitSet();
      catalog.getAssignments().stream()
          .filter(assignment -> assignment.getHostIds().contains(nodeId))
          .map(Assignment::groupId)
          .forEach(hostedPartitions::set);
    }
    return hasBlobs != hadBlobs || (hasBlobs && !hostedPartitions.equals(previousPartitions));
  }

  /** Before {@link ClusterFeature#BLOBS}, every node has the code of every stream. */
  public boolean isHosted(Catalog catalog, StreamDefinition stream) {
    return !hasBlobs || getPartitions(catalog, stream).anyMatch(hostedPartitions::get);
  }

  /** Returns whether this node is the preferred leader of one of the stream's partitions. */
  public boolean isLed(Catalog catalog, StreamDefinition stream) {
    return getPartitions(catalog, stream)
        .filter(hostedPartitions::get)
        .anyMatch(partition -> catalog.getAssignment(partition).target().indexOf(nodeId) == 0);
  }

  Need getNeed(Catalog catalog, String sha256) {
    if (!hasBlobs || !hasAnyGroup() || !catalog.isBinaryReferenced(sha256)) {
      return Need.NONE;
    } else if (hostedPartitions.length() > 1
        && catalog.findStreamsNaming(sha256).anyMatch(stream -> isHosted(catalog, stream))) {
      return Need.HOSTED;
    }
    return hostedPartitions.get(Routing.CATALOG_GROUP) ? Need.SPARE : Need.NONE;
  }

  /** Returns whether the node is assigned a partition, or a vote in the catalog. */
  boolean hasAnyGroup() {
    return !hostedPartitions.isEmpty();
  }
}
