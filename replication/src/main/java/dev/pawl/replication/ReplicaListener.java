package dev.pawl.replication;

/** Observes a host's groups. Calls come from {@link ReplicaHost#endTurn}, and may use the host. */
public interface ReplicaListener {
  /** The node believed to lead has changed; {@code leaderId} may be {@link Replica#NO_NODE}. */
  default void onLeaderChanged(int groupId, int leaderId, long term) {}

  /** This replica has learned that {@code membership} is committed. It may be a joint one. */
  default void onMembershipCommitted(int groupId, Membership membership) {}
}
