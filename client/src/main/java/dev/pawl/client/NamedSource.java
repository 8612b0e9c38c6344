package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.SequenceGap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to one stream under sequences that the caller chooses, such as line numbers or log
 * offsets, so that they apply exactly once across restarts of the caller too. Thread-safe.
 *
 * <p>Sequences must rise, and may have gaps. After a restart, the caller opens the same name and
 * sends the same messages again from any point that is not after its first unacknowledged one.
 * Those at or below their partition's mark end as {@link SendStatus#DUPLICATE} at once. The
 * exception is one that lies between the sequences that two opens applied in its partition: it was
 * skipped, and is rejected with {@link ErrorCode#SEQUENCE_EXPIRED}. See {@link SequenceGap}.
 *
 * <p>A message that was overtaken would later pass as a duplicate. So when a message fails, when
 * {@link #trySend} returns false, or when {@link #send} is interrupted, later messages for the same
 * partition fail until it is sent again. To go on, wait for the pending sends to end, and then send
 * all the failed ones again in order, or open the source again. A message past {@link
 * Message#checkLimits} makes the send throw instead, and holds up no other.
 *
 * <p>If the input differs at a mark, this and every later send fails with {@link
 * ErrorCode#SOURCE_MISMATCH}. That shows only when the input reaches the mark. A caller that can
 * read ahead should compare it with {@link #getMarks} before it sends anything.
 */
public final class NamedSource extends Source {
  /** Bounds the memory for failed messages at about 7 MB. */
  static final int MAX_UNAPPLIED_COUNT = 100_000;

  private static final Failure TOO_MANY_UNAPPLIED =
      Failure.of(
          ErrorCode.OUT_OF_ORDER,
          "more than "
              + MAX_UNAPPLIED_COUNT
              + " messages of this source have failed; open it again");

  private final long sourceId;
  private final long epoch;

  /** By partition - 1. */
  private final List<SourceMark> marks;

  /** By partition - 1: whether the caller has sent a message below the mark, but not the mark's. */
  private final boolean[] isReplaying;

  /** The total size of the chains' {@link UnappliedSequences}. */
  private int unappliedCount;

  /** Null unless a mark has filters. */
  private @Nullable FilterCheck filterCheck;

  /** Why every further send fails. */
  private @Nullable Failure fatalFailure;

  NamedSource(Sender sender, int streamId, long sourceId, long epoch, List<SourceMark> marks) {
    super(sender, streamId);
    this.sourceId = sourceId;
    this.epoch = epoch;
    this.marks = marks;
    isReplaying = new boolean[marks.size()];
    marks.forEach(this::addFilters);
  }

  /** Returns the last applied message of each partition when it was opened, from partition 1 on. */
  public List<SourceMark> getMarks() {
    return marks;
  }

  /**
   * Sends a message, and first waits if this source's share of the buffer is full. The future
   * completes on the producer's thread, and never exceptionally.
   *
   * @param checksum identifies the content, and is the same whenever this sequence is sent
   */
  public CompletableFuture<SendResult> send(long sequence, int checksum, Message message) {
    SendFuture future = new SendFuture();
    send(sequence, checksum, message, future, 0);
    return future;
  }

  /** Sends without allocating, and first waits if this source's share of the buffer is full. */
  public void send(long sequence, int checksum, Message message, SendCallback callback, long tag) {
    sender.submit(this, sequence, checksum, message, callback, tag, /* mayBlock= */ true);
  }

  /**
   * Sends without allocating or waiting. Returns false if the share is full; that message must then
   * be sent before any later one.
   */
  public boolean trySend(
      long sequence, int checksum, Message message, SendCallback callback, long tag) {
    return sender.submit(this, sequence, checksum, message, callback, tag, /* mayBlock= */ false);
  }

  @Override
  boolean isExclusive() {
    return true;
  }

  @Override
  Chain createChain(int partition) {
    return new Chain(this, partition, sourceId, marks.get(partition - 1).sequence());
  }

  @Override
  void admit(
      Chain chain, long sequence, int checksum, Message message, SendCallback callback, long tag) {
    if (sequence < 0) {
      throw new IllegalArgumentException("sequence " + sequence + " must not be negative");
    }
    if (filterCheck != null) {
      compareWithFilters(filterCheck, chain, sequence, checksum, message);
    }
    SourceMark mark = marks.get(chain.partition - 1);
    compareWithMark(chain.partition - 1, mark, sequence, checksum);
    if (fatalFailure != null) {
      refuse(chain, sequence, fatalFailure, callback, tag);
    } else if (isSkipped(mark, sequence, message)) {
      String reason =
          "sequence %d was skipped when the source was opened again, so it cannot apply after sequence %d"
              .formatted(sequence, mark.sequence());
      sender.complete(
          callback, tag, SendStatus.REJECTED, Failure.of(ErrorCode.SEQUENCE_EXPIRED, reason));
    } else if (sequence <= mark.sequence()) {
      sender.complete(callback, tag, SendStatus.DUPLICATE, null);
    } else if (chain.unapplied != null && chain.unapplied.hasAnyThrough(sequence)) {
      admitAfterFailure(chain, chain.unapplied, sequence, checksum, message, callback, tag);
    } else if (sequence > chain.lastSequence) {
      chain.unapplied = null;
      sender.append(
          chain,
          getEpoch(chain, chain.lastSequence),
          chain.lastSequence,
          sequence,
          checksum,
          message,
          callback,
          tag);
    } else if (chain.unapplied != null
        && chain.unapplied.isAcknowledgedRepeat(sequence, chain.lastSequence)) {
      sender.complete(callback, tag, SendStatus.DUPLICATE, null);
    } else {
      throw new IllegalArgumentException(
          "sequence " + sequence + " must exceed the previous one, " + chain.lastSequence);
    }
  }

  @Override
  void onBufferFull(Chain chain, long sequence) {
    if (filterCheck != null) {
      filterCheck.onSequence(sequence);
    }
    reservePosition(chain, sequence);
  }

  @Override
  void onFailure(DetachedMessage message) {
    addUnapplied(message.chain(), message.sequence(), message.previousSequence());
  }

  private boolean isSkipped(SourceMark mark, long sequence, Message message) {
    if (sequence >= mark.sequence() || !SequenceGap.isInAny(mark.gaps(), sequence)) {
      return false;
    }
    long keyHash = message.computeKeyHash(sender.getPartitioner(), streamId);
    return mark.filters().stream().noneMatch(filter -> filter.coversMessage(keyHash, sequence));
  }

  /** Returns the epoch field of the message that follows {@code previousSequence}. */
  private long getEpoch(Chain chain, long previousSequence) {
    SourceMark mark = marks.get(chain.partition - 1);
    return mark.keepsGaps() && previousSequence == mark.sequence()
        ? epoch | Sources.FIRST_OF_OPEN
        : epoch;
  }

  /**
   * Sends the first unapplied message again, under its original predecessor, and refuses others.
   */
  private void admitAfterFailure(
      Chain chain,
      UnappliedSequences unapplied,
      long sequence,
      int checksum,
      Message message,
      SendCallback callback,
      long tag) {
    Chain.Fault fault = chain.fault;
    if (sequence == unapplied.getFirst() && (fault == null || chain.isDrained())) {
      chain.fault = null;
      unappliedCount--;
      long previousSequence = unapplied.removeFirst();
      sender.append(
          chain,
          getEpoch(chain, previousSequence),
          previousSequence,
          sequence,
          checksum,
          message,
          callback,
          tag);
      return;
    }
    reservePosition(chain, sequence);
    Failure failure =
        fault != null
            ? fault.describeForLaterMessage()
            : Failure.of(
                ErrorCode.OUT_OF_ORDER,
                "sequence %d was not applied, and must be sent again before sequence %d"
                    .formatted(unapplied.getFirst(), sequence));
    refuse(chain, sequence, failure, callback, tag);
  }

  /** Makes a new message that is not being sent the predecessor of the next one. */
  private void reservePosition(Chain chain, long sequence) {
    if (sequence > chain.lastSequence) {
      addUnapplied(chain, sequence, chain.lastSequence);
      chain.lastSequence = sequence;
    }
  }

  private void addUnapplied(Chain chain, long sequence, long previousSequence) {

    if (fatalFailure != null) {
      return;
    }
    if (chain.unapplied == null) {
      chain.unapplied = new UnappliedSequences();
    }
    chain.unapplied.add(sequence, previousSequence);
    if (++unappliedCount > MAX_UNAPPLIED_COUNT) {
      fatalFailure = TOO_MANY_UNAPPLIED;
    }
  }

  private void refuse(
      Chain chain, long sequence, Failure failure, SendCallback callback, long tag) {
    SendStatus status = chain.mayBeApplied(sequence) ? SendStatus.UNKNOWN : SendStatus.REJECTED;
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
      FilterCheck check, Chain chain, long sequence, int checksum, Message message) {
    check.onSequence(sequence);
    // A group's log may be compacted.
    if ((epoch & Sources.OPEN_ON_DEMAND) == 0) {
      check.awaitFilters(
          marks.get(chain.partition - 1).filters(),
          message.computeKeyHash(sender.getPartitioner(), streamId),
          sequence);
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
