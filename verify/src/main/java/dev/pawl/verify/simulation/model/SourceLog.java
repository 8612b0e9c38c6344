package dev.pawl.verify.simulation.model;

import dev.pawl.protocol.Sources;
import java.util.ArrayList;
import java.util.List;

/** A source's messages for one partition, which all of its producers share. */
public final class SourceLog {
  public final List<Message> messages = new ArrayList<>();

  /** The highest epoch whose open was answered. */
  public long openedEpoch;

  public long getLastAcknowledgedSequence() {
    return messages.reversed().stream()
        .filter(Message::isAcknowledged)
        .mapToLong(message -> message.sequence)
        .findFirst()
        .orElse(Sources.NO_SEQUENCE);
  }
}
