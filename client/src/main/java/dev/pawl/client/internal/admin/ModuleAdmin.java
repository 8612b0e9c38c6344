package dev.pawl.client.internal.admin;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.values.ClusterFeature;

/** Changes which version of a module runs. */
public record ModuleAdmin(ClusterClient client, CatalogCaller catalog, NameResolver names) {
  public Deployment deployVersion(DeployModule request) {
    // A catalog's leader of release 0.2.0 would ignore the count. A later one checks it.
    if (request.sliceCount() != null
        && client.getRouting().clusterVersion() < ClusterFeature.LAST_AUTOMATIC_VERSION
        && client.refreshRouting().clusterVersion() < ClusterFeature.LAST_AUTOMATIC_VERSION) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "slices needs cluster version %d; upgrade every node, and run 'pawl cluster upgrade'"
              .formatted(ClusterFeature.SLICES.getVersion()));
    }
    return catalog.call(request);
  }

  public Deployment promoteRollout(String tenant, String stream, String module, int percent) {
    return catalog.change(
        () ->
            new PromoteRollout(
                tenant, stream, module, percent, findRolloutVersion(tenant, stream, module)));
  }

  public Deployment abortRollout(String tenant, String stream, String module) {
    return catalog.change(
        () -> new AbortRollout(tenant, stream, module, findRolloutVersion(tenant, stream, module)));
  }

  public Deployment restoreVersion(String tenant, String stream, String module, int version) {
    return catalog.change(
        () -> {
          int currentVersion = names.getModule(tenant, stream, module).getCurrentVersion().number();
          return new RollBackModule(
              tenant, stream, module, version, /* isForced= */ false, currentVersion);
        });
  }

  /** Returns 0 if there is none, which the catalog refuses. */
  private int findRolloutVersion(String tenant, String stream, String module) {
    Rollout rollout = names.getModule(tenant, stream, module).lastRollout();
    return rollout == null ? 0 : rollout.version();
  }
}
