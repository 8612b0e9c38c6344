package dev.pawl.replication.transport;

import dev.pawl.replication.Replica;
import dev.pawl.replication.election.Ballot;
import dev.pawl.replication.election.Takeover;
import dev.pawl.replication.group.PlannedStop;
import dev.pawl.replication.group.ProxyPoll;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one replica tells another. The group, term and boot ids are in the {@link Envelope}. */
public sealed interface Message {
  /** Returns whether this is valid only for the boot of the receiver that the envelope names. */
  default boolean isBoundToReceiverBoot() {
    return !(this instanceof PollRequest
        || this instanceof VoteRequest
        || this instanceof Append
        || this instanceof HistoryRequest
        || this instanceof LineageRequest
        || this instanceof LineageReset);
  }

  /** Returns whether this is part of an idle group's heartbeats, which need no turn. */
  default boolean isKeepAlive() {
    return this instanceof KeepAlive
        || this instanceof KeepAliveResponse
        || this instanceof FreeSpaceReport
        || this instanceof MemoryReport;
  }

  /** Returns whether this is sent on behalf of a membership older than {@code version}. */
  default boolean predatesMembership(long version) {
    return switch (this) {
      case PollRequest request -> request.membershipVersion() < version;
      case VoteRequest request -> request.electorate().version() < version;
      case Append append ->
          append.recoveryTarget() != null
              && append.recoveryTarget().electorate().version() < version;
      default -> false;
    };
  }

  /**
   * A recovering or damaged replica asks for the receiver's term and state.
   *
   * @param lineageId the sender's, if it asks for the confirmation of a {@link
   *     dev.pawl.replication.recovery.RestartProof}
   */
  record PollRequest(long round, long membershipVersion, long lineageId) implements Message {
    /** Asks whether a damaged replica may be rebuilt. It precedes every round of a term poll. */
    public static final long REBUILD_ROUND = 0;

    public PollRequest(long round, long membershipVersion) {
      this(round, membershipVersion, Lineage.NO_ID);
    }
  }

  /** {@code confirmation} is the sender's electorate, if it confirms the request's lineage. */
  record PollResponse(
      long round, VoterState state, boolean hasLatentDamage, @Nullable Electorate confirmation)
      implements Message {
    public PollResponse(long round, VoterState state, boolean hasLatentDamage) {
      this(round, state, hasLatentDamage, null);
    }
  }

  /**
   * A normal replica, whose lineage is {@code lineageId}, asks for the receiver's. The receiver
   * answers only if it is normal, and then makes a counter-request.
   */
  record LineageRequest(long round, long lineageId, boolean isCounterRequest) implements Message {}

  /** {@code isWarm} is for a {@link PlannedStop}. */
  record LineageResponse(long round, long lineageId, boolean isWarm) implements Message {}

  /**
   * A {@link ProxyPoll} for the boot {@code bootId} of {@code nodeId} asks a voter to forget that
   * node's lineage. The answer has {@code isDone} set.
   */
  record LineageReset(int nodeId, long bootId, boolean isDone) implements Message {}

  /** The phases of an election, in order. */
  enum VotePhase {
    /** Would the receiver vote in the term after the sender's? Changes no term. */
    PRE_VOTE,
    VOTE,
    /** Is the receiver still in the boot that voted? See {@link Ballot}. */
    CONFIRMATION;

    /** The phases, indexed by their code in a frame. */
    static final List<VotePhase> ALL = List.of(PRE_VOTE, VOTE, CONFIRMATION);
  }

  record VoteRequest(VotePhase phase, LogPosition last, Electorate electorate) implements Message {}

  record VoteResponse(
      VotePhase phase,
      long requestTerm,
      boolean isGranted,
      VoterState state,
      @Nullable TakeoverBound bound)
      implements Message {}

  /**
   * What a recovering voter knows of the last {@link Takeover}: a candidate whose last entry
   * precedes {@code term} may lack entries that two of {@code replicaIds} have committed.
   */
  record TakeoverBound(long term, List<Integer> replicaIds) {}

  /**
   * Entries that follow {@code previous}; a heartbeat if there are none.
   *
   * @param probeId echoed by a rejection, so that the leader can ignore outdated ones
   * @param confirmationRound the leader's latest round of confirming its leadership for reads
   * @param isResponseRequested whether to answer at once, and not only when entries are durable
   * @param recoveryTarget present while the receiver is known to be recovering
   */
  record Append(
      long probeId,
      LogPosition previous,
      long commitIndex,
      long confirmationRound,
      boolean isResponseRequested,
      @Nullable RecoveryTarget recoveryTarget,
      List<LogEntry> entries)
      implements Message {}

