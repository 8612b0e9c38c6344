package dev.pawl.engine.guest;

import dev.pawl.protocol.values.Limits;

/** The reasons for which a {@link Router} refuses a {@code send}. */
public final class SendTraps {
  public static final String HOP_LIMIT =
      "send: the message has been forwarded " + Limits.MAX_HOP_COUNT + " times, which is the limit";
  public static final String FULL_CYCLE =
      "send: the stream's outbox is full, and waits for itself through a cycle of forwarding";

  private SendTraps() {}

  public static String describeMissingStream(String streamName) {
    return "send: the tenant has no stream named '" + streamName + "'";
  }
}
