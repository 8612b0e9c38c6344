package dev.pawl.client;

import dev.pawl.client.SendResult.SendFuture;
import dev.pawl.client.internal.producer.NamedSourceState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.SequenceGap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends messages to one stream under sequences that the caller chooses, such as line numbers or log
 * offsets, so that they apply exactly once across restarts of the caller too. Thread-safe.
 *
 * <p>Sequences must rise, and may have gaps. After a restart, the caller opens the same name and
 * sends the same messages again from any point that is not after its first unacknowledged one.
 * Those at or below their partition's mark end as {@link SendStatus#DUPLICATE} at once. The
 * exception is one that lies between the sequences that two opens applied in its partition: it was
 * skipped, and is rejected with {@link ErrorCode#SEQUENCE_EXPIRED}. See {@link SequenceGap}. So is
 * one below a gap that the partition has forgotten, although it may be applied.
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
public final class NamedSource {
  final NamedSourceState state;

  NamedSource(NamedSourceState state) {
    this.state = state;
  }

  /**
   * Returns the last applied message of each slice when it was opened, in the order of the slices.
   */
  public List<SourceMark> getMarks() {
    return state.marks;
  }

  /** Returns the one of {@link #getMarks} whose slice has a key with this hash. */
  public SourceMark getMark(long keyHash) {
    return state.getMark(state.routing.slices().getPartition(keyHash));
  }

  /**
   * Keeps this open from recording gaps, which take memory in each partition. It suits a caller
   * that sends nothing at or below {@link #getMarks}, and so has no use for them.
   */
  public void disableGapRecords() {
    state.disableGapRecords();
  }

  public StreamRouting getRouting() {
    return state.routing;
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
    state.sender.submit(state, sequence, checksum, message, callback, tag, /* mayBlock= */ true);
  }

  /**
   * Sends without allocating or waiting. Returns false if the share is full; that message must then
   * be sent before any later one.
   */
  public boolean trySend(
      long sequence, int checksum, Message message, SendCallback callback, long tag) {
    return state.sender.submit(
        state, sequence, checksum, message, callback, tag, /* mayBlock= */ false);
  }
}
