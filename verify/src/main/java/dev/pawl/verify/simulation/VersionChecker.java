package dev.pawl.verify.simulation;

import dev.pawl.verify.simulation.History.Deployment;
import dev.pawl.verify.simulation.History.Read;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks that a replacement converts each instance in order, and is atomic over all partitions. */
final class VersionChecker {
  /**
   * A moment at which a version was seen to be in use.
   *
   * @param isCreation whether the instance was new, and so cannot be left on an old version
   */
  private record Observation(
      InstanceId instance, int version, Interval interval, boolean isCreation) {}

  private final Map<InstanceId, List<Deployment>> deploymentsByInstance = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();
  private final Map<Deployment, Long> publishedAtNanos = new HashMap<>();

  void addInstance(
      InstanceId instance, List<Deployment> deployments, List<Step> steps, List<Read> reads) {
    deploymentsByInstance.put(instance, deployments);
    int previousVersion = 0;
    for (Step step : steps) {
      GuestOutput content = step.getContent();
      if (step.isCreation()) {
        Invariant.P3_ATOMIC_REPLACEMENT.require(
            content.kind() == GuestOutput.Kind.MESSAGE, "an empty instance ran %s", step);
      } else {
        checkConversion(step, previousVersion, deployments);
      }
      previousVersion = content.version();
      // A callback runs before its first append, and only committed ones are here.
      long timeNanos = step.interval().startNanos();
      publish(deployments, content.version(), timeNanos);
      if (content.kind() != GuestOutput.Kind.UPGRADE) {
        Interval moment = new Interval(timeNanos, timeNanos);
        observations.add(new Observation(instance, content.version(), moment, step.isCreation()));
      }
    }
    for (Read read : reads) {
      if (read.version() != 0 && read.stateHash() != 0) {
        publish(deployments, read.version(), read.interval().endNanos());
        observations.add(new Observation(instance, read.version(), read.interval(), false));
      }
    }
  }

  /** Call it once every instance is added. */
  void checkReplacements() {
    for (Observation observation : observations) {
      List<Deployment> deployments =
          Objects.requireNonNull(deploymentsByInstance.get(observation.instance()));
      boolean hasTrapped = false;
      for (Deployment later : deployments.subList(observation.version(), deployments.size())) {
        long timeNanos = publishedAtNanos.getOrDefault(later, Environment.NEVER);
        if (Math.min(timeNanos, later.interval().endNanos())
            < observation.interval().startNanos()) {
          hasTrapped |= later.version().trapsOnUpgrade(observation.instance().key());
          Invariant.P3_ATOMIC_REPLACEMENT.require(
              hasTrapped && !observation.isCreation() && !later.version().resetsState(),
              "%s follows %s, which was first in use at %s",
              observation,
              later,
              Environment.formatTime(timeNanos));
        }
      }
    }
  }

  /** Checks that every version since the previous step either has no conversion, or trapped. */
  private static void checkConversion(
      Step step, int previousVersion, List<Deployment> deployments) {
    GuestOutput content = step.getContent();
    String key = step.delivery().instance().key();
    boolean isUpgrade = content.kind() == GuestOutput.Kind.UPGRADE;
    boolean isValid =
        isUpgrade
            ? previousVersion <= content.argument() && content.argument() < content.version()
            : previousVersion <= content.version();
    for (int number = previousVersion + 1; number <= content.version(); number++) {
      GuestVersion version = deployments.get(number - 1).version();
      boolean isLast = number == content.version();
      boolean traps = version.trapsOnUpgrade(key);
      boolean isSilent = version.upgrade() == GuestVersion.Upgrade.NOT_EXPORTED;
      isValid &=
          !version.resetsState() && (isLast ? !traps && isUpgrade != isSilent : traps || isSilent);
    }
    Invariant.P3_ATOMIC_REPLACEMENT.require(
        isValid, "%s%nran on state of version %d, with %s", step, previousVersion, deployments);
  }

  private void publish(List<Deployment> deployments, int version, long timeNanos) {
    for (Deployment deployment : deployments.subList(0, version)) {
      publishedAtNanos.merge(deployment, timeNanos, Math::min);
    }
  }
}
