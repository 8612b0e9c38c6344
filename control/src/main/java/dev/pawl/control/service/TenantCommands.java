package dev.pawl.control.service;

import dev.pawl.control.audit.AuditCommands;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.PartitionSet;
import dev.pawl.control.catalog.Row.DefaultQuotasRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.AuditPage;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.CatalogRequest.ReleasedStreams;
import dev.pawl.protocol.CatalogRequest.ResumeTokens;
import dev.pawl.protocol.CatalogRequest.ResumedTokens;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.CatalogRequest.TenantPartitions;
import dev.pawl.protocol.CatalogRequest.Tenants;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.CatalogRequest.Tokens;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Removal;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests for tenants and their tokens. */
final class TenantCommands {
  private static final int MAX_TOKENS_PER_TENANT = 1_000;
  private static final int MAX_RESUMED_TOKENS_PER_PART = 8_192;
  private static final Duration MAX_TOKEN_LIFETIME = Duration.ofDays(36_500);

  private final Transaction transaction;
  private final Catalog catalog;
  private final Principal principal;

  TenantCommands(Transaction transaction, Principal principal) {
    this.transaction = transaction;
    this.catalog = transaction.getCatalog();
    this.principal = principal;
  }

  Tenant createTenant(String name) {
    Checks.requireName("tenant", name);
    TenantRow tenant = catalog.findTenant(name);
    if (tenant == null) {
      tenant = new TenantRow(transaction.allocateObjectId(), name, catalog.getDefaultQuotas());
      if (catalog.isEnabled(ClusterFeature.SLICES)) {
        tenant = tenant.withFormerPartitions(PartitionSet.EMPTY);
      }
      transaction.put(tenant);
    }
    return describe(tenant);
  }

  Done removeTenant(String name) {
    TenantRow tenant = Checks.getAnyTenant(catalog, principal, name);
    catalog.getStreams(tenant).forEach(transaction::delete);
    List<TokenRow> tokens = getTokens(tenant.id());
    tokens.forEach(transaction::delete);
    transaction.delete(tenant);
    transaction.addRemoval(Removal.ofTenant(tenant.id()));
    if (catalog.getRestores().isRestoringTenant(tenant.id())) {
      UnfinishedRestore.removeUnreferencedBinaries(transaction);
    } else {
      Revocations.addRemovedTenant(transaction, tenant, tokens);
    }
    return new Done();
  }

  ReleasedStreams acceptLoss(String name) {
    TenantRow tenant = Checks.getTenant(catalog, principal, name);
    if (!catalog.areLossesChecked()) {
      throw new PawlException(
          ErrorCode.CHANGE_EXPIRED,
          "the check of the pipelines has not finished, and would hold them again; wait until 'pawl cluster status' no longer reports it, and run the command again");
    }
    List<StreamDefinition> held =
        catalog.getStreams(tenant).stream()
            .map(StreamRow::definition)
            .filter(StreamDefinition::isHeldAfterLoss)
            .toList();
    held.forEach(stream -> transaction.put(new StreamRow(stream.withHoldAfterLoss(false))));
    return new ReleasedStreams(held.stream().map(StreamDefinition::name).toList());
  }

  TenantPartitions listPartitions(String name) {
    TenantRow tenant = Checks.getTenant(catalog, principal.widenToTenant(), name);
    BitSet present = catalog.getTenantPartitions(tenant.id());
    PartitionSet former = tenant.formerPartitions();
    BitSet withTotals =
        former == null ? catalog.getPartitions() : former.withPartitions(present).toBitSet();
    return new TenantPartitions(
        present.stream().boxed().toList(), withTotals.stream().boxed().toList());
  }

  Tenants listTenants() {
    return new Tenants(
        catalog.getTenants().stream()
            .filter(tenant -> principal.widenToTenant().canReach(tenant.id()))
            .map(TenantCommands::describe)
            .toList());
  }

  Tenant setQuotas(String name, List<Quotas.Limit> limits) {
    TenantRow tenant = Checks.getTenant(catalog, principal, name);
    requireNotNegative(limits);
    List<Quotas.Kind> pinnedKinds =
        Stream.concat(tenant.pinnedKinds().stream(), limits.stream().map(Quotas.Limit::kind))
            .distinct()
            .sorted()
            .toList();
    TenantRow changed =
        new TenantRow(
            tenant.id(),
            name,
            tenant.quotas().withLimits(limits),
            pinnedKinds,
            tenant.formerPartitions());
    if (!changed.equals(tenant)) {
      transaction.put(changed);
    }
    return describe(changed);
  }

