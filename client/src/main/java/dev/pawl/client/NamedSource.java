package dev.pawl.client;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to one stream under sequences that the caller chooses, such as line numbers or log
 * offsets, so that they apply exactly once across restarts of the caller too. Thread-safe.
 *
 * <p>Sequences must rise, and may have gaps. After a restart, the caller opens the same name and
 * sends the same messages again from any point that is not after its first unacknowledged one.
 * Those at or below their partition's mark end as {@link SendStatus#DUPLICATE} at once. The
 * exception is one that failed in this {@link Producer}, and that the caller skipped after a
 * reopen: it is rejected with {@link ErrorCode#SEQUENCE_EXPIRED}.
 *
 * <p>A message that was overtaken would later pass as a duplicate. So when a message fails, when
 * {@link #trySend} returns false, or when {@link #send} is interrupted, later messages for the same
 * partition fail until it is sent again. To go on, wait for the pending sends to end, and then send
 * all the failed ones again in order, or open the source again. A message past {@link
 * Message#checkLimits} makes the send throw instead, and holds up no other.
 *
 * <p>A partition that was unavailable at the open is opened by its first message. Its messages wait
 * for that for up to the delivery timeout, while those for other partitions go on.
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

  private static final SourceMark UNOPENED =
      new SourceMark(Sources.NO_EPOCH, Sources.NO_SEQUENCE, 0, 0, List.of());

  private final long sourceId;
  private final long epoch;

  /** By partition - 1. A partition that is not open yet has {@link #UNOPENED}. */
  private final List<SourceMark> marks;

  /** Null if every partition was open from the start. */
  private @Nullable SourceOpen open;

  private Map<Integer, DeferredSends> deferredByPartition = Map.of();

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

  static NamedSource of(Sender sender, SourceOpen open, SourceOpen.Opened<SourceMark> opened) {
    List<SourceMark> marks = new ArrayList<>();
    opened
        .replies()
        .forEach(reply -> marks.add(SourceOpen.hasSucceeded(reply) ? reply.join() : UNOPENED));
    NamedSource source =
        new NamedSource(sender, open.streamId(), open.sourceId(), opened.epoch(), marks);
    if (marks.contains(UNOPENED)) {
      source.open = open;
      source.deferredByPartition = new HashMap<>();
    }
    return source;
  }

  /**
   * Returns the last applied message of each partition when it was opened, from partition 1 on. It
   * first opens any partition that was unavailable, and throws if one stays so for the delivery
   * timeout.
   */
  public List<SourceMark> getMarks() {
    if (open == null) {
      return Collections.unmodifiableList(marks);
    }
    List<CompletableFuture<SourceMark>> replies = new ArrayList<>();
    for (int partition = 1; partition <= marks.size(); partition++) {
      SourceMark mark = findMark(partition);
      replies.add(
          mark == null ? openPartition(partition) : CompletableFuture.completedFuture(mark));
    }
    List<SourceMark> opened = PawlClient.await(PawlClient.collectResults(replies));
    synchronized (sender) {
      for (int partition = 1; partition <= marks.size(); partition++) {
        setFirstMark(partition, opened.get(partition - 1));
      }
      return List.copyOf(marks);
    }
  }

  /** Returns one element of {@link #getMarks} without waiting, or null if it is not known yet. */
  public @Nullable SourceMark findMark(int partition) {
    synchronized (sender) {
      return isOpen(partition) ? marks.get(partition - 1) : null;
    }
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
    if (fatalFailure == null && isDeferring(chain)) {
      defer(chain).add(sequence, checksum, message, callback, tag);
      return;
    }
    SourceMark mark = marks.get(chain.partition - 1);
    compareWithMark(chain.partition - 1, mark, sequence, checksum);
    if (fatalFailure != null) {
      refuse(chain, sequence, fatalFailure, callback, tag);
    } else if (sequence < mark.sequence()
        && sender.getSkippedSequences().isSkipped(chain, sequence)) {
      String reason =
          "sequence %d failed and was then skipped, so it cannot apply after sequence %d"
              .formatted(sequence, mark.sequence());
      sender.complete(
          callback, tag, SendStatus.REJECTED, Failure.of(ErrorCode.SEQUENCE_EXPIRED, reason));
    } else if (sequence <= mark.sequence()) {
      sender.complete(callback, tag, SendStatus.DUPLICATE, null);
    } else if (chain.unapplied != null && chain.unapplied.hasAnyThrough(sequence)) {
      admitAfterFailure(chain, chain.unapplied, sequence, checksum, message, callback, tag);
    } else if (sequence > chain.lastSequence) {
      chain.unapplied = null;
      sender.getSkippedSequences().onSend(chain, chain.lastSequence, sequence);
      sender.append(chain, epoch, chain.lastSequence, sequence, checksum, message, callback, tag);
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
    if (fatalFailure == null && isDeferring(chain)) {
      defer(chain).addUnsent(sequence);
    } else {
      reservePosition(chain, sequence);
    }
  }

  @Override
  void onFailure(DetachedMessage message) {
    addUnapplied(message.chain(), message.sequence(), message.previousSequence());
  }

  private boolean isOpen(int partition) {
    return marks.get(partition - 1).epoch() != UNOPENED.epoch();
  }

  private boolean isDeferring(Chain chain) {
    return open != null
        && (!isOpen(chain.partition) || deferredByPartition.containsKey(chain.partition));
  }

  private CompletableFuture<SourceMark> openPartition(int partition) {
    return requireNonNull(open).openPartition(partition, epoch, sender.getDeliveryTimeout());
  }

  /**
   * Returns the sends that wait for the chain's partition, and makes sure that it is being opened.
   */
  private DeferredSends defer(Chain chain) {
    DeferredSends deferred =
        deferredByPartition.computeIfAbsent(
            chain.partition, partition -> new DeferredSends(this, chain));
    if (!deferred.isOpening) {
      deferred.isOpening = true;
      sender.awaitCall(
          openPartition(chain.partition),
          (mark, error) -> onOpenEnded(chain.partition, deferred, mark, error));
    }
    return deferred;
  }

  private void onOpenEnded(
      int partition, DeferredSends deferred, @Nullable SourceMark mark, @Nullable Throwable error) {
    deferred.isOpening = false;
    if (mark != null) {
      setFirstMark(partition, mark);
      deferredByPartition.remove(partition);
      deferred.admitAll();
      return;
    }
    deferred.rejectAll(Retries.describeUnsent((PawlException) requireNonNull(error)));
    if (deferred.getSize() > MAX_UNAPPLIED_COUNT) {
      fatalFailure = TOO_MANY_UNAPPLIED;
    }
  }

  /** A later reply may already include this producer's own messages. */
  private void setFirstMark(int partition, SourceMark mark) {
    if (!isOpen(partition)) {
      marks.set(partition - 1, mark);
      addFilters(mark);
      getChain(partition).lastSequence = mark.sequence();
    }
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
      sender.getSkippedSequences().onSend(chain, previousSequence, sequence);
      sender.append(chain, epoch, previousSequence, sequence, checksum, message, callback, tag);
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
  void reservePosition(Chain chain, long sequence) {
    if (sequence > chain.lastSequence) {
      addUnapplied(chain, sequence, chain.lastSequence);
      chain.lastSequence = sequence;
    }
  }

  private void addUnapplied(Chain chain, long sequence, long previousSequence) {
    sender.getSkippedSequences().onFailure(chain, sequence);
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
    // A group's log may be compacted, and deferred messages arrive here out of order.
    if (open == null && (epoch & Sources.OPEN_ON_DEMAND) == 0) {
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
