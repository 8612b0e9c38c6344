package dev.pawl.verify.simulation.model;

import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Environment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A source's message, and what its producers have learned about it. */
public final class Message {
  public final int streamId;
  public final long sourceId;
  public final int partition;
  final long previousSequence;
  public final long sequence;
  public final String key;
  public final GuestInput input;

  /** The attempts that were not rejected. */
  public int possibleAttemptCount;

  public boolean isReportedAsApplied;
  public long createdAtNanos;
  public long acknowledgedAtNanos = Environment.NEVER;

  /** The modules for which an administrator has tried to resubmit its dead letter. */
  public final Set<String> resubmittedModules = new HashSet<>();

  /** The modules for which an administrator or a quota may have discarded its dead letter. */
  public final Set<String> discardedModules = new HashSet<>();

  public Message(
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
  public static byte[] encodeSend(long requestId, long epoch, List<Message> messages) {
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

  public int getChecksum() {
    return Long.hashCode(input.messageId());
  }

  public boolean isAcknowledged() {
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
