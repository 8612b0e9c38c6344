package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.SequenceGap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares with the stored sequences, and orders, the messages of a {@code NamedSource}. */
public final class NamedSourceState extends StreamSource {
  /** Bounds the memory for failed messages at about 7 MB. */
  public static final int MAX_UNAPPLIED_COUNT = 100_000;

  private static final Failure TOO_MANY_UNAPPLIED =
      Failure.of(
          ErrorCode.OUT_OF_ORDER,
          "more than "
              + MAX_UNAPPLIED_COUNT
              + " messages of this source have failed; open it again");

  private final long sourceId;
  private final long epoch;

  /** By the index of their slices. */
  public final List<SourceMark> marks;

  /**
   * By the index of their slices: whether the caller has sent a message below the mark, but not the
   * mark's.
   */
  private final boolean[] isReplaying;

  /** Likewise: whether it has sent the mark's own message, and so has started at or before it. */
  private final boolean[] hasRepeatedMark;

  private volatile boolean recordsGaps = true;

  /** The total size of the source partitions' {@link UnappliedSequences}. */
  private int unappliedCount;

  /** Null unless a mark has filters. */
  private @Nullable FilterCheck filterCheck;

  /** Why every further send fails. */
  private @Nullable Failure fatalFailure;

  public NamedSourceState(
      Sender sender, StreamRouting routing, long sourceId, long epoch, List<SourceMark> marks) {
    super(sender, routing);
    this.sourceId = sourceId;
    this.epoch = epoch;
    this.marks = marks;
    isReplaying = new boolean[marks.size()];
    hasRepeatedMark = new boolean[marks.size()];
    marks.forEach(this::addFilters);
  }

  public void disableGapRecords() {
    recordsGaps = false;
  }

  public SourceMark getMark(int partition) {
    return marks.get(getSliceIndex(partition));
  }

  @Override
  boolean isExclusive() {
    return true;
  }

  @Override
  SourcePartitionState createSourcePartition(int partition) {
    return new SourcePartitionState(this, partition, sourceId, getMark(partition).sequence());
  }

  @Override
  void admit(
      SourcePartitionState sourcePartition,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    if (sequence < 0) {
      throw new IllegalArgumentException("sequence " + sequence + " must not be negative");
    }
    if (filterCheck != null) {
      compareWithFilters(filterCheck, sourcePartition, sequence, checksum, message);
    }
    SourceMark mark = getMark(sourcePartition.partition);
    compareWithMark(getSliceIndex(sourcePartition.partition), mark, sequence, checksum);
    if (fatalFailure != null) {
      refuse(sourcePartition, sequence, fatalFailure, callback, tag);
    } else if (isSkipped(mark, sequence, message)) {
      String reason =
          "sequence %d was skipped when the source was opened again, so it cannot apply after sequence %d"
              .formatted(sequence, mark.sequence());
      sender.complete(
          callback, tag, SendOutcome.REJECTED, Failure.of(ErrorCode.SEQUENCE_EXPIRED, reason));
    } else if (sequence < mark.floor() && isCovered(mark, sequence, message)) {
      String reason =
          "sequence %d is either applied or was skipped; the partition has forgotten which below sequence %d"
              .formatted(sequence, mark.floor());
      sender.complete(
          callback, tag, SendOutcome.REJECTED, Failure.of(ErrorCode.SEQUENCE_EXPIRED, reason));
    } else if (sequence <= mark.sequence()) {
      sender.complete(callback, tag, SendOutcome.DUPLICATE, null);
    } else if (sourcePartition.unapplied != null
        && sourcePartition.unapplied.hasAnyThrough(sequence)) {
      admitAfterFailure(
          sourcePartition, sourcePartition.unapplied, sequence, checksum, message, callback, tag);
    } else if (sequence > sourcePartition.lastSequence) {
      sourcePartition.unapplied = null;
      sender.append(
          sourcePartition,
          getEpoch(sourcePartition, sourcePartition.lastSequence),
          sourcePartition.lastSequence,
          sequence,
          checksum,
          message,
          callback,
          tag);
    } else if (sourcePartition.unapplied != null
        && sourcePartition.unapplied.isAcknowledgedRepeat(sequence, sourcePartition.lastSequence)) {
      sender.complete(callback, tag, SendOutcome.DUPLICATE, null);
    } else {
      throw new IllegalArgumentException(
          "sequence "
              + sequence
              + " must exceed the previous one, "
              + sourcePartition.lastSequence);
    }
  }

  @Override
  void onBufferFull(SourcePartitionState sourcePartition, long sequence) {
    if (filterCheck != null) {
      filterCheck.onSequence(sequence);
    }
    reservePosition(sourcePartition, sequence);
  }

  @Override
  void onFailure(DetachedMessage message) {
    addUnapplied(message.sourcePartition(), message.sequence(), message.previousSequence());
  }

