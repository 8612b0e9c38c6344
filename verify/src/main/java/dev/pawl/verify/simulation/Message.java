package dev.pawl.verify.simulation;

import java.util.HashSet;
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
