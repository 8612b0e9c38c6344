package dev.pawl.verify.simulation.workload;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.History.Deployment;
import dev.pawl.verify.simulation.model.History.Deployment.Kind;
import dev.pawl.verify.simulation.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Deploys, configures, migrates, rolls back and repeats those commands on one module, each until it
 * is decided. It checks every answer against the documented rules, and shares no code with the
 * catalog.
 */
public final class Deployer {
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
  private final @Nullable Integer sliceCount;
  private final List<Deployment> deployments = new ArrayList<>();
  private boolean isDeploying;

  /** The layouts that an instance may have. */
  private final Set<Integer> possibleLayouts = new TreeSet<>();

  public Deployer(
      Environment environment,
      History history,
      Client client,
      String tenant,
      String stream,
      String module,
      @Nullable Integer sliceCount) {
    this.sliceCount = sliceCount;
    this.environment = environment;
    this.history = history;
    this.client = client;
    this.tenant = tenant;
    this.stream = stream;
    this.module = module;
  }

  public void start(Workload workload) {
    workload.repeat(
        environment.drawLogUniform(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS),
        () -> {
          if (!isDeploying && deployments.size() < getMaxVersion()) {
            runRandomCommand(workload.topology);
          }
        });
  }

  /** No configuration expires, so every callback must replay. */
  private int getMaxVersion() {
    boolean hasConfig = deployments.stream().anyMatch(done -> done.version().hasConfig());
    return hasConfig ? MAX_CONFIGURED_VERSION : MAX_VERSION;
  }

  public boolean isDeploying() {
    return isDeploying;
  }

  public void deployNextVersion() {
    int number = deployments.size() + 1;
    GuestVersion.Upgrade upgrade = environment.drawElement(List.of(GuestVersion.Upgrade.values()));
    boolean resetsState = number > 1 && environment.drawBoolean(0.15);
    int layout = number == 1 || resetsState ? 1 : deployments.getLast().version().layout();
    int oldestLayout = layout;
    if (upgrade != GuestVersion.Upgrade.NOT_EXPORTED) {
      // Some binaries still export on_upgrade for a layout that the module has had.
      int highestLayout = possibleLayouts.stream().reduce(layout, Math::max);
      layout = highestLayout + (highestLayout > 1 && environment.drawBoolean(0.3) ? 0 : 1);
      oldestLayout = environment.drawBoolean(0.6) ? 1 : layout - 1;
    }
    deploy(
        new GuestVersion(number, number, upgrade, layout, oldestLayout, resetsState), resetsState);
  }

