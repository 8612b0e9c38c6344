package dev.pawl.replication.transport;

/**
 * A message with its sender's identity and current term.
 *
 * @param receiverBootId the receiver's boot as the sender knows it, or {@link #UNKNOWN_BOOT}
 */
public record Envelope(
    int senderId, int groupId, long term, long senderBootId, long receiverBootId, Message message) {
  public static final long UNKNOWN_BOOT = 0;
}
