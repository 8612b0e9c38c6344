package dev.pawl.control.rpc;

import java.util.List;

/** A message between the control loops of two nodes. Any may be lost, repeated or reordered. */
public sealed interface ControlMessage {
  /** Carries a client frame, which the receiver handles with an operator's rights. */
  record Call(String senderAddress, byte[] frame) implements ControlMessage {}

  record Reply(byte[] frame) implements ControlMessage {}

  /** Makes a listed node that has no cluster join this one, and gives any other its addresses. */
  record Invitation(ClusterIdentity identity) implements ControlMessage {}

  /**
   * A node's heartbeat to the controller.
   *
   * @param catalogVersion the version to which its replicas conform, or 0 until it is current
   * @param arrivals its replicas that have the membership of an assignment that is not yet settled
   * @param loads its partitions that received messages as leaders since the last report
   */
  record Report(long catalogVersion, List<Arrival> arrivals, List<Load> loads)
      implements ControlMessage {}

  record Arrival(int partition, long assignmentVersion) {}

  record Load(int partition, long intakeBytes) {}
}
