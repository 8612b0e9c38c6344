package dev.pawl.replication;

/** A step of the protocol that may explain a stall. A node logs and counts each. */
public enum ReplicaEvent {
  /** A follower's leader has disconnected, restarted, stepped down or been silent. */
  LEADER_LOST,
  ELECTION_STARTED,
  ELECTION_WON,
  /** A leader steps down, because a quorum has been silent for the election timeout. */
  QUORUM_LOST,
  /** A leader steps down, because its disk or link is unfit and no handover has succeeded. */
  UNFIT_LEADER_STEPPED_DOWN,

  HANDOVER_STARTED,
  HANDOVER_ABANDONED,
  VOTERS_DEMOTED,
  VOTERS_PROMOTED,
  SNAPSHOT_INSTALLED,
  /** A recovering replica has become normal. */
  RECOVERED
}