  private boolean isSkipped(SourceMark mark, long sequence, OutgoingMessage message) {
    return sequence < mark.sequence()
        && SequenceGap.isInAny(mark.gaps(), sequence)
        && !isFiltered(mark, sequence, message);
  }

  private boolean isCovered(SourceMark mark, long sequence, OutgoingMessage message) {
    return sequence < mark.sequence() || isFiltered(mark, sequence, message);
  }

  private boolean isFiltered(SourceMark mark, long sequence, OutgoingMessage message) {
    long keyHash = message.computeKeyHash(routing);
    return mark.filters().stream().anyMatch(filter -> filter.coversMessage(keyHash, sequence));
  }

  /** Returns the epoch field of the message that follows {@code previousSequence}. */
  private long getEpoch(SourcePartitionState sourcePartition, long previousSequence) {
    int index = getSliceIndex(sourcePartition.partition);
    SourceMark mark = marks.get(index);
    return previousSequence == mark.sequence()
            && mark.keepsGaps()
            && recordsGaps
            && !hasRepeatedMark[index]
        ? epoch | Sources.FIRST_OF_OPEN
        : epoch;
  }

  /**
   * Sends the first unapplied message again, under its original predecessor, and refuses others.
   */
  private void admitAfterFailure(
      SourcePartitionState sourcePartition,
      UnappliedSequences unapplied,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    SourcePartitionState.Fault fault = sourcePartition.fault;
    if (sequence == unapplied.getFirst() && (fault == null || sourcePartition.isDrained())) {
      sourcePartition.fault = null;
      unappliedCount--;
      long previousSequence = unapplied.removeFirst();
      sender.append(
          sourcePartition,
          getEpoch(sourcePartition, previousSequence),
          previousSequence,
          sequence,
          checksum,
          message,
          callback,
          tag);
      return;
    }
    reservePosition(sourcePartition, sequence);
    Failure failure =
        fault != null
            ? fault.describeForLaterMessage()
            : Failure.of(
                ErrorCode.OUT_OF_ORDER,
                "sequence %d was not applied, and must be sent again before sequence %d"
                    .formatted(unapplied.getFirst(), sequence));
    refuse(sourcePartition, sequence, failure, callback, tag);
  }

  /** Makes a new message that is not being sent the predecessor of the next one. */
  private void reservePosition(SourcePartitionState sourcePartition, long sequence) {
    if (sequence > sourcePartition.lastSequence) {
      addUnapplied(sourcePartition, sequence, sourcePartition.lastSequence);
      sourcePartition.lastSequence = sequence;
    }
  }

  private void addUnapplied(
      SourcePartitionState sourcePartition, long sequence, long previousSequence) {

    if (fatalFailure != null) {
      return;
    }
    if (sourcePartition.unapplied == null) {
      sourcePartition.unapplied = new UnappliedSequences();
    }
    sourcePartition.unapplied.add(sequence, previousSequence);
    if (++unappliedCount > MAX_UNAPPLIED_COUNT) {
      fatalFailure = TOO_MANY_UNAPPLIED;
    }
  }

  private void refuse(
      SourcePartitionState sourcePartition,
      long sequence,
      Failure failure,
      SendListener callback,
      long tag) {
    SendOutcome status =
        sourcePartition.mayBeApplied(sequence) ? SendOutcome.UNKNOWN : SendOutcome.REJECTED;
    sender.complete(callback, tag, status, failure);
  }

  private void compareWithMark(int index, SourceMark mark, long sequence, int checksum) {
    boolean isDifferent =
        sequence == mark.sequence()
            ? checksum != mark.checksum()
            : sequence > mark.sequence() && isReplaying[index];
    if (isDifferent) {
      failWithMismatch(mark.sequence());
    }
    isReplaying[index] = sequence < mark.sequence();
    hasRepeatedMark[index] |= sequence == mark.sequence();
  }

  private void addFilters(SourceMark mark) {
    if (!mark.filters().isEmpty()) {
      if (filterCheck == null) {
        filterCheck = new FilterCheck();
      }
      filterCheck.addFilters(mark.filters());
    }
  }

  private void compareWithFilters(
      FilterCheck check,
      SourcePartitionState sourcePartition,
      long sequence,
      int checksum,
      OutgoingMessage message) {
    check.onSequence(sequence);
    // A group's log may be compacted.
    if ((epoch & Sources.OPEN_ON_DEMAND) == 0) {
      check.awaitFilters(
          getMark(sourcePartition.partition).filters(), message.computeKeyHash(routing), sequence);
    }
    Long mismatch = check.findMismatch(sequence, checksum);
    if (mismatch != null) {
      failWithMismatch(mismatch);
    }
  }

  private void failWithMismatch(long sequence) {
    if (fatalFailure == null) {
      fatalFailure =
          Failure.of(
              ErrorCode.SOURCE_MISMATCH,
              "this source sent other content at sequence " + sequence + " before");
    }
  }
}
