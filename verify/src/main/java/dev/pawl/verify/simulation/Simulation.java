package dev.pawl.verify.simulation;

import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.verify.simulation.cluster.BlobMonitor;
import dev.pawl.verify.simulation.cluster.ClockFaults;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.Scenario;
import dev.pawl.verify.simulation.cluster.Violation;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.FaultInjector;
import dev.pawl.verify.simulation.driver.Operator;
import dev.pawl.verify.simulation.driver.ReplicaComparison;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.model.Topology;
import dev.pawl.verify.simulation.model.Topology.StreamLayout;
import dev.pawl.verify.simulation.modes.DataLossRun;
import dev.pawl.verify.simulation.modes.PipelineRun;
import dev.pawl.verify.simulation.modes.RestoreFault;
import dev.pawl.verify.simulation.modes.RolloutRun;
import dev.pawl.verify.simulation.probes.AvailabilityProbe;
import dev.pawl.verify.simulation.probes.ConservationProbe;
import dev.pawl.verify.simulation.probes.MergeProbe;
import dev.pawl.verify.simulation.probes.OverdraftProbe;
import dev.pawl.verify.simulation.probes.RefusalProbe;
import dev.pawl.verify.simulation.probes.SourceRenewalProbe;
import dev.pawl.verify.simulation.probes.StaleMarkerProbe;
import dev.pawl.verify.simulation.probes.SteadyLoadProbe;
import dev.pawl.verify.simulation.workload.Administrator;
import dev.pawl.verify.simulation.workload.DeadLetterDrain;
import dev.pawl.verify.simulation.workload.Deployer;
import dev.pawl.verify.simulation.workload.FinalAudit;
import dev.pawl.verify.simulation.workload.HistoryChecker;
import dev.pawl.verify.simulation.workload.InstanceReader;
import dev.pawl.verify.simulation.workload.MisroutingProbe;
import dev.pawl.verify.simulation.workload.OutputConsumer;
import dev.pawl.verify.simulation.workload.ReplayCoverage;
import dev.pawl.verify.simulation.workload.Source;
import dev.pawl.verify.simulation.workload.TenantChurn;
import dev.pawl.verify.simulation.workload.Workload;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run: set up a cluster, load it under faults, heal it, demand progress, and check the history.
 * A run stays on the calling thread, and runs on different threads are independent.
 */
public final class Simulation {
  private static final long PROGRESS_TIMEOUT_MILLIS = 60_000;
  private static final long SETUP_FAULT_MILLIS = 1_000;

  /** Outlasts the requests of closed clients, which may still take effect. */
  private static final long QUIET_PERIOD_MILLIS = 2_000;

  private static final long INSPECTION_INTERVAL_MILLIS = 25;
  private static final int REPLAYS_PER_PARTITION = 4;
  private static final String FIRST_SUBSCRIPTION = "first";
  private static final Map<String, List<String>> MODULES_BY_STREAM =
      new TreeMap<>(Map.of("pair", List.of("first", "second"), "single", List.of("only")));

  /** Delays and refuses messages, and pauses timers behind a slow consumer or dead letters. */
  private static final Quotas TIGHT_QUOTAS =
      new Quotas(100, 100_000_000, 10_000, 1 << 30, 10_000, 48_000, 1_000, 1 << 20);

  private final Environment environment;
  private final Scenario scenario;
  private final Cluster cluster;
  private final History history;
  private final Operator operator;
  private final FaultInjector faults;
  private final Client setupClient;
  private final List<Deployer> deployers = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();
  private final List<OutputConsumer> consumers = new ArrayList<>();

  private final @Nullable DataLossRun dataLossRun;
  private @Nullable PipelineRun pipelineRun;
  private @Nullable RolloutRun rolloutRun;

  private final boolean hasRestores;
  private @Nullable RestoreFault restoreFault;

  private Simulation(long seed, boolean losesMajorities, boolean hasRestores) {
    this.hasRestores = hasRestores;
    this.environment = new Environment(seed);
    this.scenario = Scenario.draw(environment, losesMajorities);
    this.cluster = new Cluster(environment, scenario);
    this.history = new History(environment, cluster.getDurability());
    this.operator = new Operator(environment, cluster);
    this.faults = new FaultInjector(environment, cluster, operator);
    this.setupClient = new Client(environment, cluster);
    this.dataLossRun =
        losesMajorities
            ? new DataLossRun(environment, cluster, operator, faults, this::waitUntil)
            : null;
  }

  public static SimulationResult runSeed(long seed) {
    return runSeed(seed, false);
  }

