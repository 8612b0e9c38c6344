package dev.pawl.protocol;

import java.util.List;

/** What a backup keeps of the catalog, apart from binaries and configurations. */
public record CatalogBackup(
    Partitioner partitioner,
    Quotas defaultQuotas,
    List<SavedTenant> tenants,
    List<StreamDefinition> streams,
    List<SavedToken> tokens,
    List<SavedSubscription> clusterSubscriptions) {
  /** {@code pinnedKinds} are the quotas that follow no default. */
  public record SavedTenant(int id, String name, Quotas quotas, List<Quotas.Kind> pinnedKinds) {}

  public record SavedToken(CatalogRequest.Token token, String secretSha256) {}

  public record SavedSubscription(String name, boolean replacesDefault) {}
}
