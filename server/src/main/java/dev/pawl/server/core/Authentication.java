package dev.pawl.server.core;

import dev.pawl.protocol.Principal;

/** An accepted token. {@link Node#isValid} tells whether it has been revoked since. */
public record Authentication(Principal principal, String tokenId) {
  /** That of {@code operator-token}, which is in the configuration and cannot be revoked. */
  public static final Authentication OPERATOR = new Authentication(Principal.OPERATOR, "operator");
}
