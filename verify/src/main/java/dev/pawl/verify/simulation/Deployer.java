package dev.pawl.verify.simulation;

import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.Frames;
import dev.pawl.verify.simulation.History.Deployment;
import java.util.List;

/** Deploys the versions of one module in turn, each until it succeeds. */
final class Deployer {
  private static final int MAX_VERSION = 6;
  private static final long MAX_INTERVAL_MILLIS = 30_000;
  private static final long MIN_INTERVAL_MILLIS = 1_000;

  private final Environment environment;
  private final History history;
  private final Client client;
  private final String tenant;
  private final String stream;
  private final String module;
  private int versionNumber;
  private boolean isDeploying;

  Deployer(
      Environment environment,
      History history,
      Client client,
      String tenant,
      String stream,
      String module) {
    this.environment = environment;
    this.history = history;
    this.client = client;
    this.tenant = tenant;
    this.stream = stream;
    this.module = module;
  }

  void start(Workload workload) {
    workload.repeat(
        environment.drawLogUniform(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS),
        () -> {
          if (!isDeploying && versionNumber < MAX_VERSION) {
            deployNextVersion();
          }
        });
  }

  boolean isDeploying() {
    return isDeploying;
  }

  void deployNextVersion() {
    isDeploying = true;
    GuestVersion version =
        new GuestVersion(
            ++versionNumber,
            environment.drawElement(List.of(GuestVersion.Upgrade.values())),
            versionNumber > 1 && environment.drawBoolean(0.25));

    long startNanos = environment.getNowNanos();
    environment.addTrace("deploy " + this + ": " + version);
    client.callUntilSuccess(
        Frames.CATALOG_GROUP,
        new DeployModule(tenant, stream, module, version.getWasm(), version.resetsState()),
        deployment -> {
          Invariant.P3_ATOMIC_REPLACEMENT.require(
              deployment.module().getCurrentVersion().number() == version.number(),
              "the deploy of %s returned %s",
              version,
              deployment);
          environment.addTrace("deployed " + this);
          Interval interval = new Interval(startNanos, environment.getNowNanos());
          history.deployments.add(new Deployment(stream, module, version, interval));
          isDeploying = false;
        });
  }

  @Override
  public String toString() {
    return tenant + "/" + stream + "/" + module;
  }
}
