package dev.pawl.protocol;

import dev.pawl.protocol.values.ConnectorBinding;
import java.util.List;

/**
 * What a backup keeps of the catalog, apart from binaries and configurations.
 *
 * @param restoringTenants those of an unfinished restore, which the other components omit
 * @param clusterVersion 0 from a node that supports at most version 2
 */
public record CatalogBackup(
    Partitioner partitioner,
    Quotas defaultQuotas,
    List<SavedTenant> tenants,
    List<StreamDefinition> streams,
    List<SavedToken> tokens,
    List<SavedSubscription> clusterSubscriptions,
    List<String> restoringTenants,
    int clusterVersion,
    List<ConnectorBinding> connectorBindings) {
  public CatalogBackup withStreams(List<StreamDefinition> newStreams) {
    return new CatalogBackup(
        partitioner,
        defaultQuotas,
        tenants,
        newStreams,
        tokens,
        clusterSubscriptions,
        restoringTenants,
        clusterVersion,
        connectorBindings);
  }

  /** Each cluster chooses a random hash key when it is formed. */
  public boolean isOfSameCluster(CatalogBackup other) {
    return partitioner.hashKey0() == other.partitioner.hashKey0();
  }

  /** {@code pinnedKinds} are the quotas that follow no default. */
  public record SavedTenant(int id, String name, Quotas quotas, List<Quotas.Kind> pinnedKinds) {}

  public record SavedToken(CatalogRequest.Token token, String secretSha256) {}

  public record SavedSubscription(String name, boolean replacesDefault) {}
}
