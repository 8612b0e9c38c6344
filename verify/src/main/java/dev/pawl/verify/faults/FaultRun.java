package dev.pawl.verify.faults;

import static dev.pawl.verify.faults.Workload.MODULE;
import static dev.pawl.verify.faults.Workload.STREAM;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.local.ClientGroup;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.verify.faults.Violations.Guarantee;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's run, in a tenant of its own: load and faults, then a drain, then the final checks.
 */
final class FaultRun {
  private static final int PROBE_COUNT = 8;
  private static final int REPLAY_SAMPLE_SIZE = 8;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final RunOptions options;
  private final ClientGroup group;
  private final PrintWriter progress;
  private final SplittableRandom random;
  private final KeyDistribution keys;
  private final Violations violations = new Violations();
  private final History history;
  private long replayedStepCount;

  FaultRun(RunOptions options, ClientGroup group, PrintWriter progress) {
    this.options = options;
    this.group = group;
    this.progress = progress;
    random = new SplittableRandom(options.seed() + group.getClientIndex());
    keys =
        new KeyDistribution(
            random.nextLong(), Math.ceilDiv(options.keyCount(), group.getClientCount()));
    history = new History(keys, violations);
  }

  /**
   * Checks the cluster of {@code clientOptions}, and injects faults unless {@code cluster} is null.
   * Returns the result of all clients.
   */
  RunResult checkCluster(ClientOptions clientOptions, @Nullable LocalCluster cluster)
      throws IOException, InterruptedException, InvalidModuleException {
    RunResult result;
    try (PawlClient client = PawlClient.connect(clientOptions.withTimeout(REQUEST_TIMEOUT))) {
      Workload workload = Workload.deployGuest(client, options.stateBytes(), keys, history);
      group.awaitClients();
      result = runWorkload(workload, cluster);
    }
    // A violation must be known even if another client has failed.
    violations.getRetained().forEach(violation -> progress.println(violation.describe()));
    return group.exchange(result, RunResult.class).stream().reduce(RunResult::merge).orElseThrow();
  }

  private RunResult runWorkload(Workload workload, @Nullable LocalCluster cluster)
      throws InterruptedException {
    logProgress("seed %d: sending to tenant %s".formatted(options.seed(), workload.tenant()));
    Deadline loadDeadline = Deadline.after(options.duration());
    var stalls = new StallMonitor((double) options.rate() / group.getClientCount());
    var reader = new OutputReader(workload);
    List<Task> tasks = new ArrayList<>();
    tasks.add(new MessageSender(workload, random.split(), stalls, loadDeadline)::sendMessages);
    tasks.add(() -> reader.readUntil(loadDeadline));
    tasks.add(() -> logCountsUntil(loadDeadline, stalls));
    ResetConflicts conflicts = new ResetConflicts();
    for (int index = 0; index < PROBE_COUNT; index++) {
      InstanceProbe probe = new InstanceProbe(workload, conflicts, random.split());
      tasks.add(() -> probe.probeUntil(loadDeadline));
    }
    FaultInjector injector =
        cluster == null
            ? null
            : new FaultInjector(cluster, workload, random.split(), this::logProgress);
    if (injector != null) {
      tasks.add(() -> injector.injectUntil(options.faults(), loadDeadline));
    }
    try {
      runTasks(tasks);
      reader.readToEnd();
      // The faults and budgets of an existing cluster are unknown.
      checkInstances(
          workload,
          cluster == null || mayLoseHistory(cluster),
          injector == null ? _ -> true : injector::namesDamagedFile);
      if (violations.getCount() == 0) {
        workload.client().getAdmin().removeTenant(workload.tenant(), /* discardsUnread= */ true);
      }
    } catch (ExecutionException | TimeoutException | IOException | PawlException e) {
      violations.add(Guarantee.PROGRESS, "the run could not finish: " + e.getMessage());
    }
    return new RunResult(
        options.seed(),
        history.getAcknowledgedCount(),
        stalls.getLongestMillis(),
        injector == null ? 0 : injector.getFaultCount(),
        history.getReadCount(),
        history.getResetCount(),
        replayedStepCount,
        violations.getCount(),
        violations.getRetained());
  }

