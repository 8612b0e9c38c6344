package dev.pawl.verify.simulation;

import dev.pawl.verify.simulation.History.Deployment;
import dev.pawl.verify.simulation.History.Read;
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
final class VersionChecker {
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
  VersionChecker(List<Deployment> deployments) {
    this.deployments = deployments;
  }

  void addInstance(InstanceId instance, List<Step> steps, List<Read> reads) {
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
  void checkReplacements() {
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
    String key = step.delivery().instance().key();
    IntStream layouts = listPossibleLayouts(previous, current);
    if (content.kind() == GuestOutput.Kind.UPGRADE) {
      return layouts.anyMatch(layout -> canConvert(layout, content, key, current));
    }
    return layouts.anyMatch(layout -> layout == getLayout(binary))
        && (isCurrentBinary || canStay(binary, key, current));
  }

  /** Lists the layout that a step wrote, and each that a later forced rollback could give it. */
  private IntStream listPossibleLayouts(Step step, int current) {
    int binary = step.getContent().version();
    if (binary > current || hasReset(binary, current)) {
      return IntStream.empty();
    }
    int layout = getLayout(binary);
    return IntStream.concat(
        IntStream.of(layout),
        deployments.subList(0, current).stream()
            .filter(later -> !later.interval().precedes(step.interval()) && later.isForced())
            .mapToInt(Deployment::layout)
            .filter(forcedLayout -> forcedLayout < layout));
  }

  /** An upgrade runs on an older layout, unless it is withdrawn, and skips only those that trap. */
  private boolean canConvert(int layout, GuestOutput upgrade, String key, int current) {
    int binary = getDeployment(upgrade.version()).version().binaryNumber();
    return layout < binary
        && upgrade.argument() < binary
        && getLayout(upgrade.argument()) == layout
        && listLineage(current).anyMatch(member -> member == binary)
        && doAllUpgradesTrap(key, layout, binary - 1, current);
  }

  /** Returns whether an instance may remain on an earlier {@code version}. */
  private boolean canStay(int version, String key, int current) {
    int layout = getLayout(version);
    return version < current
        && !hasReset(version, current)
        && layout != getLayout(current)
        && hasNewestBinaryOfLayout(version, current)
        && doAllUpgradesTrap(key, layout, current, current)
        && !isForcedOff(layout, current);
  }

  private boolean hasNewestBinaryOfLayout(int version, int current) {
    Deployment newest =
        deployments.subList(0, current).stream()
            .filter(deployment -> deployment.layout() == getLayout(version))
            .toList()
            .getLast();
    return newest.version().equals(getDeployment(version).version());
  }

  private boolean doAllUpgradesTrap(String key, int aboveLayout, int throughLayout, int current) {
    return listLineage(current)
        .filter(member -> aboveLayout < member && member <= throughLayout)
        .allMatch(member -> getDeployment(member).version().trapsOnUpgrade(key));
  }

  /** Returns whether a forced rollback has been in effect since {@code layout} was withdrawn. */
  private boolean isForcedOff(int layout, int current) {
    return IntStream.iterate(current, number -> number - 1)
        .takeWhile(number -> listLineage(number).noneMatch(member -> member == layout))
        .anyMatch(number -> getDeployment(number).isForced() && getLayout(number) < layout);
  }

  /** Lists a version's layout and its ancestors, back to the last reset. */
  private IntStream listLineage(int version) {
    return IntStream.iterate(
        getLayout(version),
        layout -> layout != 0,
        layout -> layout == 1 || getDeployment(layout).resetsState() ? 0 : getLayout(layout - 1));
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
    return getDeployment(version).layout();
  }

  private Deployment getDeployment(int version) {
    return deployments.get(version - 1);
  }
}
