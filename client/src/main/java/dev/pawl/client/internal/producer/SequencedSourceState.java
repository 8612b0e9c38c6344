package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Orders by key the messages of a {@code SequencedSource}. */
public final class SequencedSourceState extends Source {
  /** Bounds the memory for failed keys at about 10 MB. */
  static final int MAX_FAILED_KEY_COUNT = 100_000;

  private static final Failure TOO_MANY_FAILED_KEYS =
      Failure.of(
          ErrorCode.OUT_OF_ORDER,
          "messages of more than "
              + MAX_FAILED_KEY_COUNT
              + " keys of this source have failed; create another source");

  /** The keys that have pending or failed messages. Two keys with one hash would share an order. */
  private final Map<Long, SequencedSend.Key> keysByHash = new HashMap<>();

  private int failedKeyCount;

  /** By partition, and filled on demand. */
  private @Nullable SourcePartitionState[] sourcePartitions = new SourcePartitionState[0];

  public SequencedSourceState(Sender sender) {
    super(sender, PartitionRequest.ALL_STREAMS);
  }

  public boolean submit(
      int streamId,
      long sequenceEpoch,
      long sequence,
      OutgoingMessage message,
      SendListener callback,
      long tag,
      boolean mayBlock) {
    SequencedSend send = createSend(streamId, sequenceEpoch, sequence, message, callback);
    return sender.submit(this, send.partition, sequence, 0, message, send, tag, mayBlock);
  }

  public SequencedSend createSend(
      int streamId,
      long sequenceEpoch,
      long sequence,
      OutgoingMessage message,
      SendListener callback) {
    if (sequence < 0 || sequenceEpoch < 0) {
      throw new IllegalArgumentException(
          "sequence " + sequence + " and sequenceEpoch " + sequenceEpoch + " must not be negative");
    }
    StreamRouting routing = sender.getRouting(streamId);
    long keyHash = message.computeKeyHash(routing);
    return new SequencedSend(
        this, streamId, keyHash, routing.slices().getPartition(keyHash), sequenceEpoch, callback);
  }

  @Override
  public SourcePartitionState getSourcePartition(int partition) {
    if (partition >= sourcePartitions.length) {
      sourcePartitions = Arrays.copyOf(sourcePartitions, 2 * partition);
    }
    SourcePartitionState sourcePartition = sourcePartitions[partition];
    if (sourcePartition == null) {
      sourcePartition =
          new SourcePartitionState(this, partition, Sources.SEQUENCED_ID, Sources.NO_SEQUENCE);
      sourcePartitions[partition] = sourcePartition;
    }
    return sourcePartition;
  }

  @Override
  void admit(
      SourcePartitionState sourcePartition,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    SequencedSend send = (SequencedSend) callback;
    if (failedKeyCount > MAX_FAILED_KEY_COUNT) {
      sender.complete(send, tag, SendOutcome.REJECTED, TOO_MANY_FAILED_KEYS);
      return;
    }
    SequencedSend.Key key =
        keysByHash.computeIfAbsent(
            send.keyHash, hash -> new SequencedSend.Key((int) sender.createRandomBits()));
    if (key.failure != null) {
      sender.complete(send, tag, SendOutcome.REJECTED, key.describeForLaterMessage());
      return;
    }
    send.key = key;
    send.ordinal = sender.createSequence();
    send.position = key.nextPosition++;
    send.previousSequenceEpoch = key.sequenceEpoch;
    key.pendingCount++;
    sender.append(
        sourcePartition,
        send.streamId,
        key.highestSequence,
        key.lastSequence,
        sequence,
        send.createOrderTag(),
        message,
        send,
        tag);
    key.lastSequence = sequence;
    key.highestSequence =
        send.sequenceEpoch == key.sequenceEpoch
            ? Math.max(key.highestSequence, sequence)
            : sequence;
    key.sequenceEpoch = send.sequenceEpoch;
  }

  @Override
  void refuseOversized(Failure failure, SendListener callback, long tag) {
    sender.complete(callback, tag, SendOutcome.REJECTED, failure);
  }

  /** Learns that a message of {@code key} that was appended to a source partition has ended. */
  void onEnded(SequencedSend send, SequencedSend.Key key, @Nullable Failure failure) {
    if (failure == null
        || failure.code() == ErrorCode.SEQUENCE_EXPIRED
        || failure.code() == ErrorCode.SOURCE_MISMATCH) {
      key.answeredPosition = Math.max(key.answeredPosition, send.position);
    } else if (send.ordinal < key.failedOrdinal) {
      failedKeyCount += key.failure == null ? 1 : 0;
      key.failure = failure;
      key.failedOrdinal = send.ordinal;
    }
    if (--key.pendingCount == 0 && key.failure == null) {
      keysByHash.remove(send.keyHash);
    }
  }
}
