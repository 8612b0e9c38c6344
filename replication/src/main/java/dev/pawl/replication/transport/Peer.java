package dev.pawl.replication.transport;

import dev.pawl.replication.loop.HandoverPacer;
import dev.pawl.replication.loop.Peers;
import dev.pawl.replication.loop.Scheduler;
import dev.pawl.replication.snapshot.HistoryCopy;

/** What a host knows about another node, across all groups. */
public final class Peer {
  public final int nodeId;
  public final FrameWriter outbox = new FrameWriter();

  /** The bytes of entries that were sent to this node and are not yet durable there. */
  public long inFlightBytes;

  /** The node's {@link Peers#getLocalDelayNanos} as of its last frame. */
  public long syncDelayNanos;

  /** The value of the node's last {@link Message.FreeSpaceReport}. */
  public long freeBytes = Long.MAX_VALUE;

  /** The {@link Scheduler} time of the last such report to the node. */
  public long freeSpaceReportNanos;

  /** The value of the node's last {@link Message.MemoryReport}, and until when it holds. */
  public long memoryLimitPermille;

  public long memoryReportExpiryNanos = Long.MIN_VALUE;

  /** Whether a {@link HistoryCopy} has timed out on the node, which has sent no history since. */
  public boolean hasHistoryTimedOut;

  /** Whether an operator has accepted the loss of the node, which has sent no frame since. */
  public boolean isHistoryLost;

  /** How long the node's last frame waited in {@link DeferredFrames}. */
  public long frameAgeNanos;

  /** The node's stalls as of its last frame. */
  public StallStatus stallStatus = StallStatus.NONE;

  /** The node's {@link HandoverPacer#getLoadPercent} as of its last frame. */
  public int loadPercent;

  /** The {@link Scheduler} time until which earlier handovers to the node delay planned ones. */
  public long nextHandoverNanos;

  /** The {@link Scheduler} time of the last {@link Peers#resetConnection}. */
  public long resetNanos;

  /** Whether a frame has arrived since the last disconnect. */
  public boolean isConnected;

  /** Whether the node had begun a planned stop as of its last frame. */
  public boolean isStopping;

  /** The {@link Scheduler} time of the first frame that set {@link #isStopping}. */
  public long stoppingSinceNanos;

  /** The node's wall clock minus the local monotonic clock, if {@link #hasSentClock}. */
  public long clockOffsetMillis;

  public boolean hasSentClock;

  /** See {@link Peers#resumeClockTrust}. */
  public boolean hasResumedClockVote;

  /** The local monotonic time at which {@link #clockOffsetMillis} was measured. */
  public long clockReadAtMillis;

  /** The {@link Scheduler} time at which the local clock was last trusted with this node's vote. */
  public long clockVotedAtNanos;

  /** The {@link Scheduler} time until which an operator's override excludes this node. */
  public long excludedUntilNanos;

  /** The {@link Scheduler} time until which an operator's override gives up this node's data. */
  public long lossAcceptedUntilNanos;

  /** The history epoch of the override that set {@link #lossAcceptedUntilNanos}. */
  public long lossAcceptedEpoch;

  /** The {@link Scheduler} time since which overrides have declared this node stopped. */
  public long declaredStoppedNanos;

  public Peer(int nodeId) {
    this.nodeId = nodeId;
  }
}
