package dev.pawl.audit.history;

import dev.pawl.audit.history.History.Deployment;
import dev.pawl.protocol.PartitionRequest.Change;
import java.util.List;

/** A change of an instance that was refused with {@code GENERATION_MISMATCH}. */
public record GenerationMismatch(InstanceHistory instance, Change change, Interval interval) {
  /**
   * Returns whether the module's id or the instance's lifetime may have changed during the call.
   */
  public boolean hasConflict(List<Deployment> deployments) {
    // The first deploy precedes every instance.
    List<Deployment> replacements =
        deployments.stream()
            .skip(1)
            .filter(deploy -> deploy.outcome() != Outcome.REJECTED)
            .toList();
    if (replacements.stream()
        .anyMatch(deploy -> deploy.resetsState() && deploy.interval().overlaps(interval))) {
      return true;
    }
    return change != Change.EVICT
        && (instance.resets.stream().anyMatch(reset -> reset.interval().overlaps(interval))
            || replacements.stream().anyMatch(this::mayAwaitUpgrade));
  }

  /** An instance moves to a new version with its first callback after the deploy. */
  private boolean mayAwaitUpgrade(Deployment deploy) {
    return deploy.interval().overlaps(interval)
        || (deploy.interval().endNanos() < interval.startNanos()
            && instance.steps.stream()
                .noneMatch(
                    step ->
                        step.build() >= deploy.build()
                            && step.receivedAtNanos() < interval.startNanos()));
  }
}