  /** Runs each task on a thread of its own, and stops at the first failure. */
  private void runTasks(List<Task> tasks)
      throws InterruptedException, ExecutionException, TimeoutException {
    long deadlineNanos = Deadline.after(options.duration().plus(DRAIN_TIMEOUT)).nanos();
    ExecutorService executor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try {
      CompletionService<Task> completions = new ExecutorCompletionService<>(executor);
      for (Task task : tasks) {
        var _ =
            completions.submit(
                () -> {
                  task.run();
                  return task;
                });
      }
      for (int index = 0; index < tasks.size(); index++) {
        Future<Task> finished =
            completions.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (finished == null) {
          throw new TimeoutException(
              "requests are pending " + DRAIN_TIMEOUT.toSeconds() + " s after the load ended");
        }
        finished.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** Disks may be lost faster than their history is copied. Kills, pauses and moves lose none. */
  private boolean mayLoseHistory(LocalCluster cluster) throws IOException {
    return !options.faults().isEmpty()
        && (options.faults().stream()
                .anyMatch(fault -> fault.replacesDisk() || fault.damagesFiles())
            || hasFilledHistoryBudget(cluster));
  }

  /** A WAL that has reached its budget stays within a segment of it, which is at most a tenth. */
  private static boolean hasFilledHistoryBudget(LocalCluster cluster) throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      long budgetBytes = cluster.getConfig(nodeId).resources().historyBytes().orElseThrow();
      try (Stream<Path> files = Files.list(cluster.getDataDirectory(nodeId).resolve("data/wal"))) {
        if (files.mapToLong(file -> file.toFile().length()).sum() >= budgetBytes * 9 / 10) {
          return true;
        }
      }
    }
    return false;
  }

  private void checkInstances(
      Workload workload, boolean mayLoseHistory, Predicate<String> namesDamagedFile) {
    Admin admin = workload.client().getAdmin();
    String tenant = workload.tenant();
    Map<String, GuestState> statesByKey = new HashMap<>();
    admin.forEachInstance(
        tenant,
        STREAM,
        MODULE,
        instance -> statesByKey.put(instance.key(), workload.decodeState(instance.state())));
    history.checkFinalStates(statesByKey);

    List<String> sample = new ArrayList<>(statesByKey.keySet());
    Collections.shuffle(sample, random);
    for (String key : sample.subList(0, Math.min(REPLAY_SAMPLE_SIZE, sample.size()))) {
      Replay replay;
      try {
        replay = admin.replayInstance(tenant, STREAM, MODULE, key);
      } catch (PawlException e) {
        if ((e.getCode() == ErrorCode.HISTORY_EXPIRED && mayLoseHistory)
            || (e.getCode() == ErrorCode.HISTORY_DAMAGED
                && namesDamagedFile.test(e.toFailure().message()))) {
          continue;
        }
        throw e;
      }
      replayedStepCount += replay.stepCount();
      if (replay.skippedCount() > 0 && !mayLoseHistory) {
        violations.add(
            Guarantee.P2,
            "%s: a replay skipped %d callbacks for lack of inputs"
                .formatted(key, replay.skippedCount()));
      }
      GuestState replayed = workload.decodeState(replay.replayedState());
      if (!replay.isMatch() || !replayed.equals(statesByKey.get(key))) {
        violations.add(
            Guarantee.P2,
            "%s: expected %s, but a replay of %d steps gives %s with isMatch %b"
                .formatted(
                    key, statesByKey.get(key), replay.stepCount(), replayed, replay.isMatch()));
      }
    }
  }

  private void logCountsUntil(Deadline loadDeadline, StallMonitor stalls)
      throws InterruptedException {
    while (loadDeadline.nanos() - System.nanoTime() > PROGRESS_INTERVAL.toNanos()) {
      Thread.sleep(PROGRESS_INTERVAL);
      logProgress(
          "%d messages acknowledged, longest recent stall %d ms, %d violations"
              .formatted(
                  history.getAcknowledgedCount(),
                  stalls.takeRecentLongestMillis(),
                  violations.getCount()));
    }
  }

  private void logProgress(String message) {
    progress.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + message);
  }
}
