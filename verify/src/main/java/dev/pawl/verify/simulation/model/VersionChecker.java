package dev.pawl.verify.simulation.model;

import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.model.History.Deployment;
import dev.pawl.verify.simulation.model.History.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the deploys and rollbacks of one module. Each callback and read must follow the rules of
 * layouts under some version that could be current at its time, and once one needs a version, no
 * later one in any partition may need an earlier version.
 */
public final class VersionChecker {
  /**
   * A callback or read.
   *
   * @param isExplainedBy whether it is right if the given version is the current one
   */
  private record Observation(Object subject, Interval interval, IntPredicate isExplainedBy) {}

  private record LowerBound(long fromNanos, int version) {}

  private final List<Deployment> deployments;
  private final List<Observation> observations = new ArrayList<>();

  /** Index 0 of {@code deployments} is version 1. */
  public VersionChecker(List<Deployment> deployments) {
    this.deployments = deployments;
  }

  public void addInstance(InstanceId instance, List<Step> steps, List<Read> reads) {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      Step previous = step.isCreation() ? null : steps.get(index - 1);
      // A callback runs before its first append, and only committed ones are here.
      long timeNanos = step.interval().startNanos();
      observations.add(
          new Observation(
              Arrays.asList(previous, step),
              new Interval(timeNanos, timeNanos),
              current -> isStepExplained(step, previous, current)));
    }
    for (Read read : reads) {
      if (read.version() != 0 && read.stateHash() != 0) {
        observations.add(
            new Observation(
                List.of(instance, read),
                read.interval(),
                current ->
                    read.version() == current || canStay(read.version(), instance.key(), current)));
      }
    }
  }

  /** Call it once every instance is added. */
  public void checkReplacements() {
    Queue<LowerBound> bounds = new PriorityQueue<>(Comparator.comparingLong(LowerBound::fromNanos));
    deployments.forEach(
        done -> bounds.add(new LowerBound(done.interval().endNanos(), done.number())));
    observations.sort(Comparator.comparingLong(observation -> observation.interval().startNanos()));
    int lowest = 1;
    for (Observation observation : observations) {
      while (!bounds.isEmpty()
          && bounds.element().fromNanos() < observation.interval().startNanos()) {
        lowest = Math.max(lowest, bounds.remove().version());
      }
      int highest = countStartedBy(observation.interval().endNanos());
      int current =
          IntStream.rangeClosed(lowest, highest)
              .filter(observation.isExplainedBy())
              .findFirst()
              .orElse(0);
      Invariant.P3_ATOMIC_REPLACEMENT.require(
          current != 0,
          "no version from %d to %d explains%n%s%nwith %s",
          lowest,
          highest,
          observation.subject(),
          deployments);
      bounds.add(new LowerBound(observation.interval().endNanos(), current));
    }
  }

  /** A guest reports the first version that had its binary and configuration. */
  private boolean isStepExplained(Step step, @Nullable Step previous, int current) {
    GuestOutput content = step.getContent();
    int binary = content.version();
    boolean isCurrentBinary = getDeployment(current).version().number() == binary;
    if (previous == null) {
      return isCurrentBinary && content.kind() == GuestOutput.Kind.MESSAGE;
    }
    int previousBinary = previous.getContent().version();
    if (previousBinary > current || hasReset(previousBinary, current)) {
      return false;
    }
    int layout = getLayout(previousBinary);
    if (content.kind() == GuestOutput.Kind.UPGRADE) {
      return isCurrentBinary
          && content.argument() == layout
          && layout != getLayout(current)
          && getDeployment(current).version().acceptsLayout(layout);
    }
    return layout == getLayout(binary)
        && (isCurrentBinary || canStay(binary, step.delivery().instance().key(), current));
  }

  /** Returns whether an instance may remain on an earlier {@code version}. */
  private boolean canStay(int version, String key, int current) {
    int layout = getLayout(version);
    GuestVersion binary = getDeployment(current).version();
    return version < current
        && !hasReset(version, current)
        && layout != binary.layout()
        && hasNewestBinaryOfLayout(version, current)
        && (binary.acceptsLayout(layout)
            ? binary.trapsOnUpgrade(key)
            : isLeftByRollback(layout, current));
  }

  /** A deploy leaves no layout behind, so it or a later version must have accepted this one. */
  private boolean isLeftByRollback(int layout, int current) {
    for (Deployment deployment : deployments.subList(0, current).reversed()) {
      if (deployment.version().acceptsLayout(layout)) {
        return true;
      } else if (deployment.kind() == Deployment.Kind.DEPLOY) {
        break;
      }
    }
    return false;
  }

  private boolean hasNewestBinaryOfLayout(int version, int current) {
    Deployment newest =
        deployments.subList(0, current).stream()
            .filter(deployment -> deployment.version().layout() == getLayout(version))
            .toList()
            .getLast();
    return newest.version().equals(getDeployment(version).version());
  }

  private boolean hasReset(int afterVersion, int throughVersion) {
    return deployments.subList(afterVersion, throughVersion).stream()
        .anyMatch(Deployment::resetsState);
  }

  private int countStartedBy(long timeNanos) {
    return (int)
        deployments.stream().filter(done -> done.interval().startNanos() <= timeNanos).count();
  }

  private int getLayout(int version) {
    return getDeployment(version).version().layout();
  }

  private Deployment getDeployment(int version) {
    return deployments.get(version - 1);
  }
}
