package dev.pawl.client.internal.transport;

/** What the transport reads of a {@code Delegation}. */
public interface DelegatedToken {
  String getTokenId();

  boolean isRevoked();
}
