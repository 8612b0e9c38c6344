package dev.pawl.engine.intake;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.values.ClusterFeature;
import org.jspecify.annotations.Nullable;

/** Checks a message against the mark of its source. */
final class ProducerDeduplicator implements Deduplicator {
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

  private final PartitionState state;
  private final LeaderLog log;
  private final StreamDirectory directory;
  private final StorageQuotas quotas;
  private final ProducerSequences marks;
  private final SourceFilters filters;
  private final SourceFloors floors;

  ProducerDeduplicator(
      PartitionState state,
      LeaderLog log,
      StreamDirectory directory,
      StorageQuotas quotas,
      SourceFilters filters) {
    this.filters = filters;
    this.state = state;
    this.log = log;
    this.directory = directory;
    this.quotas = quotas;
    marks = state.getMarks();
    floors = new SourceFloors(state, log, directory);
  }

  @Override
  public void prefetch(Prefetcher prefetcher, MessageCursor message) {
    prefetcher.addMark(message.getStreamId(), message.getSourceId());
  }

  @Override
  public Verdict checkMessage(ActiveStream stream, MessageCursor message) {
    int mark = findOrOpenMark(message, stream.tenant());
    Failure rejection = checkMark(message, stream.tenant(), mark);
    if (rejection != null) {
      return Verdict.of(rejection);
    } else if (mark != ProducerSequences.NO_SLOT
        && message.getSequence() <= marks.getSequence(mark)) {
      return Verdict.DUPLICATE;
    } else if (isFiltered(stream, message)) {
      moveMark(stream, message);
      return Verdict.DUPLICATE;
    }
    return Verdict.NEW;
  }

  /** Returns whether the backup from which the stream was restored had applied the message. */
  boolean isFiltered(ActiveStream stream, MessageCursor message) {
    return stream.definition().isRestored()
        && Sources.isNamed(message.getSourceId())
        && filters.isFiltered(message);
  }

  /** The source may be fenced meanwhile. */
  @Override
  public Resumption suspendMessage() {
    return (stream, message) ->
        checkMark(message, stream.tenant(), marks.find(stream.id(), message.getSourceId()));
  }

  @Override
  public void logMessage(
      ActiveStream stream, MessageCursor message, long keyHash, Execution execution) {
    moveMark(stream, message);
    log.appendMessage(stream, keyHash, execution);
  }

  /** Returns the slot of the message's mark, after opening one if the message may. */
  private int findOrOpenMark(MessageCursor message, Tenant tenant) {
    int mark = marks.find(message.getStreamId(), message.getSourceId());
    if (mark != ProducerSequences.NO_SLOT
        || !opensOnDemand(message)
        || quotas.checkOpen(tenant, message.getStreamId()) != null) {
      return mark;
    }
    log.append(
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
  private void moveMark(ActiveStream stream, MessageCursor message) {
    if (Sources.isNamed(message.getSourceId())
        && (message.getEpoch() & Sources.FIRST_OF_OPEN) != 0
        && message.getSequence() - 1 > message.getPreviousSequence()
        && directory.getDefinitions().isEnabled(ClusterFeature.SEQUENCE_EPOCHS)) {
      floors.appendGap(stream, message.getSourceId(), message.getSequence());
    }
    log.appendMark(stream, message.getSourceId(), message.getSequence(), message.getChecksum());
  }

  /** Returns why the message is neither the next of its source nor a duplicate, or null. */
  private @Nullable Failure checkMark(MessageCursor message, Tenant tenant, int mark) {
    boolean isNamed = Sources.isNamed(message.getSourceId());
    boolean followsAny = !isNamed && message.getPreviousSequence() == Sources.ANY_SEQUENCE;
    if (mark == ProducerSequences.NO_SLOT) {
      if (isNamed) {
        if ((message.getEpoch() & Sources.OPEN_ON_DEMAND) == 0) {
          return NOT_OPEN;
        }
        Failure refusal =
            opensOnDemand(message) ? quotas.checkOpen(tenant, message.getStreamId()) : null;
        return refusal == null ? OUT_OF_ORDER : refusal;
      }
      if (message.getPreviousSequence() != Sources.NO_SEQUENCE && !followsAny) {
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
    return message.getSequence() <= lastSequence
            || message.getPreviousSequence() == lastSequence
            || followsAny
        ? null
        : OUT_OF_ORDER;
  }

  /**
   * Returns whether a mark that a message with this epoch had made would still exist. An epoch is
   * ahead of the elapsed time only if the partition has lost the entry that issued it.
   */
  private boolean isEpochValid(long epoch) {
    long elapsedMillis = state.getElapsedMillis();
    return epoch >= Math.max(0, elapsedMillis - Sources.MARK_RETENTION_MILLIS)
        && epoch <= elapsedMillis;
  }
}
