package dev.pawl.control.rpc;

import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus.DiskMark;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.replication.quorum.TakeoverRequest;
import java.util.List;

/** A message between the control loops of two nodes. Any may be lost, repeated or reordered. */
public sealed interface ControlMessage {
  /** Carries a client frame, which the receiver handles with an operator's rights. */
  record Call(String senderAddress, byte[] frame) implements ControlMessage {}

  record Reply(byte[] frame) implements ControlMessage {}

  /** Carries an encoded call or reply through a third node, between two that have no link. */
  record Relay(int originId, int targetId, byte[] message) implements ControlMessage {}

  /**
   * Makes a listed node that has no cluster join this one, and gives any other its addresses.
   *
   * @param removedNodeIds the nodes that {@code identity} lacks because they were removed. It may
   *     lack others because the sender has not learned of them
   */
  record Invitation(ClusterIdentity identity, List<Integer> removedNodeIds)
      implements ControlMessage {}

  /**
   * A node's heartbeat to the controller.
   *
   * @param catalogVersion the version to which its replicas conform, or 0 until it is current
   * @param arrivals its replicas that have the membership of an assignment that is not yet finished
   * @param loads its partitions that received messages as leaders since the last report
   * @param reducedPartitions those that it leads with fewer voters than they last settled with
   * @param maxClusterVersion the highest cluster version that it supports
   * @param hasUncheckedLoss whether it leads a partition whose history epoch is not checked
   * @param certificateFingerprint empty without TLS
   * @param mayHoldBlobs false once it has no blob, and its catalog gives it no reason to get one
   */
  record Report(
      long catalogVersion,
      List<Arrival> arrivals,
      List<Load> loads,
      List<Integer> reducedPartitions,
      Lateness lateness,
      int maxClusterVersion,
      boolean hasUncheckedLoss,
      String certificateFingerprint,
      List<TakeoverRequest> takeoverRequests,
      boolean mayHoldBlobs)
      implements ControlMessage {}

  /**
   * The catalog's leader, which does not hear a node, asks it through {@code relayCount} other
   * nodes to send its reports through them.
   */
  record ReportRequest(int relayCount) implements ControlMessage {}

  /** See {@link dev.pawl.replication.ReplicaStatus}. Release 0.3.0 omits the last two fields. */
  record Arrival(
      int partition,
      long assignmentVersion,
      boolean isCopyingHistory,
      boolean lacksSpaceForHistory,
      boolean isHistoryCopyDeferred) {}

  record Load(int partition, long intakeBytes) {}

  /** The sampled batches since the last report, and those that spent over 35 ms on the node. */
  record Lateness(long sampleCount, long lateCount) {
    public static final Lateness NONE = new Lateness(0, 0);
    private static final long LIMIT_NANOS = 35_000_000;

    public static Lateness ofSample(long latencyNanos) {
      return new Lateness(1, latencyNanos > LIMIT_NANOS ? 1 : 0);
    }

    public Lateness plus(Lateness other) {
      return new Lateness(sampleCount + other.sampleCount, lateCount + other.lateCount);
    }

    public double getShare() {
      return (double) lateCount / Math.max(1, sampleCount);
    }
  }

  /** Asks for the receiver's view, on behalf of a restarted voter of the catalog. */
  record MembershipRequest(String senderAddress, long bootId, MembershipView view)
      implements ControlMessage {}

  record MembershipResponse(long requestBootId, MembershipView view) implements ControlMessage {}

  /** Gives a witness the sender's mark, or tells a node that its witness has a higher one. */
  record DiskMarkNotice(DiskMark mark) implements ControlMessage {}

  /** Tells a removed node the catalog's voters. */
  record MembershipNotice(SettledMembership settled) implements ControlMessage {}

  /**
   * The newest that a node knows of the catalog's membership.
   *
   * @param hosts the nodes that have a replica of any group at {@code catalogVersion}
   */
  record MembershipView(SettledMembership settled, long catalogVersion, List<NodeSpec> hosts) {
    /** Returns this view with the newer of its own settled membership and {@code other}. */
    public MembershipView withSettled(SettledMembership other) {
      return other.version() > settled.version()
          ? new MembershipView(other, catalogVersion, hosts)
          : this;
    }
  }
}
