package dev.pawl.verify.simulation;

import dev.pawl.verify.simulation.cluster.Invariant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param fingerprint equal for two runs of the same seed
 * @param trace the scenario, faults, commands and changes of replicas, oldest first
 * @param failure null if every invariant held
 */
public record SimulationResult(
    long seed,
    long acknowledgedCount,
    long faultCount,
    long fingerprint,
    List<String> trace,
    @Nullable Failure failure) {

  /** The first violation of a run. */
  public record Failure(Invariant invariant, String message) {}
}
