package dev.pawl.bench.run;

import dev.pawl.client.ClientOptions;
import dev.pawl.server.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a benchmark runs against.
 *
 * @param local its processes, if they are on this machine; faults in nodes need them
 * @param isTemporary whether it is deleted after the run, so that nothing needs to be removed
 */
public record TargetCluster(
    ClientOptions clientOptions, @Nullable LocalCluster local, boolean isTemporary) {
  public static TargetCluster ofTemporary(LocalCluster cluster) {
    return new TargetCluster(cluster.getClientOptions(), cluster, true);
  }
}
