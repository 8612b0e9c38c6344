package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ClusterFeature;

/** Numbers the messages of an {@code EphemeralSource}. */
public final class EphemeralSourceState extends StreamSource {
  /**
   * An idle source partition is renewed early enough for its next message's retries to find the
   * mark.
   */
  private static final long MAX_IDLE_MILLIS = Sources.EPHEMERAL_RETENTION_MILLIS / 4;

  /** The {@code knownFailureCount} of a message that may follow any failure that has ended. */
  static final long ALL_FAILURES = Long.MAX_VALUE;

  /** The {@code knownFailureCount} of a message that may follow no failure. */
  static final long NO_FAILURE = 0;

  private volatile boolean stopsAtFailure;

  public EphemeralSourceState(Sender sender, StreamRouting routing) {
    super(sender, routing);
  }

  public void stopAtFailure() {
    stopsAtFailure = true;
  }

  /**
   * Returns the argument for {@link #admit} of a send that begins now. That send must not overtake
   * a message whose failure its caller could not know of.
   */
  public long getKnownFailureCount() {
    return stopsAtFailure ? NO_FAILURE : sender.getReportedFailureCount();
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
      long knownFailureCount,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    long sequence = sender.createSequence();
    SourcePartitionState.Fault fault = sourcePartition.fault;
    if (fault != null) {
      if (!sourcePartition.isDrained() || knownFailureCount < sourcePartition.lastFailureOrdinal) {
        sender.complete(callback, tag, SendOutcome.REJECTED, fault.describeForLaterMessage());
        return;
      }
      // A quota refusal keeps the identity, because each new one counts against another quota.
      if (sourcePartition.hasUnknownOutcome() || fault.isAboutIdentity()) {
        renew(sourcePartition);
      } else {
        sourcePartition.rewind();
      }
    }
    if (sender.getSubmitTimeMillis() - sourcePartition.markedAtMillis > MAX_IDLE_MILLIS
        && sourcePartition.isDrained()) {
      renew(sourcePartition);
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

  /** Under a new identity, nothing would keep a delayed message from applying after later ones. */
  private void renew(SourcePartitionState sourcePartition) {
    if (sourcePartition.mayHaveDelayedMessage() && sender.isEnabled(ClusterFeature.SOURCE_FENCES)) {
      sourcePartition.renew(sourcePartition.sourceId, Sources.ANY_SEQUENCE);
    } else {
      sourcePartition.renew(createSourceId(), Sources.NO_SEQUENCE);
    }
  }

  private long createSourceId() {
    return Sources.getEphemeralId(sender.createRandomBits());
  }
}
