package dev.pawl.audit.checkers;

import static java.util.Objects.requireNonNullElse;

import dev.pawl.audit.history.GuestModel;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.InstanceHistory.Read;
import dev.pawl.audit.history.InstanceHistory.Reset;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.audit.history.Step;
import dev.pawl.audit.history.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks one instance. Its outputs give the order of its callbacks, so no search is needed: the
 * model repeats them, and each read names the callback after which it ran. Every request then
 * bounds the time of a callback, and the history is linearizable if the bounds fit that order.
 */
final class InstanceChecker {
  private final InstanceHistory instance;
  private final ReplacementChecker replacements;
  private final Violations violations;
  private final List<Step> steps;

  /** By step index: the bounds on when it took effect. */
  private final long[] earliestNanos;

  private final long[] latestNanos;

  InstanceChecker(
      InstanceHistory instance,
      List<SentMessage> messages,
      ReplacementChecker replacements,
      Violations violations) {
    this.instance = instance;
    this.replacements = replacements;
    this.violations = violations;
    steps = List.copyOf(instance.steps);
    earliestNanos = new long[steps.size()];
    latestNanos = new long[steps.size()];
    for (int index = 0; index < steps.size(); index++) {
      Interval interval = getInterval(messages, steps.get(index));
      earliestNanos[index] = interval.startNanos();
      latestNanos[index] = interval.endNanos();
    }
  }

  /** Returns when a step can have run: after its message was sent, and before any sign of it. */
  static Interval getInterval(List<SentMessage> messages, Step step) {
    SentMessage message = MessageChecker.findMessage(messages, step);
    return message == null
        ? new Interval(0, step.receivedAtNanos())
        : new Interval(
            message.startNanos, Math.min(message.getAcknowledgedAtNanos(), step.receivedAtNanos()));
  }

  void check() {
    checkFinalState(replaySteps());
    checkRealTimeOrder();
    checkResets();
  }

