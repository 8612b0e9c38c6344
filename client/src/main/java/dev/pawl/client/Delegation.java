package dev.pawl.client;

import dev.pawl.client.internal.transport.DelegatedToken;

/**
 * A token for which a gateway makes requests over its own connections, which have the operator's
 * rights. The node that serves a request checks the token again, so a gateway that has missed a
 * revocation gets nothing done with it.
 */
public interface Delegation extends DelegatedToken {
  @Override
  String getTokenId();

  /** Returns whether the gateway knows of a revocation. It must not block. */
  @Override
  boolean isRevoked();
}
