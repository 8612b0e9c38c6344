package dev.pawl.replication.replica;

import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.loop.HostedGroup;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.storage.SnapshotStore;
import java.util.List;

/**
 * One replica of one group, as its elections, recovery and snapshots see it: its log and store, and
 * the transitions that they can ask for.
 */
public abstract class LocalReplica implements HostedGroup {
  public final int id;

  /** Identifies this replica from its opening to its closing. */
  public final long bootId;

  public final HostContext host;
  public final SnapshotStore store;
  public final ReplicaLog log;
  protected boolean isClosed;
  protected boolean isQueued;
  private boolean isSyncQueued;

  @SuppressWarnings("this-escape") // The log calls onLogWrite only for later writes.
  protected LocalReplica(HostContext host, int id, long bootId) {
    this.host = host;
    this.id = id;
    this.bootId = bootId;
    store = host.storage.openStore(id);
    log = new ReplicaLog(host, host.storage.openLog(id), this::onLogWrite);
  }

  /** Returns {@link Replica#NO_NODE} if no leader is known. */
  public abstract int getLeaderId();

  public abstract boolean isLeader();

  /** Returns false while this replica recovers. */
  public abstract boolean isNormal();

  /** Returns whether the state machine could lead without a delay. */
  public abstract boolean isWarm();

  /** Returns whether this replica may vote in {@code electorate}; if not, it starts to poll it. */
  public abstract boolean mayVote(Electorate electorate, LogPosition candidateLast);

  public abstract VoterState getVoterState(LogPosition candidateLast);

  /** Returns the voters that the group had when its last move ended. */
  public abstract List<Integer> getSettledVoters();

  /** Becomes a follower, with no leader, in a higher term. */
  public abstract void adoptTerm(long term);

  public abstract void onLeaderLost(String reason);

  public abstract void onSnapshotRequestAnswered();

  /** Has this replica, which must lead, append an entry after {@code index}. */
  public abstract void requestEntryAfter(long index);

  public abstract void requestFlush();

  public abstract void discardSpeculativeState();

  public abstract void installSnapshot(SnapshotStore.SnapshotSink sink, Runnable onInstalled);

  public abstract void restartAfterLoss(Electorate electorate, long epoch);

  public long getTerm() {
    return log.getHardState().term();
  }

  /** Returns whether entries commit on this disk alone. */
  @Override
  public boolean isSoleVoter() {
    Membership membership = log.getMembership();
    return membership.voters().size() == 1 && membership.hasQuorum(id -> id == host.nodeId);
  }

  @Override
  public void activate() {
    if (!isQueued) {
      isQueued = true;
      host.scheduler.enqueue(this);
    }
  }

  public void send(int nodeId, long receiverBootId, Message message) {
    host.peers.send(
        nodeId, new Envelope(host.nodeId, id, getTerm(), bootId, receiverBootId, message));
  }

  public void reportEvent(ReplicaEvent event, String description) {
    host.listener.onEvent(id, getTerm(), event, description);
  }

  public void reply(Envelope request, Message response) {
    send(request.senderId(), request.senderBootId(), response);
  }

  /** Returns the callback for the sync that covers this group's log writes so far. */
  @Override
  public Runnable prepareSync() {
    isSyncQueued = false;
    if (isClosed) {
      return () -> {};
    }
    Runnable markDurable = log.prepareSync();
    return () -> {
      markDurable.run();
      activate();
    };
  }

  private void onLogWrite() {
    if (!isSyncQueued) {
      isSyncQueued = true;
      host.walSyncer.add(this);
    }
    activate();
  }
}