  /**
   * With {@code losesMajorities}, the faults and the workload are those of a {@link DataLossRun}.
   */
  public static SimulationResult runSeed(long seed, boolean losesMajorities) {
    return runSeed(seed, losesMajorities, /* hasRestores= */ false);
  }

  /** With {@code hasRestores}, in this mode and the others, a {@link RestoreFault} runs too. */
  public static SimulationResult runSeed(long seed, boolean losesMajorities, boolean hasRestores) {
    return run(seed, new Simulation(seed, losesMajorities, hasRestores));
  }

  /** Runs the workload of a {@link PipelineRun}, under the ordinary faults. */
  public static SimulationResult runPipelineSeed(long seed, boolean hasRestore) {
    return runPipelineSeed(seed, hasRestore, /* hasRestores= */ false);
  }

  /** {@code hasRestore} restores the workload's tenant, and {@code hasRestores} another. */
  public static SimulationResult runPipelineSeed(
      long seed, boolean hasRestore, boolean hasRestores) {
    Simulation simulation = new Simulation(seed, false, hasRestores);
    simulation.pipelineRun =
        new PipelineRun(
            simulation.environment,
            simulation.cluster,
            simulation.operator,
            simulation.faults,
            simulation::waitUntil,
            hasRestore);
    return run(seed, simulation);
  }

  /** Runs the workload of a {@link RolloutRun}, under the ordinary faults. */
  public static SimulationResult runRolloutSeed(long seed, boolean hasRestores) {
    Simulation simulation = new Simulation(seed, false, hasRestores);
    simulation.rolloutRun =
        new RolloutRun(
            simulation.environment, simulation.cluster, simulation.operator, simulation::waitUntil);
    return run(seed, simulation);
  }

  private static SimulationResult run(long seed, Simulation simulation) {
    SimulationResult.Failure failure = simulation.findFailure();
    return new SimulationResult(
        seed,
        simulation.countAcknowledgedMessages(),
        simulation.faults.getFaultCount(),
        simulation.environment.getFingerprint(),
        simulation.environment.getTrace(),
        failure);
  }

  private long countAcknowledgedMessages() {
    if (pipelineRun != null) {
      return pipelineRun.getAcknowledgedCount();
    } else if (rolloutRun != null) {
      return rolloutRun.getAcknowledgedCount();
    }
    return dataLossRun != null
        ? dataLossRun.getAcknowledgedCount()
        : history.messages.stream().filter(Message::isAcknowledged).count();
  }

  private SimulationResult.@Nullable Failure findFailure() {
    try {
      runPhases();
      return null;
    } catch (Violation violation) {
      environment.addTrace("violation");
      return new SimulationResult.Failure(
          violation.getInvariant(), String.valueOf(violation.getMessage()));
    } catch (RuntimeException | StackOverflowError error) {
      environment.addTrace("exception");
      StringWriter stackTrace = new StringWriter();
      error.printStackTrace(new PrintWriter(stackTrace));
      return new SimulationResult.Failure(Invariant.NO_UNEXPECTED_ERROR, stackTrace.toString());
    }
  }

