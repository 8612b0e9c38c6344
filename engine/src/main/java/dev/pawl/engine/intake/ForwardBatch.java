package dev.pawl.engine.intake;

import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.OutboxWaits;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.runtime.Reply;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the outcomes of a frame of forwarded messages; see {@link ForwardFrames}. */
final class ForwardBatch extends SendBatch {
  static final Failure OUTBOX_FULL =
      Failure.of(ErrorCode.QUOTA_EXCEEDED, "the outbox of the destination stream is full");

  private record MessageId(long outboxId, int streamId, long sequence) {
    boolean isOfQueue(@Nullable MessageId other) {
      return other != null && outboxId == other.outboxId && streamId == other.streamId;
    }
  }

  private final ClientSession session;
  private final OutboxWaits waits;
  private final int partitionId;
  private final PartitionState state;
  private final long requestId;
  private final List<MessageId> messageIds = new ArrayList<>();
  private final WireWriter outcomes = new WireWriter();

  /** Not yet written, because a later acknowledgement of its queue would include it. */
  private @Nullable MessageId lastApplied;

  private @Nullable MessageId lastRefused;
  private boolean hasOutcomes;

  ForwardBatch(
      ClientSession session,
      byte[] frame,
      int partitionId,
      PartitionState state,
      Scheduler scheduler,
      Clock clock,
      EngineMetrics metrics,
      OutboxWaits waits) {
    super(
        session,
        session.getPrincipal(),
        Frames.getRequestId(frame),
        partitionId,
        scheduler,
        clock,
        metrics);
    this.session = session;
    this.waits = waits;
    this.partitionId = partitionId;
    this.state = state;
    requestId = Frames.getRequestId(frame);
    MessageCursor message = new MessageCursor().wrap(frame, Frames.HEADER_BYTES, frame.length);
    while (message.advance()) {
      messageIds.add(
          new MessageId(message.getSourceId(), message.getStreamId(), message.getSequence()));
    }
  }

  @Override
  public boolean hasOutcomes() {
    return hasOutcomes;
  }

  @Override
  public void addOutcome(int ordinal, Outcome outcome, @Nullable Failure rejection) {
    hasOutcomes = true;
    MessageId id = messageIds.get(ordinal);
    if (rejection == null) {
      if (!id.isOfQueue(lastApplied)) {
        writeLastApplied();
      }
      lastApplied = id;
    } else if (rejection.code() != ErrorCode.OUT_OF_ORDER && !id.isOfQueue(lastRefused)) {
      // What is out of order follows a message whose own refusal or timeout restarts the queue.
      writeLastApplied();
      lastRefused = id;
      writeOutcome(
          outcomes,
          id,
          false,
          rejection.equals(OUTBOX_FULL) ? waits.listAwaited(id.streamId()) : Set.of());
    }
  }

  private void writeLastApplied() {
    if (lastApplied != null) {
      writeOutcome(outcomes, lastApplied, true, Set.of());
      lastApplied = null;
    }
  }

  private static void writeOutcome(
      WireWriter outcomes, MessageId id, boolean isApplied, Set<Long> awaitedOutboxIds) {
    outcomes.writeVarint(id.outboxId()).writeVarint(id.streamId()).writeVarint(id.sequence());
    outcomes.writeBoolean(isApplied).writeVarint(awaitedOutboxIds.size());
    awaitedOutboxIds.forEach(outcomes::writeVarint);
  }

  @Override
  public Reply takeReply() {
    writeLastApplied();
    WireWriter frame =
        Frames.writeHeader(new WireWriter(), Frames.SEND_RESULT, requestId, partitionId);
    long position = state.getPosition();
    writeOutcome(frame, new MessageId(ForwardFrames.POSITION_OUTCOME, 0, position), true, Set.of());
    frame.writeRaw(outcomes.toByteArray(), 0, outcomes.getSize());
    Reply reply = new Reply(session, frame.toByteArray());
    outcomes.truncate(0);
    hasOutcomes = false;
    return reply;
  }
}
