package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.RevocationsRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ClusterFeature;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Remembers revoked tokens by the name of their tenant, so that a restore does not revive one. */
final class Revocations {
  /** A list has at most 17 KB. */
  private static final int MAX_TOKENS_PER_TENANT = 1_000;

  private static final int MAX_REMOVED_TENANT_COUNT = 4_000;
  private static final String SEPARATOR = ",";

  private Revocations() {}

  static void addToken(Transaction transaction, TokenRow revoked) {
    RevocationsRow row = findRowToUpdate(transaction, getScope(revoked.token()));
    if (row != null) {
      String tokenIds = prependIds(List.of(revoked), row.tokenIds());
      transaction.put(
          new RevocationsRow(
              row.tenant(), transaction.getVersion(), tokenIds, row.removedTokenIds()));
    }
  }

  /** Records a removed tenant's {@code tokens}, which shows that its others had been revoked. */
  static void addRemovedTenant(Transaction transaction, String tenant, List<TokenRow> tokens) {
    RevocationsRow row = findRowToUpdate(transaction, tenant);
    if (row != null) {
      String removedIds = prependIds(tokens, Objects.requireNonNullElse(row.removedTokenIds(), ""));
      transaction.put(
          new RevocationsRow(tenant, transaction.getVersion(), row.tokenIds(), removedIds));
    }
  }

  /** See {@link RestoreObjects#mayLackRevocations}. */
  static boolean isRevoked(Catalog catalog, Token token, boolean mayLackRevocations) {
    RevocationsRow row = catalog.findRevocations(getScope(token));
    if (row == null) {
      return false;
    }
    String removedIds = mayLackRevocations ? row.removedTokenIds() : null;
    return splitIds(row.tokenIds()).anyMatch(token.id()::equals)
        || (removedIds != null && splitIds(removedIds).noneMatch(token.id()::equals));
  }

  /** Returns the row of {@code scope}, which may be new, or null before cluster version 3. */
  private static @Nullable RevocationsRow findRowToUpdate(Transaction transaction, String scope) {
    Catalog catalog = transaction.getCatalog();
    RevocationsRow row = catalog.findRevocations(scope);
    if (row != null || !catalog.isEnabled(ClusterFeature.REMEMBERED_REVOCATIONS)) {
      return row;
    }
    limitRemovedTenants(transaction);
    return new RevocationsRow(scope, 0, "", null);
  }

  private static String prependIds(List<TokenRow> tokens, String earlierIds) {
    return Stream.concat(tokens.stream().map(row -> row.token().id()), splitIds(earlierIds))
        .distinct()
        .limit(MAX_TOKENS_PER_TENANT)
        .collect(Collectors.joining(SEPARATOR));
  }

  private static Stream<String> splitIds(String ids) {
    return ids.isEmpty() ? Stream.empty() : Stream.of(ids.split(SEPARATOR, -1));
  }

  private static void limitRemovedTenants(Transaction transaction) {
    Catalog catalog = transaction.getCatalog();
    catalog.getRevocations().stream()
        .filter(row -> !row.tenant().isEmpty() && catalog.findTenant(row.tenant()) == null)
        .sorted(Comparator.comparingLong(RevocationsRow::version).reversed())
        .skip(MAX_REMOVED_TENANT_COUNT)
        .forEach(transaction::delete);
  }

  private static String getScope(Token token) {
    return Objects.requireNonNullElse(token.tenant(), "");
  }
}
