package dev.pawl.verify.rollout;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Rollout;
import dev.pawl.server.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Under load, completes one rollout and aborts another, first with no fault and then while nodes
 * are killed. Last, it starts the rollout of a binary that always traps.
 */
final class RolloutRun {
  record Options(long seed, int keyCount, int rate, Duration phaseDuration, int replayCount) {}

  /**
   * {@code violations} omits the times, which depend on the machine.
   *
   * @param longestStallMillis of a message that overlaps no outage, once all instances exist
   * @param stopMillis from the start of the trapping binary's deploy until its stop was seen
   */
  record Result(
      long seed,
      int messageCount,
      int changeCount,
      int killCount,
      long longestStallMillis,
      long longestOutageStallMillis,
      long stopMillis,
      @Nullable String stopReason,
      long deadLetterCount,
      long replayedStepCount,
      List<String> violations) {}

  private static final String NAME = "rollout";
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);

  private final PawlClient client;
  private final Admin admin;
  private final Options options;
  private final Consumer<String> progress;
  private final SplittableRandom random;
  private final NodeKiller killer;
  private final RolloutHistory history = new RolloutHistory();
  private final List<String> violations = new CopyOnWriteArrayList<>();

  RolloutRun(LocalCluster cluster, PawlClient client, Options options, Consumer<String> progress) {
    this.client = client;
    this.options = options;
    this.progress = progress;
    admin = client.getAdmin();
    random = new SplittableRandom(options.seed());
    killer = new NodeKiller(cluster, random.split());
  }

  Result run() throws InterruptedException, ExecutionException {
    admin.createTenant(NAME);
    admin.deployModule(NAME, NAME, NAME, Binary.FIRST.compile(), false);
    Load load = new Load(client, client.findStream(NAME, NAME).id(), history);
    load.start(options.keyCount(), options.rate(), random.split());
    Thread.sleep(options.phaseDuration());

    long startNanos = System.nanoTime();
    // The keys that this abort leaves behind return with the next layout, so the last binary
    // reaches them.
    runRollouts(/* abortsLayout= */ true);
    FutureTask<Integer> killing = new FutureTask<>(killer::killUntilStopped);
    Thread.ofPlatform().daemon().start(killing);
    try {
      runRollouts(/* abortsLayout= */ false);
    } finally {
      killer.stop();
    }
    int killCount = killing.get();

    Binary trapping = createBinary(/* startsLayout= */ false, /* alwaysTraps= */ true);
    long stopMillis = runUntilStopped(trapping);
    Thread.sleep(options.phaseDuration());
    checkResults(load.finish(), trapping);
    long replayedStepCount =
        random
            .ints(0, options.keyCount())
            .distinct()
            .limit(options.replayCount())
            .boxed()
            .toList()
            .parallelStream()
            .mapToLong(this::checkReplay)
            .sum();
    return new Result(
        options.seed(),
        history.getMessageCount(),
        history.phases.size() - 1,
        killCount,
        findLongestStallMillis(startNanos, false),
        findLongestStallMillis(startNanos, true),
        stopMillis,
        requireNonNull(getModule().lastRollout()).stopReason(),
        history.countResults(trapping),
        replayedStepCount,
        List.copyOf(violations));
  }

  private void runRollouts(boolean abortsLayout) throws InterruptedException {
    Binary completed = createBinary(/* startsLayout= */ true, /* alwaysTraps= */ false);
    for (int percent : List.of(1, 50, 100)) {
      runPhase(completed, percent);
    }
    Binary aborted = createBinary(abortsLayout, /* alwaysTraps= */ false);
    for (int percent : List.of(1, 50, 0)) {
      runPhase(aborted, percent);
    }
  }

  private Binary createBinary(boolean startsLayout, boolean alwaysTraps) {
    int number = getModule().getCurrentVersion().number() + 1;
    return new Binary(
        number, startsLayout ? number : history.getStableBinary().layout(), alwaysTraps);
  }

  private void runPhase(Binary binary, int percent) throws InterruptedException {
    setShare(binary, percent);
    Thread.sleep(options.phaseDuration());
  }

  /** Repeats the command while an outage makes it fail, since a repeat changes nothing. */
  private void setShare(Binary binary, int percent) {
    long startNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        switch (percent) {
          case 0 -> admin.abortRollout(NAME, NAME, NAME);
          case 1 -> admin.startRollout(NAME, NAME, NAME, binary.compile(), percent);
          default -> admin.promoteRollout(NAME, NAME, NAME, percent);
        }
        break;
      } catch (PawlException e) {
        if (attemptCount == 5
            || !List.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN).contains(e.getCode())) {
          throw e;
        }
      }
    }
    long endNanos = System.nanoTime();
    history.addChange(startNanos, endNanos, binary, percent);
    progress.accept(
        "version %d at %d%% after %d ms"
            .formatted(
                binary.number(), percent, TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos)));
  }

  private long runUntilStopped(Binary binary) throws InterruptedException {
    long startNanos = System.nanoTime();
    setShare(binary, 1);
    while (getModule().findRunningRollout() != null
        && System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()) {
      Thread.sleep(20);
    }
    long endNanos = System.nanoTime();
    history.addChange(startNanos, endNanos, binary, 0);
    if (requireNonNull(getModule().lastRollout()).state() != Rollout.State.STOPPED) {
      violations.add("the rollout of a binary that always traps did not stop");
    }
    return TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos);
  }

  private void checkResults(@Nullable Failure sendFailure, Binary trapping) {
    if (sendFailure != null) {
      violations.add("a message failed: " + sendFailure.message());
    }
    admin.forEachDeadLetter(NAME, NAME, history::addDeadLetter);
    String violation = BoundaryChecker.findViolation(history);
    if (violation != null) {
      violations.add(violation);
    }
    long trapCount =
        admin.getModuleStats(NAME, NAME, NAME).versions().stream()
            .filter(stats -> stats.version() == trapping.number())
            .mapToLong(stats -> requireNonNull(stats.callbacks()).trapCount())
            .sum();
    if (trapCount != history.countResults(trapping)) {
      violations.add(
          "the module's statistics have %d traps for %d dead letters"
              .formatted(trapCount, history.countResults(trapping)));
    }
  }

  /** Returns the number of replayed steps. */
  private long checkReplay(int keyIndex) {
    Replay replay = admin.replayInstance(NAME, NAME, NAME, RolloutHistory.getKey(keyIndex));
    if (!replay.isMatch()) {
      violations.add("the replay of " + RolloutHistory.getKey(keyIndex) + " does not match");
    }
    return replay.stepCount();
  }

  private long findLongestStallMillis(long startNanos, boolean isInOutage) {
    return TimeUnit.NANOSECONDS.toMillis(
        history.messages.stream()
            .filter(message -> message.sentAtNanos >= startNanos)
            .filter(
                message ->
                    killer.overlapsOutage(message.sentAtNanos, message.acknowledgedAtNanos)
                        == isInOutage)
            .mapToLong(message -> message.acknowledgedAtNanos - message.sentAtNanos)
            .max()
            .orElse(0));
  }

  private ModuleDefinition getModule() {
    return admin.getModule(NAME, NAME, NAME);
  }
}
