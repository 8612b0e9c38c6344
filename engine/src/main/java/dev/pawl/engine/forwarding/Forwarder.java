package dev.pawl.engine.forwarding;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.runtime.ForwardBudget;
import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.Outboxes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Delivers the messages of a partition's outboxes once they are committed, through one {@link
 * ForwardLink} for each partition that they go to.
 */
public final class Forwarder {
  private static final long POLL_INTERVAL_NANOS = 25_000_000;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final ForwardBudget forwardBudget;
  private final ForwardTransport transport;
  private final Int2ObjectHashMap<ForwardLink> linksByPartition = new Int2ObjectHashMap<>();
  private final List<ForwardLink> links = new ArrayList<>();
  private final OutboxWaits waits;
  private final LossTraces traces;

  /** The queues with messages that have not been passed to the commit gate. */
  private List<OutboxQueue> ungatedQueues;

  private ErasureFilter gatedFilter;

  /** A skipped message is lost for good, so an erasure must not apply before its commit. */
  private ErasureFilter committedFilter;

  private boolean isPaused;
  private long committedPosition;
  private long nextPollNanos = Long.MAX_VALUE;

  public Forwarder(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      ForwardBudget forwardBudget,
      ForwardTransport transport,
      LossTraces traces) {
    this.traces = traces;
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.directory = directory;
    this.scheduler = scheduler;
    this.forwardBudget = forwardBudget;
    this.transport = transport;
    waits = new OutboxWaits(partitionId);
    gatedFilter = committedFilter = state.getErasures().getFilter();
    ungatedQueues = new ArrayList<>(state.getOutboxes().getQueues());
    state.getOutboxes().setAppendListener(queue -> ungatedQueues.add(queue));
    state.getOutboxes().setCountListener(forwardBudget::addQueues);
    // The queues that a new leader inherits must not use up a reserve.
    forwardBudget.getReserves().releaseAll();
  }

  /**
   * While paused, no message is removed, and none that commits from now on is sent. The answers
   * that arrive meanwhile are dropped, so their messages are sent again.
   */
  public void setPaused(boolean paused) {
    if (isPaused && !paused) {
      links.forEach(ForwardLink::resendAll);
    }
    isPaused = paused;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public OutboxWaits getWaits() {
    return waits;
  }

  /**
   * Arranges to send the messages that were logged so far, after their commit. That needs a
   * catalog.
   */
  public void gateNewMessages() {
    ErasureFilter filter = state.getErasures().getFilter();
    if ((ungatedQueues.isEmpty() && filter.equals(gatedFilter)) || directory.getRevision() < 0) {
      return;
    }
    gatedFilter = filter;
    List<OutboxQueue> queues = ungatedQueues;
    ungatedQueues = new ArrayList<>();
    long position = state.getPosition();
    log.releaseAfterCommit(
        new GatedAction() {
          @Override
          public void onCommitted() {
            committedPosition = position;
            committedFilter = filter;
            queues.forEach(Forwarder.this::onMessagesCommitted);
          }

          @Override
          public void onOutcomeUnknown() {}
        });
  }

  private void onMessagesCommitted(OutboxQueue queue) {
    linksByPartition
        .computeIfAbsent(queue.getId().destinationPartition(), this::addLink)
        .onMessagesCommitted(queue);
    nextPollNanos = Math.min(nextPollNanos, getNowNanos() + POLL_INTERVAL_NANOS);
  }

  private ForwardLink addLink(int partition) {
    links.add(
        new ForwardLink(
            partitionId,
            replica,
            log,
            readiness,
            directory,
            scheduler,
            forwardBudget,
            transport,
            partition,
            waits,
            traces,
            () -> committedFilter));
    return links.getLast();
  }

  boolean tryHandleAnswer(ClientSession session, byte[] frame) {
    if (!(session instanceof ForwardSession peer)
        || Frames.getType(frame) != ForwardFrames.ANSWER) {
      return false;
    }
    ForwardLink link = linksByPartition.get(ForwardFrames.getSendingPartition(frame));
    if (link != null && !isStopped()) {
      link.onAnswer(peer.nodeId(), ForwardFrames.decodeAnswer(frame));
    }
    return true;
  }

  private boolean isStopped() {
    return isPaused || !traces.isChecked();
  }

  public void endTurn() {
    if (isStopped()) {
      return;
    }
    if (getNowNanos() >= nextPollNanos) {
      linksByPartition.values().removeIf(ForwardLink::isUnused);
      links.removeIf(ForwardLink::isUnused);
      links.forEach(ForwardLink::poll);
      boolean isIdle = links.stream().allMatch(ForwardLink::isIdle);
      nextPollNanos =
          links.isEmpty()
              ? Long.MAX_VALUE
              : getNowNanos() + (isIdle ? ForwardLink.MAX_IDLE_NANOS : POLL_INTERVAL_NANOS);
    }
    for (ForwardLink link : links) {
      link.sendMessages(committedPosition);
    }
  }

  public long getNextDeadlineNanos() {
    if (isStopped()) {
      return Long.MAX_VALUE;
    }
    for (ForwardLink link : links) {
      if (link.canSend()) {
        return getNowNanos();
      }
    }
    return nextPollNanos;
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }

  public void close() {
    state.getOutboxes().setAppendListener(null);
    state.getOutboxes().setCountListener(Outboxes.NO_COUNT_LISTENER);
    links.forEach(ForwardLink::close);
  }
}
