package dev.pawl.replication;

/**
 * A message with its sender's identity and current term.
 *
 * @param receiverBootId the receiver's boot as the sender knows it, or {@link #UNKNOWN_BOOT}
 */
record Envelope(
    int senderId, int groupId, long term, long senderBootId, long receiverBootId, Message message) {
  static final long UNKNOWN_BOOT = 0;
}
