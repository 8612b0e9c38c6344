package dev.pawl.storage.simulated;

import java.util.random.RandomGenerator;

/** Decides which unsynced changes a power loss spares: none, all or a random subset. */
final class PowerLoss {
  private static final double[] KEEP_PROBABILITIES = {0, 0.5, 0.5, 0.9, 1};

  private final RandomGenerator random;
  private final double keepProbability;

  PowerLoss(RandomGenerator random) {
    this.random = random;
    keepProbability = KEEP_PROBABILITIES[random.nextInt(KEEP_PROBABILITIES.length)];
  }

  boolean keepsChange() {
    return random.nextDouble() < keepProbability;
  }
}
