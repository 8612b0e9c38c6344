package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.Routing;
import dev.pawl.verify.rollout.Binary;
import dev.pawl.verify.rollout.BoundaryChecker;
import dev.pawl.verify.rollout.RolloutHistory;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.FaultInjector;
import dev.pawl.verify.simulation.driver.Operator;
import dev.pawl.verify.simulation.driver.ReplicaComparison;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.workload.ReplayCoverage;
import java.util.List;

/**
 * A run in which one module has a series of rollouts under the ordinary faults. Each is completed,
 * aborted or, if its binary always traps, left for the cluster to stop.
 */
public final class RolloutRun {
  private static final String NAME = "rollout";
  private static final int MAX_ROLLOUT_COUNT = 12;
  private static final int REPLAYED_KEY_COUNT = 20;

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;
  private final Waiter waiter;
  private final Client client;
  private final long maxPhaseMillis;
  private final RolloutHistory history = new RolloutHistory();
  private Binary binary = Binary.FIRST;
  private int percent = Rollout.FULL_PERCENT;
  private int currentVersion = 1;
  private int highestLayout = 1;
  private int rolloutCount;
  private boolean isStopped;
  private boolean isFinished;

  public RolloutRun(Environment environment, Cluster cluster, Operator operator, Waiter waiter) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
    this.waiter = waiter;
    client = new Client(environment, cluster);
    maxPhaseMillis = cluster.getScenario().durationMillis() / environment.drawLogUniform(4, 30);
  }

  public long getAcknowledgedCount() {
    return history.getMessageCount();
  }

  public void run(FaultInjector faults) {
    call(Routing.CATALOG_GROUP, new CreateTenant(NAME));
    int moduleId =
        call(
                Routing.CATALOG_GROUP,
                new DeployModule(NAME, NAME, NAME, binary.compile(), false)
                    .withSliceCount(cluster.drawSliceCount()))
            .module()
            .id();
    int streamId = call(Routing.CATALOG_GROUP, new DescribeStream(NAME, NAME)).id();

    RolloutSender sender = new RolloutSender(environment, cluster, history, streamId);
    sender.sendUntilStopped();
    client.scheduleWithin(maxPhaseMillis, this::startRollout);
    faults.injectFor(cluster.getScenario().durationMillis());

    isStopped = true;
    long healedAtNanos = environment.getNowNanos();
    waiter.waitUntil(() -> isFinished, () -> "the rollout of " + binary + " has not ended");
    sender.stop(waiter);
    waiter.waitUntil(
        () -> operator.hasSettledSince(healedAtNanos), () -> "the cluster has not settled");

    CallbackCounts counts = CallbackCounts.ZERO;
    for (int partition : cluster.getRoutings().listPartitions(streamId)) {
      readResults(partition, streamId);
      var usage =
          call(partition, new GetModuleUsage(List.of(new ModuleId(streamId, moduleId))))
              .modules()
              .getFirst();
      if (usage.rolloutCounts().version() == binary.number()) {
        counts = counts.add(usage.rolloutCounts().next());
      }
    }
    String violation = BoundaryChecker.findViolation(history);
    Invariant.P3_ONE_BOUNDARY_PER_KEY.require(violation == null, "%s", String.valueOf(violation));
    checkCounts(counts);
    for (String key : history.listKeysWithState(REPLAYED_KEY_COUNT)) {
      new ReplayCoverage(environment, cluster)
          .checkReplay(new ReplayInstance(streamId, NAME, key), /* mayBeAbsent= */ false);
    }
    environment.runFor(cluster.getScenario().replication().flushIntervalMillis());
    for (int partition : cluster.getRoutings().listPartitions(streamId)) {
      new ReplicaComparison(environment, cluster, operator).checkPartition(partition);
    }
  }

  private void startRollout() {
    if (isStopped || rolloutCount++ == MAX_ROLLOUT_COUNT) {
      isFinished = true;
      return;
    }
    int number = currentVersion + 1;
    int stableLayout = history.getStableBinary().layout();
    // A deploy must accept the layout of the keys that an abort has left behind.
    boolean alwaysTraps = highestLayout == stableLayout && environment.drawBoolean(0.3);
    binary =
        new Binary(
            number,
            alwaysTraps || (highestLayout == stableLayout && environment.drawBoolean(0.5))
                ? stableLayout
                : number,
            alwaysTraps);
    highestLayout = Math.max(highestLayout, binary.layout());
    int firstPercent = (int) environment.drawLogUniform(alwaysTraps ? 30 : 1, 70);
    setShare(
        new DeployModule(NAME, NAME, NAME, binary.compile(), false, null, firstPercent),
        firstPercent);
  }

  private void continueRollout() {
    switch (environment.getRandom().nextInt(7)) {
      case 0 -> setShare(new AbortRollout(NAME, NAME, NAME, binary.number()), 0);
      case 1 -> setShare(new RollBackModule(NAME, NAME, NAME, 0), 0);
      case 2 ->
          setShare(
              new DeployModule(NAME, NAME, NAME, binary.compile(), false), Rollout.FULL_PERCENT);
      default -> {
        int next =
            Math.min(Rollout.FULL_PERCENT, percent + environment.getRandom().nextInt(1, 100));
        setShare(new PromoteRollout(NAME, NAME, NAME, next, binary.number()), next);
      }
    }
  }

  private void setShare(CatalogRequest<CatalogRequest.Deployment> request, int newPercent) {
    long startNanos = environment.getNowNanos();
    environment.addTrace("start %s at %d%%".formatted(binary, newPercent));
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        request,
        answer -> {
          Invariant.ANSWERS_ARE_TRUE.require(answer.isChanged(), "%s returned %s", request, answer);
          onChanged(startNanos, answer.module(), newPercent);
        });
  }

  private void onChanged(long startNanos, ModuleDefinition module, int newPercent) {
    environment.addTrace("done %s at %d%%".formatted(binary, newPercent));
    history.addChange(startNanos, environment.getNowNanos(), binary, newPercent);
    percent = newPercent;
    currentVersion = module.getCurrentVersion().number();
    if (percent == 0 || percent == Rollout.FULL_PERCENT) {
      client.scheduleWithin(maxPhaseMillis, this::startRollout);
    } else if (binary.alwaysTraps()) {
      waitForStop(startNanos);
    } else {
      client.scheduleWithin(maxPhaseMillis, this::continueRollout);
    }
  }

  private void waitForStop(long startNanos) {
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        new DescribeStream(NAME, NAME),
        stream -> {
          ModuleDefinition module = stream.modules().getFirst();
          if (requireNonNull(module.lastRollout()).state() == Rollout.State.STOPPED) {
            onChanged(startNanos, module, 0);
          } else {
            client.scheduleWithin(200, () -> waitForStop(startNanos));
          }
        });
  }

  private void readResults(int partition, int streamId) {
    OutputPage page = call(partition, new ReadOutputs(streamId, null, 0, 0));
    while (!page.outputs().isEmpty()) {
      page.outputs().forEach(history::addOutput);
      page = call(partition, new ReadOutputs(streamId, null, page.nextCursor(), 0));
    }
    List<DeadLetter> letters = call(partition, new ListDeadLetters(streamId, 0)).deadLetters();
    while (!letters.isEmpty()) {
      letters.forEach(history::addDeadLetter);
      letters =
          call(partition, new ListDeadLetters(streamId, letters.getLast().sequence()))
              .deadLetters();
    }
  }

  /** A rollout's callbacks are no longer counted once it is complete. */
  private void checkCounts(CallbackCounts counts) {
    long expectedCount = history.countResults(binary);
    long actualCount = counts.outputCount() + counts.trapCount();
    Invariant.USAGE_MATCHES.require(
        percent == 0 ? actualCount == expectedCount : actualCount <= expectedCount,
        "%s has %d outputs and dead letters, but its rollout reports %s",
        binary,
        expectedCount,
        counts);
  }

  private <R extends Record> R call(int groupId, Request<R> request) {
    return client.callAndWait(groupId, request, waiter);
  }
}
