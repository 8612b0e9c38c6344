package dev.pawl.control.service;

import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.PartitionRequest.ModuleUsage;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the partitions' reports whether a rollout must stop. It compares the versions in
 * consecutive windows, so that a long healthy period does not hide a later failure.
 */
final class RolloutHealth {
  /** A window ends once the new version has run this many callbacks in it. */
  private static final int WINDOW_CALLBACK_COUNT = 2_000;

  private static final int MIN_TRAP_COUNT = 5;
  private static final double MIN_TRAP_RATE = 0.01;
  private static final double MIN_ODDS_RATIO = 5;

  /** Equal rates of independent traps reach this in fewer than one of a billion comparisons. */
  private static final double MIN_LOG_LIKELIHOOD_RATIO = 20;

  /** Credited to the previous version, which may have no traffic. */
  private static final int ASSUMED_SUCCESS_COUNT = 8;

  private final Rollout rollout;
  private final Map<Integer, RolloutCounts> lastCountsByPartition = new HashMap<>();
  private CallbackCounts previous = CallbackCounts.ZERO;
  private CallbackCounts next = CallbackCounts.ZERO;
  private @Nullable String deadLetterReason;
  private @Nullable String stopReason;

  RolloutHealth(Rollout rollout) {
    this.rollout = rollout;
  }

  void addReport(int partition, ModuleUsage usage) {
    RolloutCounts counts = usage.rolloutCounts();
    if (counts.version() != rollout.version()) {
      return;
    }
    RolloutCounts last = lastCountsByPartition.put(partition, counts);
    // Counts fall if an operator has accepted a loss of data.
    if (last == null
        || hasFallen(last.previous(), counts.previous())
        || hasFallen(last.next(), counts.next())) {
      last = RolloutCounts.NONE;
    }
    previous = previous.add(counts.previous().subtract(last.previous()));
    next = next.add(counts.next().subtract(last.next()));
    if (usage.areDeadLettersExcessive()) {
      deadLetterReason =
          "the dead letters of version %d took half of what backlog-bytes left free in partition %d"
              .formatted(rollout.version(), partition);
    }
  }

  /** Evaluates the reports so far. Once it has returned a reason, it always does. */
  @Nullable String findStopReason() {
    if (stopReason == null && (trapsFarMoreOften() || deadLetterReason != null)) {
      stopReason =
          "version %d trapped in %d of %d recent callbacks, and version %d in %d of %d%s"
              .formatted(
                  rollout.version(),
                  next.trapCount(),
                  next.callbackCount(),
                  rollout.previousVersion(),
                  previous.trapCount(),
                  previous.callbackCount(),
                  deadLetterReason == null ? "" : "; " + deadLetterReason);
    }
    if (next.callbackCount() >= WINDOW_CALLBACK_COUNT) {
      previous = next = CallbackCounts.ZERO;
    }
    return stopReason;
  }

  private static boolean hasFallen(CallbackCounts before, CallbackCounts after) {
    CallbackCounts change = after.subtract(before);
    return change.trapCount() < 0 || change.callbackCount() < change.trapCount();
  }

  /** Requires a large difference, which a G-test does not attribute to chance. */
  private boolean trapsFarMoreOften() {
    double nextRate = computeTrapRate(next);
    double previousRate = computeTrapRate(previous);
    CallbackCounts baseline = previous.add(new CallbackCounts(ASSUMED_SUCCESS_COUNT, 0, 0, 0, 0));
    return next.trapCount() >= MIN_TRAP_COUNT
        && nextRate >= MIN_TRAP_RATE
        && nextRate * (1 - previousRate) > MIN_ODDS_RATIO * previousRate * (1 - nextRate)
        && computeLogLikelihood(next)
                + computeLogLikelihood(baseline)
                - computeLogLikelihood(next.add(baseline))
            >= MIN_LOG_LIKELIHOOD_RATIO;
  }

  private static double computeTrapRate(CallbackCounts counts) {
    return (double) counts.trapCount() / Math.max(1, counts.callbackCount());
  }

  /** Returns the log-likelihood of the outcomes under their own rate of traps. */
  private static double computeLogLikelihood(CallbackCounts counts) {
    double rate = computeTrapRate(counts);
    return rate == 0 || rate == 1
        ? 0
        : counts.callbackCount()
            * (rate * StrictMath.log(rate) + (1 - rate) * StrictMath.log1p(-rate));
  }
}
