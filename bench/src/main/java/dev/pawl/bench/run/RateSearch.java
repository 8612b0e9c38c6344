package dev.pawl.bench.run;

import java.io.IOException;

/** Finds the highest rate that passes a trial: doubles or halves it, then bisects to within 6%. */
public final class RateSearch {
  /** How often the result runs for the whole duration, at a lower rate after each miss. */
  public static final int MAX_CONFIRMATION_COUNT = 4;

  public static final double CONFIRMATION_BACKOFF = 0.85;

  private static final long MIN_MESSAGES_PER_SECOND = 1_000;
  private static final double PRECISION = 1.06;

  /** Runs at one rate, and returns whether the latency limits held. */
  public interface Trial {
    boolean run(long messagesPerSecond) throws IOException, InterruptedException;
  }

  private RateSearch() {}

  /** Returns the highest rate that passed or, if none did, the lowest that was tried. */
  public static long findMaxRate(long initialRate, Trial trial)
      throws IOException, InterruptedException {
    long passed = 0;
    long failed = Long.MAX_VALUE;
    long rate = initialRate;
    while (failed > passed * PRECISION && failed > MIN_MESSAGES_PER_SECOND) {
      // One pause can fail a short trial, so a rate must fail twice.
      boolean hasPassed = trial.run(rate);
      if (hasPassed || trial.run(rate)) {
        passed = rate;
      } else {
        failed = rate;
      }
      rate = failed == Long.MAX_VALUE ? rate * 2 : (passed + failed) / 2;
    }
    return passed > 0 ? passed : failed;
  }
}
