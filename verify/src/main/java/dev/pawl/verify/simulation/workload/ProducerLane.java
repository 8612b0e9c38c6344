package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.model.SourceLog;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One producer's sends to one partition. It pipelines batches, and after any failure sends again
 * from the first message that is not acknowledged.
 */
final class ProducerLane {
  private static final int MAX_BATCH_SIZE = 16;
  private static final int MAX_IN_FLIGHT_COUNT = 48;

  private final Workload workload;
  private final Client client;
  private final int partition;
  private final int streamId;
  private final long sourceId;
  private final SourceLog log;
  private final BitSet acknowledged = new BitSet();
  private long epoch;

  /** The lane's start, or when the last batch that was reported as applied was sent. */
  private long activeAtMillis;

  private int nextIndex;
  private int retryCount;
  private boolean canSend;
  private boolean isExpired;

  ProducerLane(
      Workload workload, Client client, int partition, int streamId, long sourceId, SourceLog log) {
    this.workload = workload;
    this.client = client;
    this.partition = partition;
    this.streamId = streamId;
    this.sourceId = sourceId;
    this.log = log;
    activeAtMillis = workload.environment.getEpochMillis();
  }

  void open(long namedEpoch) {
    epoch = namedEpoch;
    long minSequence = log.getLastAcknowledgedSequence();
    client.callUntilSuccess(
        partition,
        new OpenSource(streamId, sourceId, epoch, null),
        mark -> onOpened(mark, minSequence));
  }

  void startEphemeral() {
    client.callUntilSuccess(
        partition,
        new GetSourceEpoch(),
        issued -> {
          epoch = issued.elapsedMillis();
          resume();
        });
  }

  Optional<Message> findPendingMessage() {
    return isExpired
        ? Optional.empty()
        : log.messages.stream().skip(acknowledged.nextClearBit(0)).findFirst();
  }

  void sendPending() {
    int endIndex =
        Math.min(log.messages.size(), acknowledged.nextClearBit(0) + MAX_IN_FLIGHT_COUNT);
    while (canSend && !isExpired && nextIndex < endIndex) {
      int size = workload.environment.getRandom().nextInt(MAX_BATCH_SIZE) + 1;
      Batch batch = new Batch(nextIndex, Math.min(size, endIndex - nextIndex));
      nextIndex += batch.messages.size();
      batch.messages.forEach(message -> message.possibleAttemptCount++);
      client.send(
          partition, requestId -> Message.encodeSend(requestId, epoch, batch.messages), batch);
    }
  }

  private void onOpened(SourceMark mark, long minSequence) {
    Invariant.SOURCES_FENCE.require(
        mark.epoch() >= epoch, "an open with epoch %d returned %s", epoch, mark);
    log.openedEpoch = Math.max(log.openedEpoch, mark.epoch());
    List<Message> applied =
        log.messages.stream().takeWhile(message -> message.sequence <= mark.sequence()).toList();
    Invariant.P1_EXACTLY_ONCE.require(
        mark.sequence() >= minSequence
            && (applied.isEmpty() || applied.getLast().getChecksum() == mark.checksum()),
        "partition %d returned %s after it acknowledged sequence %d",
        partition,
        mark,
        minSequence);
    applied.forEach(workload.history::addAcknowledgement);
    acknowledged.set(0, applied.size());
    if (mark.epoch() == epoch) {
      resume();
    }
  }

  /** Real time counts, so a jump of the machines' clocks excuses no expiry. */
  private boolean mayHaveExpired() {
    return !Sources.isNamed(sourceId)
        && workload.environment.getEpochMillis() - activeAtMillis >= Sources.MARK_RETENTION_MILLIS;
  }

  private void resume() {
    canSend = true;
    nextIndex = acknowledged.nextClearBit(0);
    sendPending();
  }

  /** One SEND frame. */
  private final class Batch implements Client.Exchange {
    private final int firstIndex;
    private final List<Message> messages;
    private final boolean followsAcknowledged;
    private final BitSet answered = new BitSet();
    private final long sentAtMillis = workload.environment.getEpochMillis();
    private final int retryCountAtSend = retryCount;
    private final boolean isFencedAtSend = log.openedEpoch > epoch;

    Batch(int firstIndex, int size) {
      this.firstIndex = firstIndex;
      this.followsAcknowledged = firstIndex > 0 && acknowledged.get(firstIndex - 1);
      this.messages = List.copyOf(log.messages.subList(firstIndex, firstIndex + size));
    }

    @Override
    public boolean onFrame(byte[] frame) {
      SendResults.read(
          frame,
          (firstOrdinal, count, outcome, rejection) -> {
            for (int ordinal = firstOrdinal; ordinal < firstOrdinal + count; ordinal++) {
              onResult(ordinal, outcome);
            }
            if (rejection != null) {
              client.updateLeader(partition, rejection);
              retry(rejection);
            }
          });
      sendPending();
      return answered.cardinality() == messages.size();
    }

    @Override
    public void onFailure(Failure failure) {
      if (failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
        IntStream.range(0, messages.size())
            .filter(ordinal -> !answered.get(ordinal))
            .forEach(ordinal -> onResult(ordinal, Outcome.REJECTED));
      }
      retry(failure);
    }

    private void onResult(int ordinal, Outcome outcome) {
      Message message = messages.get(ordinal);
      Invariant.NO_UNEXPECTED_ERROR.require(
          !answered.get(ordinal), "one send of %s got two answers", message);
      answered.set(ordinal);
      if (outcome == Outcome.REJECTED) {
        message.possibleAttemptCount--;
        return;
      }
      if (outcome == Outcome.APPLIED) {
        Invariant.SOURCES_FENCE.require(!isFencedAtSend, "a fenced producer applied %s", message);
        Invariant.P1_EXACTLY_ONCE.require(
            !message.isReportedAsApplied, "%s was reported as applied twice", message);
        message.isReportedAsApplied = true;
        activeAtMillis = Math.max(activeAtMillis, sentAtMillis);
      }
      workload.history.addAcknowledgement(message);
      acknowledged.set(firstIndex + ordinal);
    }

    private void retry(Failure failure) {
      // Without its mark, a source's first message has expired, and later ones are out of order.
      boolean isMarkMissing =
          failure.code() == ErrorCode.SOURCE_EXPIRED
              || (failure.code() == ErrorCode.OUT_OF_ORDER && followsAcknowledged);
      if (isMarkMissing && mayHaveExpired()) {
        isExpired = true;
        return;
      }
      Client.requireExpected(
          messages.getFirst(), failure, ErrorCode.OUT_OF_ORDER, ErrorCode.SOURCE_FENCED);
      if (retryCountAtSend == retryCount) {
        retryCount++;
        canSend = false;
        if (failure.code() != ErrorCode.SOURCE_FENCED) {
          client.scheduleRetry(ProducerLane.this::resume);
        }
      }
    }
  }
}
