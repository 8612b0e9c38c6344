package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.client.internal.transport.DelegatedToken;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides how each message of a producer ends, and accounts for the buffer space of those that have
 * not. The producer's lock guards it.
 */
final class PendingSends {
  /** The buffer space that one tenant's unanswered messages take. */
  private static final class Share {
    long pendingBytes;
  }

  /** Longer than a throttled message waits in its partition. */
  private static final long MAX_ANSWER_MILLIS = 6_000;

  /** The approximate size of a pending message's bookkeeping. */
  private static final int MESSAGE_OVERHEAD_BYTES = 40;

  private static final int MAX_QUEUED_COMPLETIONS = 1 << 16;

  private final SenderOptions options;
  private final Set<SourcePartitionState> backloggedSourcePartitions = new LinkedHashSet<>();

  /** Has only the owners with pending messages. */
  private final Map<Integer, Share> sharesByOwnerId = new HashMap<>();

  private Completions completions = new Completions();
  private long pendingBytes;
  private long failureCount;

  /** Only a gateway's producer pays for {@link #collectTokenIds}. Set without the lock. */
  private volatile boolean hasDelegations;

  PendingSends(SenderOptions options) {
    this.options = options;
  }

  /**
   * A tenant may hold no more than is still free. So a stalled tenant takes at most half of the
   * buffer, the next one half of the rest, and some is always left for the others.
   */
  boolean hasCapacity(SourcePartitionState sourcePartition, SendListener callback) {
    Share share = sharesByOwnerId.get(getOwnerId(sourcePartition, callback));
    return (share == null ? 0 : share.pendingBytes) < options.bufferBytes() - pendingBytes
        && completions.getSize() < MAX_QUEUED_COMPLETIONS;
  }

  boolean isEmpty() {
    return pendingBytes == 0 && !hasCompletions();
  }

  boolean hasCompletions() {
    return completions.getSize() > 0;
  }

  Completions swapCompletions(Completions replacement) {
    Completions collected = completions;
    completions = replacement;
    return collected;
  }

  void reserve(SourcePartitionState sourcePartition, SendListener callback, int length) {
    addPendingBytes(getOwnerId(sourcePartition, callback), length + MESSAGE_OVERHEAD_BYTES);
  }

  void complete(SendListener callback, long tag, SendOutcome status, @Nullable Failure failure) {
    if (failure != null) {
      failureCount++;
    }
    completions.add(
        callback instanceof SequencedSend send ? send.end(failure) : callback,
        tag,
        status,
        status == SendOutcome.UNKNOWN ? describeUnknownOutcome(requireNonNull(failure)) : failure);
  }

  void acknowledge(Batch batch, int index, boolean isDuplicate, long nowMillis) {
    SourcePartitionState sourcePartition = batch.remove(index);
    // The message may be a duplicate only of this producer's own attempt, whose answer was lost.
    boolean isEarlierSend =
        isDuplicate
            && !(batch.hasFlag(index, Batch.MAY_BE_APPLIED)
                && sourcePartition.source.isExclusive());
    SendOutcome status = isEarlierSend ? SendOutcome.DUPLICATE : SendOutcome.APPLIED;
    sourcePartition.markedAtMillis = nowMillis;
    release(sourcePartition, batch.getCallback(index), batch.getLength(index));
    complete(batch.getCallback(index), batch.getTag(index), status, null);
  }

  void enableDelegations() {
    if (!hasDelegations) {
      hasDelegations = true;
    }
  }

  /** Returns the tokens for which a batch is sent, after failing the messages of revoked ones. */
  Set<String> collectTokenIds(Batch batch) {
    if (!hasDelegations) {
      return Set.of();
    }
    Set<String> tokenIds = new HashSet<>();
    for (int index = 0; index < batch.getSize(); index++) {
      DelegatedToken delegation = findDelegation(batch.getCallback(index));
      if (delegation == null
          || !batch.isPending(index)
          || tokenIds.contains(delegation.getTokenId())) {
        continue;
      }
      if (delegation.isRevoked()) {
        fail(batch.detach(index), Retries.REVOKED);
      } else {
        tokenIds.add(delegation.getTokenId());
      }
    }
    return tokenIds;
  }

  private static @Nullable DelegatedToken findDelegation(SendListener callback) {
    SendListener unwrapped = callback instanceof SequencedSend send ? send.callback : callback;
    return unwrapped instanceof BatchCallback batch ? batch.getDelegation() : null;
  }

  /** Handles the refusal of one message: it waits in its source partition's backlog, or fails. */
  void refuse(Batch batch, int index, Failure failure, long nowMillis) {
    if (Retries.isIndefinite(failure.code())) {
      batch.setFlag(index, Batch.MAY_BE_APPLIED);
    }
    boolean isRetriable =
        switch (failure.code()) {
          case OUT_OF_ORDER -> !batch.hasFlag(index, Batch.FIRST_OF_SOURCE_PARTITION);
          case SOURCE_EXPIRED -> batch.tryClearEpoch(index);
          case QUOTA_EXCEEDED -> options.retriesQuotaRefusals();
          default -> Retries.isRetriable(failure.code());
        };
    DetachedMessage message = batch.detach(index);
    SourcePartitionState sourcePartition = message.sourcePartition();
    if (!isRetriable || findEarlierFailure(message) != null) {
      fail(
          message,
          message.callback() instanceof SequencedSend
              ? SequencedSend.explainRefusal(failure)
              : failure);
      return;
    }
    if (sourcePartition.backlog == null) {
      sourcePartition.backlog = new Backlog();
      backloggedSourcePartitions.add(sourcePartition);
    }
    sourcePartition.backlog.messages.add(message);
    sourcePartition.backlog.onRefusal(failure, nowMillis);
  }

