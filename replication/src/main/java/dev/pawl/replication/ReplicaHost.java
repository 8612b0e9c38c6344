package dev.pawl.replication;

import dev.pawl.protocol.Clock;
import dev.pawl.storage.Storage;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The replicas of one event loop, which is the only thread that calls this object.
 *
 * <p>The loop passes in frames and disconnects, runs storage callbacks and the state machines' own
 * work, and then calls {@link #endTurn}. It may park until {@link #getNextDeadlineNanos}, or the
 * next event. State machines are created, and the listener is called, only inside {@link #endTurn}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicaHost {
  /** The group whose followers learn each commit at once, instead of with the next message. */
  public static final int CATALOG_GROUP_ID = 0;

  /**
   * Creates a host with no open group.
   *
   * @param bootId a random value that is new for each start of the process
   */
  public ReplicaHost(
      int nodeId,
      long bootId,
      ReplicationConfig config,
      Clock clock,
      RandomGenerator random,
      Storage storage,
      PeerTransport transport,
      StateMachine.Factory stateMachineFactory,
      ReplicaListener listener) {}

  /**
   * Opens a group of which this node is already a member: one recovered from the disk, one whose
   * data was lost, or the catalog. An empty replica learns everything from the leader. Does nothing
   * if the group is open.
   */
  public void openGroup(int groupId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Opens a group, or amends an open one, so that it can start with {@code initialVoters}. It
   * starts only once all of them have made this call and none holds an entry, so a node that lost
   * its disk may repeat the call. Do not call it once the group's voters are known to have changed:
   * nothing stops a sole initial voter with an empty disk from starting a second history.
   */
  public void bootstrapGroup(int groupId, List<Integer> initialVoters) {
    throw new UnsupportedOperationException();
  }

  /**
   * Opens a group to which this node is being added. Unlike {@link #openGroup}, an empty replica
   * takes no part in elections, so it cannot help a replica of a former membership to win one.
   */
  public void joinGroup(int groupId) {
    throw new UnsupportedOperationException();
  }

  /** Closes a group and deletes its data. Call it once a membership without this node committed. */
  public void removeGroup(int groupId) {
    throw new UnsupportedOperationException();
  }

  /** Returns the ids of the open groups, in ascending order. */
  public List<Integer> getGroupIds() {
    throw new UnsupportedOperationException();
  }

  public boolean hasGroup(int groupId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Sets the membership toward which the current leader works: it adds learners, lets them catch
   * up, passes through joint consensus, and hands over if it is itself removed. Idempotent. Call it
   * on every member, since only the replica that leads acts on it.
   *
   * @param voters in the order in which they campaign; not empty
   */
  public void setTargetMembership(int groupId, List<Integer> voters, Collection<Integer> learners) {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts to hand leadership to the voter {@code targetNodeId}.
   *
   * @return false if this replica does not lead, or the target is not ready to
   */
  public boolean transferLeadership(int groupId, int targetNodeId) {
    throw new UnsupportedOperationException();
  }

  /**
   * The operator's override: the replicas that are recovering now stop waiting for {@code
   * downNodeId}. Call it on every host of every running node. Entries that only that node holds are
   * lost, which can happen only if another replica has lost data too.
   */
  public void proceedWithout(int downNodeId) {
    throw new UnsupportedOperationException();
  }

  /** Returns the status of an open group. */
  public ReplicaStatus getStatus(int groupId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Handles a frame from the host with the same loop index on {@code fromNodeId}.
   *
   * @throws dev.pawl.protocol.MalformedDataException if the frame cannot be decoded; the host
   *     remains usable
   */
  public void onFrame(int fromNodeId, byte[] frame) {
    throw new UnsupportedOperationException();
  }

  /** Reports that the connection with a peer has closed, which starts elections in its groups. */
  public void onPeerDisconnected(int peerNodeId) {
    throw new UnsupportedOperationException();
  }

  /** Runs due timeouts, applies committed entries, syncs the log and sends this turn's frames. */
  public void endTurn() {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the monotonic time by which {@link #endTurn} must run again; it is not in the future if
   * work is pending.
   */
  public long getNextDeadlineNanos() {
    throw new UnsupportedOperationException();
  }

  /** Closes every group, and keeps their data. */
  public void close() {
    throw new UnsupportedOperationException();
  }
}
