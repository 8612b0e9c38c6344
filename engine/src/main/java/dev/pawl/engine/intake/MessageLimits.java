package dev.pawl.engine.intake;

import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.values.Limits;
import org.jspecify.annotations.Nullable;

/** The checks of a message that do not depend on any state. */
final class MessageLimits {
  private MessageLimits() {}

  /** Returns the limit that a message breaks, or null. */
  static @Nullable Failure check(MessageCursor message, Slice key) {
    if (key.getLength() > Limits.MAX_KEY_BYTES) {
      return describeSize("key", key.getLength(), Limits.MAX_KEY_BYTES);
    }
    if (message.getPayloadLength() > Limits.MAX_PAYLOAD_BYTES) {
      return describeSize("payload", message.getPayloadLength(), Limits.MAX_PAYLOAD_BYTES);
    }
    if (message.getSequence() < 0) {
      return Failure.of(
          ErrorCode.INVALID_ARGUMENT, "sequence " + message.getSequence() + " is negative");
    }
    if (message.getSequenceEpoch() < 0) {
      return Failure.of(
          ErrorCode.INVALID_ARGUMENT,
          "sequence_epoch " + message.getSequenceEpoch() + " is negative");
    }
    return key.isUtf8()
        ? null
        : Failure.of(ErrorCode.INVALID_ARGUMENT, "the key is not valid UTF-8");
  }

  private static Failure describeSize(String part, int sizeBytes, int limitBytes) {
    return Failure.of(
        ErrorCode.TOO_LARGE,
        "the " + part + " has " + sizeBytes + " bytes, and the limit is " + limitBytes);
  }
}