  private void runPhases() {
    environment.addTrace(scenario.toString());
    cluster.getMachines().forEach(Machine::start);
    inspectReplicas();
    operator.createCluster();
    if (scenario.hasFaultsDuringSetup()) {
      faults.injectFor(SETUP_FAULT_MILLIS);
    }
    waitUntil(() -> !operator.isChanging(), () -> "the cluster is not created");
    callAndWait(Frames.NO_GROUP, new GetRouting());
    if (dataLossRun != null) {
      dataLossRun.run(hasRestores);
      checkBlobs();
      return;
    } else if (pipelineRun != null) {
      startRestores();
      pipelineRun.run();
      checkRestores();
      checkBlobs();
      return;
    } else if (rolloutRun != null) {
      startRestores();
      rolloutRun.run(faults);
      checkRestores();
      checkBlobs();
      return;
    }
    Workload workload = new Workload(environment, cluster, createStreams(), history);
    if (!scenario.hasTenantChurn()) {
      new MisroutingProbe(workload, this::waitUntil).start();
    }
    RefusalProbe refusalProbe = null;
    if (!scenario.hasTenantChurn() && environment.drawBoolean(0.5)) {
      refusalProbe = new RefusalProbe(workload, this::waitUntil);
      refusalProbe.start();
    }
    OverdraftProbe overdraftProbe = null;
    if (!scenario.hasTenantChurn()
        && scenario.partitionCount() > 1
        && environment.drawBoolean(0.25)) {
      overdraftProbe = new OverdraftProbe(workload, this::waitUntil);
      overdraftProbe.start();
    }
    boolean hasClusterSubscription = startClients(workload);
    ConservationProbe conservationProbe = null;
    // The workload's model lacks the probe's outputs, which such a subscription would read.
    if (!scenario.hasTenantChurn() && !hasClusterSubscription) {
      conservationProbe =
          new ConservationProbe(workload, scenario.partitionCount(), this::waitUntil);
      conservationProbe.start();
    }
    Administrator administrator = new Administrator(workload);
    administrator.start();
    TenantChurn churn = new TenantChurn(workload);
    MergeProbe mergeProbe = new MergeProbe(workload);
    if (scenario.hasTenantChurn()) {
      churn.start();
    } else {
      // The churn's model of the catalog does not have their tenants.
      mergeProbe.start();
      startRestores();
    }
    faults.injectFor(scenario.durationMillis());
    workload.stop();
    if (scenario.hasTenantChurn()) {
      waitUntil(churn::isFinished, () -> "the temporary tenant is not removed");
      churn.checkAnswers();
    } else {
      waitUntil(mergeProbe::isFinished, () -> "a burst of the merge probe is pending");
    }
    if (refusalProbe != null) {
      refusalProbe.finish();
    }
    if (overdraftProbe != null) {
      overdraftProbe.finish();
    }
    if (conservationProbe != null) {
      conservationProbe.finish();
    }
    checkRestores();
    demandProgress(workload, administrator);
    new HistoryChecker(workload).checkHistory();
    administrator.checkAuditLog(this::waitUntil);
    checkBlobs();
    cluster.getProbeTimes().checkTimes();
    ClockFaults.overtakeRecordedTime(environment);
    environment.runFor(scenario.replication().flushIntervalMillis());
    workload
        .topology
        .getPartitions()
        .forEach(new ReplicaComparison(environment, cluster, operator)::checkPartition);
    workload
        .topology
        .getPartitions()
        .forEach(partition -> checkReplays(workload.topology, partition));
    new ReplayCoverage(environment, cluster).checkPagedReplays(workload.topology);
    new SteadyLoadProbe(environment, cluster, this::waitUntil)
        .checkProgress(workload.topology.getPartitions());
    new SourceRenewalProbe(environment, cluster, this::waitUntil).checkRenewal();
    new AvailabilityProbe(environment, cluster, operator, this::waitUntil).checkAvailability();
    new StaleMarkerProbe(environment, cluster, operator, this::waitUntil)
        .checkReturnToStaleMarker();
  }

  private void startRestores() {
    if (hasRestores) {
      restoreFault = new RestoreFault(environment, cluster, this::waitUntil);
      faults.setNextTask(restoreFault::restoreTwice);
    }
  }

  private void checkRestores() {
    if (restoreFault != null) {
      restoreFault.checkAndStop();
    }
  }

  private void checkBlobs() {
    BlobMonitor blobs = cluster.getBlobMonitor();
    Invariant.BLOBS_FOLLOW_STREAMS.require(
        environment.runUntil(() -> blobs.findDifference() == null, PROGRESS_TIMEOUT_MILLIS),
        "%s",
        String.valueOf(blobs.findDifference()));
  }

  private void checkReplays(Topology topology, int partition) {
    ReplayCoverage coverage = new ReplayCoverage(environment, cluster);
    topology.getInstances().stream()
        .filter(id -> topology.getPartition(id) == partition)
        .limit(REPLAYS_PER_PARTITION)
        .map(id -> new ReplayInstance(id.streamId(), id.module(), id.key()))
        .forEach(request -> coverage.checkReplay(request, /* mayBeAbsent= */ true));
    coverage.checkTenantHistories(partition);
  }

  private Topology createStreams() {
    List<StreamLayout> streams = new ArrayList<>();
    boolean hasOneTenant = environment.drawBoolean(0.3);
    MODULES_BY_STREAM.forEach(
        (stream, modules) -> {
          String tenant = hasOneTenant ? "tenant" : "tenant-" + stream;
          callAndWait(Routing.CATALOG_GROUP, new CreateTenant(tenant));
          if (scenario.hasTightQuotas()) {
            callAndWait(Routing.CATALOG_GROUP, new SetQuotas(tenant, TIGHT_QUOTAS.toLimits()));
          }
          Integer sliceCount = cluster.drawSliceCount();
          for (String module : modules) {
            Client client = new Client(environment, cluster);
            Deployer deployer =
                new Deployer(environment, history, client, tenant, stream, module, sliceCount);
            deployers.add(deployer);
            deployer.deployNextVersion();
          }
          waitForDeployers();
          int id = callAndWait(Routing.CATALOG_GROUP, new DescribeStream(tenant, stream)).id();
          streams.add(new StreamLayout(id, tenant, stream, modules));
        });

    List<String> keys = IntStream.range(0, scenario.keyCount()).mapToObj(i -> "key-" + i).toList();
    return new Topology(cluster.getRoutings(), cluster.listOriginalPartitions(), streams, keys);
  }

