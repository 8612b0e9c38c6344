package dev.pawl.verify.simulation.model;

import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.model.History.Delivery;
import java.util.Map;

/**
 * A committed callback, as the model repeated it.
 *
 * @param interval from its entry's first append until a client knew of it, or of a later callback
 * @param stateHash of the state after it
 */
public record Step(
    Delivery delivery, Interval interval, long stateHash, Map<Integer, Long> timers) {
  GuestOutput getContent() {
    return delivery.content();
  }

  long getGeneration() {
    return delivery.output().generation();
  }

  boolean isCreation() {
    return getContent().stateHash() == 0;
  }

  @Override
  public String toString() {
    return "%s %s -> state hash %d, timers %s".formatted(interval, delivery, stateHash, timers);
  }
}
