package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;

/** Numbers the messages of an {@code EphemeralSource}. */
public final class EphemeralSourceState extends StreamSource {
  /**
   * An idle source partition is renewed early enough for its next message's retries to find the
   * mark.
   */
  private static final long MAX_IDLE_MILLIS = Sources.EPHEMERAL_RETENTION_MILLIS / 4;

  /**
   * The index of a batch's first message on a source partition. A single send is a batch of one.
   */
  static final long FIRST_OF_BATCH = 0;

  public EphemeralSourceState(Sender sender, StreamRouting routing) {
    super(sender, routing);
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
  SourcePartitionState createSourcePartition(int partition) {
    return new SourcePartitionState(this, partition, createSourceId(), Sources.NO_SEQUENCE);
  }

  @Override
  void admit(
      SourcePartitionState sourcePartition,
      long indexInBatch,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    long sequence = sender.createSequence();
    SourcePartitionState.Fault fault = sourcePartition.fault;
    if (fault != null) {
      if (!sourcePartition.isDrained() || indexInBatch != FIRST_OF_BATCH) {
        sender.complete(callback, tag, SendOutcome.REJECTED, fault.describeForLaterMessage());
        return;
      }
      // A quota refusal keeps the identity, because each new one counts against another quota.
      if (sourcePartition.hasUnknownOutcome() || fault.isAboutIdentity()) {
        sourcePartition.renew(createSourceId());
      } else {
        sourcePartition.rewind();
      }
    }
    if (sender.getSubmitTimeMillis() - sourcePartition.markedAtMillis > MAX_IDLE_MILLIS
        && sourcePartition.isDrained()) {
      sourcePartition.renew(createSourceId());
    }

    sender.append(
        sourcePartition,
        Sources.NO_EPOCH,
        sourcePartition.lastSequence,
        sequence,
        checksum,
        message,
        callback,
        tag);
  }

  @Override
  void refuseOversized(Failure failure, SendListener callback, long tag) {
    sender.complete(callback, tag, SendOutcome.REJECTED, failure);
  }

  private long createSourceId() {
    return Sources.getEphemeralId(sender.createRandomBits());
  }
}