  /** Returns whether their second subscription is to all streams. */
  private boolean startClients(Workload workload) {
    List<Integer> streamIds = workload.topology.streams().stream().map(StreamLayout::id).toList();
    // The model lacks the outputs of the restored tenant.
    boolean isClusterWide = environment.drawBoolean(0.5) && !hasRestores;
    for (int streamId : isClusterWide ? List.of(PartitionRequest.ALL_STREAMS) : streamIds) {
      callAndWait(
          Routing.CATALOG_GROUP,
          new CreateSubscription(streamId, Topology.SECOND_SUBSCRIPTION, false));
      addConsumers(workload, streamId, Topology.SECOND_SUBSCRIPTION);
    }
    for (int streamId : streamIds) {
      if (scenario.hasTenantChurn()) {
        // Its administrators may delete the default subscription of every stream.
        callAndWait(
            Routing.CATALOG_GROUP, new CreateSubscription(streamId, FIRST_SUBSCRIPTION, true));
        addConsumers(workload, streamId, FIRST_SUBSCRIPTION);
      } else {
        addConsumers(workload, streamId, Subscription.DEFAULT_NAME);
      }
      sources.add(new Source(workload, streamId, true));
      sources.add(new Source(workload, streamId, false));
      new InstanceReader(workload).start();
    }
    faults.setResumptionListener(nodeId -> new InstanceReader(workload).readFromNode(nodeId));
    consumers.forEach(OutputConsumer::start);
    sources.forEach(Source::start);
    deployers.forEach(deployer -> deployer.start(workload));
    return isClusterWide;
  }

  private void addConsumers(Workload workload, int streamId, String subscription) {
    for (int partition : workload.topology.getPartitions(streamId)) {
      consumers.add(new OutputConsumer(workload, streamId, subscription, partition));
    }
  }

  private void demandProgress(Workload workload, Administrator administrator) {
    long healedAtNanos = environment.getNowNanos();
    waitUntil(() -> operator.hasSettledSince(healedAtNanos), () -> "the cluster has not settled");
    operator.checkNodes(callAndWait(Routing.CATALOG_GROUP, new ListNodes()));
    waitForDeployers();
    DeadLetterDrain drain = new DeadLetterDrain(workload);
    if (scenario.hasTightQuotas()) {
      drain.start();
    }
    for (Source source : sources) {
      waitUntil(
          () -> source.findPendingMessage().isEmpty(),
          () -> "pending: " + source.findPendingMessage().orElseThrow());
    }
    waitUntil(() -> !administrator.hasPendingCall(), () -> "a change of an instance is pending");
    environment.runFor(QUIET_PERIOD_MILLIS);
    FinalAudit audit = new FinalAudit(workload);
    audit.readInstances();
    waitUntil(audit.getPending()::isEmpty, () -> "unread or with timers: " + audit.getPending());
    drain.stop();
    waitUntil(drain::isFinished, () -> "dead letters are not drained");
    audit.readPartitions();
    waitUntil(audit.getPending()::isEmpty, () -> "unread: " + audit.getPending());
    long quietAtNanos = environment.getNowNanos();
    for (OutputConsumer consumer : consumers) {
      waitUntil(() -> consumer.hasDrained(quietAtNanos), () -> "not drained: " + consumer);
    }
  }

  private void waitForDeployers() {
    for (Deployer deployer : deployers) {
      waitUntil(() -> !deployer.isDeploying(), () -> "the deploy of " + deployer + " is pending");
    }
  }

  private <R extends Record> R callAndWait(int groupId, Request<R> request) {
    return setupClient.callAndWait(groupId, request, this::waitUntil);
  }

  private void waitUntil(BooleanSupplier condition, Supplier<String> describeStall) {
    if (!environment.runUntil(condition, PROGRESS_TIMEOUT_MILLIS)) {
      StringBuilder replicas = new StringBuilder();
      for (Machine machine : cluster.getMachines()) {
        Objects.requireNonNull(machine.findProcess())
            .getReplicaStatuses()
            .forEach(status -> replicas.append('\n').append(machine).append(": ").append(status));
      }
      throw Invariant.PROGRESS.createViolation(
          "after %d ms without a fault, %s%n%s%s",
          PROGRESS_TIMEOUT_MILLIS, describeStall.get(), operator, replicas);
    }
  }

  private void inspectReplicas() {
    cluster.inspectReplicas();
    environment.schedule(Environment.toNanos(INSPECTION_INTERVAL_MILLIS), this::inspectReplicas);
  }
}
