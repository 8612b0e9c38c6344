package dev.pawl.audit.checkers;

import static java.util.Objects.requireNonNull;

import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.History.Deployment;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.audit.history.Step;
import dev.pawl.audit.history.Violations;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks which build ran each callback against the deploys. Thread-safe. */
final class ReplacementChecker {
  private final Violations violations;
  private final List<SentMessage> messages;
  private final NavigableMap<Integer, Deployment> deploymentsByBuild = new TreeMap<>();

  /** When a client first saw that the build had taken effect. */
  private final NavigableMap<Integer, Long> visibleAtNanosByBuild = new TreeMap<>();

  ReplacementChecker(History history, List<SentMessage> messages) {
    this.violations = history.violations;
    this.messages = messages;
    for (Deployment deployment : history.deployments) {
      if (deployment.outcome() != Outcome.REJECTED) {
        deploymentsByBuild.put(deployment.build(), deployment);
      }
      if (deployment.outcome() == Outcome.CONFIRMED) {
        visibleAtNanosByBuild.put(deployment.build(), deployment.interval().endNanos());
      }
    }
    for (InstanceHistory instance : history.getInstances(GuestModule.CHANGING)) {
      for (Step step : instance.steps) {
        long visibleAtNanos = InstanceChecker.getInterval(messages, step).endNanos();
        visibleAtNanosByBuild.merge(step.build(), visibleAtNanos, Math::min);
      }
    }
  }

  /**
   * Returns whether a deploy after {@code build}, up to {@code nextBuild}, may have reset state.
   */
  boolean mayHaveReset(int build, int nextBuild) {
    return build != 0
        && build < nextBuild
        && deploymentsByBuild.subMap(build, false, nextBuild, true).values().stream()
            .anyMatch(Deployment::resetsState);
  }

  /** Returns whether a confirmed deploy has discarded the states that {@code build} wrote. */
  boolean isDiscarded(int build) {
    return build != 0
        && deploymentsByBuild.tailMap(build, false).values().stream()
            .anyMatch(later -> later.resetsState() && later.outcome() == Outcome.CONFIRMED);
  }

  /** {@code previous} is the instance's step before {@code step}, in any lifetime. */
  void checkStep(InstanceHistory instance, @Nullable Step previous, Step step) {
    boolean isValid =
        instance.module == GuestModule.STABLE
            ? step.build() == 0 && step.kind() != Step.Kind.UPGRADE
            : deploymentsByBuild.containsKey(step.build())
                && (previous == null || isValidSuccessor(previous, step));
    if (!isValid) {
      violations.add(Promise.ATOMIC_REPLACEMENT, instance + " ran " + step + " after " + previous);
    }
    checkCurrent(instance, step, InstanceChecker.getInterval(messages, step).startNanos());
  }

  /** Checks that a request that started at {@code startNanos} did not meet a replaced build. */
  void checkCurrent(InstanceHistory instance, Step step, long startNanos) {
    Map.Entry<Integer, Long> next = visibleAtNanosByBuild.higherEntry(step.build());
    if (instance.module == GuestModule.CHANGING && next != null && next.getValue() < startNanos) {
      violations.add(
          Promise.ATOMIC_REPLACEMENT,
          "%s showed %s to a request of %d ns, but build %d was visible at %d ns"
              .formatted(instance, step, startNanos, next.getKey(), next.getValue()));
    }
  }

  private boolean isValidSuccessor(Step previous, Step step) {
    if (step.startsLifetime()) {
      return step.build() >= previous.build();
    }
    if (step.kind() != Step.Kind.UPGRADE) {
      return step.build() == previous.build();
    }
    // Each build has a layout of its own, one above its number, and converts in one step.
    return step.build() > previous.build()
        && step.argument() == previous.build() + 1
        && visibleAtNanosByBuild
            .subMap(previous.build(), false, step.build(), true)
            .keySet()
            .stream()
            .noneMatch(build -> requireNonNull(deploymentsByBuild.get(build)).resetsState());
  }
}