  Quotas setDefaultQuotas(List<Quotas.Limit> limits) {
    requireNotNegative(limits);
    Quotas previous = catalog.getDefaultQuotas();
    Quotas defaults = previous.withLimits(limits);
    if (defaults.equals(previous)) {
      return defaults;
    }
    transaction.put(new DefaultQuotasRow(defaults));
    for (TenantRow tenant : catalog.getTenants()) {
      // A restore names every pinned kind, and gives its tenants the defaults that it will set.
      List<Quotas.Kind> pinnedKinds =
          catalog.getRestores().isRestoringTenant(tenant.id())
                  && catalog.isEnabled(ClusterFeature.COMPLETE_RESTORES)
              ? tenant.pinnedKinds()
              : tenant.quotas().listPinnedKinds(tenant.pinnedKinds(), previous);
      Quotas quotas = tenant.quotas().withDefaults(defaults, pinnedKinds);
      TenantRow changed =
          new TenantRow(tenant.id(), tenant.name(), quotas, pinnedKinds, tenant.formerPartitions());
      if (!changed.equals(tenant)) {
        transaction.put(changed);
      }
    }
    return defaults;
  }

  private static void requireNotNegative(List<Quotas.Limit> limits) {
    for (Quotas.Limit limit : limits) {
      if (limit.value() < 0) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            "quota %s is negative: %d".formatted(limit.kind().getFieldName(), limit.value()));
      }
    }
  }

  /** {@code creatorId} is that of the caller's token, or null for {@code operator-token}. */
  Token createToken(CreateToken request, @Nullable String creatorId, long nowMillis) {
    int tenantId = getTenantId(request.tenant());
    principal.require(Principal.Role.ADMIN, tenantId);
    makeRoomForToken(tenantId, nowMillis);
    Long lifetimeMillis = request.lifetimeMillis();
    if (lifetimeMillis != null
        && (lifetimeMillis < 1 || lifetimeMillis > MAX_TOKEN_LIFETIME.toMillis())) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a token's lifetime must be positive and at most "
              + MAX_TOKEN_LIFETIME.toDays()
              + " days");
    }
    String secretSha256 = Secrets.computeSha256(request.secret());
    Token token =
        new Token(
            Secrets.getTokenId(secretSha256),
            request.tenant(),
            request.role(),
            nowMillis,
            lifetimeMillis == null ? null : nowMillis + lifetimeMillis,
            /* isSuspended= */ false,
            request.name(),
            request.stream());
    requireValidLabels(token);
    if (!TokenSecrets.isWellFormed(request.secret()) || catalog.findToken(token.id()) != null) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "the secret is malformed or not random");
    }
    if (creatorId != null) {
      requireWithinLifetime(token, catalog.findToken(creatorId), nowMillis);
    }
    transaction.put(
        new TokenRow(token, tenantId, Secrets.bindToStream(secretSha256, token.stream())));
    return token;
  }

  private void requireValidLabels(Token token) {
    if (token.name() != null) {
      Checks.requireFeature(catalog, ClusterFeature.AUDIT_LOG, "a token's name");
      Checks.requireName("token", token.name());
      if (token.name().equals(AuditEntry.Actor.OPERATOR.tokenName())) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT, "the token name " + token.name() + " is reserved");
      }
    }
    if (token.stream() != null) {
      Checks.requireFeature(catalog, ClusterFeature.AUDIT_LOG, "a token for one stream");
      Checks.requireName("stream", token.stream());
      if (token.tenant() == null) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT, "a token for one stream needs that stream's tenant");
      }
    }
  }

  /** Otherwise the holder of an expiring token could keep its rights for ever. */
  private static void requireWithinLifetime(
      Token token, @Nullable TokenRow creator, long nowMillis) {
    if (creator == null) {
      throw new PawlException(ErrorCode.UNAUTHENTICATED, "the token was revoked");
    }
    long limitMillis = getExpiryMillis(creator.token());
    if (getExpiryMillis(token) > limitMillis) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED,
          "this token expires in %d s, so it can only create tokens with a shorter lifetime"
              .formatted(Math.max(limitMillis - nowMillis, 0) / 1_000));
    }
  }

  /** Like {@link #requireWithinLifetime}, for a token that a restore or a resumption enables. */
  static void requireNoLaterExpiry(Catalog catalog, Token token, @Nullable String callerId) {
    if (callerId == null) {
      return;
    }
    TokenRow caller = catalog.findToken(callerId);
    if (caller == null) {
      throw new PawlException(ErrorCode.UNAUTHENTICATED, "the token was revoked");
    } else if (getExpiryMillis(token) > getExpiryMillis(caller.token())) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED,
          "this token expires at %s, so it cannot restore or resume token %s, which would outlive it; use one that does not expire"
              .formatted(Instant.ofEpochMilli(getExpiryMillis(caller.token())), token.id()));
    }
  }

  private static long getExpiryMillis(Token token) {
    return Objects.requireNonNullElse(token.expiresAtMillis(), Long.MAX_VALUE);
  }

  /** At the limit, deletes the token that has been expired for the longest time. */
  private void makeRoomForToken(int tenantId, long nowMillis) {
    Collection<TokenRow> tokens = getTokens(tenantId);
    if (tokens.size() < MAX_TOKENS_PER_TENANT) {
      return;
    }
    tokens.stream()
        .filter(row -> getExpiryMillis(row.token()) <= nowMillis)
        .min(Comparator.comparingLong(row -> getExpiryMillis(row.token())))
        .ifPresentOrElse(
            transaction::delete,
            () -> Checks.requireRoom(tokens.size(), MAX_TOKENS_PER_TENANT, "tokens per tenant"));
  }

  Done revokeToken(String tokenId) {
    TokenRow token = getToken(tokenId);
    transaction.delete(token);
    transaction.addRemoval(Removal.ofToken(token.token().id()));
    Revocations.addToken(transaction, token);
    return new Done();
  }

  /** Leaves out the tokens of an unfinished restore. */
  ResumedTokens resumeTokens(ResumeTokens request, @Nullable String callerId) {
    String tokenId = request.tokenId();
    List<TokenRow> suspended =
        (tokenId == null ? selectTokens(request.tenant()) : List.of(getToken(tokenId)))
            .stream()
                .filter(row -> row.token().isSuspended())
                .filter(row -> !catalog.getRestores().isRestoringTenant(row.tenantId()))
                .toList();
    suspended.forEach(row -> requireNoLaterExpiry(catalog, row.token(), callerId));
    int count =
        request.acceptsPart()
            ? Math.min(suspended.size(), MAX_RESUMED_TOKENS_PER_PART)
            : suspended.size();
    for (TokenRow row : suspended.subList(0, count)) {
      transaction.put(
          new TokenRow(row.token().withSuspension(false), row.tenantId(), row.secretSha256()));
    }
    return new ResumedTokens(count, count < suspended.size());
  }

  private TokenRow getToken(String tokenId) {
    Checks.requireName("token", tokenId);
    TokenRow token = catalog.findToken(tokenId);
    if (token == null || !principal.canReach(token.tenantId())) {
      throw new PawlException(ErrorCode.NOT_FOUND, "no token has that id");
    }
    return token;
  }

  private Collection<TokenRow> selectTokens(@Nullable String tenant) {
    return tenant == null ? catalog.getTokens() : getTokens(getTenantId(tenant));
  }

  /** Lists a tenant's tokens or, with a null {@code tenant}, all that the principal can reach. */
  Tokens listTokens(@Nullable String tenant) {
    return new Tokens(
        selectTokens(tenant).stream()
            .filter(row -> principal.canReach(row.tenantId()))
            .map(TokenRow::token)
            .toList());
  }

  AuditPage listAuditEntries(ListAuditEntries request) {
    int tenantId = request.tenant() == null ? principal.tenantId() : getTenantId(request.tenant());
    principal.require(Principal.Role.ADMIN, tenantId);
    Checks.requireFeature(catalog, ClusterFeature.AUDIT_LOG, "the audit log");
    return AuditCommands.listEntries(catalog, tenantId, request);
  }

  private int getTenantId(@Nullable String tenant) {
    return tenant == null
        ? Principal.ALL_TENANTS
        : Checks.getTenant(catalog, principal, tenant).id();
  }

  private List<TokenRow> getTokens(int tenantId) {
    return catalog.getTokens().stream().filter(token -> token.tenantId() == tenantId).toList();
  }

  private static Tenant describe(TenantRow tenant) {
    return new Tenant(tenant.id(), tenant.name(), tenant.quotas());
  }
}
