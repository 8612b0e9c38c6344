package dev.pawl.verify.faults;

import static dev.pawl.verify.faults.Workload.MODULE;
import static dev.pawl.verify.faults.Workload.STREAM;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.verify.faults.Violations.Guarantee;
import dev.pawl.verify.faults.Violations.Violation;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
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
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One run: load and faults, then a drain, then the final checks. */
final class FaultRun {
  private static final int KEY_COUNT = 20_000;
  private static final int PROBE_COUNT = 8;
  private static final int REPLAY_SAMPLE_SIZE = 8;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  record Result(
      long seed,
      long acknowledgedCount,
      int faultCount,
      long readCount,
      long resetCount,
      long replayedStepCount,
      long violationCount,
      List<Violation> violations) {}

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final long seed;
  private final int rate;
  private final Duration duration;
  private final PrintWriter progress;
  private final SplittableRandom random;
  private final KeyDistribution keys;
  private final Violations violations = new Violations();
  private final History history;
  private final AtomicInteger faultCount = new AtomicInteger();
  private long replayedStepCount;

  FaultRun(long seed, int rate, Duration duration, PrintWriter progress) {
    this.seed = seed;
    this.rate = rate;
    this.duration = duration;
    this.progress = progress;
    random = new SplittableRandom(seed);
    keys = new KeyDistribution(random.nextLong(), KEY_COUNT);
    history = new History(keys, violations);
  }

  /** Checks the cluster of {@code options}, and injects faults unless {@code cluster} is null. */
  Result checkCluster(ClientOptions options, @Nullable LocalCluster cluster)
      throws IOException, InterruptedException, InvalidModuleException {
    try (PawlClient client = PawlClient.connect(options.withTimeout(REQUEST_TIMEOUT))) {
      Workload workload = Workload.deployGuest(client, keys, history);
      OutputReader reader = new OutputReader(workload);
      try {
        runTasks(createTasks(workload, reader, cluster));
        reader.readToEnd();
        checkInstances(client.getAdmin(), workload.tenant());
        if (violations.getCount() == 0) {
          client.getAdmin().removeTenant(workload.tenant());
        }
      } catch (ExecutionException | TimeoutException | PawlException e) {
        violations.add(Guarantee.PROGRESS, "the run could not finish: " + e.getMessage());
      }
    }
    return new Result(
        seed,
        history.getAcknowledgedCount(),
        faultCount.get(),
        history.getReadCount(),
        history.getResetCount(),
        replayedStepCount,
        violations.getCount(),
        violations.getRetained());
  }

  private List<Task> createTasks(
      Workload workload, OutputReader reader, @Nullable LocalCluster cluster) {
    progress.printf("seed %d: sending to tenant %s%n", seed, workload.tenant());
    Deadline loadDeadline = Deadline.after(duration);
    List<Task> tasks = new ArrayList<>();
    tasks.add(new MessageSender(workload, random.split(), rate, loadDeadline)::sendMessages);
    tasks.add(() -> reader.readUntil(loadDeadline));
    for (int index = 0; index < PROBE_COUNT; index++) {
      InstanceProbe probe = new InstanceProbe(workload, random.split());
      tasks.add(() -> probe.probeUntil(loadDeadline));
    }
    if (cluster != null) {
      FaultInjector injector = new FaultInjector(cluster, history, random.split(), this::logFault);
      tasks.add(() -> injector.injectUntil(loadDeadline));
    }
    return tasks;
  }

  /** Runs each task on a thread of its own, and stops at the first failure. */
  private void runTasks(List<Task> tasks)
      throws InterruptedException, ExecutionException, TimeoutException {
    long deadlineNanos = Deadline.after(duration.plus(DRAIN_TIMEOUT)).nanos();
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

  private void checkInstances(Admin admin, String tenant) {
    Map<String, GuestState> statesByKey = new HashMap<>();
    admin.forEachInstance(
        tenant,
        STREAM,
        MODULE,
        instance -> statesByKey.put(instance.key(), GuestState.decode(instance.state())));
    history.checkFinalStates(statesByKey);

    List<String> sample = new ArrayList<>(statesByKey.keySet());
    Collections.shuffle(sample, random);
    for (String key : sample.subList(0, Math.min(REPLAY_SAMPLE_SIZE, sample.size()))) {
      Replay replay = admin.replayInstance(tenant, STREAM, MODULE, key);
      replayedStepCount += replay.stepCount();
      GuestState replayed = GuestState.decode(replay.replayedState());
      if (!replay.isMatch() || !replayed.equals(statesByKey.get(key))) {
        violations.add(
            Guarantee.P2,
            "%s: expected %s, but a replay of %d steps gives %s with isMatch %b"
                .formatted(
                    key, statesByKey.get(key), replay.stepCount(), replayed, replay.isMatch()));
      }
    }
  }

  private void logFault(String description) {
    progress.printf(
        "fault %d: %s (%d messages acknowledged, %d violations)%n",
        faultCount.incrementAndGet(),
        description,
        history.getAcknowledgedCount(),
        violations.getCount());
  }
}
