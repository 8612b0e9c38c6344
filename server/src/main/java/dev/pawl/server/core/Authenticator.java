package dev.pawl.server.core;

import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.time.Clock;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks tokens against the operator's and the catalog's. Thread-safe. */
final class Authenticator {
  private final Set<String> operatorHashes;
  private final Clock clock;
  private final CatalogCopy catalogCopy;
  private final Executor controlExecutor;

  Authenticator(
      List<String> operatorTokens, Clock clock, CatalogCopy catalogCopy, Executor controlExecutor) {
    if (operatorTokens.contains("")) {
      throw new IllegalArgumentException("the operator token is empty");
    }
    operatorHashes =
        operatorTokens.stream().map(Secrets::computeSha256).collect(Collectors.toSet());
    this.clock = clock;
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

  /**
   * Leaves expiry to the gateway's clock. Were this node's ahead, it would refuse frames that also
   * carry other tenants' messages, for as long as the clocks differ.
   */
  @Nullable Authentication findToken(String tokenId) {
    TokenRow row = catalogCopy.isTrusted() ? catalogCopy.getCatalog().findToken(tokenId) : null;
    return row == null || row.token().isSuspended() ? null : toAuthentication(row);
  }

  boolean isValid(Authentication authentication) {
    return authentication.equals(Authentication.OPERATOR)
        || isActive(findUnexpired(authentication.tokenId()));
  }

  private static boolean isActive(@Nullable TokenRow row) {
    return row != null && !row.token().isSuspended();
  }

  private @Nullable TokenRow findBySecret(String sha256) {
    TokenRow row = findUnexpired(Secrets.getTokenId(sha256));
    return row != null
            && row.secretSha256().equals(Secrets.bindToStream(sha256, row.token().stream()))
        ? row
        : null;
  }

  /** An expired token stays in the catalog, so that a wrong clock cannot end it for good. */
  private @Nullable TokenRow findUnexpired(String tokenId) {
    TokenRow row = catalogCopy.getCatalog().findToken(tokenId);
    Long expiryMillis = row == null ? null : row.token().expiresAtMillis();
    return expiryMillis != null && clock.getEpochMillis() >= expiryMillis ? null : row;
  }

  private void complete(CompletableFuture<Authentication> result, String sha256, boolean isFinal) {
    Authentication authentication = findAuthentication(sha256);
    if (authentication != null
        && !authentication.equals(Authentication.OPERATOR)
        && catalogCopy.isIsolated()) {
      result.completeExceptionally(CatalogCopy.createIsolationError());
    } else if (authentication != null) {
      result.complete(authentication);
    } else if (isFinal) {
      String reason =
          findBySecret(sha256) == null
              ? "the token is unknown, revoked or expired"
              : "the token is suspended since a restore; an operator must resume it with 'pawl token resume'";
      result.completeExceptionally(new PawlException(ErrorCode.UNAUTHENTICATED, reason));
    } else {
      result.completeExceptionally(
          new PawlException(
              ErrorCode.UNAVAILABLE,
              "this node cannot check the token, because it has not caught up with the catalog"));
    }
  }

  /** Only hashes are compared, so the time that it takes reveals nothing of a secret. */
  private @Nullable Authentication findAuthentication(String sha256) {
    if (operatorHashes.contains(sha256)) {
      return Authentication.OPERATOR;
    }
    if (!catalogCopy.isTrusted()) {
      // The copy may be from before the token's revocation.
      return null;
    }
    TokenRow row = findBySecret(sha256);
    return row == null || row.token().isSuspended() ? null : toAuthentication(row);
  }

  private static Authentication toAuthentication(TokenRow row) {
    return new Authentication(
        new Principal(row.tenantId(), row.token().role(), row.token().stream()), row.token().id());
  }
}
