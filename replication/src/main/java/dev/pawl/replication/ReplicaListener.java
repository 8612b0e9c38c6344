package dev.pawl.replication;

import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.Membership;

/** Observes a host's groups. Calls come from {@link ReplicaHost#endTurn}, and may use the host. */
public interface ReplicaListener {
  /** The node believed to lead has changed; {@code leaderId} may be {@link Replica#NO_NODE}. */
  default void onLeaderChanged(int groupId, int leaderId, long term) {}

  /** This replica is normal, and its latest membership, which may be a joint one, is committed. */
  default void onMembershipCommitted(int groupId, Membership membership) {}

  /**
   * Unlike the other calls, this one may come from any method of the host, and must not use it.
   *
   * @param description what the replica does, as a sentence without its subject
   */
  default void onEvent(int groupId, long term, ReplicaEvent event, String description) {}
}
