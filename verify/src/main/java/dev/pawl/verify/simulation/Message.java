package dev.pawl.verify.simulation;

import dev.pawl.protocol.Frames;
import dev.pawl.protocol.MessageCursor;
import dev.pawl.protocol.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A source's message, and what its producers have learned about it. */
final class Message {
  final int streamId;
  final long sourceId;
  final int partition;
  final long previousSequence;
  final long sequence;
  final String key;
  final GuestInput input;

  /** The attempts that were not rejected. */
  int possibleAttemptCount;

  boolean isReportedAsApplied;
  long createdAtNanos;
  long acknowledgedAtNanos = Environment.NEVER;

  /** The modules for which an administrator has tried to resubmit its dead letter. */
  final Set<String> resubmittedModules = new HashSet<>();

  /** The modules for which an administrator or a quota may have discarded its dead letter. */
  final Set<String> discardedModules = new HashSet<>();

  Message(
      int streamId,
      long sourceId,
      int partition,
      long previousSequence,
      long sequence,
      String key,
      GuestInput input) {
    this.streamId = streamId;
    this.sourceId = sourceId;
    this.partition = partition;
    this.previousSequence = previousSequence;
    this.sequence = sequence;
    this.key = key;
    this.input = input;
  }

  /** Returns a SEND frame with messages of one partition. */
  static byte[] encodeSend(long requestId, long epoch, List<Message> messages) {
    WireWriter writer =
        Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, messages.getFirst().partition);
    for (Message message : messages) {
      MessageCursor.writeHeader(
              writer,
              message.streamId,
              message.sourceId,
              epoch,
              message.previousSequence,
              message.sequence,
              message.getChecksum())
          .writeString(message.key)
          .writeSized(message.input.encode());
    }
    return writer.toByteArray();
  }

  int getChecksum() {
    return Long.hashCode(input.messageId());
  }

  boolean isAcknowledged() {
    return acknowledgedAtNanos != Environment.NEVER;
  }

  @Override
  public String toString() {
    return "message %d (%s, key %d/%s, partition %d, source %x, sequence %d, acknowledged %s)"
        .formatted(
            input.messageId(),
            input.action(),
            streamId,
            key,
            partition,
            sourceId,
            sequence,
            Environment.formatTime(acknowledgedAtNanos));
  }
}
