package dev.pawl.verify.simulation;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.verify.simulation.History.Deployment;
import dev.pawl.verify.simulation.History.Deployment.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Deploys, configures, rolls back and repeats those commands on one module, each until it succeeds.
 * It predicts every answer from the documented rules, and shares no code with the catalog.
 */
final class Deployer {
  private static final int MAX_VERSION = 12;
  private static final int MAX_CONFIGURED_VERSION = 8;
  private static final long MAX_INTERVAL_MILLIS = 30_000;
  private static final long MIN_INTERVAL_MILLIS = 200;

  private final Environment environment;
  private final History history;
  private final Client client;
  private final String tenant;
  private final String stream;
  private final String module;
  private final List<Deployment> deployments = new ArrayList<>();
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
          if (!isDeploying && deployments.size() < getMaxVersion()) {
            runRandomCommand();
          }
        });
  }

  /** No configuration expires, so every callback must replay. */
  private int getMaxVersion() {
    boolean hasConfig = deployments.stream().anyMatch(done -> done.version().hasConfig());
    return hasConfig ? MAX_CONFIGURED_VERSION : MAX_VERSION;
  }

  boolean isDeploying() {
    return isDeploying;
  }

  void deployNextVersion() {
    int number = deployments.size() + 1;
    GuestVersion.Upgrade upgrade = environment.drawElement(List.of(GuestVersion.Upgrade.values()));
    GuestVersion binary =
        new GuestVersion(number, upgrade, number > 1 && environment.drawBoolean(0.15));
    boolean keepsLayout =
        number > 1 && !binary.resetsState() && upgrade == GuestVersion.Upgrade.NOT_EXPORTED;
    call(
        new DeployModule(
            tenant, stream, module, binary.getWasm(), binary.resetsState(), binary.getConfig()),
        binary,
        keepsLayout ? deployments.getLast().layout() : number,
        Kind.DEPLOY);
  }

  private void runRandomCommand() {
    Deployment current = deployments.getLast();
    List<Deployment> retained = listRetained();
    Deployment earlier = environment.drawElement(retained);
    boolean isForced = environment.drawBoolean(0.3);
    switch (environment.getRandom().nextInt(retained.size() == 1 ? 5 : 10)) {
      case 0 -> deployAgain(current);
      case 1 -> {
        if (deployments.size() < MAX_CONFIGURED_VERSION) {
          setConfig(current);
        } else {
          deployNextVersion();
        }
      }
      case 5 -> deployAgain(earlier);
      case 6, 7 -> rollBack(earlier.number(), earlier, isForced);
      case 8, 9 ->
          rollBack(
              0,
              current.kind() == Kind.DEPLOY ? retained.get(retained.size() - 2) : current,
              isForced);
      default -> deployNextVersion();
    }
  }

  private List<Deployment> listRetained() {
    int firstIndex = deployments.size() - 1;
    while (firstIndex > 0 && !deployments.get(firstIndex).resetsState()) {
      firstIndex--;
    }
    return deployments.subList(firstIndex, deployments.size());
  }

  private void deployAgain(Deployment earlier) {
    GuestVersion binary = earlier.version();
    call(
        new DeployModule(tenant, stream, module, binary.getWasm(), false, binary.getConfig()),
        binary,
        earlier.layout(),
        Kind.DEPLOY);
  }

  private void setConfig(Deployment current) {
    GuestVersion next = current.version().withConfig(deployments.size() + 1);
    call(
        new SetModuleConfig(tenant, stream, module, next.getConfig()),
        next,
        current.layout(),
        Kind.DEPLOY);
  }

  private void rollBack(int requestedNumber, Deployment target, boolean isForced) {
    call(
        new RollBackModule(tenant, stream, module, requestedNumber, isForced),
        target.version(),
        target.layout(),
        isForced ? Kind.FORCED_ROLLBACK : Kind.ROLLBACK);
  }

  /** Sends a command after which the module must run {@code binary}, with {@code layout}. */
  private void call(
      CatalogRequest<CatalogRequest.Deployment> request,
      GuestVersion binary,
      int layout,
      Kind kind) {
    boolean addsVersion =
        deployments.isEmpty()
            || !deployments.getLast().version().equals(binary)
            || (kind == Kind.FORCED_ROLLBACK && !deployments.getLast().isForced());
    int number = deployments.size() + (addsVersion ? 1 : 0);
    String description = "%s of %s as version %d of %s".formatted(kind, binary, number, this);
    long startNanos = environment.getNowNanos();
    isDeploying = true;
    environment.addTrace("start " + description);
    client.callUntilSuccess(
        Frames.CATALOG_GROUP,
        request,
        answer -> {
          ModuleDefinition.Version current = answer.module().getCurrentVersion();
          Invariant.P3_ATOMIC_REPLACEMENT.require(
              answer.isChanged() == addsVersion
                  && current.number() == number
                  && current.layout() == layout
                  && current.configBytes() == binary.getConfig().length
                  && current.sha256().equals(Secrets.computeSha256(binary.getWasm())),
              "the %s returned %s",
              description,
              answer);
          environment.addTrace("done " + description);
          if (addsVersion) {
            Interval interval = new Interval(startNanos, environment.getNowNanos());
            deployments.add(new Deployment(stream, module, number, kind, binary, layout, interval));
            history.deployments.add(deployments.getLast());
          }
          isDeploying = false;
        });
  }

  @Override
  public String toString() {
    return tenant + "/" + stream + "/" + module;
  }
}
