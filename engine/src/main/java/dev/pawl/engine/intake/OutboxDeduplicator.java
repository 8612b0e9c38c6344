package dev.pawl.engine.intake;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.MessageCursor;

/** Checks a forwarded message against the last one that its stream has applied from that outbox. */
final class OutboxDeduplicator implements Deduplicator {
  private static final Verdict OUT_OF_ORDER =
      Verdict.of(
          Failure.of(
              ErrorCode.OUT_OF_ORDER, "an earlier message of this outbox has not been applied"));

  private final LeaderLog log;
  private final StreamDirectory directory;
  private final StorageQuotas quotas;
  private final ProducerSequences marks;

  OutboxDeduplicator(
      PartitionState state, LeaderLog log, StreamDirectory directory, StorageQuotas quotas) {
    this.log = log;
    this.directory = directory;
    this.quotas = quotas;
    marks = state.getMarks();
  }

  @Override
  public void prefetch(Prefetcher prefetcher, MessageCursor message) {
    prefetcher.addMark(-message.getStreamId(), message.getSourceId());
  }

  /**
   * The message's previous one is the last that is still in its outbox. An accepted loss on either
   * side can leave the mark above that, but not below.
   */
  @Override
  public Verdict checkMessage(ActiveStream stream, MessageCursor message) {
    long markedSequence = marks.getForwardedSequence(stream.id(), message.getSourceId());
    if (message.getSequence() <= markedSequence) {
      return Verdict.DUPLICATE;
    }
    int sendingPartition = OutboxIds.getPartition(message.getSourceId());
    // A message that its sender has lost was delayed, so no sender awaits this answer.
    if (message.getPreviousSequence() > markedSequence
        || directory.getDefinitions().isPositionLost(sendingPartition, message.getSequence())) {
      return OUT_OF_ORDER;
    } else if (markedSequence != Sources.NO_SEQUENCE) {
      return Verdict.NEW;
    }
    int sendingStreamId = OutboxIds.getStreamId(message.getSourceId());
    return Verdict.of(
        directory.find(sendingStreamId) == null
            ? directory.explainMissing(sendingStreamId)
            : quotas.checkNewForwardMark(stream));
  }

  @Override
  public void logMessage(
      ActiveStream stream, MessageCursor message, long keyHash, Execution execution) {
    log.appendForwardedMessage(stream, message, execution);
  }
}