  private GuestModel replaySteps() {
    Map<Long, List<Read>> readsByDigest =
        instance.reads.stream()
            .filter(read -> !read.isEmpty())
            .collect(Collectors.groupingBy(read -> GuestModel.decodeDigest(read.state())));
    GuestModel model = new GuestModel();
    boolean hasDiverged = false;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.startsLifetime()) {
        model = new GuestModel();
        hasDiverged = false;
      }
      checkSuccession(index == 0 ? null : steps.get(index - 1), step);
      long deadlineMillis = model.getDeadlineMillis();
      if (step.kind() == Step.Kind.TIMER
          && (deadlineMillis == 0 || step.timeMillis() < deadlineMillis)) {
        report(Promise.TIMER_FIRES_ONCE, "ran " + step + " with deadline " + deadlineMillis);
      }
      model.apply(step);
      if (!hasDiverged
          && (model.getCount() != step.count() || model.getDigest() != step.digest())) {
        report(Promise.STATE_EQUALS_REPLAY, "ran " + step + " as callback " + model.getCount());
        hasDiverged = true;
      }
      for (Read read : requireNonNullElse(readsByDigest.remove(step.digest()), List.<Read>of())) {
        checkRead(read, index, model);
      }
    }
    readsByDigest.forEach(
        (_, reads) ->
            report(Promise.STATE_EQUALS_REPLAY, "has no output for the state of " + reads));
    return model;
  }

  private void checkSuccession(@Nullable Step previous, Step step) {
    replacements.checkStep(instance, previous, step);
    if (previous == null) {
      return;
    }
    if (step.timeMillis() < previous.timeMillis()) {
      report(Promise.RECORDED_TIME, "ran " + step + " after " + previous);
    }
    if (step.generation() < previous.generation() + (step.startsLifetime() ? 1 : 0)) {
      report(Promise.GENERATIONS_FENCE, "ran " + step + " after " + previous);
    }
  }

  private void checkRead(Read read, int index, GuestModel model) {
    Step step = steps.get(index);
    if (!isMatch(read, model)) {
      report(Promise.STATE_EQUALS_REPLAY, "answered " + read + " after " + step);
    }
    boolean hasNext = index + 1 < steps.size();
    if (read.generation() < step.generation()
        || (hasNext && read.generation() > steps.get(index + 1).generation())) {
      report(Promise.GENERATIONS_FENCE, "answered " + read + " after " + step);
    }
    replacements.checkCurrent(instance, step, read.interval().startNanos());
    latestNanos[index] = Math.min(latestNanos[index], read.interval().endNanos());
    if (hasNext) {
      earliestNanos[index + 1] = Math.max(earliestNanos[index + 1], read.interval().startNanos());
    }
    for (Reset reset : instance.resets) {
      if (reset.interval().startNanos() > latestNanos[index]
          && reset.interval().endNanos() < read.interval().startNanos()) {
        report(Promise.RESET_APPLIES_ONCE, "answered " + read + " with state from before " + reset);
      }
    }
  }

  private void checkFinalState(GuestModel model) {
    if (instance.finalRead.isEmpty()) {
      return;
    }
    if (model.getDeadlineMillis() != 0) {
      report(Promise.TIMER_FIRES_ONCE, "never fired the timer of " + model.getDeadlineMillis());
    } else if (!isMatch(instance.finalRead, model)) {
      report(Promise.STATE_EQUALS_REPLAY, "ended with another state than its last output");
    } else if (replacements.isDiscarded(steps.getLast().build())) {
      report(Promise.ATOMIC_REPLACEMENT, "kept the state of " + steps.getLast() + " to the end");
    }
  }

  private static boolean isMatch(Read read, GuestModel model) {
    long deadlineMillis = model.getDeadlineMillis();
    return Arrays.equals(read.state(), model.encodeState())
        && read.deadlinesMillis().equals(deadlineMillis == 0 ? List.of() : List.of(deadlineMillis));
  }

  /** Also narrows each step's bounds by those of its neighbors. */
  private void checkRealTimeOrder() {
    for (int index = 1; index < steps.size(); index++) {
      earliestNanos[index] = Math.max(earliestNanos[index], earliestNanos[index - 1]);
    }
    for (int index = steps.size() - 1; index >= 0; index--) {
      if (earliestNanos[index] > latestNanos[index]) {
        report(
            Promise.LINEARIZABLE,
            "ran %s after %d ns, but it was visible at %d ns"
                .formatted(steps.get(index), earliestNanos[index], latestNanos[index]));
      }
      if (index + 1 < steps.size()) {
        latestNanos[index] = Math.min(latestNanos[index], latestNanos[index + 1]);
      }
    }
  }

  /** A gap is the time between two lifetimes. Resets and empty reads have to fall in one. */
  private void checkResets() {
    List<Interval> gaps = new ArrayList<>();
    List<Reset> unusedResets = new ArrayList<>(instance.resets);
    unusedResets.sort(Comparator.comparingLong(reset -> reset.interval().endNanos()));
    for (int index = 0; index <= steps.size(); index++) {
      boolean isEnd = index == steps.size();
      if (isEnd ? !instance.finalRead.isEmpty() : !steps.get(index).startsLifetime()) {
        continue;
      }
      Interval gap =
          new Interval(
              index == 0 ? 0 : earliestNanos[index - 1],
              isEnd ? Interval.NEVER : latestNanos[index]);
      gaps.add(gap);
      int nextBuild = isEnd ? Integer.MAX_VALUE : steps.get(index).build();
      if (index > 0 && !replacements.mayHaveReset(steps.get(index - 1).build(), nextBuild)) {
        Step last = steps.get(index - 1);
        unusedResets.stream()
            .filter(reset -> reset.interval().overlaps(gap))
            .findFirst()
            .ifPresentOrElse(
                unusedResets::remove,
                () -> report(Promise.RESET_APPLIES_ONCE, "lost its state after " + last));
      }
    }
    for (Reset reset : instance.resets) {
      if (reset.outcome() == Outcome.CONFIRMED
          && gaps.stream().noneMatch(reset.interval()::overlaps)) {
        report(Promise.RESET_APPLIES_ONCE, "kept its state through " + reset);
      }
    }
    for (Read read : instance.reads) {
      if (read.isEmpty() && gaps.stream().noneMatch(read.interval()::overlaps)) {
        report(Promise.LINEARIZABLE, "had a state, but answered " + read);
      }
    }
  }

  private void report(Promise promise, String description) {
    violations.add(promise, instance + " " + description);
  }
}
