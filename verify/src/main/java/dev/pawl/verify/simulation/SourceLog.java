package dev.pawl.verify.simulation;

import dev.pawl.protocol.Sources;
import java.util.ArrayList;
import java.util.List;

/** A source's messages for one partition, which all of its producers share. */
final class SourceLog {
  final List<Message> messages = new ArrayList<>();

  /** The highest epoch whose open was answered. */
  long openedEpoch;

  long getLastAcknowledgedSequence() {
    return messages.reversed().stream()
        .filter(Message::isAcknowledged)
        .mapToLong(message -> message.sequence)
        .findFirst()
        .orElse(Sources.NO_SEQUENCE);
  }
}
