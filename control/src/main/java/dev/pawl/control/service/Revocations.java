package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.RevocationsRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ClusterFeature;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Remembers revoked tokens by the name of their tenant, so that a restore does not revive one. */
final class Revocations {
  /** A row has at most 17 KB. */
  private static final int MAX_TOKENS_PER_TENANT = 1_000;

  private static final int MAX_REMOVED_TENANT_COUNT = 4_000;
  private static final String SEPARATOR = ",";

  private Revocations() {}

  static void addToken(Transaction transaction, TokenRow revoked) {
    Catalog catalog = transaction.getCatalog();
    if (!catalog.isEnabled(ClusterFeature.REMEMBERED_REVOCATIONS)) {
      return;
    }
    List<String> earlierIds = listRevokedIds(catalog, revoked.token());
    if (earlierIds.isEmpty()) {
      limitRemovedTenants(transaction);
    }
    List<String> ids =
        Stream.concat(Stream.of(revoked.token().id()), earlierIds.stream())
            .limit(MAX_TOKENS_PER_TENANT)
            .toList();
    transaction.put(
        new RevocationsRow(
            getScope(revoked.token()), transaction.getVersion(), String.join(SEPARATOR, ids)));
  }

  static boolean containsToken(Catalog catalog, Token token) {
    return listRevokedIds(catalog, token).contains(token.id());
  }

  private static List<String> listRevokedIds(Catalog catalog, Token token) {
    RevocationsRow row = catalog.findRevocations(getScope(token));
    return row == null ? List.of() : List.of(row.tokenIds().split(SEPARATOR, -1));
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
