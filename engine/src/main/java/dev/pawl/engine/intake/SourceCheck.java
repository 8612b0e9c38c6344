package dev.pawl.engine.intake;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LeaderContext;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.values.ClusterFeature;
import org.jspecify.annotations.Nullable;

/** Checks a message against the mark of its source. */
final class SourceCheck {
  private static final Failure OUT_OF_ORDER =
      Failure.of(ErrorCode.OUT_OF_ORDER, "an earlier message of this source has not been applied");
  private static final Failure FENCED =
      Failure.of(ErrorCode.SOURCE_FENCED, "another producer has opened this source");
  private static final Failure NOT_OPEN =
      Failure.of(ErrorCode.SOURCE_EXPIRED, "this named source has not been opened with this epoch");
  private static final Failure EXPIRED =
      Failure.of(
          ErrorCode.SOURCE_EXPIRED,
          "the message is older than the retention of its source's mark, so it may have been applied");
  private static final Failure MISMATCH =
      Failure.of(
          ErrorCode.SOURCE_MISMATCH,
          "this source sent other content with the same sequence before");

  private final LeaderContext leader;
  private final StorageQuotas quotas;
  private final ProducerSequences marks;

  SourceCheck(LeaderContext leader, StorageQuotas quotas) {
    this.leader = leader;
    this.quotas = quotas;
    marks = leader.state().getMarks();
  }

  /** Returns the slot of the message's mark, after opening one if the message may. */
  int findOrOpenMark(MessageCursor message, Tenant tenant) {
    int mark = marks.find(message.getStreamId(), message.getSourceId());
    if (mark != ProducerSequences.NO_SLOT
        || !opensOnDemand(message)
        || quotas.checkOpen(tenant, message.getStreamId()) != null) {
      return mark;
    }
    leader
        .log()
        .append(
            RecordType.OPEN_SOURCE,
            tenant.getId(),
            message.getStreamId(),
            message.getSourceId(),
            getNamedEpoch(message));
    return marks.find(message.getStreamId(), message.getSourceId());
  }

  private static boolean opensOnDemand(MessageCursor message) {
    return Sources.isNamed(message.getSourceId())
        && (message.getEpoch() & Sources.OPEN_ON_DEMAND) != 0
        && message.getPreviousSequence() == Sources.NO_SEQUENCE;
  }

  private static long getNamedEpoch(MessageCursor message) {
    return message.getEpoch() & ~(Sources.OPEN_ON_DEMAND | Sources.FIRST_OF_OPEN);
  }

  /** Moves the mark to the next message of its source, in the open entry. */
  void moveMark(ActiveStream stream, MessageCursor message) {
    if (Sources.isNamed(message.getSourceId())
        && (message.getEpoch() & Sources.FIRST_OF_OPEN) != 0
        && message.getSequence() - 1 > message.getPreviousSequence()
        && leader.loop().directory().getDefinitions().isEnabled(ClusterFeature.SEQUENCE_EPOCHS)) {
      leader.log().appendSourceGap(stream, message.getSourceId(), message.getSequence());
    }
    leader
        .log()
        .appendMark(stream, message.getSourceId(), message.getSequence(), message.getChecksum());
  }

  /** Returns why the message is neither the next of its source nor a duplicate, or null. */
  @Nullable Failure checkMessage(MessageCursor message, Tenant tenant, int mark) {
    boolean isNamed = Sources.isNamed(message.getSourceId());
    if (mark == ProducerSequences.NO_SLOT) {
      if (isNamed) {
        if ((message.getEpoch() & Sources.OPEN_ON_DEMAND) == 0) {
          return NOT_OPEN;
        }
        Failure refusal =
            opensOnDemand(message) ? quotas.checkOpen(tenant, message.getStreamId()) : null;
        return refusal == null ? OUT_OF_ORDER : refusal;
      }
      if (message.getPreviousSequence() != Sources.NO_SEQUENCE) {
        return OUT_OF_ORDER;
      }
      return isEpochValid(message.getEpoch()) ? quotas.checkNewSource(tenant) : EXPIRED;
    }
    if (isNamed && getNamedEpoch(message) != marks.getEpoch(mark)) {
      return getNamedEpoch(message) < marks.getEpoch(mark) ? FENCED : NOT_OPEN;
    }
    long lastSequence = marks.getSequence(mark);
    if (message.getSequence() == lastSequence && message.getChecksum() != marks.getChecksum(mark)) {
      return MISMATCH;
    }
    return message.getSequence() <= lastSequence || message.getPreviousSequence() == lastSequence
        ? null
        : OUT_OF_ORDER;
  }

  /**
   * Like {@link #checkMessage}, for a forwarded message. Its previous one is the last that is still
   * in its outbox. An accepted loss on either side can leave the mark above that, but not below.
   */
  @Nullable Failure checkForwarded(MessageCursor message, Tenant tenant, long markedSequence) {
    StreamDirectory directory = leader.loop().directory();
    int sendingPartition = OutboxIds.getPartition(message.getSourceId());
    // A message that its sender has lost was delayed, so no sender awaits this answer.
    if (message.getPreviousSequence() > markedSequence
        || directory.getDefinitions().isPositionLost(sendingPartition, message.getSequence())) {
      return OUT_OF_ORDER;
    } else if (markedSequence != Sources.NO_SEQUENCE) {
      return null;
    }
    int sendingStreamId = OutboxIds.getStreamId(message.getSourceId());
    return directory.find(sendingStreamId) == null
        ? directory.explainMissing(sendingStreamId)
        : quotas.checkNewForwardMark(tenant);
  }

  /**
   * Returns whether a mark that a message with this epoch had made would still exist. An epoch is
   * ahead of the elapsed time only if the partition has lost the entry that issued it.
   */
  private boolean isEpochValid(long epoch) {
    long elapsedMillis = leader.state().getElapsedMillis();
    return epoch >= Math.max(0, elapsedMillis - Sources.MARK_RETENTION_MILLIS)
        && epoch <= elapsedMillis;
  }
}