  /** Ends a message for good, and with it the later ones in its source partition's backlog. */
  void fail(DetachedMessage message, Failure failure) {
    SourcePartitionState sourcePartition = message.sourcePartition();
    Failure earlierFailure = findEarlierFailure(message);
    // A sequenced message fails the later ones of its key alone, when the partition refuses them.
    if (earlierFailure != null || message.callback() instanceof SequencedSend) {
      endUnacknowledged(message, earlierFailure != null ? earlierFailure : failure);
      return;
    }
    sourcePartition.fault =
        new SourcePartitionState.Fault(message.sequence(), message.previousSequence(), failure);
    endUnacknowledged(message, failure);
    if (sourcePartition.backlog != null) {
      List<DetachedMessage> earlier = new ArrayList<>();
      for (DetachedMessage other; (other = sourcePartition.backlog.messages.poll()) != null; ) {
        if (other.sequence() < message.sequence()) {
          earlier.add(other);
        } else {
          fail(other, failure);
        }
      }
      sourcePartition.backlog.messages.addAll(earlier);
    }
  }

  /** An attempt that is in flight at the deadline would turn a quota's refusal into an unknown. */
  private boolean isLastAttemptPast(Backlog backlog, long nowMillis) {
    Failure failure = backlog.getLastFailure();
    long marginMillis = Math.min(MAX_ANSWER_MILLIS, options.deliveryTimeout().toMillis() / 3);
    return !backlog.isEmpty()
        && failure != null
        && failure.code() == ErrorCode.QUOTA_EXCEEDED
        && backlog.messages.element().deadlineMillis() - nowMillis < marginMillis;
  }

  private static @Nullable Failure findEarlierFailure(DetachedMessage message) {
    if (message.callback() instanceof SequencedSend send) {
      return send.findEarlierFailure();
    }
    SourcePartitionState.Fault fault = message.sourcePartition().fault;
    return fault != null && message.sequence() > fault.sequence()
        ? fault.describeForLaterMessage()
        : null;
  }

  /** Fails the backlogged messages whose deadline is at or before {@code nowMillis}. */
  void expireBacklogs(long nowMillis, Function<@Nullable Failure, Failure> describeExpiry) {
    for (SourcePartitionState sourcePartition : backloggedSourcePartitions) {
      Backlog backlog = requireNonNull(sourcePartition.backlog);
      while (!backlog.isEmpty() && backlog.messages.element().deadlineMillis() <= nowMillis) {
        fail(backlog.messages.remove(), describeExpiry.apply(backlog.getLastFailure()));
      }
    }
  }

  /**
   * Returns the next window of each backlog that is due, and has nothing in flight, to the batches.
   *
   * @return when the next backlog is due, or {@link Long#MAX_VALUE}
   */
  long resendBacklogs(long nowMillis, IntFunction<PartitionQueue> queuesByPartition) {
    long nextDueMillis = Long.MAX_VALUE;
    for (Iterator<SourcePartitionState> iterator = backloggedSourcePartitions.iterator();
        iterator.hasNext(); ) {
      SourcePartitionState sourcePartition = iterator.next();
      Backlog backlog = requireNonNull(sourcePartition.backlog);
      if (sourcePartition.batchedCount > 0 || isLastAttemptPast(backlog, nowMillis)) {
        continue;
      } else if (!backlog.isEmpty() && backlog.getResendAtMillis() > nowMillis) {
        nextDueMillis = Math.min(nextDueMillis, backlog.getResendAtMillis());
        continue;
      }
      PartitionQueue queue = queuesByPartition.apply(sourcePartition.partition);
      for (int remaining = backlog.openWindow(); remaining > 0; remaining--) {
        queue.append(backlog.messages.remove());
      }
      // A backlog that was refused stays for one more window, so that its delay keeps growing.
      if (backlog.isEmpty() && (sourcePartition.batchedCount == 0 || !backlog.isBackingOff())) {
        sourcePartition.backlog = null;
        iterator.remove();
      }
    }
    return nextDueMillis;
  }

  private void endUnacknowledged(DetachedMessage message, Failure failure) {
    if (message.mayBeApplied() && !(message.callback() instanceof SequencedSend)) {
      message.sourcePartition().recordUnknownOutcome(message.sequence());
    }
    message.sourcePartition().source.onFailure(message);
    release(message.sourcePartition(), message.callback(), message.encoded().length);
    SendOutcome status = message.mayBeApplied() ? SendOutcome.UNKNOWN : SendOutcome.REJECTED;
    complete(message.callback(), message.tag(), status, failure);
    message.sourcePartition().lastFailureOrdinal = failureCount;
  }

  /** The cause's own code would say that the message had no effect. */
  private static Failure describeUnknownOutcome(Failure cause) {
    return Failure.of(
        ErrorCode.OUTCOME_UNKNOWN,
        "an attempt got no answer, so the message may be applied; %s: %s"
            .formatted(cause.code(), cause.message()));
  }

  void release(SourcePartitionState sourcePartition, SendListener callback, int length) {
    addPendingBytes(getOwnerId(sourcePartition, callback), -length - MESSAGE_OVERHEAD_BYTES);
  }

  private static Integer getOwnerId(SourcePartitionState sourcePartition, SendListener callback) {
    return callback instanceof SequencedSend send ? send.ownerId : sourcePartition.source.ownerId;
  }

  private void addPendingBytes(Integer ownerId, int byteCount) {
    Share share = sharesByOwnerId.computeIfAbsent(ownerId, id -> new Share());
    share.pendingBytes += byteCount;
    if (share.pendingBytes == 0) {
      sharesByOwnerId.remove(ownerId);
    }
    pendingBytes += byteCount;
  }
}
