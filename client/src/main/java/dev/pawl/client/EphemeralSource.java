package dev.pawl.client;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import java.util.concurrent.CompletableFuture;

/**
 * Sends messages to one stream, each exactly once and in order per key, for as long as this process
 * lives. It numbers them itself. Thread-safe.
 *
 * <p>When a message fails, so do the later ones that are pending for the same partition. Then the
 * source goes on by itself: sending a rejected message again is always safe. Sending an {@link
 * SendStatus#UNKNOWN} one again may apply it twice; a {@link NamedSource} can repeat those too.
 */
public final class EphemeralSource extends Source {
  /** An idle chain is renewed early enough for its next message's retries to find the mark. */
  private static final long MAX_IDLE_MILLIS = Sources.EPHEMERAL_RETENTION_MILLIS / 4;

  /** The index of a batch's first message on a chain. A single send is a batch of one. */
  static final long FIRST_OF_BATCH = 0;

  EphemeralSource(Sender sender, int streamId) {
    super(sender, streamId);
  }

  /** Like {@link #send(Message)}. */
  public CompletableFuture<SendResult> send(String key, byte[] payload) {
    return send(Message.of(key, payload));
  }

  /**
   * Sends a message, and first waits if this source's share of the buffer is full. The future
   * completes on the producer's thread, and never exceptionally.
   */
  public CompletableFuture<SendResult> send(Message message) {
    SendFuture future = new SendFuture();
    send(message, future, 0);
    return future;
  }

  /** Sends without allocating, and first waits if this source's share of the buffer is full. */
  public void send(Message message, SendCallback callback, long tag) {
    sender.submit(this, 0, 0, message, callback, tag, /* mayBlock= */ true);
  }

  /** Sends without allocating or waiting. Returns false, with no effect, if the share is full. */
  public boolean trySend(Message message, SendCallback callback, long tag) {
    return sender.submit(this, 0, 0, message, callback, tag, /* mayBlock= */ false);
  }

  @Override
  boolean isExclusive() {
    return true;
  }

  @Override
  boolean canChangeEpoch() {
    return true;
  }

  @Override
  Chain createChain(int partition) {
    return new Chain(this, partition, createSourceId(), Sources.NO_SEQUENCE);
  }

  @Override
  void admit(
      Chain chain,
      long indexInBatch,
      int checksum,
      Message message,
      SendCallback callback,
      long tag) {
    long sequence = sender.createSequence();
    Chain.Fault fault = chain.fault;
    if (fault != null) {
      if (!chain.isDrained() || indexInBatch != FIRST_OF_BATCH) {
        sender.complete(callback, tag, SendStatus.REJECTED, fault.describeForLaterMessage());
        return;
      }
      // A quota refusal keeps the identity, because each new one counts against another quota.
      if (chain.hasUnknownOutcome() || fault.isAboutIdentity()) {
        chain.renew(createSourceId());
      } else {
        chain.rewind();
      }
    }
    if (sender.getSubmitTimeMillis() - chain.markedAtMillis > MAX_IDLE_MILLIS
        && chain.isDrained()) {
      chain.renew(createSourceId());
    }

    sender.append(
        chain, Sources.NO_EPOCH, chain.lastSequence, sequence, checksum, message, callback, tag);
  }

  @Override
  void refuseOversized(Failure failure, SendCallback callback, long tag) {
    sender.complete(callback, tag, SendStatus.REJECTED, failure);
  }

  private long createSourceId() {
    return Sources.getEphemeralId(sender.createRandomBits());
  }
}