  private void runRandomCommand(Topology topology) {
    Deployment current = deployments.getLast();
    List<Deployment> retained = listRetained();
    Deployment earlier = environment.drawElement(retained);
    if (possibleLayouts.size() > 1 && environment.drawBoolean(0.2)) {
      migrateInstances(topology);
      return;
    }
    switch (environment.getRandom().nextInt(retained.size() == 1 ? 5 : 10)) {
      case 0 -> deploy(current.version(), false);
      case 1 -> {
        if (deployments.size() < MAX_CONFIGURED_VERSION) {
          setConfig(current);
        } else {
          deployNextVersion();
        }
      }
      case 5 -> deploy(earlier.version(), false);
      case 6, 7 -> rollBack(earlier.number(), earlier);
      case 8, 9 ->
          rollBack(
              0, current.kind() == Kind.ROLLBACK ? current : retained.get(retained.size() - 2));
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

  private void deploy(GuestVersion binary, boolean resetsState) {
    call(
        new DeployModule(tenant, stream, module, binary.getWasm(), resetsState, binary.getConfig())
            .withSliceCount(sliceCount),
        binary,
        Kind.DEPLOY);
  }

  private void setConfig(Deployment current) {
    GuestVersion next = current.version().withConfig(deployments.size() + 1);
    call(new SetModuleConfig(tenant, stream, module, next.getConfig()), next, Kind.CONFIG_CHANGE);
  }

  private void rollBack(int requestedNumber, Deployment target) {
    call(
        new RollBackModule(tenant, stream, module, requestedNumber),
        target.version(),
        Kind.ROLLBACK);
  }

  /** Sends a command after which the module must run {@code binary}, unless it is refused. */
  private void call(
      CatalogRequest<CatalogRequest.Deployment> request, GuestVersion binary, Kind kind) {
    isDeploying = true;
    environment.addTrace("start %s of %s to %s".formatted(kind, binary, this));
    repeatUntilDecided(request, binary, kind, environment.getNowNanos());
  }

  private void repeatUntilDecided(
      CatalogRequest<CatalogRequest.Deployment> request,
      GuestVersion binary,
      Kind kind,
      long startNanos) {
    client.callUntilDecided(
        Routing.CATALOG_GROUP,
        request,
        answer -> onAnswer(answer, binary, kind, startNanos),
        failure -> {
          if (failure.code() == ErrorCode.INVALID_ARGUMENT) {
            onRefusal(failure, request, binary);
          } else {
            Client.requireExpected(request, failure);
            client.scheduleRetry(() -> repeatUntilDecided(request, binary, kind, startNanos));
          }
        });
  }

  private void onAnswer(
      CatalogRequest.Deployment answer, GuestVersion binary, Kind kind, long startNanos) {
    boolean addsVersion = deployments.isEmpty() || !deployments.getLast().version().equals(binary);
    int number = deployments.size() + (addsVersion ? 1 : 0);
    String description = "%s of %s as version %d of %s".formatted(kind, binary, number, this);
    ModuleDefinition.Version current = answer.module().getCurrentVersion();
    Invariant.P3_ATOMIC_REPLACEMENT.require(
        answer.isChanged() == addsVersion
            && current.number() == number
            && current.layout() == binary.layout()
            && current.oldestLayout() == binary.oldestLayout()
            && current.configBytes() == binary.getConfig().length
            && current.sha256().equals(Secrets.computeSha256(binary.getWasm())),
        "the %s returned %s",
        description,
        answer);
    environment.addTrace("done " + description);
    if (addsVersion) {
      Interval interval = new Interval(startNanos, environment.getNowNanos());
      deployments.add(new Deployment(stream, module, number, kind, binary, interval));
      history.deployments.add(deployments.getLast());
      if (deployments.getLast().resetsState()) {
        possibleLayouts.clear();
      } else if (kind == Kind.DEPLOY) {
        possibleLayouts.removeIf(layout -> !binary.acceptsLayout(layout));
      }
      possibleLayouts.add(binary.layout());
    }
    isDeploying = false;
  }

  private void onRefusal(Failure failure, CatalogRequest<?> request, GuestVersion binary) {
    Invariant.DEPLOY_REFUSALS_ARE_TRUE.require(
        request instanceof DeployModule deploy
            && !deploy.resetState()
            && !possibleLayouts.stream().allMatch(binary::acceptsLayout),
        "%s refused %s with %s, but its instances can have only the layouts %s",
        this,
        binary,
        failure,
        possibleLayouts);
    environment.addTrace("refused %s to %s".formatted(binary, this));
    isDeploying = false;
  }

  private void migrateInstances(Topology topology) {
    int streamId =
        topology.streams().stream()
            .filter(it -> it.name().equals(stream))
            .findAny()
            .orElseThrow()
            .id();
    isDeploying = true;
    environment.addTrace("start the migration of " + this);
    migratePage(topology, streamId, 0, Bytes.EMPTY);
  }

  /** Stops at a full quota, or at the first instance that is not converted. */
  private void migratePage(Topology topology, int streamId, int index, byte[] pageToken) {
    List<Integer> partitions = topology.getPartitions(streamId);
    if (index == partitions.size()) {
      environment.addTrace("done the migration of " + this);
      possibleLayouts.retainAll(Set.of(deployments.getLast().version().layout()));
      isDeploying = false;
      return;
    }
    var request = new MigrateInstances(streamId, module, pageToken, PartitionRequest.UNCHECKED);
    client.call(
        partitions.get(index),
        request,
        page -> {
          byte[] next = page.nextPageToken();
          if (page.counts().failedCount() + page.counts().leftBehindCount() > 0) {
            isDeploying = false;
          } else {
            migratePage(topology, streamId, index + (next.length == 0 ? 1 : 0), next);
          }
        },
        failure -> {
          Client.requireExpected(request, failure);
          if (failure.code() == ErrorCode.QUOTA_EXCEEDED) {
            isDeploying = false;
          } else {
            client.scheduleRetry(() -> migratePage(topology, streamId, index, pageToken));
          }
        });
  }

  @Override
  public String toString() {
    return tenant + "/" + stream + "/" + module;
  }
}
