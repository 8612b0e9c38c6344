package dev.pawl.backup;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.values.ClusterFeature;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which tokens a restore creates, and which of those it suspends. */
final class TokenRestore {
  private final RestoreLedger ledger;
  private final RestoreOptions options;
  private final int clusterVersion;
  private final List<SavedToken> tokens;

  TokenRestore(
      List<SavedToken> savedTokens,
      CatalogBackup current,
      RestoreLedger ledger,
      RestoreOptions options) {
    this.ledger = ledger;
    this.options = options;
    clusterVersion = current.clusterVersion();
    Set<String> existingIds =
        current.tokens().stream().map(saved -> saved.token().id()).collect(Collectors.toSet());
    tokens =
        savedTokens.stream()
            .filter(it -> !existingIds.contains(it.token().id()) && !ledger.isRevoked(it.token()))
            .map(it -> new SavedToken(decideSuspension(it.token()), it.secretSha256()))
            .toList();
  }

  private Token decideSuspension(Token token) {
    return token.withSuspension(
        !options.resumesTokens() && (token.isSuspended() || ledger.mayBeRevoked(token)));
  }

  List<SavedToken> listTokens(boolean isClusterWide) {
    return tokens.stream().filter(it -> (it.token().tenant() == null) == isClusterWide).toList();
  }

  boolean hasTokenInDoubt() {
    return tokens.stream().map(SavedToken::token).anyMatch(ledger::mayBeRevoked);
  }

  List<Token> listSuspendedTokens() {
    return tokens.stream().map(SavedToken::token).filter(Token::isSuspended).toList();
  }

  /**
   * Refuses a suspension that the cluster would ignore, or that would make timers report a silence.
   *
   * @param timerTenants the restored tenants that have timers
   */
  void requireSafeSuspension(Set<String> timerTenants) {
    List<Token> suspended = listSuspendedTokens();
    String cause =
        "tokens may have been revoked after %s, where the ledger ends"
            .formatted(Instant.ofEpochMilli(ledger.getEndMillis()));
    int requiredVersion = ClusterFeature.RESTORE_LEDGER.getVersion();
    if (!suspended.isEmpty() && clusterVersion < requiredVersion) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          "%s, and suspending them needs cluster version %d; upgrade every node, or restore with --resume-tokens and then repeat those revocations"
              .formatted(cause, requiredVersion));
    } else if (!options.acceptsIncompleteLedger()
        && suspended.stream().anyMatch(token -> canSendTo(token, timerTenants))) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          cause
              + ", but while they are suspended, restored timers fire without their senders' messages; restore with --resume-tokens and then repeat those revocations, or with --accept-incomplete-ledger and then run 'pawl token resume'");
    }
  }

  private static boolean canSendTo(Token token, Set<String> tenants) {
    return new Principal(Principal.ALL_TENANTS, token.role()).hasRole(Principal.Role.SEND)
        && (token.tenant() == null ? !tenants.isEmpty() : tenants.contains(token.tenant()));
  }
}
