package dev.pawl.replication.quorum;

/** A replica's part in its group's current term. A learner is a follower that does not vote. */
public enum Role {
  FOLLOWER,
  CANDIDATE,
  LEADER
}
