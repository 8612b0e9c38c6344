package dev.pawl.control.service;

import static dev.pawl.protocol.Ledger.RevokedTokens.computeScope;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.RevocationsRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.Ledger.RevokedTokens;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers revoked tokens by the name of their tenant, so that a restore does not revive one. */
final class Revocations {
  private static final int MAX_REMOVED_TENANT_COUNT = 4_000;
  private static final String SEPARATOR = ",";

  private Revocations() {}

  static void addToken(Transaction transaction, TokenRow revoked) {
    RevocationsRow row = findRowToUpdate(transaction, computeScope(revoked.token().tenant()));
    if (row != null) {
      transaction.put(
          new RevocationsRow(
              row.scope(),
              transaction.getVersion(),
              prependIds(List.of(revoked), row.tokenIds()),
              row.removedTenantId(),
              row.removedTokenIds()));
    }
  }

  /**
   * Records a removed tenant's {@code tokens}, which shows that its others had been revoked. Only
   * the first tenant of a name to get here can be from before cluster version 3.
   */
  static void addRemovedTenant(Transaction transaction, TenantRow tenant, List<TokenRow> tokens) {
    RevocationsRow row = findRowToUpdate(transaction, computeScope(tenant.name()));
    if (row != null) {
      boolean isFirst = row.removedTenantId() == 0;
      transaction.put(
          new RevocationsRow(
              row.scope(),
              transaction.getVersion(),
              row.tokenIds(),
              isFirst ? tenant.id() : row.removedTenantId(),
              isFirst ? prependIds(tokens, "") : row.removedTokenIds()));
    }
  }

  /** See {@link RestoreObjects#savedTenantIds}. */
  static boolean isRevoked(Catalog catalog, Token token, List<Integer> savedTenantIds) {
    RevocationsRow row = catalog.findRevocations(computeScope(token.tenant()));
    return row != null
        && (splitIds(row.tokenIds()).anyMatch(token.id()::equals)
            || (savedTenantIds.contains(row.removedTenantId())
                && splitIds(row.removedTokenIds()).noneMatch(token.id()::equals)));
  }

  static RevokedTokens toLedgerEntry(RevocationsRow row) {
    return new RevokedTokens(row.scope(), splitIds(row.tokenIds()).toList(), row.removedTenantId());
  }

  /** Returns the row of {@code scope}, which may be new, or null before cluster version 3. */
  private static @Nullable RevocationsRow findRowToUpdate(Transaction transaction, String scope) {
    Catalog catalog = transaction.getCatalog();
    RevocationsRow row = catalog.findRevocations(scope);
    if (row != null || !catalog.isEnabled(ClusterFeature.REMEMBERED_REVOCATIONS)) {
      return row;
    }
    limitRemovedTenants(transaction);
    return new RevocationsRow(scope, 0, "", 0, "");
  }

  private static String prependIds(List<TokenRow> tokens, String earlierIds) {
    return Stream.concat(tokens.stream().map(row -> row.token().id()), splitIds(earlierIds))
        .distinct()
        .limit(RevokedTokens.MAX_TOKEN_COUNT)
        .collect(Collectors.joining(SEPARATOR));
  }

  private static Stream<String> splitIds(String ids) {
    return ids.isEmpty() ? Stream.empty() : Stream.of(ids.split(SEPARATOR, -1));
  }

  /** Rows that list no revocation have a limit of their own, so that they evict none that does. */
  private static void limitRemovedTenants(Transaction transaction) {
    Catalog catalog = transaction.getCatalog();
    if (catalog.getRevocations().size() <= MAX_REMOVED_TENANT_COUNT) {
      return;
    }
    Set<String> liveScopes =
        catalog.getTenants().stream()
            .map(row -> computeScope(row.name()))
            .collect(Collectors.toSet());
    catalog.getRevocations().stream()
        .filter(row -> !row.scope().isEmpty() && !liveScopes.contains(row.scope()))
        .sorted(Comparator.comparingLong(RevocationsRow::version).reversed())
        .collect(Collectors.partitioningBy(row -> row.tokenIds().isEmpty()))
        .values()
        .forEach(rows -> rows.stream().skip(MAX_REMOVED_TENANT_COUNT).forEach(transaction::delete));
  }
}
