package dev.pawl.engine.intake;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.runtime.Reply;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the outcomes of one SEND frame's messages, which need not be decided together. */
class SendBatch {
  private final ClientSession session;
  private final Principal principal;
  private final long requestId;
  private final int partitionId;
  private final Clock clock;
  private final EngineMetrics metrics;
  private final long arrivalNanos;
  private final WireWriter results = new WireWriter();
  private int acknowledgedCount;
  private boolean needsConfirmation;
  private int runStart;
  private int runLength;
  private Outcome runOutcome = Outcome.APPLIED;
  private @Nullable Failure runRejection;
  private long tokenCheckRevision = -1;
  private @Nullable Failure tokenRefusal;

  SendBatch(
      ClientSession session,
      Principal principal,
      long requestId,
      int partitionId,
      Scheduler scheduler,
      Clock clock,
      EngineMetrics metrics) {
    this.principal = principal;
    this.session = session;
    this.requestId = requestId;
    this.partitionId = partitionId;
    this.clock = clock;
    this.metrics = metrics;
    arrivalNanos = scheduler.getNowNanos();
  }

  /** Returns whether the messages come from an outbox, and not from a client. */
  final boolean isForwarded() {
    return this instanceof ForwardBatch;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  Principal getPrincipal() {
    return principal;
  }

  /**
   * Returns why a message that has waited must not apply, or null. A gateway's frame may have many
   * tokens, so they are checked once for each catalog {@code revision}, which a revocation raises.
   */
  @Nullable Failure checkToken(long revision) {
    if (tokenRefusal == null && revision != tokenCheckRevision) {
      tokenCheckRevision = revision;
      tokenRefusal = session.checkToken();
    }
    return tokenRefusal;
  }

  /** Returns whether some outcomes are yet to be taken by {@link #takeReply}. */
  boolean hasOutcomes() {
    return runLength > 0;
  }

  /** Returns whether one of them is a final refusal that a deposed leader could get wrong. */
  boolean needsConfirmation() {
    return needsConfirmation;
  }

  void addOutcome(int ordinal, Outcome outcome, @Nullable Failure rejection) {
    if (runLength > 0
        && (ordinal != runStart + runLength
            || outcome != runOutcome
            || !Objects.equals(rejection, runRejection))) {
      writeRun();
    }
    if (runLength++ == 0) {
      runStart = ordinal;
      runOutcome = outcome;
      runRejection = rejection;
    }
    acknowledgedCount += rejection == null ? 1 : 0;
    needsConfirmation |=
        rejection != null
            && (rejection.code() == ErrorCode.SOURCE_EXPIRED
                || rejection.code() == ErrorCode.OUT_OF_ORDER
                || rejection.code() == ErrorCode.NO_MODULE
                || rejection.code() == ErrorCode.QUOTA_EXCEEDED);
  }

  /** Gives the next {@code count} messages the last outcome, which was no rejection. */
  void repeatLastOutcome(int count) {
    runLength += count;
    acknowledgedCount += count;
  }

  private void writeRun() {
    if (results.getSize() == 0) {
      Frames.writeHeader(results, Frames.SEND_RESULT, requestId, partitionId);
    }
    SendResults.writeRun(results, runStart, runLength, runOutcome, runRejection);
    runLength = 0;
  }

  /** Returns the outcomes since the last call, as a reply for the commit gate. */
  Reply takeReply() {
    writeRun();
    int messageCount = acknowledgedCount;
    Reply reply =
        new Reply(session, results.toByteArray()) {
          @Override
          public void onCommitted() {
            super.onCommitted();
            long latencyNanos = clock.getMonotonicNanos() - arrivalNanos;
            metrics.recordAcks(latencyNanos / 1000, messageCount);
          }
        };
    results.truncate(0);
    acknowledgedCount = 0;
    needsConfirmation = false;
    return reply;
  }
}
