package dev.pawl.server.core;

import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.TokenSecrets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Checks tokens against the operator's and the catalog's. Thread-safe. */
final class Authenticator {
  private final String operatorSha256;
  private final CatalogCopy catalogCopy;
  private final Executor controlExecutor;

  Authenticator(String operatorToken, CatalogCopy catalogCopy, Executor controlExecutor) {
    if (operatorToken.isEmpty()) {
      throw new IllegalArgumentException("the operator token is empty");
    }
    this.operatorSha256 = Secrets.computeSha256(operatorToken);
    this.catalogCopy = catalogCopy;
    this.controlExecutor = controlExecutor;
  }

  CompletableFuture<Authentication> authenticate(String token) {
    String sha256 = Secrets.computeSha256(token);
    CompletableFuture<Authentication> result = new CompletableFuture<>();
    if (!TokenSecrets.isWellFormed(token) || findAuthentication(sha256) != null) {
      complete(result, sha256, true);
    } else {
      controlExecutor.execute(
          () ->
              catalogCopy.sync(
                  isCaughtUp -> complete(result, sha256, isCaughtUp && catalogCopy.isTrusted())));
    }
    return result;
  }

  @Nullable Authentication findToken(String tokenId) {
    TokenRow row = catalogCopy.isTrusted() ? catalogCopy.getCatalog().findToken(tokenId) : null;
    return row == null ? null : toAuthentication(row);
  }

  boolean isValid(Authentication authentication) {
    return authentication.equals(Authentication.OPERATOR)
        || catalogCopy.getCatalog().findToken(authentication.tokenId()) != null;
  }

  private void complete(CompletableFuture<Authentication> result, String sha256, boolean isFinal) {
    Authentication authentication = findAuthentication(sha256);
    if (authentication != null) {
      result.complete(authentication);
    } else if (isFinal) {
      result.completeExceptionally(
          new PawlException(ErrorCode.UNAUTHENTICATED, "the token is unknown or revoked"));
    } else {
      result.completeExceptionally(
          new PawlException(
              ErrorCode.UNAVAILABLE,
              "this node cannot check the token, because it has not caught up with the catalog"));
    }
  }

  /** Only hashes are compared, so the time that it takes reveals nothing of a secret. */
  private @Nullable Authentication findAuthentication(String sha256) {
    if (sha256.equals(operatorSha256)) {
      return Authentication.OPERATOR;
    }
    if (!catalogCopy.isTrusted()) {
      // The copy may be from before the token's revocation.
      return null;
    }
    TokenRow row = catalogCopy.getCatalog().findToken(Secrets.getTokenId(sha256));
    return row == null || !row.secretSha256().equals(sha256) ? null : toAuthentication(row);
  }

  private static Authentication toAuthentication(TokenRow row) {
    return new Authentication(new Principal(row.tenantId(), row.token().role()), row.token().id());
  }
}
