package dev.pawl.client.internal.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.internal.transport.RandomIds;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.wire.Sha256;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Issues tokens. */
public record TokenAdmin(CatalogCaller catalog) {
  public IssuedToken createToken(
      @Nullable String tenant,
      Principal.Role role,
      @Nullable Duration lifetime,
      @Nullable String name,
      @Nullable String stream) {
    Long lifetimeMillis = lifetime == null ? null : TimeUnit.MILLISECONDS.convert(lifetime);
    String secret = TokenSecrets.generateSecret(RandomIds::createLong);
    Token token = catalog.call(new CreateToken(tenant, role, secret, lifetimeMillis, name, stream));
    if (catalog.hasSharedChangeId()
        && !Sha256.computeHex(secret.getBytes(UTF_8)).startsWith(token.id())) {
      throw new PawlException(
          ErrorCode.CHANGE_EXPIRED,
          "an earlier request with this change id created token %s, whose secret cannot be shown again; revoke it, and use another id"
              .formatted(token.id()));
    }
    if (!Objects.equals(token.name(), name) || !Objects.equals(token.stream(), stream)) {
      // A node of an earlier release has ignored them.
      catalog.call(new RevokeToken(token.id()));
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a token's name or stream needs cluster version 5; upgrade every node, and run 'pawl cluster upgrade'");
    }
    return new IssuedToken(token, secret);
  }
}
