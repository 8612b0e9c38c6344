package dev.pawl.server.core;

import dev.pawl.protocol.Principal;

/** An accepted token. {@link Node#isValid} tells whether it has been revoked since. */
public record Authentication(Principal principal, String tokenId) {}