  /**
   * What a recovering follower needs to become normal: a term poll of {@code electorate}, and the
   * leader's log up to {@code lastIndex}.
   */
  record RecoveryTarget(Electorate electorate, long lastIndex) {}

  /**
   * The follower's log equals the leader's up to {@code verifiedIndex}.
   *
   * @param unappliedCount the committed entries that its state machine has not applied yet
   * @param isWarm see {@link dev.pawl.replication.group.Applier#pollWarm}; false while {@link
   *     dev.pawl.replication.group.Applier#isStuck}
   */
  record AppendAccepted(
      long verifiedIndex,
      long durableIndex,
      long unappliedCount,
      long confirmationRound,
      boolean isNormal,
      boolean isWarm)
      implements Message {}

  /**
   * The logs do not match at {@code previous}; {@code hint} is the last entry that may, and {@code
   * committed} is the last that the follower knows to be committed.
   */
  record AppendRejected(long probeId, LogPosition hint, LogPosition committed) implements Message {}

  /**
   * The heartbeat of an idle group, which neither side processes in a turn. A follower that has
   * committed up to {@code commitIndex} answers at its own next heartbeat.
   */
  record KeepAlive(long commitIndex) implements Message {}

  record KeepAliveResponse() implements Message {}

  /**
   * A follower sends this at each heartbeat while its volume is low or full, and once afterwards.
   *
   * @param isExhausted whether it must keep its remaining space for deletions
   * @param storeBytes the size of its rows of this group
   * @param tenantLimitBytes see {@link Replica#getTenantLimitBytes}
   */
  record VolumeStatus(boolean isFull, boolean isExhausted, long storeBytes, long tenantLimitBytes)
      implements Message {}

  /** A host sends this to each node that it follows, once per heartbeat interval. */
  record FreeSpaceReport(long freeBytes) implements Message {}

  /** Sent while a follower's memory is low; see {@link Replica#getMemoryLimitPermille}. */
  record MemoryReport(long limitPermille) implements Message {}

  /**
   * A follower sends this at each heartbeat while it lags in applying, and at each change of {@code
   * isPauseRequested}. A lag of 0 withdraws it. See {@link
   * dev.pawl.replication.group.ApplyBacklog}.
   */
  record ApplyLag(long lagMillis, boolean isPauseRequested) implements Message {
    public static final ApplyLag NONE = new ApplyLag(0, false);
  }

  /** Asks for one or more commands with their inputs, newest first. */
  record FetchRequest(List<LogPosition> positions) implements Message {}

  /** The first of the requested commands; none if the sender lacks the very first. */
  record FetchResponse(FetchRequest request, List<byte[]> payloads) implements Message {}

  /**
   * Asks any replica for the history that precedes {@code successor}.
   *
   * @param lastTerm see {@link dev.pawl.storage.HistoryGap}; 0 below cluster version 4
   */
  record HistoryRequest(LogPosition successor, long lastTerm) implements Message {}

  /** What an empty {@link HistoryResponse} says about the requested history. */
  enum HistoryCoverage {
    /** The sender may still get it. */
    BEHIND,
    /** The sender cannot tell whether it exists. Release 0.2.0 never claims more. */
    UNKNOWN,
    /** The sender's history has no gap, so the requested part has expired. */
    COMPLETE
  }

  /** {@code coverage} is {@link HistoryCoverage#UNKNOWN} unless {@code chunk} is empty. */
  record HistoryResponse(LogPosition successor, HistoryChunk chunk, HistoryCoverage coverage)
      implements Message {}

  /** The leader hands over: the receiver campaigns at once, without a pre-vote. */
  record TimeoutNow() implements Message {}

  /**
   * Rows of a snapshot as of {@code position}. The last chunk has none.
   *
   * @param isForced whether to replace entries that the receiver regards as committed, which an
   *     operator's override has discarded
   * @param isShrinking whether it is sent to free space, since it is smaller than the receiver's
   *     rows
   */
  record SnapshotChunk(
      long transferId,
      long sequence,
      LogPosition position,
      boolean isForced,
      boolean isShrinking,
      List<KeyValue> rows)
      implements Message {}

  /** Chunk {@code sequence} is stored, or the receiver needs no more chunks of this transfer. */
  record SnapshotResponse(long transferId, long sequence, boolean isFinished) implements Message {}
}
