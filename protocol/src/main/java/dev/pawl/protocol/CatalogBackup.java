package dev.pawl.protocol;

import dev.pawl.protocol.values.ConnectorBinding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backup keeps of the catalog, apart from binaries and configurations.
 *
 * @param restoringTenants those of an unfinished restore, which the other components omit
 * @param clusterVersion 0 from a node that supports at most version 2
 * @param moveCount how often all of the cluster's addresses were replaced, as in a copy of it; null
 *     from a node before release 0.4.0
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
    List<ConnectorBinding> connectorBindings,
    @Nullable Long moveCount) {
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
        connectorBindings,
        moveCount);
  }

  /**
   * Each cluster chooses a random hash key when it is formed. A copy keeps that, but its history
   * forks, and it cannot tell whether it is a copy or has only moved.
   */
  public boolean isOfSameCluster(CatalogBackup other) {
    return partitioner.hashKey0() == other.partitioner.hashKey0()
        && (moveCount == null || other.moveCount == null || moveCount.equals(other.moveCount));
  }

  /** {@code pinnedKinds} are the quotas that follow no default. */
  public record SavedTenant(int id, String name, Quotas quotas, List<Quotas.Kind> pinnedKinds) {}

  public record SavedToken(CatalogRequest.Token token, String secretSha256) {}

  public record SavedSubscription(String name, boolean replacesDefault) {}
}
